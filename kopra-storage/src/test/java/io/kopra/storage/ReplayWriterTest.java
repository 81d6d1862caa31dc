package io.kopra.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.storage.groupstore.StoreProgress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReplayWriterTest {
    private static final int VALUE_BYTES = 1 << 20;

    @AutoClose
    private final ExecutorService executor = Executors.newCachedThreadPool();

    private final List<StoreWrite> appliedWrites = new ArrayList<>();
    private final List<Long> appliedSequences = new ArrayList<>();
    private final ReplayWriter writer = new ReplayWriter(
            new RecordingStore() {
                @Override
                public synchronized void applyWrites(List<StoreWrite> writes, StoreProgress progress) {
                    appliedWrites.addAll(writes);
                    appliedSequences.add(progress.appliedSequence());
                }
            },
            executor);

    @Test
    void appliesRunsInOrderWithTheProgressOfTheirLastBatch() throws IOException {
        List<StoreWrite> expectedWrites = new ArrayList<>();
        for (int sequence = 1; sequence <= 10; sequence++) {
            expectedWrites.add(createPut(sequence));
            writer.addWrites(List.of(expectedWrites.getLast()), new StoreProgress(sequence, 1));
        }
        writer.flushWrites();
        assertThat(appliedWrites).isEqualTo(expectedWrites);
        assertThat(appliedSequences).containsExactly(4L, 8L, 10L);
    }

    @Test
    void appliesRangeDeleteBeforeReturning() throws IOException {
        StoreWrite put = createPut(1);
        StoreWrite delete = new StoreWrite.DeleteRange(Table.HEADERS, ByteString.EMPTY, TestBatches.createKey(2));
        writer.addWrites(List.of(put), new StoreProgress(1, 1));
        writer.addWrites(List.of(delete), new StoreProgress(2, 1));
        assertThat(appliedWrites).containsExactly(put, delete);
    }

    @Test
    void appliesHeaderBeforeReturning() throws IOException {
        StoreWrite put = new StoreWrite.Put(Table.HEADERS, TestBatches.createKey(1), ByteString.EMPTY);
        writer.addWrites(List.of(put), new StoreProgress(1, 1));
        assertThat(appliedWrites).containsExactly(put);
    }

    @Test
    void throwsTheFailureOfTheStoreUnwrapped() throws IOException {
        for (Exception failure : List.of(new DiskFullException("Injected"), new DataDamageException("Injected"))) {
            ReplayWriter failingWriter = new ReplayWriter(
                    new RecordingStore() {
                        @Override
                        public synchronized void applyWrites(List<StoreWrite> writes, StoreProgress progress)
                                throws IOException {
                            if (failure instanceof IOException checkedFailure) {
                                throw checkedFailure;
                            }
                            throw (RuntimeException) failure;
                        }
                    },
                    executor);
            failingWriter.addWrites(List.of(createPut(1)), new StoreProgress(1, 1));
            assertThatThrownBy(failingWriter::flushWrites).isSameAs(failure);
        }
    }

    private static StoreWrite createPut(long sequence) {
        return new StoreWrite.Put(
                Table.ROWS, TestBatches.createKey(sequence), TestBatches.createValue(sequence, VALUE_BYTES));
    }
}
