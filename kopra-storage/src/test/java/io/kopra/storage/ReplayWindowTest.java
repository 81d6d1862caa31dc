package io.kopra.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.Storage.BatchReplayer;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.proto.MetadataWrite;
import io.kopra.core.proto.WalBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayWindowTest {
    /** Two of these fit in the window, and three do not. */
    private static final WalBatch RECORDS = WalBatch.newBuilder()
            .addMetadataWrites(MetadataWrite.newBuilder()
                    .setValue(ByteString.copyFrom(new byte[(int) ReplayWindow.MAX_BYTES / 3])))
            .build();

    private final List<String> events = new ArrayList<>();

    @Test
    void prefetchesAheadWithinItsLimitAndReplaysInOrder() throws IOException {
        replayBatches(4, () -> events.add("prefetch"));
        assertThat(events).containsExactly("prefetch", "prefetch", "prefetch", "1", "prefetch", "2", "3", "4");
    }

    @Test
    void replaysBatchWhosePrefetchFailed() throws IOException {
        replayBatches(2, () -> {
            throw new DataDamageException("A header block is corrupt");
        });
        assertThat(events).containsExactly("1", "2");
    }

    private void replayBatches(int batchCount, Runnable prefetch) throws IOException {
        BatchReplayer replayer = new BatchReplayer() {
            @Override
            public List<StoreWrite> replayBatch(long sequence, WalBatch records) {
                events.add(Long.toString(sequence));
                return List.of();
            }

            @Override
            public void prefetchBatch(WalBatch records) {
                prefetch.run();
            }
        };
        ReplayWindow window = new ReplayWindow(replayer, Runnable::run, replayer::replayBatch);
        for (int sequence = 1; sequence <= batchCount; sequence++) {
            window.acceptBatch(sequence, RECORDS);
        }
        window.drainBatches();
    }
}
