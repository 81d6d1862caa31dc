package io.kopra.core.wire;

import io.kopra.core.proto.Frame;
import io.kopra.core.proto.GroupMessage;
import java.util.ArrayList;
import java.util.List;

/** A message between two voters of a group. */
public sealed interface ReplicaMessage permits Accept, Accepted, Committed, Applied, StableNotice, ControlMessage {
    /** The first field of an encoded message. */
    enum Kind {
        CONTROL,
        ACCEPT,
        ACCEPTED,
        COMMITTED,
        APPLIED,
        SETTLED
    }

    List<Kind> KINDS = List.of(Kind.values());

    String groupId();

    Kind getKind();

    /** Returns the size of the part that can be large. */
    default int getPayloadBytes() {
        return 0;
    }

    /** Writes the fields that follow the kind. */
    void writeFields(FieldWriter output);

    @SuppressWarnings("EnumOrdinal") // Both ends of a link have the same protocol version.
    default void writeTo(FieldWriter output) {
        writeFields(output.writeInt(getKind().ordinal()));
    }

    static ReplicaMessage readFrom(FieldReader input) {
        return switch (KINDS.get(input.readInt())) {
            case CONTROL -> new ControlMessage(input.readMessage(GroupMessage.parser()));
            case ACCEPT -> Accept.readFields(input);
            case ACCEPTED -> Accepted.readFields(input);
            case COMMITTED -> Committed.readFields(input);
            case APPLIED -> Applied.readFields(input);
            case SETTLED -> StableNotice.readFields(input);
        };
    }

    static List<ReplicaMessage> decodeMessages(Frame frame) {
        List<ReplicaMessage> messages = new ArrayList<>();
        for (FieldReader input = new FieldReader(frame.getReplicaMessages()); input.hasNext(); ) {
            messages.add(readFrom(input));
        }
        return messages;
    }
}
