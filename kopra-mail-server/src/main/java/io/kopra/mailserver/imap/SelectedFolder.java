package io.kopra.mailserver.imap;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.table.Selection;
import io.kopra.mailserver.account.AccountGroup;
import io.kopra.mailserver.account.Folders;
import io.kopra.mailserver.account.MailAccount;
import io.kopra.mailserver.account.Queries;
import io.kopra.mailserver.account.UidIntervals;
import io.kopra.mailserver.james.Conversions;
import io.kopra.mailserver.james.KopraMailboxId;
import io.kopra.mailstore.FolderPaths;
import io.kopra.mailstore.Refusal;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.UidBlocks;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderPath;
import io.kopra.mailstore.proto.FolderReference;
import io.kopra.mailstore.proto.StoredMessage;
import io.kopra.mailstore.proto.UidBlock;
import io.kopra.mailstore.proto.UidInterval;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.james.core.Username;
import org.apache.james.imap.api.ImapConstants;
import org.apache.james.imap.api.display.HumanReadableText;
import org.apache.james.imap.api.message.IdRange;
import org.apache.james.imap.api.message.response.StatusResponse;
import org.apache.james.imap.message.response.ExistsResponse;
import org.apache.james.imap.message.response.ExpungeResponse;
import org.apache.james.imap.message.response.FetchResponse;
import org.apache.james.imap.message.response.FlagsResponse;
import org.apache.james.imap.processor.EnableProcessor;
import org.apache.james.imap.processor.base.SelectedMailboxImpl;
import org.apache.james.mailbox.ApplicableFlagBuilder;
import org.apache.james.mailbox.MessageUid;
import org.apache.james.mailbox.ModSeq;
import org.apache.james.mailbox.exception.MessageRangeException;
import org.apache.james.mailbox.model.MailboxPath;
import org.apache.james.mailbox.store.event.EventFactory;
import org.jspecify.annotations.Nullable;
import reactor.core.publisher.Mono;

/**
 * Keeps a session's sequence numbers up to date with its selected folder, whichever server changed it. New messages and
 * flags come from the MODSEQ index. Expunged messages come from the UID bitmaps, which are read if the counts differ.
 */
final class SelectedFolder {
    /** More than one commit changes, and few enough for the result of a procedure call. */
    private static final int FIRST_PAGE_ROWS = 2_000;

    private final CommandContext context;
    private final SelectedMailboxImpl mailbox;
    private final KopraMailboxId id;

    private final boolean isReadOnly;
    private final NavigableMap<Long, StoredMessage> unreportedFlagsByUid = new TreeMap<>();
    private final NavigableSet<Long> unreportedExpungedUids = new TreeSet<>();

    /** The changes above {@link #synchronizedModSeq} that the client made itself. */
    private final Map<Long, Long> ownModSeqsByUid = new HashMap<>();

    /** The keywords of the last FLAGS response. */
    private final Set<String> announcedKeywords = new HashSet<>();

    private Folder folder;
    private long synchronizedModSeq;
    private long highestSentModSeq;
    private long lastAnnouncedUid;

    /** {@code folder} must not be newer than the UIDs of {@code mailbox}. */
    SelectedFolder(CommandContext context, SelectedMailboxImpl mailbox, Folder folder, boolean isReadOnly) {
        this.context = context;
        this.mailbox = mailbox;
        this.id = (KopraMailboxId) mailbox.getMailboxId();

        this.isReadOnly = isReadOnly;
        this.folder = folder;
        announcedKeywords.addAll(folder.getKeywordsList());
        this.synchronizedModSeq = folder.getHighestModSeq();
        this.lastAnnouncedUid = mailbox.getLastUid().map(MessageUid::asLong).orElse(0L);
        mailbox.resetEvents();
    }

    boolean isReadOnly() {
        return isReadOnly;
    }

    String getOwner() {
        return id.owner();
    }

    boolean isOwnedByUser() {
        return id.owner().equals(context.getUser());
    }

    /** Uses the ACL of the last synchronization. */
    boolean hasRights(String rights) {
        return getAccount().group().getRights().hasRights(folder, rights);
    }

    /** Synchronizes a shared folder to check its current ACL, which can change the meaning of {@code *} in a set. */
    void requireRights(String rights) {
        if (!isOwnedByUser()) {
            synchronizeFolder();
            getAccount().group().getRights().requireRights(folder, rights);
        }
    }

    MailAccount getAccount() {
        return context.accounts().getAccount(id.owner());
    }

    FolderReference getReference() {
        return Folders.createReference(folder);
    }

    /** Follows a RENAME by this session, which may have named the folder or one of its ancestors. */
    void followRename(String owner, FolderPath oldPath, FolderPath newPath) {
        String name = folder.getPath().getName();
        if (owner.equals(id.owner())
                && (name + FolderPaths.DELIMITER).startsWith(oldPath.getName() + FolderPaths.DELIMITER)) {
            String newName =
                    newPath.getName() + name.substring(oldPath.getName().length());
            folder = folder.toBuilder()
                    .setPath(newPath.toBuilder().setName(newName))
                    .build();
        }
    }

    /** Returns the queries that {@link #synchronizeFolder} starts with. */
    List<Query> createQueries() {
        return List.of(
                Queries.createGetQuery(Tables.FOLDERS, folder.getId()),
                createChangeQuery(synchronizedModSeq, FIRST_PAGE_ROWS));
    }

    /** Returns a scan of the messages whose MODSEQ is above {@code modSeq}. */
    Query createChangeQuery(long modSeq, int limit) {
        return Queries.createScanQuery(Tables.MESSAGES_BY_MOD_SEQ.createScan(Selection.matchPrefix(folder.getId())
                .withMin(LongMath.saturatedAdd(modSeq, 1))
                .withLimit(limit)));
    }

    /** A CONDSTORE client resumes from the highest MODSEQ that it has seen, so the command must report all changes up to it. */
    void noteSentModSeq(long modSeq) {
        highestSentModSeq = Math.max(highestSentModSeq, modSeq);
    }

    long getSynchronizedModSeq() {
        return synchronizedModSeq;
    }

    boolean isBehindSentModSeq() {
        return context.isCondstoreEnabled() && synchronizedModSeq < highestSentModSeq;
    }

    /**
     * Reads the folder's changes, and announces new messages and keywords. {@link #reportChanges} sends the others.
     *
     * @throws KopraException with {@link Refusal#FOLDER_CHANGED} if the session must end
     */
    void synchronizeFolder() {
        AccountGroup group = getAccount().group();
        NavigableMap<Long, StoredMessage> changesByUid = new TreeMap<>();
        List<Query> queries = createQueries();
        // Each page is read with the folder, so that the folder's count matches the last page.
        for (Scan scan = queries.getLast().getScan(); scan != null; ) {
            group.prefetchRows(
                    List.of(queries.getFirst(), Query.newBuilder().setScan(scan).build()));
            QueryResult page = group.scanPage(scan);
            for (Row row : page.getRowsList()) {
                StoredMessage change =
                        Tables.MESSAGES_BY_MOD_SEQ.parseEntry(row).storedFields();
                changesByUid.put(change.getUid(), change);
            }
            scan = KeyRanges.continueScan(
                    scan.toBuilder().setLimit(Selection.PAGE_ROWS).build(), page);
        }
        acceptFolder(Tables.FOLDERS.getRow(group, folder.getId()));
        for (StoredMessage change : changesByUid.values()) {
            synchronizedModSeq = Math.max(synchronizedModSeq, change.getModSeq());
            if (change.getUid() <= lastAnnouncedUid
                    && change.getModSeq() > ownModSeqsByUid.getOrDefault(change.getUid(), 0L)) {
                unreportedFlagsByUid.put(change.getUid(), change);
            }
        }
        highestSentModSeq = 0;
        ownModSeqsByUid.values().removeIf(modSeq -> modSeq <= synchronizedModSeq);
        announceMessages(changesByUid.navigableKeySet().tailSet(lastAnnouncedUid, false));
        if (mailbox.existsCount() - unreportedExpungedUids.size() != folder.getMessageCount()) {
            findExpungedUids(group);
        }
    }

    /** Sends the flags that others have changed. RFC 3501 forbids EXPUNGE in a command that uses sequence numbers. */
    void reportChanges(boolean allowsExpunges) {
        unreportedFlagsByUid.keySet().removeAll(unreportedExpungedUids);
        unreportedFlagsByUid
                .values()
                .forEach(state ->
                        sendFlags(state.getUid(), state.getModSeq(), state.getFlagsList(), /* includesUid= */ true));
        unreportedFlagsByUid.clear();
        while (allowsExpunges && !unreportedExpungedUids.isEmpty()) {
            context.writer()
                    .respond(new ExpungeResponse(mailbox.remove(MessageUid.of(unreportedExpungedUids.removeLast()))));
        }
    }

    /** Omits the flags if {@code flags} is null, and the whole response if the message has no sequence number. */
    @SuppressWarnings("NullOptional") // James encodes an empty Optional as SAVEDATE NIL.
    void sendFlags(long uid, long modSeq, @Nullable List<String> flags, boolean includesUid) {
        if (flags != null) {
            announceKeywords(flags);
        }
        mailbox.msn(MessageUid.of(uid))
                .ifPresent(number -> context.writer()
                        .respond(new FetchResponse(
                                number,
                                flags == null ? null : Conversions.decodeFlags(flags),
                                includesUid || context.isCondstoreEnabled() ? MessageUid.of(uid) : null,
                                /* saveDate= */ null,
                                context.isCondstoreEnabled() ? ModSeq.of(modSeq) : null,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null)));
    }

    /** Precedes a FETCH response with the flags of {@code message}, which may be newer than the last synchronization. */
    void prepareFlags(StoredMessage message) {
        announceKeywords(message.getFlagsList());
        if (unreportedFlagsByUid.replace(message.getUid(), message) != null) {
            noteSentModSeq(message.getModSeq());
        }
    }

    void enableCondstore() {
        if (EnableProcessor.getEnabledCapabilities(context.session()).add(ImapConstants.SUPPORTS_CONDSTORE)) {
            context.writer()
                    .respond(Responses.STATUS.untaggedOk(
                            HumanReadableText.HIGHEST_MOD_SEQ,
                            StatusResponse.ResponseCode.highestModSeq(ModSeq.of(folder.getHighestModSeq()))));
        }
    }

    /** Returns whether the client has been told the flags of {@code message}, or has set them itself. */
    boolean areFlagsKnown(StoredMessage message) {
        return !unreportedFlagsByUid.containsKey(message.getUid())
                && message.getModSeq()
                        <= Math.max(synchronizedModSeq, ownModSeqsByUid.getOrDefault(message.getUid(), 0L));
    }

    void markFlagsKnown(StoredMessage message) {
        ownModSeqsByUid.put(message.getUid(), message.getModSeq());
        StoredMessage unreported = unreportedFlagsByUid.get(message.getUid());
        if (unreported != null && unreported.getModSeq() <= message.getModSeq()) {
            unreportedFlagsByUid.remove(message.getUid());
        }
    }

    void markExpunged(long uid) {
        if (findSequenceNumber(uid).isPresent()) {
            unreportedExpungedUids.add(uid);
        }
    }

    Optional<Integer> findSequenceNumber(long uid) {
        return mailbox.msn(MessageUid.of(uid)).asInt();
    }

    /** Returns whether {@code ranges} has an {@code n:*} with n above the last announced message, which new mail would reverse. {@code 1:*} always means the announced messages. */
    boolean hasRangeAfterLastMessage(IdRange[] ranges, boolean areUids) {
        long lastId = areUids ? mailbox.getLastUid().map(MessageUid::asLong).orElse(0L) : mailbox.existsCount();
        return Stream.of(ranges)
                .anyMatch(range -> range.getHighVal() == Long.MAX_VALUE
                        && range.getLowVal() != Long.MAX_VALUE
                        && range.getLowVal() > Math.max(lastId, 1));
    }

    /** Converts a command's set. {@code *} is the last message that has been announced. */
    List<UidInterval> resolveUids(IdRange[] ranges, boolean areUids) throws MessageRangeException {
        long lastUid = mailbox.getLastUid().map(MessageUid::asLong).orElse(0L);
        List<UidInterval> intervals = new ArrayList<>();
        for (IdRange range : ranges) {
            long first = range.getLowVal();
            long last = range.getHighVal();
            if (!areUids && first > mailbox.existsCount() && last != Long.MAX_VALUE) {
                throw new MessageRangeException("No message has the sequence number " + first);
            }
            first = first == Long.MAX_VALUE
                    ? lastUid
                    : areUids ? first : findUid(first).orElse(lastUid);
            last = last == Long.MAX_VALUE
                    ? lastUid
                    : areUids ? last : findUid(last).orElse(lastUid);
            if (last != 0) {
                intervals.add(UidIntervals.createInterval(Math.min(first, last), Math.max(first, last)));
            }
        }
        return UidIntervals.clipIntervals(UidIntervals.mergeIntervals(intervals.stream()), 1, UidBlocks.MAX_UID);
    }

    /** Returns the UIDs of {@code uids} from the first through the last announced message. */
    List<UidInterval> clipToAnnounced(List<UidInterval> uids) {
        return UidIntervals.clipIntervals(
                uids,
                mailbox.getFirstUid().map(MessageUid::asLong).orElse(1L),
                mailbox.getLastUid().map(MessageUid::asLong).orElse(0L));
    }

    /** Returns the UIDs in {@code uids} that have a sequence number, although their messages may be expunged. */
    LongStream streamKnownUids(List<UidInterval> uids) {
        return uids.stream()
                .flatMapToLong(interval -> LongStream.range(
                        countMessagesBelow(interval.getFirst()), countMessagesBelow(interval.getLast() + 1)))
                .map(index -> findUid(index + 1).orElseThrow());
    }

    int countKnownMessages(List<UidInterval> uids) {
        return (int) streamKnownUids(uids).count();
    }

    /** As of the last synchronization. */
    LongStream streamPresentUids(List<UidInterval> uids) {
        return streamKnownUids(uids).filter(uid -> !unreportedExpungedUids.contains(uid));
    }

    UidInterval getUnannouncedUids() {
        return UidIntervals.createInterval(lastAnnouncedUid + 1, UidBlocks.MAX_UID);
    }

    private Optional<Long> findUid(long sequenceNumber) {
        return mailbox.uid(Ints.saturatedCast(sequenceNumber)).map(MessageUid::asLong);
    }

    private void acceptFolder(@Nullable Folder current) {
        if (current == null
                || current.getUidValidity() != folder.getUidValidity()
                || !current.getPath().equals(folder.getPath())
                || (!isOwnedByUser() && !current.getAclMap().equals(folder.getAclMap()))) {
            throw Refusal.FOLDER_CHANGED.createException(
                    "The selected folder is deleted, or has a new name, UIDVALIDITY or ACL");
        }
        announceKeywords(current.getKeywordsList());
        folder = current;
    }

    private void announceKeywords(List<String> flags) {
        if (announcedKeywords.addAll(
                flags.stream().filter(Conversions::isKeyword).toList())) {
            context.writer()
                    .respond(new FlagsResponse(
                            ApplicableFlagBuilder.from(Conversions.decodeFlags(List.copyOf(announcedKeywords)))
                                    .build()));
        }
    }

    /** Returns the number of the session's messages whose UID is below {@code uid}. */
    private int countMessagesBelow(long uid) {
        int low = 0;
        int high = (int) mailbox.existsCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (findUid(middle + 1L).orElseThrow() < uid) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void announceMessages(NavigableSet<Long> uids) {
        if (uids.isEmpty()) {
            return;
        }
        // An event is the only way to extend James's sequence numbers. It uses only the UIDs, and marks them as recent.
        Mono.from(mailbox.reactiveEvent(EventFactory.added()
                        .randomEventId()
                        .mailboxSession(context.session().getMailboxSession())
                        .mailboxId(id)
                        .mailboxPath(MailboxPath.forUser(
                                Username.of(id.owner()), folder.getPath().getName()))
                        .addMetaData(uids.stream()
                                .map(uid -> Conversions.decodeMetadata(
                                        StoredMessage.newBuilder().setUid(uid).build()))
                                .toList())
                        .isDelivery(false)
                        .isAppended(false)
                        .build()))
                .block();
        mailbox.getRecent().forEach(mailbox::removeRecent);
        mailbox.resetRecentUidRemoved();
        mailbox.resetEvents();
        lastAnnouncedUid = uids.last();
        context.writer().respond(new ExistsResponse(mailbox.existsCount()));
    }

    private void findExpungedUids(AccountGroup group) {
        long[] presentUids = UidBlocks.streamUids(group, folder.getId(), UidBlocks.ALL_UIDS, UidBlock::getPresent)
                .toArray();
        for (MessageUid uid : mailbox.allUids()) {
            if (Arrays.binarySearch(presentUids, uid.asLong()) < 0) {
                unreportedExpungedUids.add(uid.asLong());
            }
        }
    }
}
