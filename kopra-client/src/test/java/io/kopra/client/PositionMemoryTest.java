package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Request;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PositionMemoryTest {
    private final PositionMemory memory = new PositionMemory();

    @Test
    void remembersTheHighestPositionOfEachRecentGroup() {
        int groupCount = 5 * PositionMemory.MAX_GROUP_COUNT / 2;
        memory.recordPosition("busy", 9);
        for (int index = 1; index <= groupCount; index++) {
            memory.recordPosition("group-" + index, index);
            if (index % 1000 == 0) {
                memory.recordPosition("busy", 3);
            }
        }
        assertThat(getKnownPosition("busy")).isEqualTo(9);
        assertThat(getKnownPosition("group-1")).isZero();
        assertThat(IntStream.range(groupCount - PositionMemory.MAX_GROUP_COUNT + 1, groupCount))
                .allMatch(index -> getKnownPosition("group-" + index) == index);
    }

    @Test
    void keepsACommitThatIsAcknowledgedWhileALostPositionIsReplaced() {
        memory.recordPosition("group", 1_000);
        assertThat(memory.tryStartReplacement("group")).isTrue();
        memory.recordPosition("group", 4);
        memory.recordPosition("group", 3);
        assertThat(getKnownPosition("group")).isEqualTo(1_000);

        memory.finishReplacement("group", 1_000, /* hasCurrentRead= */ true);

        assertThat(getKnownPosition("group")).isEqualTo(4);
    }

    private long getKnownPosition(String groupId) {
        Request read = Requests.createRead(
                groupId, ReadMode.SNAPSHOT.createRequestBuilder().build());
        return memory.applyKnownPosition(read).getRead().getPosition();
    }
}
