package io.kopra.core.wire;

import io.kopra.core.proto.GroupMessage;

/** A message of an election, a repair or a query, which an ordinary commit does not need. */
public record ControlMessage(GroupMessage content) implements ReplicaMessage {
    @Override
    public Kind getKind() {
        return Kind.CONTROL;
    }

    @Override
    public String groupId() {
        return content.getGroupId();
    }

    @Override
    public int getPayloadBytes() {
        return content.getSerializedSize();
    }

    @Override
    public void writeFields(FieldWriter output) {
        output.writeMessage(content);
    }
}
