package io.kopra.mailserver.imap;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.table.Selection;
import io.kopra.mailserver.account.MailAccount;
import io.kopra.mailserver.account.MessageContents.LoadedMessage;
import io.kopra.mailserver.account.MessageExpungedException;
import io.kopra.mailserver.account.Messages;
import io.kopra.mailserver.account.UidIntervals;
import io.kopra.mailserver.imap.FetchItemsRequest.Item;
import io.kopra.mailstore.FlagNames;
import io.kopra.mailstore.FolderRights;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.proto.ContentHead;
import io.kopra.mailstore.proto.StoreFlags;
import io.kopra.mailstore.proto.StoredMessage;
import io.kopra.mailstore.proto.UidInterval;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.james.imap.api.message.response.StatusResponse;
import org.apache.james.mailbox.exception.MailboxException;
import org.apache.james.mailbox.exception.MessageRangeException;
import org.apache.james.mailbox.model.ByteContent;

/**
 * FETCH. One request reads the folder's changes and the first message rows, and another their contents. One commit sets
 * {@code \Seen} after the connection has accepted all responses, so an interrupted command marks no message.
 */
final class FetchCommand {
    /** Leaves room for the folder's queries in one request. */
    private static final int MAX_PREFETCHED_INTERVALS = Limits.MAX_QUERIES - 10;

    private final CommandContext context;
    private final SelectedFolder selected;
    private final FetchItemsRequest request;

    /** Of the messages that were sent, and on which the command must set {@code \Seen}. */
    private final Map<Long, Long> unseenModSeqsByUid = new HashMap<>();

    FetchCommand(CommandContext context, SelectedFolder selected, FetchItemsRequest request) {
        this.context = context;
        this.selected = selected;
        this.request = request;
    }

    StatusResponse fetchMessages() throws MessageRangeException, IOException {
        List<UidInterval> uids = prefetchMessages();
        if (request.items().contains(Item.MODSEQ)) {
            selected.enableCondstore();
        }
        try {
            int sentCount = 0;
            for (Iterator<LoadedMessage> messages = loadMessages(uids); messages.hasNext(); ) {
                sentCount += sendMessage(messages.next()) ? 1 : 0;
            }
            storeSeenFlag();
            return !request.areUids() && request.changedSince() < 0 && sentCount < selected.countKnownMessages(uids)
                    ? Responses.createExpungeIssued(request)
                    : Responses.createOk(request, null);
        } catch (KopraException exception) {
            if (unseenModSeqsByUid.isEmpty()) {
                throw exception;
            }
            // After a NO, the client would keep the flags of the responses.
            return Responses.createBye("Cannot mark the fetched messages as seen");
        }
    }

    private Iterator<LoadedMessage> loadMessages(List<UidInterval> uids) {
        return request.needsContent()
                ? selected.getAccount().contents().loadMessages(iterateRows(uids), request.needsBody())
                : Iterators.transform(
                        iterateRows(uids),
                        row -> new LoadedMessage(row, ContentHead.getDefaultInstance(), new ByteContent(new byte[0])));
    }

    private Iterator<StoredMessage> iterateRows(List<UidInterval> uids) {
        Messages messages = selected.getAccount().messages();
        long folderId = selected.getReference().getId();
        return Iterators.filter(
                Iterables.concat(Lists.transform(uids, interval -> messages.iterateMessages(folderId, interval)))
                        .iterator(),
                row -> row.getModSeq() > request.changedSince());
    }

    /** Returns false if the message has been expunged. */
    private boolean sendMessage(LoadedMessage loaded) throws IOException {
        StoredMessage row = loaded.message();
        Optional<Integer> number = selected.findSequenceNumber(row.getUid());
        if (number.isEmpty()) {
            return false;
        }
        boolean setsSeen = request.setsSeen()
                && !row.getFlagsList().contains(FlagNames.SEEN)
                && !selected.isReadOnly()
                && selected.hasRights(FolderRights.WRITE_SEEN);
        // With CONDSTORE, the new flags need their MODSEQ, which only the commit allocates.
        boolean addsSeen = setsSeen && !context.isCondstoreEnabled();
        FetchWriter writer;
        try {
            writer = new FetchWriter(request, loaded);
        } catch (MessageExpungedException _) {
            return false;
        } catch (MailboxException exception) {
            throw new IOException("Cannot read the message with UID " + row.getUid(), exception);
        }
        try (writer) {
            if (addsSeen || request.items().contains(Item.FLAGS)) {
                selected.prepareFlags(row);
            }
            context.writer().writeResponse(composer -> writer.writeResponse(composer, number.get(), addsSeen));
        }
        if (request.items().contains(Item.MODSEQ)) {
            selected.noteSentModSeq(row.getModSeq());
        }
        if (setsSeen) {
            unseenModSeqsByUid.put(row.getUid(), row.getModSeq());
        }
        return true;
    }

    private void storeSeenFlag() {
        if (unseenModSeqsByUid.isEmpty()) {
            return;
        }
        context.writer().flush();
        StoreFlags store = StoreFlags.newBuilder()
                .setMode(StoreFlags.Mode.ADD)
                .addFlags(FlagNames.SEEN)
                .build();
        List<UidInterval> uids =
                UidIntervals.collectUids(unseenModSeqsByUid.keySet().stream().mapToLong(Long::longValue));
        selected.getAccount().messages().storeFlags(selected.getReference(), uids, store, change -> {
            StoredMessage message = change.getAfter();
            if (context.isCondstoreEnabled()
                    || change.getBefore().getModSeq() != unseenModSeqsByUid.getOrDefault(message.getUid(), 0L)) {
                selected.sendFlags(message.getUid(), message.getModSeq(), message.getFlagsList(), request.areUids());
            }
            selected.markFlagsKnown(message);
        });
    }

    /** Returns the UIDs to fetch. */
    private List<UidInterval> prefetchMessages() throws MessageRangeException {
        MailAccount account = selected.getAccount();
        List<UidInterval> predictedUids = new ArrayList<>(resolveUids());
        if (request.ids().stream().anyMatch(range -> range.getHighVal() == Long.MAX_VALUE)) {
            predictedUids.add(selected.getUnannouncedUids());
        }
        Query changeQuery = request.changedSince() < 0
                ? null
                : selected.createChangeQuery(request.changedSince(), MAX_PREFETCHED_INTERVALS);
        List<Query> queries = new ArrayList<>(selected.createQueries());
        queries.addAll(changeQuery == null ? createMessageQueries(predictedUids) : List.of(changeQuery));
        account.group().prefetchRows(queries);
        selected.synchronizeFolder();

        List<UidInterval> uids = selected.clipToAnnounced(resolveUids());
        if (request.partialRange() != null) {
            uids = UidIntervals.collectUids(request.partialRange()
                    .filter(LongArrayList.toList(selected.streamPresentUids(uids)))
                    .longStream());
        }
        if (changeQuery != null) {
            uids = keepChangedUids(uids, account.group().scanPage(changeQuery.getScan()));
            account.group().prefetchRows(createMessageQueries(uids));
        }
        if (request.needsContent()) {
            account.contents().prefetchContents(iterateRows(uids), request.needsBody());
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
        return selected.resolveUids(request.getIdSet(), request.areUids());
    }
}
