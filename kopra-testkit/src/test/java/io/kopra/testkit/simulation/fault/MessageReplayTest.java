package io.kopra.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.proto.Frame;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.wire.ControlMessage;
import io.kopra.core.wire.FieldWriter;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.testkit.simulation.cluster.NoticeExpander;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MessageReplayTest {
    @Test
    void replaysOneCopyOfAMessageThatItsFrameRepeats() {
        FieldWriter output = new FieldWriter();
        Stream.of("g", "other", "g", "g")
                .map(MessageReplayTest::createMessage)
                .forEach(message -> message.writeTo(output));
        Frame frame = Frame.newBuilder().setReplicaMessages(output.takeBytes()).build();

        Frame replayed = MessageReplay.extractMessage(new NoticeExpander(), frame, createMessage("g"));

        assertThat(ReplicaMessage.decodeMessages(replayed)).containsExactly(createMessage("g"));
    }

    private static ReplicaMessage createMessage(String groupId) {
        return new ControlMessage(GroupMessage.newBuilder().setGroupId(groupId).build());
    }
}
