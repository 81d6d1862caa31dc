package io.kopra.storage;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StorageBatch;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.proto.MetadataWrite;
import io.kopra.core.proto.WalBatch;
import java.util.List;
import java.util.SplittableRandom;

/** Batches whose content follows from their sequence, so that any recovered batch can be checked. */
public final class TestBatches {
    private TestBatches() {}

    /** Returns a batch that puts one value under the key of {@code sequence}, in two tables. */
    public static StorageBatch createBatch(long sequence, int valueBytes, long redoSequence) {
        WalBatch records = WalBatch.newBuilder()
                .addMetadataWrites(MetadataWrite.newBuilder()
                        .setKey(createKey(sequence))
                        .setValue(createValue(sequence, valueBytes)))
                .build();
        return new StorageBatch(sequence, records, replayBatch(sequence, records), redoSequence);
    }

    public static List<StoreWrite> replayBatch(long sequence, WalBatch records) {
        ByteString value = records.getMetadataWrites(0).getValue();
        return List.of(
                new StoreWrite.Put(Table.ROWS, createKey(sequence), value),
                new StoreWrite.Put(Table.HEADERS, createKey(sequence), value.substring(0, 1)));
    }

    public static ByteString createKey(long sequence) {
        return ByteString.copyFromUtf8("key-%08d".formatted(sequence));
    }

    public static ByteString createValue(long sequence, int valueBytes) {
        byte[] value = new byte[valueBytes];
        new SplittableRandom(sequence).nextBytes(value);
        return ByteString.copyFrom(value);
    }
}
