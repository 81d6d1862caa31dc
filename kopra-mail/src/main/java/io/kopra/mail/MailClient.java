package io.kopra.mail;

import static io.kopra.mail.AccountKeys.ACCOUNT_KEY;
import static io.kopra.mail.Values.parseValue;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Scan;
import io.kopra.client.AsyncKopraClient;
import io.kopra.client.CommitOutcome;
import io.kopra.client.TransactionResult;
import io.kopra.mail.proto.Account;
import io.kopra.mail.proto.Booking;
import io.kopra.mail.proto.BookingResponse;
import io.kopra.mail.proto.Change;
import io.kopra.mail.proto.ChangePage;
import io.kopra.mail.proto.Contact;
import io.kopra.mail.proto.Event;
import io.kopra.mail.proto.MessageSummary;
import io.kopra.mail.proto.ScheduledMail;
import io.kopra.mail.proto.SyncToken;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a mail front end. Each read is one current read, which the user's home site answers locally; a list of
 * over 1 MiB takes more. Thread-safe.
 *
 * <pre>{@code
 * MailClient mail = new MailClient(new AsyncKopraClient(config), Duration.ofSeconds(5));
 * mail.runAction("alice", Actions.DELIVER_MESSAGE, message).join().outcome().requireCommitted();
 * List<MessageSummary> page = mail.listMessages("alice", Mailbox.INBOX, Long.MAX_VALUE, 50).join().value();
 * }</pre>
 */
public final class MailClient {
    private final AsyncKopraClient client;
    private final Duration timeout;

    /** A value and the position of the group at which it was read. */
    public record ReadResult<T>(long position, T value) {}

    /** Consecutive changes. More follow if the last one is below {@code latestSequence}. */
    public record ChangeList(List<Change> changes, long latestSequence) {}

    public record ResponseCounts(long acceptedCount, long declinedCount) {}

    public MailClient(AsyncKopraClient client, Duration timeout) {
        this.client = client;
        this.timeout = timeout;
    }

    /**
     * Runs one of the {@link Actions} at most once. The result has a value if its outcome is committed, unless {@link
     * CommitOutcome.Committed#isResultErased}.
     */
    public <A extends Message, R extends Message> CompletableFuture<TransactionResult<R>> runAction(
            String groupId, Action<A, R> action, A argument) {
        return client.callProcedure(groupId, action.getName(), argument.toByteString(), timeout)
                .thenApply(outcome -> parseOutcome(outcome, action::parseResult));
    }

    /** Like {@link #runAction} with {@link Actions#BOOK_SLOTS}, on servers that do not have the procedures. */
    public CompletableFuture<TransactionResult<BookingResponse>> bookConditionally(String calendarId, Booking booking) {
        return client.commitConditionalWrite(calendarId, SharedCalendar.createConditionalBooking(booking), timeout)
                .thenApply(outcome -> parseOutcome(outcome, SharedCalendar::parseConditionalResult));
    }

    /** Runs the function of {@link Actions#BOOK_SLOTS} on a thread of {@code executor}, again after each conflict. */
    public CompletableFuture<TransactionResult<BookingResponse>> bookOptimistically(
            String calendarId, Booking booking, Executor executor) {
        return client.computeInTransaction(
                calendarId, timeout, executor, transaction -> SharedCalendar.bookSlots(transaction, booking));
    }

    /** Reads the folder counts and the latest change sequence, with one get. */
    public CompletableFuture<ReadResult<Account>> readAccount(String userId) {
        return queryAccount(userId, (account, results) -> account, createGet(ACCOUNT_KEY));
    }

    /**
     * Reads up to {@code limit} changes for a device that has applied those up to {@code token}, with two gets. The limit must be
     * positive. The only change is a {@code RESET} if the account has since been restored, deleted or rolled back.
     */
    public CompletableFuture<ReadResult<ChangeList>> readChanges(String userId, SyncToken token, int limit) {
        return readChangeLog(userId, token.getSequence(), limit, log -> log.followsTag(token.getTag()));
    }

    /**
     * Reads the log from any sequence number. It reports a {@code RESET} too, but a number alone cannot show a rollback that no
     * operator has declared. So a device passes its {@link SyncToken} instead.
     */
    public CompletableFuture<ReadResult<ChangeList>> readChanges(String userId, long afterSequence, int limit) {
        return readChangeLog(userId, afterSequence, limit, ChangeLog::containsSequence);
    }

    /** Returns the token of a device that has applied all changes up to {@code change}. */
    public static SyncToken createSyncToken(Change change) {
        return SyncToken.newBuilder()
                .setSequence(change.getSequence())
                .setTag(change.getTag())
                .build();
    }

    /** Lists up to {@code limit} messages of a folder with UIDs below {@code beforeUid}, newest first, with one scan. Pass {@link Long#MAX_VALUE} for the newest. */
    public CompletableFuture<ReadResult<List<MessageSummary>>> listMessages(
            String userId, int folderId, long beforeUid, int limit) {
        KeyRange range =
                AccountKeys.createFolderKey(folderId).getRangeUntil(AccountKeys.createSummaryKey(folderId, beforeUid));
        Scan scan = Scan.newBuilder().setRange(range).setIsReverse(true).build();
        return scanValues(userId, List.of(scan), limit, MessageSummary.parser());
    }

    /** Reads the body of a message, which is empty if the message does not exist. */
    public CompletableFuture<ReadResult<ByteString>> readBody(String userId, long uid) {
        return runQueries(userId, results -> results.get(0).getValue(), createGet(AccountKeys.createBodyKey(uid)));
    }

    /** Lists up to {@code limit} contacts from {@code firstContactId}, in the order of their unsigned ids. */
    public CompletableFuture<ReadResult<List<Contact>>> listContacts(String userId, long firstContactId, int limit) {
        return scanValues(userId, createIdScans(AccountKeys.CONTACTS, firstContactId), limit, Contact.parser());
    }

    /** Lists up to {@code limit} events from {@code firstEventId}, in the order of their unsigned ids. */
    public CompletableFuture<ReadResult<List<Event>>> listEvents(String userId, long firstEventId, int limit) {
        return scanValues(userId, createIdScans(AccountKeys.EVENTS, firstEventId), limit, Event.parser());
    }

    /** Lists up to {@code limit} mails that wait to be sent, from {@code firstScheduleId}, in the order of their unsigned ids. */
    public CompletableFuture<ReadResult<List<ScheduledMail>>> listScheduledMails(
            String userId, long firstScheduleId, int limit) {
        return scanValues(
                userId, createIdScans(AccountKeys.SCHEDULED_MAILS, firstScheduleId), limit, ScheduledMail.parser());
    }

    /**
     * Resumes the reminders and expiries that the restore of an account has suspended, and returns their count. Scheduled mails
     * stay suspended, because their receivers may have them: the user schedules each again, or discards it.
     */
    public CompletableFuture<Long> resumeRemindersAndExpiries(String userId) {
        return client.resumeTimers(userId, AccountKeys.EVENTS_PREFIX.getPrefixRange(), timeout)
                .thenCombine(
                        client.resumeTimers(
                                userId, Key.fromElements(AccountKeys.UID_INDEX).getPrefixRange(), timeout),
                        Long::sum);
    }

    public CompletableFuture<ReadResult<ResponseCounts>> readResponseCounts(String calendarId) {
        return runQueries(
                calendarId,
                results -> new ResponseCounts(
                        Counters.decodeCounter(extractValue(results.get(0))),
                        Counters.decodeCounter(extractValue(results.get(1)))),
                createGet(SharedCalendar.ACCEPTED_COUNT_KEY),
                createGet(SharedCalendar.DECLINED_COUNT_KEY));
    }

    private CompletableFuture<ReadResult<ChangeList>> readChangeLog(
            String userId, long afterSequence, int limit, Predicate<ChangeLog> isContinuous) {
        return queryAccount(
                userId,
                (account, results) -> {
                    ChangeLog log = new ChangeLog(
                            afterSequence, parseValue(ChangePage.parser(), extractValue(results.get(1))), account);
                    List<Change> changes = isContinuous.test(log) ? log.listChanges(limit) : List.of(log.createReset());
                    return new ChangeList(changes, account.getChangeCount());
                },
                createGet(ACCOUNT_KEY),
                createGet(ChangeLog.createPageKey(afterSequence)));
    }

    /** The first query gets the account row. If that precedes a reset of the group, this logs the reset and reads again. */
    private <T> CompletableFuture<ReadResult<T>> queryAccount(
            String userId, BiFunction<Account, List<QueryResult>, T> parseResults, Query... queries) {
        return executeQueries(userId, queries).thenCompose(response -> {
            Account account = parseValue(Account.parser(), extractValue(response.getResults(0)));
            if (!AccountUpdate.needsReset(account, response.getResetToken())) {
                return CompletableFuture.completedFuture(new ReadResult<>(
                        response.getPosition(), parseResults.apply(account, response.getResultsList())));
            }
            return runAction(userId, Actions.LOG_PENDING_RESET, Empty.getDefaultInstance())
                    .thenCompose(result -> {
                        result.outcome().requireCommitted();
                        return queryAccount(userId, parseResults, queries);
                    });
        });
    }

    /** A key holds an id as a signed number, so the unsigned ids from 2^63 are stored before id 0. */
    private static List<Scan> createIdScans(int table, long firstId) {
        Key zeroKey = Key.fromElements(table, 0);
        Key firstKey = Key.fromElements(table, firstId);
        Stream<KeyRange> ranges = firstId < 0
                ? Stream.of(firstKey.getRangeUntil(zeroKey))
                : Stream.of(
                        firstKey.getRangeUntil(Key.fromElements(table + 1)),
                        Key.fromElements(table).getRangeUntil(zeroKey));
        return ranges.map(range -> Scan.newBuilder().setRange(range).build()).toList();
    }

    private <T> CompletableFuture<ReadResult<List<T>>> scanValues(
            String groupId, List<Scan> scans, int limit, Parser<T> parser) {
        return RowListing.listRows(read -> client.executeRead(groupId, read, timeout), scans, limit)
                .thenApply(rows -> new ReadResult<>(
                        rows.position(),
                        rows.value().stream()
                                .map(row -> parseValue(parser, row.getValue()))
                                .collect(Collectors.toCollection(ArrayList::new))));
    }

    /** Runs all queries in one request, at one position. */
    private <T> CompletableFuture<ReadResult<T>> runQueries(
            String groupId, Function<List<QueryResult>, T> parseResults, Query... queries) {
        return executeQueries(groupId, queries)
                .thenApply(response ->
                        new ReadResult<>(response.getPosition(), parseResults.apply(response.getResultsList())));
    }

    private CompletableFuture<Response> executeQueries(String groupId, Query... queries) {
        return client.executeRead(
                groupId,
                ReadRequest.newBuilder().addAllQueries(List.of(queries)).build(),
                timeout);
    }

    private static Query createGet(Key key) {
        return Query.newBuilder().setGet(key.bytes()).build();
    }

    private static @Nullable ByteString extractValue(QueryResult result) {
        return result.hasValue() ? result.getValue() : null;
    }

    static <R> TransactionResult<R> parseOutcome(CommitOutcome outcome, Function<ByteString, R> parseResult) {
        return new TransactionResult<>(
                outcome,
                outcome instanceof CommitOutcome.Committed committed && !committed.isResultErased()
                        ? parseResult.apply(committed.result())
                        : null);
    }
}
