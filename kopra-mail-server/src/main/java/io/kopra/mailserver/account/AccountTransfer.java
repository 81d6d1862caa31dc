package io.kopra.mailserver.account;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.mailstore.Refusal;
import io.kopra.mailstore.proto.AppendMessage;
import io.kopra.mailstore.proto.FolderReference;
import io.kopra.mailstore.proto.MessageChange;
import io.kopra.mailstore.proto.StoredMessage;
import io.kopra.mailstore.proto.UidInterval;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** Copies or moves messages between two accounts, which are separate groups, with one commit for each message. */
public record AccountTransfer(
        MailAccount source, FolderReference sourceFolder, MailAccount target, FolderReference targetFolder) {
    /**
     * Returns a change for each message, by ascending UID. If a copy fails, the earlier copies are deleted. A move deletes
     * the originals last, so its failure can leave a message in both accounts, but never in neither.
     */
    public List<MessageChange> transferMessages(List<UidInterval> uids, boolean isMove) {
        source.folders().requireFolder(sourceFolder);
        Iterable<StoredMessage> rows = Iterables.concat(
                Lists.transform(uids, interval -> source.messages().iterateMessages(sourceFolder.getId(), interval)));
        Iterator<MessageContents.LoadedMessage> originals =
                source.contents().loadMessages(rows.iterator(), /* includesBody= */ true);
        List<MessageChange> changes = new ArrayList<>();
        try {
            originals.forEachRemaining(original -> changes.add(copyMessage(original)));

            if (isMove) {
                verifyCopies(changes);
            }
        } catch (RuntimeException exception) {
            deleteCopies(changes);
            throw exception;
        }
        return isMove && !changes.isEmpty() ? deleteOriginals(changes) : changes;
    }

    /** Throws unless each original that still exists has a stored copy with the same checksum. */
    private void verifyCopies(List<MessageChange> changes) {
        Map<Long, HashCode> originalChecksums =
                source.contents().computeChecksums(Lists.transform(changes, MessageChange::getBefore));
        Map<Long, HashCode> copyChecksums =
                target.contents().computeChecksums(Lists.transform(changes, MessageChange::getAfter));
        for (MessageChange change : changes) {
            HashCode expected = originalChecksums.get(change.getBefore().getUid());
            if (expected != null
                    && !expected.equals(copyChecksums.get(change.getAfter().getUid()))) {
                throw new KopraException(
                        ErrorCode.UNAVAILABLE,
                        "The copy of the message with UID " + change.getBefore().getUid()
                                + " is absent or has another checksum");
            }
        }
    }

    /** Throws if another session has removed an original. That session may rely on the copy, which therefore stays. */
    private List<MessageChange> deleteOriginals(List<MessageChange> changes) {
        Set<Long> deletedUids = new HashSet<>();
        Predicate<MessageChange> isMoved =
                change -> deletedUids.contains(change.getBefore().getUid());
        try {
            source.messages()
                    .expungeMessages(
                            sourceFolder,
                            collectUids(changes, MessageChange::getBefore),
                            /* requiresDeletedFlag= */ false,
                            change -> deletedUids.add(change.getBefore().getUid()));
        } catch (KopraException exception) {
            // Only these refusals, both of a revoked right, show that the batch has failed in an unchanged folder.
            if (Refusal.RIGHT_MISSING.isCauseOf(exception) || Refusal.FOLDER_NOT_FOUND.isCauseOf(exception)) {
                deleteCopies(changes.stream().filter(isMoved.negate()).toList());
            }
            throw exception;
        }
        if (deletedUids.size() < changes.size()) {
            throw new KopraException(
                    ErrorCode.UNAVAILABLE,
                    "Another session has moved or expunged %d of the messages meanwhile; the target folder has their copies too"
                            .formatted(changes.size() - deletedUids.size()));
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

    /** Keeps a copy whose original is gone, since it may be the only one. */
    private void deleteCopies(List<MessageChange> changes) {
        Set<Long> remainingUids = new HashSet<>();
        for (UidInterval interval : collectUids(changes, MessageChange::getBefore)) {
            source.messages()
                    .iterateMessages(sourceFolder.getId(), interval)
                    .forEach(original -> remainingUids.add(original.getUid()));
        }
        List<MessageChange> undoneChanges = changes.stream()
                .filter(change -> remainingUids.contains(change.getBefore().getUid()))
                .toList();
        target.messages().deleteCopies(targetFolder, collectUids(undoneChanges, MessageChange::getAfter));
    }

    private static List<UidInterval> collectUids(
            List<MessageChange> changes, Function<MessageChange, StoredMessage> getMessage) {
        return UidIntervals.collectUids(changes.stream().map(getMessage).mapToLong(StoredMessage::getUid));
    }
}
