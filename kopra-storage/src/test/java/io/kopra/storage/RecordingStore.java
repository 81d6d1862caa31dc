package io.kopra.storage;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.storage.groupstore.OrderedStore;
import io.kopra.storage.groupstore.StoreProgress;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps the puts to {@link Table#ROWS}, and flushes only when a test completes a request. */
class RecordingStore implements OrderedStore {
    private Map<ByteString, ByteString> rows = new HashMap<>();
    private Map<ByteString, ByteString> flushedRows = Map.of();
    private StoreProgress progress = StoreProgress.EMPTY;
    private StoreProgress flushedProgress = StoreProgress.EMPTY;
    private boolean isFlushRequested;

    @Override
    public synchronized void applyWrites(List<StoreWrite> writes, StoreProgress newProgress) throws IOException {
        for (StoreWrite write : writes) {
            if (write instanceof StoreWrite.Put put && put.table() == Table.ROWS) {
                rows.put(put.key(), put.value());
            }
        }
        progress = newProgress;
    }

    @Override
    public synchronized StoreProgress readFlushedProgress() {
        return flushedProgress;
    }

    @Override
    public synchronized boolean requestFlush() {
        isFlushRequested = true;
        return true;
    }

    @Override
    public StoreSnapshot acquireSnapshot() {
        throw new UnsupportedOperationException("Tests read through getRows");
    }

    synchronized Map<ByteString, ByteString> getRows() {
        return rows;
    }

    synchronized void completeRequestedFlush() {
        if (isFlushRequested) {
            flushedRows = Map.copyOf(rows);
            flushedProgress = progress;
            isFlushRequested = false;
        }
    }

    synchronized void loseUnflushedWrites() {
        rows = new HashMap<>(flushedRows);
        progress = flushedProgress;
        isFlushRequested = false;
    }
}
