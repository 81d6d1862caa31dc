package io.kopra.core.fork;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.proto.SavedCopyRecord;
import org.junit.jupiter.api.Test;

class DiscardedTailsTest {
    private final DiscardedTails tails = new DiscardedTails();

    @Test
    void oldestCopyIsInExcessAboveTheByteLimit() {
        SavedCopyRecord oldest = addTail(1, DiscardedTails.MAX_BYTE_COUNT);
        assertThat(tails.findExcessRecord(2)).isNull();

        addTail(2, 1);

        assertThat(tails.findExcessRecord(2)).isEqualTo(oldest);
        tails.removeRecord(oldest);
        assertThat(tails.findExcessRecord(2)).isNull();
    }

    @Test
    void oldestCopyIsInExcessAboveTheCountLimit() {
        SavedCopyRecord oldest = addTail(1, 1);
        for (int count = 1; count < DiscardedTails.MAX_COPY_COUNT; count++) {
            addTail(count + 1, 1);
        }
        assertThat(tails.findExcessRecord(0)).isNull();

        addTail(DiscardedTails.MAX_COPY_COUNT + 1, 1);

        assertThat(tails.findExcessRecord(0)).isEqualTo(oldest);
    }

    @Test
    void copyThatAFastClockHasDatedIsInExcess() {
        SavedCopyRecord future = addTail(2 * DiscardedTails.RETENTION.toMillis(), 1);

        assertThat(tails.findExcessRecord(0)).isEqualTo(future);
    }

    private SavedCopyRecord addTail(long savedMillis, long byteCount) {
        SavedCopyRecord.Builder record = SavedCopyRecord.newBuilder()
                .setStage(SavedCopyRecord.Stage.DISCARDED_TAIL)
                .setByteCount(byteCount);
        record.getCopyBuilder().setCopyId(savedMillis).setSavedMillis(savedMillis);
        tails.addRecord(record.build());
        return record.build();
    }
}
