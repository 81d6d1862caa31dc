package io.kopra.mailserver.imap;

import io.kopra.mailserver.account.Messages;
import io.kopra.mailserver.account.UidIntervals;
import io.kopra.mailserver.james.Conversions;
import io.kopra.mailstore.UidBlocks;
import io.kopra.mailstore.proto.CopyMessages;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderPath;
import io.kopra.mailstore.proto.MessageChange;
import io.kopra.mailstore.proto.StoreFlags;
import io.kopra.mailstore.proto.StoredMessage;
import io.kopra.mailstore.proto.UidInterval;
import java.util.List;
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
import org.apache.james.mailbox.model.UidValidity;

/**
 * STORE, COPY, MOVE and EXPUNGE in the user's own account, each as one procedure call with no read before it. James's
 * processors, which check the rights on shared folders, read and commit once for each range of the command's set.
 */
record MessageCommands(CommandContext context, SelectedFolder selected) {
    StatusResponse storeFlags(StoreRequest request) throws MessageRangeException {
        StoreFlags.Builder store =
                Conversions.encodeFlagUpdate(request.getFlags(), request.getFlagsUpdateMode()).toBuilder();
        if (request.getUnchangedSince() >= 0) {
            store.setUnchangedSince(request.getUnchangedSince());
            EnableProcessor.getEnabledCapabilities(context.session()).add(ImapConstants.SUPPORTS_CONDSTORE);
        }
        LongStream.Builder modifiedIds = LongStream.builder();
        getMessages()
                .storeFlags(
                        selected.getReference(),
                        selected.resolveUids(request.getIdSet(), request.isUseUids()),
                        store.build(),
                        change -> {
                            long uid = change.getBefore().getUid();
                            if (change.hasAfter()) {
                                reportStoredFlags(request, change);
                            } else if (request.isUseUids()) {
                                modifiedIds.add(uid);
                            } else {
                                selected.findSequenceNumber(uid).ifPresent(modifiedIds::add);
                            }
                        });
        List<UidInterval> modified = UidIntervals.collectUids(modifiedIds.build());
        return modified.isEmpty() ? Responses.createOk(request, null) : Responses.createModified(request, modified);
    }

    StatusResponse expungeMessages(ExpungeRequest request) throws MessageRangeException {
        IdRange[] uidSet = request.getUidSet();
        List<UidInterval> uids =
                uidSet == null ? List.of(UidBlocks.ALL_UIDS) : selected.resolveUids(uidSet, /* areUids= */ true);
        getMessages()
                .expungeMessages(
                        selected.getReference(),
                        uids,
                        /* requiresDeletedFlag= */ true,
                        change -> selected.markExpunged(change.getBefore().getUid()));
        return Responses.createOk(request, null);
    }

    StatusResponse copyMessages(AbstractMessageRangeRequest request) throws MessageRangeException {
        FolderPath targetPath = context.findOwnPath(request.getMailboxName());
        if (targetPath == null) {
            selected.synchronizeFolder();
            return context.runJamesProcessor(request);
        }
        CopyMessages.Builder copy = CopyMessages.newBuilder().setIsMove(request instanceof MoveRequest);
        copy.getTargetBuilder().setPath(targetPath);
        LongStream.Builder sourceUids = LongStream.builder();
        LongStream.Builder targetUids = LongStream.builder();
        Folder target = getMessages()
                .copyMessages(
                        selected.getReference(),
                        selected.resolveUids(request.getIdSet(), request.isUseUids()),
                        copy.build(),
                        change -> {
                            sourceUids.add(change.getBefore().getUid());
                            targetUids.add(change.getAfter().getUid());
                            if (copy.getIsMove()) {
                                selected.markExpunged(change.getBefore().getUid());
                            }
                        });
        IdRange[] copiedUids = Responses.encodeIntervals(UidIntervals.collectUids(sourceUids.build()));
        if (copiedUids.length == 0) {
            return Responses.createOk(request, null);
        }
        StatusResponse.ResponseCode code = StatusResponse.ResponseCode.copyUid(
                UidValidity.of(target.getUidValidity()),
                copiedUids,
                Responses.encodeIntervals(UidIntervals.collectUids(targetUids.build())));
        if (!copy.getIsMove()) {
            return Responses.createOk(request, code);
        }
        // RFC 6851 puts COPYUID before the EXPUNGE responses.
        context.writer().respond(Responses.STATUS.untaggedOk(Responses.createText("Moved"), code));
        return Responses.createOk(request, null);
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
