package io.kopra.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.DeliveryMarks.MessageId;
import io.kopra.api.proto.DeliveryMark;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DeliveryMarksTest {
    @Test
    void coversExactlyTheAppliedPrefixWhileLeadersChange() {
        Random random = new Random(1);
        DeliveryMark mark = DeliveryMark.newBuilder().setShardGeneration(7).build();
        List<MessageId> appliedIds = new ArrayList<>();
        for (int sequence = 1, proposerId = 0; sequence < 100; sequence++, proposerId += random.nextInt(2)) {
            MessageId nextId = createId(7, proposerId, sequence);
            assertThat(DeliveryMarks.coversMessage(mark, nextId)).isFalse();

            DeliveryMark raised = DeliveryMarks.raiseMark(mark, nextId);

            appliedIds.add(nextId);
            assertThat(appliedIds).allMatch(id -> DeliveryMarks.coversMessage(raised, id));
            assertThat(raised.getProposerMarksCount()).isLessThanOrEqualTo(DeliveryMarks.MAX_PROPOSER_MARKS);
            mark = raised;
        }
    }

    @Test
    void coversNoRepeatedSequenceOfAnotherGenerationOrProposer() {
        DeliveryMark mark = DeliveryMarks.raiseMark(DeliveryMark.getDefaultInstance(), createId(0, 1, 9));

        assertThat(DeliveryMarks.coversMessage(mark, createId(7, 1, 5))).isFalse();
        assertThat(DeliveryMarks.coversMessage(mark, createId(0, 2, 5))).isFalse();
    }

    @Test
    void markWithOnlyASequenceCoversAllProposersOfGenerationZero() {
        DeliveryMark mark = DeliveryMark.newBuilder()
                .setSequence(createId(0, 0, 9).sequence())
                .build();

        assertThat(DeliveryMarks.coversMessage(mark, createId(0, 0, 9))).isTrue();
        assertThat(DeliveryMarks.coversMessage(mark, createId(0, 3, 10))).isFalse();
        assertThat(DeliveryMarks.coversMessage(mark, createId(7, 3, 5))).isFalse();
    }

    private static MessageId createId(long generation, int proposerId, int sequence) {
        return new MessageId(generation, proposerId, ByteString.copyFrom(new byte[] {(byte) sequence}));
    }
}
