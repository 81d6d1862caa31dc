package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.KeyRanges;
import io.kopra.api.proto.ExportedMessage;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.GroupStateOrBuilder;
import io.kopra.core.proto.MessageStaging;
import java.util.List;

/** The messages of a restore's chunks, which wait in numbered rows of {@link RowSpace#RESTORE} until the group has switched. */
final class StagedMessages {
    private StagedMessages() {}

    static void stageMessages(List<ExportedMessage> messages, EntryBuilder entry) {
        if (!messages.isEmpty()) {
            MessageStaging.Builder staging = entry.getState().getMessageStagingBuilder();
            ByteString value =
                    RestoreChunk.newBuilder().addAllMessages(messages).build().toByteString();
            entry.addMutation(RowSpace.RESTORE.createPut(Counters.encodeCounter(staging.getRowCount()), value));
            staging.setRowCount(staging.getRowCount() + 1);
        }
    }

    /** Returns whether the group has switched, and its queues still lack staged messages. */
    static boolean isEnqueuing(GroupStateOrBuilder state) {
        return state.getMessageStaging().getIsEnqueuing();
    }

    static List<ExportedMessage> removeNextRow(EntryBuilder entry) {
        MessageStaging.Builder staging = entry.getState().getMessageStagingBuilder();
        ByteString key = Counters.encodeCounter(staging.getNextRowIndex());
        ByteString value = entry.readValue(RowSpace.RESTORE, key);
        entry.addMutation(RowSpace.RESTORE.createDelete(key));
        staging.setNextRowIndex(staging.getNextRowIndex() + 1);
        if (staging.getNextRowIndex() == staging.getRowCount()) {
            entry.getState().clearMessageStaging();
        }
        if (value == null) {
            // A recovery has replaced the rows by older ones.
            return List.of();
        }
        entry.reserveBytes(value.size());
        return StoredMessages.parseMessage(RestoreChunk.parser(), value).getMessagesList();
    }

    static void discardMessages(EntryBuilder entry) {
        if (entry.getState().getMessageStaging().getRowCount() > 0) {
            entry.addMutation(RowSpace.RESTORE.createRangeDelete(
                    KeyRanges.createRange(Counters.encodeCounter(0), ByteString.EMPTY)));
        }
        entry.getState().clearMessageStaging();
    }
}
