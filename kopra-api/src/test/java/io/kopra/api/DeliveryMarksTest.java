package io.kopra.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.DeliveryMarks.MessageId;
import io.kopra.api.proto.DeliveryMark;
import org.junit.jupiter.api.Test;

class DeliveryMarksTest {
    @Test
    void coversNoRepeatedSequenceOfAnotherGenerationOrProposer() {
        DeliveryMark mark = DeliveryMark.newBuilder()
                .setProposerId(1)
                .setSequence(createId(0, 1, 9).sequence())
                .build();

        assertThat(DeliveryMarks.coversMessage(mark, createId(0, 1, 5))).isTrue();

        assertThat(DeliveryMarks.coversMessage(mark, createId(7, 1, 5))).isFalse();
        assertThat(DeliveryMarks.coversMessage(mark, createId(0, 2, 5))).isFalse();
    }

    @Test
    void markWithOnlyASequenceCoversTheMessagesOfDataFormat6() {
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
