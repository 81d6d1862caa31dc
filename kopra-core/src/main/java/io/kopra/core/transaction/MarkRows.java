package io.kopra.core.transaction;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.proto.DeliveryMark;
import io.kopra.api.proto.Mutation;
import io.kopra.core.model.StoredMessages;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@link RowSpace#HIGH_WATER_MARKS}. A key is the sender's id, followed by {@link #GENERATION_TAG}, the
 * generation and the proposer unless both are 0. A value is the mark's {@code sequence}, followed by the encoding of its remaining fields. A row
 * of data formats 1 to 6 has neither suffix.
 */
final class MarkRows {
    /** No UTF-8 text contains this byte. */
    private static final ByteString GENERATION_TAG = ByteString.fromHex("ff");

    private static final ByteString NO_SEQUENCE = OutboxKeys.encodeSequence(OutboxKeys.NO_SEQUENCE);

    private MarkRows() {}

    static ByteString encodeKey(String senderGroupId, long generation, int proposerId) {
        ByteString key = ByteString.copyFromUtf8(senderGroupId);
        return generation == 0 && proposerId == 0
                ? key
                : key.concat(GENERATION_TAG)
                        .concat(Counters.encodeCounter(generation))
                        .concat(ByteString.copyFrom(Ints.toByteArray(proposerId)));
    }

    static Mutation createPut(DeliveryMark mark) {
        DeliveryMark remainingFields = mark.toBuilder()
                .clearGroupId()
                .clearShardGeneration()
                .clearProposerId()
                .clearSequence()
                .build();
        return RowSpace.HIGH_WATER_MARKS.createPut(
                encodeKey(mark.getGroupId(), mark.getShardGeneration(), mark.getProposerId()),
                mark.getSequence().concat(remainingFields.toByteString()));
    }

    /** A null {@code value} gives a mark that covers no message. */
    static DeliveryMark decodeMark(ByteString key, @Nullable ByteString value) {
        DeliveryMark.Builder mark = value == null
                ? DeliveryMark.newBuilder().setSequence(NO_SEQUENCE)
                : StoredMessages.parseMessage(DeliveryMark.parser(), value.substring(OutboxKeys.SEQUENCE_BYTES))
                        .toBuilder()
                        .setSequence(value.substring(0, OutboxKeys.SEQUENCE_BYTES));
        int tagIndex = key.size() - Integer.BYTES - Long.BYTES - GENERATION_TAG.size();
        if (tagIndex < 0 || key.byteAt(tagIndex) != GENERATION_TAG.byteAt(0)) {
            return mark.setGroupIdBytes(key).build();
        }
        ByteBuffer suffix = key.substring(tagIndex + GENERATION_TAG.size()).asReadOnlyByteBuffer();
        return mark.setGroupIdBytes(key.substring(0, tagIndex))
                .setShardGeneration(suffix.getLong())
                .setProposerId(suffix.getInt())
                .build();
    }
}
