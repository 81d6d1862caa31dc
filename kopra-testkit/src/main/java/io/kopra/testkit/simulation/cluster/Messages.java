package io.kopra.testkit.simulation.cluster;

import io.kopra.core.proto.GroupMessage;
import io.kopra.core.wire.ControlMessage;
import io.kopra.core.wire.ReplicaMessage;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** How faults and scripts select the group messages of a frame. */
public final class Messages {
    /** Every result of {@link #classifyMessage}. */
    public static final List<Enum<?>> ALL_KINDS = Stream.<Enum<?>>concat(
                    ReplicaMessage.KINDS.stream().filter(kind -> kind != ReplicaMessage.Kind.CONTROL),
                    Arrays.stream(GroupMessage.KindCase.values()))
            .toList();

    private Messages() {}

    /** Returns the message's kind, or for a control message that of its content. */
    public static Enum<?> classifyMessage(ReplicaMessage message) {
        return message instanceof ControlMessage control ? control.content().getKindCase() : message.getKind();
    }
}
