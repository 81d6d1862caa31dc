package io.kopra.mailserver.account;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.mailstore.AccountProcedure;
import io.kopra.mailstore.Refusal;
import io.kopra.mailstore.proto.AppendMessage;
import io.kopra.mailstore.proto.CopyMessages;
import io.kopra.mailstore.proto.FolderReference;
import io.kopra.mailstore.proto.MessageChange;
import io.kopra.mailstore.proto.MoveClaim;
import io.kopra.mailstore.proto.StoreFlags;
import io.kopra.mailstore.proto.StoredMessage;
import io.kopra.mailstore.proto.UidInterval;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Copies or moves messages between two accounts, which are separate groups. Each copy is a commit to a staging folder, and one
 * commit then moves the copies to the target folder. A copy that a session can see is never deleted.
 */
public record AccountTransfer(
        MailAccount source, FolderReference sourceFolder, MailAccount target, FolderReference targetFolder) {
    /** Far above the time of the two commits that follow a claim. It delays other MOVEs if this server fails between them. */
    private static final Duration CLAIM_DURATION = Duration.ofMinutes(2);

    /**
     * Returns a change for each message, by ascending UID. A move deletes the originals last, so its failure can leave a
     * message in both accounts, but never in neither.
     */
    public List<MessageChange> transferMessages(MessageSet messages, boolean isMove) {
        source.folders().requireFolder(sourceFolder);
        Iterable<StoredMessage> rows = Iterables.concat(Lists.transform(
                messages.uids(), interval -> source.messages().iterateMessages(sourceFolder.getId(), interval)));
        Iterator<MessageContents.LoadedMessage> originals =
                source.contents().loadMessages(rows.iterator(), /* includesBody= */ true);
        StagingFolders stagingFolders = new StagingFolders(target.group());
        stagingFolders.deleteAbandonedFolders();
        long stagingId = Folders.generateFolderId();
        List<MessageChange> published = new ArrayList<>();
        try {
            FolderReference staging = stagingFolders.createFolder(stagingId);
            List<MessageChange> staged = new ArrayList<>();
            originals.forEachRemaining(
                    original -> copyMessage(original, staging).ifPresent(staged::add));
            if (staged.size() < messages.expectedCount()) {
                throw Refusal.MESSAGE_EXPUNGED.createException("Another session has expunged some of the messages");
            }
            if (isMove) {
                verifyCopies(staged);
                for (List<MessageChange> batch : Lists.partition(staged, AccountProcedure.MAX_BATCH_MESSAGES)) {
                    moveBatch(staging, batch, messages.expectedCount() != 0, published);
                }
            } else {
                publishCopies(staging, staged, CopyMessages.newBuilder(), published);
            }
            return published;
        } catch (RuntimeException exception) {
            source.group().setPartlyApplied(!published.isEmpty());
            throw exception;
        } finally {
            stagingFolders.deleteFolder(stagingId);
        }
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

    /** The claim decides which of two concurrent moves gets a message, and with which flags. */
    private void moveBatch(
            FolderReference staging, List<MessageChange> batch, boolean requiresAll, List<MessageChange> published) {
        MoveClaim claim = MoveClaim.newBuilder()
                .setTransferId(staging.getId())
                .setExpiryMillis(System.currentTimeMillis() + CLAIM_DURATION.toMillis())
                .build();
        MessageSet originals =
                new MessageSet(collectUids(batch, MessageChange::getBefore), requiresAll ? batch.size() : 0);
        Map<Long, StoredMessage> claimedByUid = source.messages().claimMessages(sourceFolder, originals, claim);
        List<MessageChange> claimed = new ArrayList<>();
        // The other half of the claim is for the deletion, and for the skew of the servers' clocks.
        CopyMessages.Builder copy =
                CopyMessages.newBuilder().setDeadlineMillis(claim.getExpiryMillis() - CLAIM_DURATION.toMillis() / 2);
        Map<Long, StoreFlags> replacementsByUid = new HashMap<>();
        for (MessageChange change : batch) {
            StoredMessage current = claimedByUid.get(change.getBefore().getUid());
            if (current != null) {
                claimed.add(change);
                if (current.getModSeq() != change.getBefore().getModSeq()) {
                    replacementsByUid.put(
                            change.getAfter().getUid(),
                            StoreFlags.newBuilder()
                                    .setMode(StoreFlags.Mode.REPLACE)
                                    .addAllFlags(current.getFlagsList())
                                    .build());
                }
            }
        }
        List<UidInterval> uids = collectUids(claimed, MessageChange::getBefore);
        try {
            replaceFlags(staging, replacementsByUid);
            publishCopies(staging, claimed, copy, published);
        } catch (KopraException exception) {
            if (!target.group().hasUnknownOutcome()) {
                source.messages().releaseClaim(sourceFolder, uids, claim);
            }
            throw exception;
        }
        source.messages().expungeClaimedMessages(sourceFolder, uids, claimed.size(), claim);
    }

    /** Takes one commit. A node of release 0.6.0 changes nothing in that one, and then needs one for each distinct set of flags. */
    private void replaceFlags(FolderReference staging, Map<Long, StoreFlags> replacementsByUid) {
        if (replacementsByUid.isEmpty()) {
            return;
        }
        Map<StoreFlags, List<Long>> outdatedUidsByReplacement = new HashMap<>();
        StoreFlags store =
                StoreFlags.newBuilder().putAllOverrides(replacementsByUid).build();
        storeFlags(staging, replacementsByUid.keySet(), store, change -> {
            StoredMessage copy = change.getAfter();
            StoreFlags replacement = store.getOverridesOrThrow(copy.getUid());
            if (!List.copyOf(replacement.getFlagsList()).equals(copy.getFlagsList())) {
                outdatedUidsByReplacement
                        .computeIfAbsent(replacement, _ -> new ArrayList<>())
                        .add(copy.getUid());
            }
        });
        outdatedUidsByReplacement.forEach((replacement, uids) -> storeFlags(staging, uids, replacement, _ -> {}));
    }

    private void storeFlags(
            FolderReference staging, Collection<Long> uids, StoreFlags store, Consumer<MessageChange> consumer) {
        target.messages()
                .storeFlags(
                        staging, UidIntervals.collectUids(uids.stream().mapToLong(Long::longValue)), store, consumer);
    }

    /** Moves the copies of {@code staged} to the target folder, and adds their changes to {@code published}. */
    private void publishCopies(
            FolderReference staging,
            List<MessageChange> staged,
            CopyMessages.Builder copy,
            List<MessageChange> published) {
        Iterator<MessageChange> changes = staged.iterator();
        target.messages()
                .copyMessages(
                        staging,
                        new MessageSet(collectUids(staged, MessageChange::getAfter), staged.size()),
                        copy.setTarget(targetFolder).setIsMove(true).build(),
                        move -> published.add(changes.next().toBuilder()
                                .setAfter(move.getAfter())
                                .build()));
    }

    /** Returns no change if {@code original} is expunged during its download. */
    private Optional<MessageChange> copyMessage(MessageContents.LoadedMessage original, FolderReference staging) {
        AppendMessage.Builder append =
                AppendMessage.newBuilder().setMessage(original.message()).setHead(original.head());
        try (InputStream input = original.bytes().getInputStream()) {
            return Optional.of(MessageChange.newBuilder()
                    .setBefore(original.message())
                    .setAfter(Objects.requireNonNull(target.contents().appendMessage(staging, append, input)))
                    .build());
        } catch (MessageExpungedException _) {
            return Optional.empty();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static List<UidInterval> collectUids(
            List<MessageChange> changes, Function<MessageChange, StoredMessage> getMessage) {
        return UidIntervals.collectUids(changes.stream().map(getMessage).mapToLong(StoredMessage::getUid));
    }
}
