package io.kopra.mailserver.imap;

import io.kopra.mailserver.account.AccountTransfer;
import io.kopra.mailserver.account.Folders;
import io.kopra.mailserver.account.MailAccount;
import io.kopra.mailserver.account.MessageSet;
import io.kopra.mailserver.account.Messages;
import io.kopra.mailserver.account.UidIntervals;
import io.kopra.mailserver.james.Conversions;
import io.kopra.mailstore.FolderRights;
import io.kopra.mailstore.Refusal;
import io.kopra.mailstore.UidBlocks;
import io.kopra.mailstore.proto.CopyMessages;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.MessageChange;
import io.kopra.mailstore.proto.StoreFlags;
import io.kopra.mailstore.proto.StoredMessage;
import io.kopra.mailstore.proto.UidInterval;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.james.imap.api.ImapConstants;
import org.apache.james.imap.api.message.IdRange;
import org.apache.james.imap.api.message.response.StatusResponse;
import org.apache.james.imap.message.request.AbstractMessageRangeRequest;
import org.apache.james.imap.message.request.ExpungeRequest;
import org.apache.james.imap.message.request.MoveRequest;
import org.apache.james.imap.message.request.StoreRequest;
import org.apache.james.imap.processor.EnableProcessor;
import org.apache.james.mailbox.exception.MessageRangeException;
import org.apache.james.mailbox.model.MailboxPath;
import org.apache.james.mailbox.model.UidValidity;

/**
 * STORE, COPY, MOVE and EXPUNGE, each as one procedure call. Only the ACL of a shared folder is read before it. James's
 * processors read and commit once for each range of the command's set, and check conditions outside the commit.
 */
record MessageCommands(CommandContext context, SelectedFolder selected) {
    StatusResponse storeFlags(StoreRequest request) throws MessageRangeException {
        List<UidInterval> uids = resolveUids(request.getIdSet(), request.isUseUids());
        StoreFlags.Builder store =
                Conversions.encodeFlagUpdate(request.getFlags(), request.getFlagsUpdateMode()).toBuilder();
        selected.requireRights(FolderRights.computeRequiredRights(store.build()));
        if (request.getUnchangedSince() >= 0) {
            store.setUnchangedSince(request.getUnchangedSince());
            EnableProcessor.getEnabledCapabilities(context.session()).add(ImapConstants.SUPPORTS_CONDSTORE);
        }
        LongStream.Builder modifiedIds = LongStream.builder();
        // RFC 3501 ignores an absent UID, but a sequence number stays valid until its EXPUNGE response.
        Set<Long> expungedUids = new HashSet<>();
        if (!request.isUseUids()) {
            selected.streamKnownUids(uids).forEach(expungedUids::add);
        }
        getMessages().storeFlags(selected.getReference(), uids, store.build(), change -> {
            long uid = change.getBefore().getUid();
            expungedUids.remove(uid);
            if (change.hasAfter()) {
                reportStoredFlags(request, change);
            } else if (request.isUseUids()) {
                modifiedIds.add(uid);
            } else {
                selected.findSequenceNumber(uid).ifPresent(modifiedIds::add);
            }
        });
        if (store.hasUnchangedSince()) {
            expungedUids.forEach(uid -> selected.findSequenceNumber(uid).ifPresent(modifiedIds::add));
        }
        List<UidInterval> modified = UidIntervals.collectUids(modifiedIds.build());
        if (!modified.isEmpty()) {
            return Responses.createModified(request, modified);
        }
        return expungedUids.isEmpty() ? Responses.createOk(request, null) : Responses.createExpungeIssued(request);
    }

    StatusResponse expungeMessages(ExpungeRequest request) throws MessageRangeException {
        IdRange[] uidSet = request.getUidSet();
        List<UidInterval> uids =
                uidSet == null ? List.of(UidBlocks.ALL_UIDS) : resolveUids(uidSet, /* areUids= */ true);
        selected.requireRights(FolderRights.EXPUNGE);
        getMessages()
                .expungeMessages(
                        selected.getReference(),
                        uids,
                        /* requiresDeletedFlag= */ true,
                        change -> selected.markExpunged(change.getBefore().getUid()));
        return Responses.createOk(request, null);
    }

    StatusResponse copyMessages(AbstractMessageRangeRequest request) throws MessageRangeException {
        List<UidInterval> uids = resolveUids(request.getIdSet(), request.isUseUids());
        boolean isMove = request instanceof MoveRequest;
        selected.requireRights(isMove ? FolderRights.REMOVE_MESSAGES : FolderRights.READ);
        LongStream.Builder sourceUids = LongStream.builder();
        LongStream.Builder targetUids = LongStream.builder();
        MessageSet messages = new MessageSet(uids, request.isUseUids() ? 0 : selected.countKnownMessages(uids));
        MailboxPath targetPath = parseTargetPath(request.getMailboxName());
        boolean isTargetReadable = context.hasReadRight(targetPath);
        Folder target = transferMessages(messages, targetPath, isMove, change -> {
            sourceUids.add(change.getBefore().getUid());
            targetUids.add(change.getAfter().getUid());
            if (isMove) {
                selected.markExpunged(change.getBefore().getUid());
            }
        });
        IdRange[] copiedUids = Responses.encodeIntervals(UidIntervals.collectUids(sourceUids.build()));
        if (copiedUids.length == 0 || !isTargetReadable) {
            return Responses.createOk(request, null);
        }
        StatusResponse.ResponseCode code = StatusResponse.ResponseCode.copyUid(
                UidValidity.of(target.getUidValidity()),
                copiedUids,
                Responses.encodeIntervals(UidIntervals.collectUids(targetUids.build())));
        if (!isMove) {
            return Responses.createOk(request, code);
        }
        // RFC 6851 puts COPYUID before the EXPUNGE responses.
        context.writer().respond(Responses.STATUS.untaggedOk(Responses.createText("Moved"), code));
        return Responses.createOk(request, null);
    }

    /** Reads the new messages first if they decide whether {@code n:*} includes the last announced message. */
    private List<UidInterval> resolveUids(IdRange[] ranges, boolean areUids) throws MessageRangeException {
        if (selected.hasRangeAfterLastMessage(ranges, areUids)) {
            selected.synchronizeFolder();
        }
        return selected.resolveUids(ranges, areUids);
    }

    /** Returns the target folder. */
    private Folder transferMessages(
            MessageSet messages, MailboxPath path, boolean isMove, Consumer<MessageChange> consumer) {
        String owner = Conversions.encodeOwner(path.getUser());
        CopyMessages.Builder copy = CopyMessages.newBuilder().setIsMove(isMove);
        if (selected.isOwnedByUser() && owner.equals(context.getUser())) {
            copy.getTargetBuilder().setPath(Conversions.encodePath(path));
        } else {
            MailAccount account = context.accounts().getAccount(owner);
            Folder target = account.folders().findFolder(Conversions.encodePath(path));
            if (target == null) {
                throw Refusal.FOLDER_NOT_FOUND.createException("No folder is named " + path.getName());
            }
            account.group().getRights().requireRights(target, FolderRights.INSERT);
            if (!owner.equals(selected.getOwner())) {
                new AccountTransfer(
                                selected.getAccount(),
                                selected.getReference(),
                                account,
                                Folders.createReference(target))
                        .transferMessages(messages, isMove)
                        .forEach(consumer);
                return target;
            }
            copy.setTarget(Folders.createReference(target));
        }
        return getMessages().copyMessages(selected.getReference(), messages, copy.build(), consumer);
    }

    private MailboxPath parseTargetPath(String targetName) {
        try {
            return context.parsePath(targetName);
        } catch (IllegalArgumentException _) {
            throw Refusal.FOLDER_NOT_FOUND.createException("No folder is named " + targetName);
        }
    }

    /** A silent STORE still reports flags that another session has changed too. */
    private void reportStoredFlags(StoreRequest request, MessageChange change) {
        StoredMessage message = change.getAfter();
        boolean includesFlags = !request.isSilent() || !selected.areFlagsKnown(change.getBefore());
        if (includesFlags || context.isCondstoreEnabled()) {
            selected.sendFlags(
                    message.getUid(),
                    message.getModSeq(),
                    includesFlags ? message.getFlagsList() : null,
                    request.isUseUids());
        }
        selected.markFlagsKnown(message);
    }

    private Messages getMessages() {
        return selected.getAccount().messages();
    }
}
