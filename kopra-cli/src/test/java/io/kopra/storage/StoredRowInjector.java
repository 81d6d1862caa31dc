package io.kopra.storage;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Changes the store of a stopped node without a log entry, as a memory error does. */
public final class StoredRowInjector {
    private StoredRowInjector() {}

    public static void putRow(Path dataDirectory, ByteString storeKey, ByteString value) throws IOException {
        try (DataDirectory directory = DataDirectory.open(dataDirectory);
                LocalStore store = LocalStore.open(directory, 16 << 20, _ -> {})) {
            store.groups()
                    .applyWrites(
                            List.of(new StoreWrite.Put(Table.ROWS, storeKey, value)),
                            store.groups().readFlushedProgress());
            store.groups().writeCheckpoint();
        }
    }
}
