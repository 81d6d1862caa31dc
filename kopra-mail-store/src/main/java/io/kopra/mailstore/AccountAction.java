package io.kopra.mailstore;

import static io.kopra.mailstore.AccountProcedure.MAX_BATCH_MESSAGES;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Limits;
import io.kopra.api.Transaction;
import io.kopra.api.proto.Query;
import io.kopra.api.table.Selection;
import io.kopra.mailstore.proto.AccountCall;
import io.kopra.mailstore.proto.AccountResult;
import io.kopra.mailstore.proto.Annotation;
import io.kopra.mailstore.proto.AppendMessage;
import io.kopra.mailstore.proto.CopyMessages;
import io.kopra.mailstore.proto.ExpungeMessages;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderPath;
import io.kopra.mailstore.proto.FolderReference;
import io.kopra.mailstore.proto.MessageChange;
import io.kopra.mailstore.proto.MoveClaim;
import io.kopra.mailstore.proto.RenameFolder;
import io.kopra.mailstore.proto.StoreFlags;
import io.kopra.mailstore.proto.StoredMessage;
import io.kopra.mailstore.proto.UidBlock;
import io.kopra.mailstore.proto.UidInterval;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** One run of {@link AccountProcedure}. */
final class AccountAction {
    /** With 500 keywords of 128 characters each, these rows are below {@link Limits#MAX_READ_BYTES}. */
    private static final int MAX_ROWS_PER_READ = 200;

    /** With the folder row, the changes of a batch fit in {@link Limits#MAX_RESULT_BYTES}. */
    private static final int MAX_BATCH_BYTES = Limits.MAX_RESULT_BYTES / 2;

    private final Transaction transaction;
    private final AccountCall call;
    private final AccountUpdate account;
    private final FolderRights rights;
    private final AccountResult.Builder result = AccountResult.newBuilder();

    AccountAction(Transaction transaction, AccountCall call) {
        this.transaction = transaction;
        this.call = call;
        this.account = new AccountUpdate(transaction, call.getWallMillis());
        this.rights = new FolderRights(call.getGrantee());
    }

    AccountResult runAction() {
        account.renewUidValidityAfterReset(
                call.hasObservedResetToken() && call.getObservedResetToken() == transaction.getResetToken());
        switch (call.getActionCase()) {
            case CREATES_FOLDER ->
                result.setFolder(createFolder(call.getFolder()).getFolder());
            case RENAME_FOLDER ->
                updateFolder(FolderRights.DELETE_FOLDER, folder -> renameFolder(folder, call.getRenameFolder()));
            case DELETES_FOLDER -> deleteFolder(openFolder(call.getFolder(), FolderRights.DELETE_FOLDER));
            case APPEND_MESSAGE -> appendMessage(call.getAppendMessage());
            case STORE_FLAGS ->
                updateFolder(
                        FolderRights.computeRequiredRights(call.getStoreFlags()),
                        folder -> storeFlags(folder, call.getStoreFlags()));
            case COPY_MESSAGES -> copyMessages(call.getCopyMessages());
            case EXPUNGE_MESSAGES -> runExpunge(call.getExpungeMessages());
            case CLAIM_MESSAGES ->
                updateFolder(
                        FolderRights.READ + FolderRights.REMOVE_MESSAGES,
                        folder -> claimMessages(folder, call.getClaimMessages()));
            case ACTION_NOT_SET -> {}
        }
        account.checkQuota(call.getQuotaBytes());
        account.flushRows();
        result.setResetToken(transaction.getResetToken());
        if (call.getPrefersOneBatch()) {
            PackedFlags.packFlags(result);
        }
        if (result.getNextUid() == 0) {
            runFollowUpQueries();
        }
        return result.build();
    }

    private FolderUpdate openFolder(FolderReference reference, String requiredRights) {
        FolderUpdate folder = account.openFolder(reference);
        rights.requireRights(folder.getFolder(), requiredRights);
        return folder;
    }

    private FolderUpdate createFolder(FolderReference reference) {
        // A caller tries to create each ancestor of a new folder, and skips those that exist.
        if (Tables.getFolderName(transaction, reference.getPath()).getFolderId() == 0) {
            rights.requireCreateRight(transaction, reference.getPath());
        }
        if (call.getCreatesAncestors()) {
            long ancestorId = reference.getId();
            for (FolderPath ancestor : FolderPaths.listAncestors(reference.getPath())) {
                boolean isAbsent = Tables.getFolderName(transaction, ancestor).getFolderId() == 0;
                if (!isAbsent && !rights.equals(FolderRights.OWNER)) {
                    // The caller has the right to create folders only below this one.
                    break;
                }
                if (isAbsent && !FolderPaths.isInboxAlias(ancestor)) {
                    account.createFolder(++ancestorId, ancestor);
                }
            }
        }
        return account.createFolder(reference.getId(), reference.getPath());
    }

    private void updateFolder(String requiredRights, Consumer<FolderUpdate> action) {
        FolderUpdate folder = openFolder(call.getFolder(), requiredRights);
        action.accept(folder);
        result.setFolder(folder.getFolder());
    }

    private void renameFolder(FolderUpdate folder, RenameFolder rename) {
        FolderPath oldPath = folder.getFolder().getPath();
        rights.requireCreateRight(transaction, rename.getNewPath());
        account.renameFolder(folder, rename.getNewPath());
        if (rename.getChildDelimiter().isEmpty()) {
            return;
        }
        // Shorter names go first, because a folder that moves up can take the old name of its parent.
        List<Folder> children = Tables.FOLDERS.readRows(transaction, Selection.ALL).stream()
                .filter(child -> child.getPath().getNamespace().equals(oldPath.getNamespace())
                        && child.getPath().getName().startsWith(oldPath.getName() + rename.getChildDelimiter()))
                .sorted(Comparator.comparingInt(
                        child -> child.getPath().getName().length()))
                .toList();
        for (Folder child : children) {
            String newName = rename.getNewPath().getName()
                    + child.getPath().getName().substring(oldPath.getName().length());
            if (newName.length() > child.getPath().getName().length()) {
                Limits.checkLimit("The length of a child's new name", newName.length(), FolderPaths.MAX_NAME_CHARS);
            }
            account.renameFolder(
                    account.openFolder(
                            FolderReference.newBuilder().setId(child.getId()).build()),
                    rename.getNewPath().toBuilder().setName(newName).build());
        }
    }

    private void deleteFolder(FolderUpdate folder) {
        expungeMessages(folder, List.of(UidBlocks.ALL_UIDS), UidBlock::getPresent);
        result.clearChanges().setFolder(folder.getFolder());
        if (result.getNextUid() == 0) {
            account.deleteEmptyFolder(folder.getFolder());
        }
    }

    private void appendMessage(AppendMessage append) {
        ByteString digest = append.getDeliveryDigest();
        if (!digest.isEmpty()
                && !Deliveries.recordDelivery(transaction, account.getAccount(), digest, call.getWallMillis())) {
            return;
        }
        FolderPath path = call.getFolder().getPath();
        if (append.getNewFolderId() != 0
                && Tables.getFolderName(transaction, path).getFolderId() == 0) {
            account.createFolder(append.getNewFolderId(), path);
        }
        updateFolder(FolderRights.INSERT, folder -> {
            StoredMessage message = rights.removeForbiddenFlags(folder.getFolder(), append.getMessage()).toBuilder()
                    .setContentId(Contents.addContent(transaction, append))
                    .setIsStreamed(append.hasStreamedTail())
                    .build();
            result.addChangesBuilder().setAfter(folder.addMessage(message, call.getWallMillis()));
        });
    }

    private void storeFlags(FolderUpdate folder, StoreFlags store) {
        changeBatch(folder, call.getUidsList(), UidBlock::getPresent, change -> {
            if (!store.hasUnchangedSince() || change.getBefore().getModSeq() <= store.getUnchangedSince()) {
                change.setAfter(folder.storeFlags(
                        change.getBefore(),
                        store.getOverridesOrDefault(change.getBefore().getUid(), store)));
                if (change.getAfter().getModSeq() != change.getBefore().getModSeq()) {
                    requireUnclaimed(folder, change.getBefore());
                }
            }
            return true;
        });
    }

    private void copyMessages(CopyMessages copy) {
        if (copy.getDeadlineMillis() != 0 && call.getWallMillis() >= copy.getDeadlineMillis()) {
            throw Refusal.CLAIM_EXPIRED.createException("The MOVE has exceeded the deadline of its claim");
        }
        FolderUpdate source = openFolder(
                call.getFolder(), FolderRights.READ + (copy.getIsMove() ? FolderRights.REMOVE_MESSAGES : ""));
        if (copy.getCreatesTarget()) {
            createRenameTarget(source.getFolder(), copy.getTarget());
        }
        FolderUpdate target = openFolder(copy.getTarget(), FolderRights.INSERT);
        Folder targetRow = target.getFolder();
        changeBatch(source, call.getUidsList(), UidBlock::getPresent, change -> {
            change.setAfter(target.addMessage(
                    rights.removeForbiddenFlags(targetRow, change.getBefore()), call.getWallMillis()));
            if (copy.getIsMove()) {
                requireUnclaimed(source, change.getBefore());
                source.removeMessage(change.getBefore());
            } else {
                Contents.addReferences(transaction, change.getBefore(), 1);
            }
            return true;
        });
        result.setFolder(target.getFolder());
    }

    private void createRenameTarget(Folder source, FolderReference target) {
        rights.requireRights(source, FolderRights.DELETE_FOLDER + FolderRights.WRITE_ALL_FLAGS);
        rights.requireCreateRight(transaction, target.getPath());
        account.createFolder(target.getId(), target.getPath(), source.getAclMap());
        for (Annotation annotation : Tables.ANNOTATIONS.readRows(transaction, Selection.matchPrefix(source.getId()))) {
            Tables.ANNOTATIONS.putRow(
                    transaction,
                    annotation.toBuilder().setFolderId(target.getId()).build());
        }
    }

    private void runExpunge(ExpungeMessages expunge) {
        FolderUpdate folder = account.openFolder(call.getFolder());
        boolean requiresDeletedFlag = expunge.getRequiresDeletedFlag();
        // The commit of a claim has checked the rights.
        if (!folder.removeClaim(expunge.getTransferId())) {
            rights.requireRights(
                    folder.getFolder(), requiresDeletedFlag ? FolderRights.EXPUNGE : FolderRights.REMOVE_MESSAGES);
            result.setHasLostClaim(expunge.getTransferId() != 0);
        }
        expungeMessages(folder, call.getUidsList(), requiresDeletedFlag ? UidBlock::getDeleted : UidBlock::getPresent);
        result.setFolder(folder.getFolder());
    }

    private void expungeMessages(FolderUpdate folder, List<UidInterval> uids, Function<UidBlock, ByteString> bitmap) {
        changeBatch(folder, uids, bitmap, change -> {
            long transferId = call.getExpungeMessages().getTransferId();
            if (transferId != 0 && change.getBefore().getMoveClaim().getTransferId() != transferId) {
                return false;
            }
            if (call.getExpungeMessages().getKeepsLastCopy()
                    && Contents.countReferences(transaction, change.getBefore()) == 1) {
                return false;
            }
            folder.removeMessage(change.getBefore());
            Contents.addReferences(transaction, change.getBefore(), -1);
            return true;
        });
    }

    private void claimMessages(FolderUpdate folder, MoveClaim claim) {
        if (claim.getExpiryMillis() != 0) {
            folder.addClaim(claim, call.getWallMillis());
        } else {
            folder.removeClaim(claim.getTransferId());
        }
        changeBatch(folder, call.getUidsList(), UidBlock::getPresent, change -> {
            StoredMessage.Builder message = change.getBefore().toBuilder();
            if (claim.getExpiryMillis() != 0) {
                requireUnclaimed(folder, change.getBefore());
                message.setMoveClaim(claim);
            } else if (message.getMoveClaim().getTransferId() == claim.getTransferId()) {
                message.clearMoveClaim();
            }
            Tables.MESSAGES.putRow(transaction, message.build());
            return true;
        });
    }

    /** Removes an expired claim from {@code folder}, so that its transfer detects the conflict. */
    private void requireUnclaimed(FolderUpdate folder, StoredMessage message) {
        if (message.getMoveClaim().getExpiryMillis() > call.getWallMillis()) {
            throw Refusal.MESSAGE_CLAIMED.createException(
                    "Another session is moving the message with UID " + message.getUid());
        }
        folder.removeClaim(message.getMoveClaim().getTransferId());
    }

    /** Passes {@code action} a change with {@code before} for each of the first messages in {@code uids} and {@code bitmap}. The result omits a change for which it returns false. */
    private void changeBatch(
            FolderUpdate folder,
            List<UidInterval> uids,
            Function<UidBlock, ByteString> bitmap,
            Predicate<MessageChange.Builder> action) {
        if (uids.isEmpty()) {
            return;
        }
        long folderId = folder.getFolder().getId();
        RangeSet<Long> uidSet = TreeRangeSet.create();
        uids.forEach(interval -> uidSet.add(Range.closed(interval.getFirst(), interval.getLast())));
        UidInterval span =
                uids.getFirst().toBuilder().setLast(uids.getLast().getLast()).build();
        long[] presentUids = UidBlocks.streamUids(transaction, folderId, span, bitmap)
                .filter(uidSet::contains)
                .limit(Math.max(MAX_BATCH_MESSAGES + 1, call.getExpectedMessageCount()))
                .toArray();
        if (presentUids.length < call.getExpectedMessageCount()) {
            throw Refusal.MESSAGE_EXPUNGED.createException("Another session has expunged some of the messages");
        }
        boolean isOneBatch = call.getPrefersOneBatch() && presentUids.length <= MAX_BATCH_MESSAGES;
        List<Key> keys = LongStream.of(presentUids)
                .limit(MAX_BATCH_MESSAGES + 1)
                .mapToObj(uid -> Tables.MESSAGES.createKey(folderId, uid))
                .toList();
        int messageCount = 0;
        int batchBytes = 0;
        for (ByteString value :
                Iterables.concat(Lists.transform(Lists.partition(keys, MAX_ROWS_PER_READ), transaction::getValues))) {
            StoredMessage message =
                    Tables.MESSAGES.parseRow(Objects.requireNonNull(value, "An indexed message is absent"));
            if (messageCount++ == MAX_BATCH_MESSAGES || (batchBytes > MAX_BATCH_BYTES && !isOneBatch)) {
                result.setNextUid(message.getUid());
                return;
            }
            MessageChange.Builder change = MessageChange.newBuilder().setBefore(message);
            if (action.test(change)) {
                result.addChanges(change);
            }
            batchBytes += change.build().getSerializedSize();
        }
    }

    private void runFollowUpQueries() {
        for (Query query : call.getFollowUpQueriesList()) {
            result.addFollowUpResults(Tables.executeQuery(transaction, query));
        }
        if (result.build().getSerializedSize() > Limits.MAX_RESULT_BYTES) {
            result.clearFollowUpResults();
        }
    }
}
