package io.kopra.mailserver.imap;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.table.Selection;
import io.kopra.mailserver.account.MailAccount;
import io.kopra.mailserver.account.Messages;
import io.kopra.mailserver.account.UidIntervals;
import io.kopra.mailserver.james.Conversions;
import io.kopra.mailstore.FlagNames;
import io.kopra.mailstore.FolderRights;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.UidBlocks;
import io.kopra.mailstore.proto.FolderReference;
import io.kopra.mailstore.proto.StoreFlags;
import io.kopra.mailstore.proto.StoredMessage;
import io.kopra.mailstore.proto.UidInterval;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.apache.james.imap.api.message.BodyFetchElement;
import org.apache.james.imap.api.message.FetchData;
import org.apache.james.imap.api.message.SectionType;
import org.apache.james.imap.api.message.response.StatusResponse;
import org.apache.james.imap.message.request.FetchRequest;
import org.apache.james.imap.message.response.FetchResponse;
import org.apache.james.mailbox.MessageUid;
import org.apache.james.mailbox.ModSeq;
import org.apache.james.mailbox.exception.MessageRangeException;
import org.jspecify.annotations.Nullable;

/**
 * Prepares James's FETCH: one request reads the folder's changes and the first message rows, and another their contents.
 * One commit sets {@code \Seen} on all messages meanwhile, where James would commit after reading each.
 */
record FetchCommand(CommandContext context, SelectedFolder selected, FetchRequest request) {
    /** Leaves room for the folder's queries in one request. */
    private static final int MAX_PREFETCHED_INTERVALS = Limits.MAX_QUERIES - 10;

    /** The text of a BYE, because NO would state that the command had no effect. */
    private static final String FAILED_AFTER_COMMIT = "The FETCH failed after it had marked messages as seen";

    StatusResponse fetchMessages() throws MessageRangeException {
        Queue<StoredMessage> changedMessages = new ConcurrentLinkedQueue<>();
        StatusResponse response;
        try {
            response = fetchMessages(changedMessages);
        } catch (KopraException exception) {
            if (changedMessages.isEmpty()) {
                throw exception;
            }
            return Responses.createBye(FAILED_AFTER_COMMIT);
        }
        return response.getServerResponseType() == StatusResponse.Type.OK || changedMessages.isEmpty()
                ? response
                : Responses.createBye(FAILED_AFTER_COMMIT);
    }

    /** Adds each message on which it sets {@code \Seen} to {@code changedMessages}. */
    private StatusResponse fetchMessages(Queue<StoredMessage> changedMessages) throws MessageRangeException {
        FetchData fetch = request.getFetch();
        boolean setsSeen = fetch.isSetSeen() && !selected.isReadOnly() && selected.hasRights(FolderRights.WRITE_SEEN);
        // James checks the rights on a shared folder, and knows which messages a modifier excludes.
        boolean setsSeenHere = setsSeen
                && selected.isOwnedByUser()
                && fetch.getChangedSince() < 0
                && fetch.getPartialRange().isEmpty();
        // New mail removes the last announced message from a lone * and from a reversed n:*.
        boolean isSetStable = !selected.hasRangeAfterLastMessage(request.getIdSet(), request.isUseUids())
                && Stream.of(request.getIdSet()).noneMatch(range -> range.getLowVal() == Long.MAX_VALUE);
        List<UidInterval> earlyUids = isSetStable ? selected.clipToAnnounced(resolveUids()) : List.of();
        UidInterval lateUids = isSetStable ? selected.getUnannouncedUids() : UidBlocks.ALL_UIDS;
        FolderReference folder = selected.getReference();
        CompletableFuture<Void> seenCommit = setsSeenHere
                ? CompletableFuture.runAsync(
                        () -> storeSeenFlag(folder, earlyUids, changedMessages), Thread::startVirtualThread)
                : CompletableFuture.allOf();
        List<UidInterval> uids;
        try {
            uids = prefetchMessages();
        } finally {
            awaitCommit(seenCommit);
        }
        if (setsSeenHere) {
            storeSeenFlag(
                    folder, UidIntervals.clipIntervals(uids, lateUids.getFirst(), lateUids.getLast()), changedMessages);
        }
        Map<Integer, StoredMessage> changesByNumber = new HashMap<>();
        changedMessages.forEach(message -> selected.findSequenceNumber(message.getUid())
                .ifPresent(number -> changesByNumber.put(number, message)));
        FetchRequest resolvedRequest = new FetchRequest(
                true,
                Responses.encodeIntervals(uids),
                setsSeen && !setsSeenHere ? fetch : convertToPeek(fetch),
                request.getTag());
        EightBitHeaders headers = new EightBitHeaders(selected, fetch.getBodyElements());
        return selected.getAccount()
                .contents()
                .callWithListener(
                        headers::addMessage,
                        () -> context.runJamesProcessor(
                                resolvedRequest,
                                response -> response instanceof FetchResponse message
                                        ? addFlags(
                                                headers.correctResponse(message),
                                                changesByNumber.get(message.getMessageNumber()
                                                        .asInt()))
                                        : response));
    }

    /** Returns the UIDs to fetch. James would read a range that is outside the folder's UIDs as an open range. */
    private List<UidInterval> prefetchMessages() throws MessageRangeException {
        MailAccount account = selected.getAccount();
        long folderId = selected.getReference().getId();
        List<UidInterval> predictedUids = new ArrayList<>(resolveUids());
        if (Stream.of(request.getIdSet()).anyMatch(range -> range.getHighVal() == Long.MAX_VALUE)) {
            predictedUids.add(selected.getUnannouncedUids());
        }
        FetchData fetch = request.getFetch();
        Query changeQuery =
                fetch.getChangedSince() < 0 || fetch.getPartialRange().isPresent()
                        ? null
                        : selected.createChangeQuery(fetch.getChangedSince(), MAX_PREFETCHED_INTERVALS);
        List<Query> queries = new ArrayList<>(selected.createQueries());
        queries.addAll(changeQuery == null ? createMessageQueries(predictedUids) : List.of(changeQuery));
        account.group().prefetchRows(queries);
        selected.synchronizeFolder();
        List<UidInterval> uids = selected.clipToAnnounced(resolveUids());
        if (changeQuery != null) {
            uids = keepChangedUids(uids, account.group().scanPage(changeQuery.getScan()));
            account.group().prefetchRows(createMessageQueries(uids));
        }
        boolean includesBody = fetch.contains(FetchData.Item.BODY)
                || fetch.contains(FetchData.Item.BODY_STRUCTURE)
                || !fetch.getBodyElements().stream().allMatch(FetchCommand::isMessageHeader);
        if (includesBody
                || fetch.contains(FetchData.Item.ENVELOPE)
                || !fetch.getBodyElements().isEmpty()) {
            Iterable<StoredMessage> messages = Iterables.concat(
                    Lists.transform(uids, interval -> account.messages().iterateMessages(folderId, interval)));
            account.contents().prefetchContents(messages.iterator(), includesBody);
        }
        return uids;
    }

    /** Keeps all UIDs if {@code changes} is incomplete: a scan of the rows is then faster than a read for each. */
    private static List<UidInterval> keepChangedUids(List<UidInterval> uids, QueryResult changes) {
        if (changes.getHasMore()) {
            return uids;
        }
        return UidIntervals.collectUids(changes.getRowsList().stream()
                .mapToLong(row -> Tables.MESSAGES_BY_MOD_SEQ
                        .parseEntry(row)
                        .storedFields()
                        .getUid())
                .filter(uid ->
                        uids.stream().anyMatch(interval -> interval.getFirst() <= uid && uid <= interval.getLast())));
    }

    /** Returns scans of the first intervals, for at most a page of rows in all. */
    private List<Query> createMessageQueries(List<UidInterval> uids) {
        List<Query> queries = new ArrayList<>();
        int remainingRows = Selection.PAGE_ROWS;
        for (UidInterval interval : Iterables.limit(uids, MAX_PREFETCHED_INTERVALS)) {
            // A page that reaches its limit does not show that the range has ended.
            int limit = (int) Math.min(remainingRows, interval.getLast() - interval.getFirst() + 2);
            if (limit > 0) {
                queries.add(Messages.createRangeQuery(selected.getReference().getId(), interval, limit));
                remainingRows -= limit;
            }
        }
        return queries;
    }

    private List<UidInterval> resolveUids() throws MessageRangeException {
        return selected.resolveUids(request.getIdSet(), request.isUseUids());
    }

    /** Adds the messages that were unseen to {@code changedMessages}. It uses no state that the connection's thread changes. */
    private void storeSeenFlag(FolderReference folder, List<UidInterval> uids, Queue<StoredMessage> changedMessages) {
        if (!uids.isEmpty()) {
            StoreFlags store = StoreFlags.newBuilder()
                    .setMode(StoreFlags.Mode.ADD)
                    .addFlags(FlagNames.SEEN)
                    .build();
            context.accounts()
                    .openSeparateAccount(selected.getOwner())
                    .messages()
                    .storeFlags(folder, uids, store, change -> {
                        if (change.getAfter().getModSeq() != change.getBefore().getModSeq()) {
                            changedMessages.add(change.getAfter());
                        }
                    });
        }
    }

    private FetchResponse addFlags(FetchResponse response, @Nullable StoredMessage changed) {
        if (changed == null) {
            if (response.getModSeq() != null) {
                selected.noteSentModSeq(response.getModSeq().asLong());
            }
            return response;
        }
        selected.markFlagsKnown(changed);
        selected.noteSentModSeq(changed.getModSeq() - 1);
        return new FetchResponse(
                response.getMessageNumber(),
                Conversions.decodeFlags(changed.getFlagsList()),
                context.isCondstoreEnabled() ? MessageUid.of(changed.getUid()) : response.getUid(),
                response.getSaveDate(),
                context.isCondstoreEnabled() ? ModSeq.of(changed.getModSeq()) : null,
                response.getInternalDate(),
                response.getSize(),
                response.getEnvelope(),
                response.getBody(),
                response.getBodyStructure(),
                response.getElements(),
                response.getEmailId(),
                response.getThreadId());
    }

    private static void awaitCommit(CompletableFuture<Void> commit) {
        try {
            commit.join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof KopraException cause ? cause : exception;
        }
    }

    private static boolean isMessageHeader(BodyFetchElement element) {
        return (element.getPath() == null || element.getPath().length == 0)
                && EnumSet.of(SectionType.HEADER, SectionType.HEADER_FIELDS, SectionType.HEADER_NOT_FIELDS)
                        .contains(element.getSectionType());
    }

    private static FetchData convertToPeek(FetchData fetch) {
        FetchData.Builder peek = FetchData.builder().vanished(fetch.getVanished());
        Stream.of(FetchData.Item.values()).filter(fetch::contains).forEach(peek::fetch);
        fetch.getBodyElements().forEach(element -> peek.add(element, /* peek= */ true));
        fetch.getPartialRange().ifPresent(peek::partial);
        return (fetch.getChangedSince() < 0 ? peek : peek.changedSince(fetch.getChangedSince())).build();
    }
}
