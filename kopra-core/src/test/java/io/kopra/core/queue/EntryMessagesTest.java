package io.kopra.core.queue;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.core.proto.GroupState;
import org.junit.jupiter.api.Test;

class EntryMessagesTest {
    @Test
    void recognizesTheWholeOutboxAfterAJump() {
        long jumpSeconds = 1_800_000_000;
        long sequencePosition = (jumpSeconds << 31) + 7;
        GroupState state = GroupState.newBuilder()
                .setRecoveryCount(1)
                .setJumpSeconds(jumpSeconds)
                .setOutboxMessageCount(1)
                .setFirstOutboxPosition(sequencePosition)
                .setLastOutboxPosition(sequencePosition)
                .build();

        assertThat(EntryMessages.isWholeOutbox(state, 7, ByteString.EMPTY)).isTrue();
        assertThat(EntryMessages.isWholeOutbox(state, 8, ByteString.EMPTY)).isFalse();
    }
}
