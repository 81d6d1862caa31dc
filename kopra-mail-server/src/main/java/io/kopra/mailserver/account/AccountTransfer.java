package io.kopra.mailserver.account;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.kopra.mailstore.proto.AppendMessage;
import io.kopra.mailstore.proto.FolderReference;
import io.kopra.mailstore.proto.MessageChange;
import io.kopra.mailstore.proto.StoredMessage;
import io.kopra.mailstore.proto.UidInterval;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;

/** Copies or moves messages between two accounts, which are separate groups, with one commit for each message. */
public record AccountTransfer(
        MailAccount source, FolderReference sourceFolder, MailAccount target, FolderReference targetFolder) {
    /**
     * Returns a change for each message, by ascending UID. If a copy fails, the earlier copies are deleted. A move deletes
     * the originals last, so its failure can leave a message in both accounts, but never in neither.
     */
    public List<MessageChange> transferMessages(List<UidInterval> uids, boolean isMove) {
        Iterable<StoredMessage> rows = Iterables.concat(
                Lists.transform(uids, interval -> source.messages().iterateMessages(sourceFolder.getId(), interval)));
        Iterator<MessageContents.LoadedMessage> originals =
                source.contents().loadMessages(rows.iterator(), /* includesBody= */ true);
        List<MessageChange> changes = new ArrayList<>();
        try {
            originals.forEachRemaining(original -> changes.add(copyMessage(original)));
        } catch (RuntimeException exception) {
            deleteMessages(target, targetFolder, Lists.transform(changes, MessageChange::getAfter));
            throw exception;
        }
        if (isMove) {
            deleteMessages(source, sourceFolder, Lists.transform(changes, MessageChange::getBefore));
        }
        return changes;
    }

    private MessageChange copyMessage(MessageContents.LoadedMessage original) {
        AppendMessage.Builder append =
                AppendMessage.newBuilder().setMessage(original.message()).setHead(original.head());
        try (InputStream input = original.bytes().getInputStream()) {
            return MessageChange.newBuilder()
                    .setBefore(original.message())
                    .setAfter(Objects.requireNonNull(target.contents().appendMessage(targetFolder, append, input)))
                    .build();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static void deleteMessages(MailAccount account, FolderReference folder, List<StoredMessage> messages) {
        if (!messages.isEmpty()) {
            List<UidInterval> uids = UidIntervals.collectUids(messages.stream().mapToLong(StoredMessage::getUid));
            account.messages().expungeMessages(folder, uids, /* requiresDeletedFlag= */ false, _ -> {});
        }
    }
}
