package io.kopra.mailserver.account;

import com.google.common.util.concurrent.Uninterruptibles;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Query;
import io.kopra.api.table.Selection;
import io.kopra.mailstore.FolderRights;
import io.kopra.mailstore.Refusal;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.UidBlocks;
import io.kopra.mailstore.proto.AccountCall;
import io.kopra.mailstore.proto.AccountResult;
import io.kopra.mailstore.proto.CopyMessages;
import io.kopra.mailstore.proto.ExpungeMessages;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderReference;
import io.kopra.mailstore.proto.MessageChange;
import io.kopra.mailstore.proto.MoveClaim;
import io.kopra.mailstore.proto.StoreFlags;
import io.kopra.mailstore.proto.StoredMessage;
import io.kopra.mailstore.proto.UidInterval;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Reads and changes the message rows of an account. A change of many messages is one commit for each batch. */
public record Messages(AccountGroup group) {
    public static Query createRangeQuery(long folderId, UidInterval uids, int limit) {
        return Queries.createScanQuery(
                Tables.MESSAGES.createScan(selectUids(folderId, uids).withLimit(limit)));
    }

    public Iterable<StoredMessage> iterateMessages(long folderId, UidInterval uids) {
        return Tables.MESSAGES.iterateRows(group, selectUids(folderId, uids));
    }

    private static Selection selectUids(long folderId, UidInterval uids) {
        return Selection.matchPrefix(folderId).withMin(uids.getFirst()).withMax(uids.getLast());
    }

    public void storeFlags(
            FolderReference folder, List<UidInterval> uids, StoreFlags store, Consumer<MessageChange> consumer) {
        runBatches(createFirstCall(folder).setStoreFlags(store), uids, consumer);
    }

    public void expungeMessages(
            FolderReference folder,
            List<UidInterval> uids,
            boolean requiresDeletedFlag,
            Consumer<MessageChange> consumer) {
        AccountCall.Builder call = createFirstCall(folder);
        call.getExpungeMessagesBuilder().setRequiresDeletedFlag(requiresDeletedFlag);
        runBatches(call, uids, consumer);
    }

    /** Returns the target folder. If a later batch of a copy is refused, the earlier copies are deleted, as RFC 3501 requires. */
    public Folder copyMessages(
            FolderReference source, MessageSet messages, CopyMessages copy, Consumer<MessageChange> consumer) {
        List<UidInterval> uids = messages.uids();
        AccountCall.Builder call = createFirstCall(source).setCopyMessages(copy);
        AccountResult firstBatch =
                group.callProcedure(call.addAllUids(uids).setExpectedMessageCount(messages.expectedCount()));
        Folder target = firstBatch.getFolder();
        LongStream.Builder targetUids = LongStream.builder();
        Consumer<MessageChange> recorder =
                consumer.andThen(change -> targetUids.add(change.getAfter().getUid()));
        firstBatch.getChangesList().forEach(recorder);
        if (firstBatch.getNextUid() == 0) {
            return target;
        }
        FolderReference targetReference = Folders.createReference(target);
        group.setPartlyApplied(true);
        call.clearPrefersOneBatch().clearExpectedMessageCount();
        call.getCopyMessagesBuilder().setTarget(targetReference).clearCreatesTarget();
        // A copy into the source folder must not reach its own copies.
        long lastUid = target.getId() == source.getId()
                ? firstBatch.getChanges(0).getAfter().getUid() - 1
                : UidBlocks.MAX_UID;
        try {
            runBatches(call, UidIntervals.clipIntervals(uids, firstBatch.getNextUid(), lastUid), recorder);
            return target;
        } catch (KopraException exception) {
            if (!copy.getIsMove()) {
                deleteCopies(targetReference, targetUids.build().toArray());
            }
            throw exception;
        }
    }

    /**
     * Claims the messages of {@code messages} that exist, which are at most one batch, and returns their current rows by UID.
     *
     * @throws KopraException with {@link Refusal#MESSAGE_CLAIMED} if another transfer has claimed one
     */
    Map<Long, StoredMessage> claimMessages(FolderReference folder, MessageSet messages, MoveClaim claim) {
        AccountResult result = group.callProcedure(createFirstCall(folder)
                .addAllUids(messages.uids())
                .setExpectedMessageCount(messages.expectedCount())
                .setClaimMessages(claim));
        if (!result.hasFolder()) {
            throw new KopraException(
                    ErrorCode.UNAVAILABLE, "A MOVE between accounts requires an upgrade of the nodes of release 0.6.0");
        }
        return result.getChangesList().stream()
                .collect(Collectors.toMap(change -> change.getBefore().getUid(), MessageChange::getBefore));
    }

    /**
     * Deletes the messages of {@code uids} that still have {@code claim}, and follows a renamed folder.
     *
     * @throws KopraException with {@link Refusal#CLAIM_EXPIRED} if another command may have moved or changed one of the {@code claimedCount} messages
     */
    void expungeClaimedMessages(FolderReference folder, List<UidInterval> uids, int claimedCount, MoveClaim claim) {
        AccountResult result = group.callProcedure(
                createFirstCall(folder.toBuilder().clearPath().build())
                        .addAllUids(uids)
                        .setExpungeMessages(ExpungeMessages.newBuilder().setTransferId(claim.getTransferId())));
        if (result.getHasLostClaim() && result.getChangesCount() < claimedCount) {
            throw Refusal.CLAIM_EXPIRED.createException("The claim of the MOVE expired before its deletion");
        }
    }

    /** Needs no right, follows a renamed folder, and is retried in the background after a failure. */
    void releaseClaim(FolderReference folder, List<UidInterval> uids, MoveClaim claim) {
        group.runCleanup(createFirstCall(folder.toBuilder().clearPath().build())
                .addAllUids(uids)
                .setClaimMessages(claim.toBuilder().clearExpiryMillis())
                .build());
    }

    /**
     * Waits until the transfers of {@code transferIds} have ended their claims in a folder, and cancels those that exceed the
     * timeout. After the return, none of them deletes a message without a check of the folder's ACL.
     */
    public void awaitClaims(long folderId, Set<Long> transferIds) {
        if (transferIds.isEmpty()) {
            return;
        }
        for (int retryCount = 0; retryCount < AccountGroup.MAX_CLAIM_RETRIES; retryCount++) {
            Uninterruptibles.sleepUninterruptibly(AccountGroup.CLAIM_RETRY_DELAY);
            group.expireReads();
            Folder folder = Tables.FOLDERS.getRow(group, folderId);
            if (folder == null || transferIds.stream().noneMatch(folder::containsClaimExpiryMillis)) {
                return;
            }
        }
        group.runTransaction(transaction -> {
            Folder folder = Tables.FOLDERS.getRow(transaction, folderId);
            if (folder != null) {
                Folder.Builder updated = folder.toBuilder();
                transferIds.forEach(updated::removeClaimExpiryMillis);
                Tables.FOLDERS.putRow(transaction, updated.build());
            }
        });
    }

    /**
     * Undoes copies that this command has made, which needs no right, and follows a renamed folder. A copy stays if
     * another session has expunged its original meanwhile.
     */
    private void deleteCopies(FolderReference folder, long[] uids) {
        AccountCall.Builder call = AccountCall.newBuilder()
                .setFolder(folder.toBuilder().clearPath())
                .setExpungeMessages(ExpungeMessages.newBuilder().setKeepsLastCopy(true));
        List<MessageChange> deletions = new ArrayList<>();
        runBatches(call, FolderRights.OWNER, UidIntervals.collectUids(LongStream.of(uids)), deletions::add);
        group.setPartlyApplied(deletions.size() < uids.length);
    }

    private static AccountCall.Builder createFirstCall(FolderReference folder) {
        return AccountCall.newBuilder().setFolder(folder).setPrefersOneBatch(true);
    }

    private void runBatches(AccountCall.Builder call, List<UidInterval> uids, Consumer<MessageChange> consumer) {
        runBatches(call, group.getRights(), uids, consumer);
    }

    private void runBatches(
            AccountCall.Builder call, FolderRights rights, List<UidInterval> uids, Consumer<MessageChange> consumer) {
        for (long nextUid = 1; nextUid != 0; ) {
            AccountResult result = group.callProcedure(
                    call.clearUids().addAllUids(UidIntervals.clipIntervals(uids, nextUid, UidBlocks.MAX_UID)), rights);
            result.getChangesList().forEach(consumer);
            nextUid = result.getNextUid();
            group.setPartlyApplied(nextUid != 0);
            call.clearPrefersOneBatch();
        }
    }
}
