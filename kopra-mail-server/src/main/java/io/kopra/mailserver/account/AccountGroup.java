package io.kopra.mailserver.account;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.ReadTransaction;
import io.kopra.api.ReadVersion;
import io.kopra.api.StreamedValue;
import io.kopra.api.Transaction;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.WatchRequest;
import io.kopra.client.CommitOutcome;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.client.Watch;
import io.kopra.mailstore.AccountProcedure;
import io.kopra.mailstore.FolderRights;
import io.kopra.mailstore.Refusal;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.launch.MailServerOptions;
import io.kopra.mailstore.proto.AccountCall;
import io.kopra.mailstore.proto.AccountResult;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * The group of an account, as one session reads and writes it.
 *
 * <p>Between {@link #beginCommand} and {@link #endCommand}, only the first read is a current read. Later ones are answered
 * from what was prefetched, or by the nearest replica at the last read's position or later, and fail if the group has been reset.
 * Outside a command, every read is current, nothing is cached, and the methods are thread-safe.
 */
public final class AccountGroup implements ReadTransaction {
    private static final Logger LOGGER = Logger.getLogger(AccountGroup.class.getName());

    /** A claim ends after two commits, unless its server has failed. */
    static final int MAX_CLAIM_RETRIES = 15;

    static final Duration CLAIM_RETRY_DELAY = Duration.ofMillis(200);

    private final KopraClient client;
    private final String owner;
    private final String groupId;
    private final MailServerOptions.Storage storage;
    private final CleanupCalls cleanupCalls;
    private final RowCache cache = new RowCache();

    private boolean isInCommand;

    /** Of the command's user. Outside a command, they are the owner's. */
    private FolderRights rights = FolderRights.OWNER;

    /** The highest position that the command has read. */
    private long readPosition;

    /** Of every row in {@link #cache}. */
    private long cachePosition;

    /** Of the command's first read or last procedure call. Null before those, and outside a command. */
    private @Nullable ReadVersion version;

    /** Answers every read during {@link #runAtOnePosition}. */
    private @Nullable ReadTransaction pinnedTransaction;

    private List<Query> followUpQueries = List.of();
    private boolean hasCommitted;
    private boolean hasUnknownOutcome;
    private boolean isPartlyApplied;
    private @Nullable KopraException failure;

    AccountGroup(KopraClient client, String owner, MailServerOptions.Storage storage, CleanupCalls cleanupCalls) {
        this.client = client;
        this.owner = owner;
        this.groupId = storage.groupPrefix() + owner;
        this.storage = storage;
        this.cleanupCalls = cleanupCalls;
    }

    void beginCommand(String user) {
        isInCommand = true;
        rights = user.equals(owner) ? FolderRights.OWNER : new FolderRights(user);
    }

    void endCommand() {
        isInCommand = false;
        rights = FolderRights.OWNER;
        followUpQueries = List.of();
        hasCommitted = false;
        hasUnknownOutcome = false;
        isPartlyApplied = false;
        failure = null;
        expireReads();
    }

    /** Makes the next read a current read. */
    public void expireReads() {
        version = null;
        readPosition = 0;
        cachePosition = 0;
        cache.clearResults();
    }

    /** Returns the rights of the command's user, which each procedure call checks. */
    public FolderRights getRights() {
        return rights;
    }

    public boolean hasCommitted() {
        return hasCommitted;
    }

    boolean hasUnknownOutcome() {
        return hasUnknownOutcome;
    }

    /** Returns whether the command has committed some of its changes, but not all. */
    boolean isPartlyApplied() {
        return isPartlyApplied;
    }

    void setPartlyApplied(boolean isPartlyApplied) {
        this.isPartlyApplied = isInCommand && isPartlyApplied;
    }

    /** Returns the command's last failure other than a {@link Refusal}. */
    @Nullable
    KopraException getFailure() {
        return failure;
    }

    /** Runs {@code read}, and returns false if its results exceed one response. That is no failure of the command. */
    boolean tryRead(Runnable read) {
        KopraException earlierFailure = failure;
        try {
            read.run();
            return true;
        } catch (KopraException exception) {
            if (exception.getCode() != ErrorCode.LIMIT_EXCEEDED) {
                throw exception;
            }
            failure = earlierFailure;
            return false;
        }
    }

    /**
     * Runs {@code reads}, which must not commit, at one position. The command must have read the group. A pin exists on one node
     * only, so {@code reads} runs once more, with a new pin, if one of its reads fails.
     */
    public <T> T runAtOnePosition(Supplier<T> reads) {
        KopraException earlierFailure = failure;
        boolean wasPartlyApplied = isPartlyApplied;
        try {
            return runWithPin(reads);
        } catch (KopraException exception) {
            if (!exception.equals(failure)) {
                throw exception;
            }
            failure = earlierFailure;
            isPartlyApplied = wasPartlyApplied;
            return runWithPin(reads);
        }
    }

    private <T> T runWithPin(Supplier<T> reads) {
        return client.runReadOnlyTransaction(
                groupId, ReadMode.requireAtLeast(readPosition), storage.timeout(), transaction -> {
                    advanceReadPosition(recordFailure(transaction::getPosition), transaction.getResetToken());
                    expireCache();
                    pinnedTransaction = transaction;
                    try {
                        return reads.get();
                    } finally {
                        pinnedTransaction = null;
                    }
                });
    }

    /** The command's procedure calls also run {@code queries}, whose results are then cached. */
    public void setFollowUpQueries(List<Query> queries) {
        followUpQueries = queries;
    }

    /** Caches the results of {@code queries} with one request, unless all are cached. Outside a command, it does nothing. */
    public void prefetchRows(List<Query> queries) {
        if (isInCommand && !queries.stream().allMatch(this::isCached)) {
            List<QueryResult> results = executeRead(queries);
            expireCache();
            cache.addResults(queries, results);
        }
    }

    boolean hasAccountRow() {
        ReadRequest request = ReadRequest.newBuilder()
                .addQueries(Queries.createGetQuery(Tables.ACCOUNT))
                .build();
        return client.executeRead(groupId, request, storage.timeout())
                .getResults(0)
                .hasValue();
    }

    boolean isCached(Query query) {
        return cache.findResult(query) != null;
    }

    /** Commits {@code call}, or throws {@link KopraException}. */
    AccountResult callProcedure(AccountCall.Builder call) {
        return callProcedure(call, rights);
    }

    AccountResult callProcedure(AccountCall.Builder call, FolderRights callerRights) {
        CommitOutcome.Committed commit =
                requireCommitted(submitCall(call.clone().setGrantee(callerRights.grantee())));
        if (commit.isResultErased()) {
            hasUnknownOutcome |= isInCommand;
            throw new KopraException(
                    ErrorCode.UNAVAILABLE, "The result of a commit in the group " + groupId + " has been erased");
        }
        AccountResult result = AccountProcedure.parseResult(commit.result());
        if (isInCommand) {
            setVersion(new ReadVersion(commit.position(), commit.historyId(), result.getResetToken()));
            cache.addResults(followUpQueries, result.getFollowUpResultsList());
        }
        return result;
    }

    /** See {@link CleanupCalls#registerCall}. */
    void registerCleanup(AccountCall call) {
        cleanupCalls.registerCall(owner, call);
    }

    /** See {@link CleanupCalls#runCall}. */
    void runCleanup(AccountCall call) {
        cleanupCalls.runCall(owner, call);
    }

    /** Commits an optimistic transaction, for rare changes that involve no UIDs. */
    public void runTransaction(Consumer<Transaction> function) {
        requireCommitted(client.runTransaction(groupId, storage.timeout(), function));
    }

    /** Runs {@code listener}, which must not block, after each commit that this command has not read. */
    public Watch watchCommits(Runnable listener) {
        WatchRequest request = WatchRequest.newBuilder()
                .setAfterPosition(getPosition())
                .setHistoryId(getHistoryId())
                .setIsPositionsOnly(true)
                .build();
        return client.watchGroup(groupId, request, _ -> listener.run());
    }

    StreamedValue uploadValue(InputStream input) throws IOException {
        try {
            return client.uploadValue(groupId, input, storage.timeout());
        } catch (KopraException exception) {
            throw noteFailure(exception);
        }
    }

    /** Deletes {@code upload} unless it is attached. If that fails, the upload expires. */
    void discardUpload(StreamedValue upload) {
        client.commitConditionalWrite(
                groupId, StreamedValue.createUploadDeletion(upload.uploadId()), storage.timeout());
    }

    @Override
    public String getGroupId() {
        return groupId;
    }

    @Override
    public long getPosition() {
        return requireVersion().position();
    }

    @Override
    public long getHistoryId() {
        return requireVersion().historyId();
    }

    @Override
    public long getResetToken() {
        return requireVersion().resetToken();
    }

    @Override
    public @Nullable ByteString getValue(Key key) {
        return getValues(List.of(key)).getFirst();
    }

    /** Takes fewer than {@link Limits#MAX_QUERIES} keys. */
    @Override
    public List<@Nullable ByteString> getValues(List<Key> keys) {
        List<@Nullable ByteString> values = new ArrayList<>();
        for (QueryResult result : readResults(keys.stream()
                .map(key -> Query.newBuilder().setGet(key.bytes()).build())
                .toList())) {
            values.add(result.hasValue() ? result.getValue() : null);
        }
        return values;
    }

    @Override
    public QueryResult scanPage(Scan scan) {
        return readResults(List.of(Query.newBuilder().setScan(scan).build())).getFirst();
    }

    /** Repeats {@code call} in the next second while it is {@link Refusal#TOO_EARLY}, and waits briefly for the end of a claim. */
    private CommitOutcome submitCall(AccountCall.Builder call) {
        call.setQuotaBytes(storage.quotaBytes()).addAllFollowUpQueries(followUpQueries);
        int claimRetryCount = 0;
        while (true) {
            ByteString argument =
                    call.setWallMillis(System.currentTimeMillis()).build().toByteString();
            CommitOutcome outcome = client.callProcedure(groupId, AccountProcedure.NAME, argument, storage.timeout());
            String refusalCode = outcome instanceof CommitOutcome.Refused refused
                    ? refused.error().getRefusalCode()
                    : "";
            if (refusalCode.equals(Refusal.MESSAGE_CLAIMED.name()) && claimRetryCount++ < MAX_CLAIM_RETRIES) {
                Uninterruptibles.sleepUninterruptibly(CLAIM_RETRY_DELAY);
                continue;
            }
            if (!refusalCode.equals(Refusal.TOO_EARLY.name())) {
                return outcome;
            }
            ReadRequest request = ReadRequest.newBuilder()
                    .addQueries(Queries.createGetQuery(Tables.ACCOUNT))
                    .addQueries(Queries.createPrefixQuery(Tables.GRANTS))
                    .build();
            Response response = recordFailure(() -> client.executeRead(groupId, request, storage.timeout()));
            if (!response.getResults(0).hasValue()
                    && response.getResults(1).getRowsCount() > 0
                    && !call.hasObservedResetToken()) {
                moveHomeToOwnSite();
            }
            // A return to position 0 needs a recovery or a restart of nodes, which itself takes over a second.
            if (response.getPosition() != 0 || call.hasObservedResetToken()) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1_000 - System.currentTimeMillis() % 1_000));
            }
            call.setObservedResetToken(response.getResetToken());
        }
    }

    /** Another user's SETACL has created the group, at that user's site. The account works with any home, so a failure is only logged. */
    private void moveHomeToOwnSite() {
        CommitOutcome outcome = client.setPlacement(groupId, storage.site(), List.of(), storage.timeout());
        if (!(outcome instanceof CommitOutcome.Committed)) {
            LOGGER.warning("Cannot move the home of %s to site %s: %s".formatted(groupId, storage.site(), outcome));
        }
    }

    private CommitOutcome.Committed requireCommitted(CommitOutcome outcome) {
        if (isInCommand) {
            hasUnknownOutcome |= outcome instanceof CommitOutcome.Unknown;
            hasCommitted |= outcome instanceof CommitOutcome.Committed;
            expireReads();
        }
        return recordFailure(outcome::requireCommitted);
    }

    private <T> T recordFailure(Supplier<T> call) {
        try {
            return call.get();
        } catch (KopraException exception) {
            throw noteFailure(exception);
        }
    }

    private KopraException noteFailure(KopraException exception) {
        if (isInCommand && exception.getError().getRefusalCode().isEmpty()) {
            failure = exception;
        }
        return exception;
    }

    /** Drops the cached rows if a later position has been read. */
    private void expireCache() {
        if (readPosition > cachePosition) {
            cache.clearResults();
            cachePosition = readPosition;
        }
    }

    private void advanceReadPosition(long position, long resetToken) {
        if (resetToken != getResetToken() || position < readPosition) {
            throw Refusal.FOLDER_CHANGED.createException("The group " + groupId + " was reset during the command");
        }
        readPosition = position;
    }

    private void setVersion(ReadVersion newVersion) {
        version = newVersion;
        readPosition = newVersion.position();
        cachePosition = readPosition;
    }

    private ReadVersion requireVersion() {
        return Objects.requireNonNull(version, "No command has read the group");
    }

    private List<QueryResult> readResults(List<Query> queries) {
        List<QueryResult> results = new ArrayList<>();
        for (Query query : queries) {
            QueryResult result = cache.findResult(query);
            if (result == null) {
                return executeRead(queries);
            }
            results.add(result);
        }
        return results;
    }

    private List<QueryResult> executeRead(List<Query> queries) {
        if (version == null) {
            return executeCurrentRead(queries);
        }
        ReadTransaction transaction = pinnedTransaction;
        if (transaction != null) {
            return recordFailure(() -> queries.stream()
                    .map(query -> Tables.executeQuery(transaction, query))
                    .toList());
        }
        ReadRequest.Builder request =
                ReadRequest.newBuilder().setConsistency(Consistency.AT_LEAST).setPosition(readPosition);
        Response response = recordFailure(
                () -> client.executeRead(groupId, request.addAllQueries(queries).build(), storage.timeout()));
        advanceReadPosition(response.getPosition(), response.getResetToken());
        return response.getResultsList();
    }

    /** Returns no row of a group that has been reset until its folders have a new UIDVALIDITY. */
    private List<QueryResult> executeCurrentRead(List<Query> queries) {
        Query accountQuery = Queries.createGetQuery(Tables.ACCOUNT);
        ReadRequest request = ReadRequest.newBuilder()
                .addAllQueries(queries)
                .addQueries(accountQuery)
                .build();
        Response response = recordFailure(() -> client.executeRead(groupId, request, storage.timeout()));
        QueryResult account = response.getResultsList().getLast();
        if (account.hasValue()
                && Tables.ACCOUNT.parseRow(account.getValue()).getResetToken() != response.getResetToken()) {
            callProcedure(AccountCall.newBuilder());
            return executeRead(queries);
        }
        if (isInCommand) {
            setVersion(new ReadVersion(response.getPosition(), response.getHistoryId(), response.getResetToken()));
            cache.addResults(List.of(accountQuery), List.of(account));
        }
        return response.getResultsList().subList(0, queries.size());
    }
}
