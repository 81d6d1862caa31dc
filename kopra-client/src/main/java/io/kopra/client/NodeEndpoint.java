package io.kopra.client;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Redirect;
import io.kopra.api.proto.ResponseBatch;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.StreamKind;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one node, and its failure detector. A node is suspected when its connection fails, or when it
 * sends nothing, not even the answer to a probe. It is trusted again when it answers on a new connection. Silence is
 * counted in ticks of the event loop, so a pause of this process suspects nobody. Used only on the event loop.
 */
final class NodeEndpoint implements BatchStream.Listener {
    interface Listener {
        /** See {@link BatchStream.Listener#getClusterId}. */
        String getClusterId();

        void handleCopyEnd(NodeEndpoint endpoint, Operation operation, RetryState.Step step);

        /** {@code stream} leads to a node that has a shard map with this version. */
        void handleShardMapVersion(BatchStream stream, long version);

        void handleShardMap(ShardMap shardMap);

        /** {@code endpoint} is an empty member, and {@code addresses} are the other members of its node. */
        void handleSiblings(NodeEndpoint endpoint, List<String> addresses);

        /** See {@link BatchStream.Listener#handleUnusedPin}. */
        void handleUnusedPin(String groupId, long pinId);
    }

    private static final long TICK_MILLIS = 100;
    private static final int PROBE_TICKS = 3;
    private static final int SILENCE_TICKS = 10;
    private static final int SLOW_CONNECT_TICKS = 15;
    private static final int CONNECT_TIMEOUT_TICKS = 50;
    private static final int BULK_SILENCE_TICKS = 50;
    private static final int BULK_IDLE_TICKS = 100;
    private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long ROUND_TRIP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long SLOW_LINK_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long NO_MAJORITY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long WATCH_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Larger requests use their own connection, where they delay neither small requests nor probes. */
    static final int MAX_SMALL_REQUEST_BYTES = 256 << 10;

    /** A node ends an idle read-only transaction after 10 minutes, so closing the connection then ends none. */
    private static final long REMOTE_IDLE_NANOS = TimeUnit.MINUTES.toNanos(11);

    private final String address;
    private final ChannelFactory channels;
    private final FlushScheduler flushScheduler;
    private final Listener listener;

    private @Nullable BatchStream mainStream;
    private @Nullable BatchStream bulkStream;
    private @Nullable String suspicionCause;
    private long reconnectNanos = System.nanoTime();
    private long watchLimitEndNanos = System.nanoTime();
    private boolean isTickScheduled;
    private int silentTickCount;
    private int bulkIdleTickCount;
    private int bulkSilentTickCount;
    private long suspicionNanos;
    private boolean lacksShardMap;
    private boolean isOfOtherCluster;
    private long noMajorityEndNanos = System.nanoTime();
    private boolean lacksMajority;
    private boolean hasAnswered;
    private long minRoundTripNanos = Long.MAX_VALUE;
    private boolean isProbePending;
    private long probeNanos = System.nanoTime();
    private long untimedProbeNanos = System.nanoTime();
    private long previousRoundTripNanos = Long.MAX_VALUE;
    private long lastAnswerNanos;
    private long roundTripNanos = Long.MAX_VALUE;
    private Redirect redirect = Redirect.getDefaultInstance();
    private SiteDistance siteDistance = new SiteDistance();
    private boolean isRemote;
    private boolean hasRecentOperation;

    NodeEndpoint(String address, ChannelFactory channels, FlushScheduler flushScheduler, Listener listener) {
        this.address = address;
        this.channels = channels;
        this.flushScheduler = flushScheduler;
        this.listener = listener;
    }

    /** An unused connection to a node that {@code isRemote} is closed. */
    void setSite(SiteDistance siteDistance, boolean isRemote) {
        this.siteDistance = siteDistance;
        this.isRemote = isRemote;
    }

    /** Returns why the node is suspected, or null if it is not. */
    @Nullable
    String getSuspicionCause() {
        return suspicionCause;
    }

    /** Returns whether the node is suspected only for a failure before {@code nanos}, and so may have recovered. */
    boolean isSuspectedOnlyBefore(long nanos) {
        return suspicionCause != null && suspicionNanos - nanos < 0;
    }

    /** Returns whether the node can neither serve a request nor send a newer shard map, as far as is known. */
    boolean isOutOfService() {
        return suspicionCause != null || lacksShardMap || isOfOtherCluster;
    }

    /** Returns whether the latest response on the present connection was the refusal of another cluster's node. */
    boolean isOfOtherCluster() {
        return isOfOtherCluster;
    }

    /** Returns the shorter round trip of the last two probes, or {@code Long.MAX_VALUE} before the first. */
    long getRoundTripNanos() {
        return Math.min(roundTripNanos, previousRoundTripNanos);
    }

    /** Like {@link #getRoundTripNanos}, or that of the node's site if it has no connection. */
    long estimateRoundTripNanos() {
        return hasAnswered || isSiteDistanceUnknown() ? getRoundTripNanos() : siteDistance.getRoundTripNanos();
    }

    boolean isSiteDistanceUnknown() {
        return siteDistance.getRoundTripNanos() == SiteDistance.UNKNOWN;
    }

    /** Returns the node's latest redirect. Whoever relies on it calls {@link #probeIfIdle}. */
    Redirect getRedirect() {
        return redirect;
    }

    /** Returns whether the node is starting and has a request already. Refusing every client's retries would delay its start. */
    boolean isBusyStarting() {
        return redirect.getIsStarting() && mainStream != null && mainStream.hasOperations();
    }

    /** Returns whether the node's latest responses, a moment ago, were all {@code NO_MAJORITY}. New requests show when that ends. */
    boolean hasJustLackedMajority() {
        return System.nanoTime() - noMajorityEndNanos < 0;
    }

    /** Holds the other retries after {@code NO_MAJORITY} back while this one finds out, however long its answer takes. */
    void recordRetryAfterNoMajority() {
        if (lacksMajority) {
            noMajorityEndNanos = System.nanoTime() + NO_MAJORITY_NANOS;
        }
    }

    void recordWatchLimit() {
        watchLimitEndNanos = System.nanoTime() + WATCH_LIMIT_NANOS;
    }

    /** Returns whether the node has just refused a watch because it has too many. */
    boolean isAtWatchLimit() {
        return System.nanoTime() - watchLimitEndNanos < 0;
    }

    /** Returns whether the node has answered on its present connection. */
    boolean hasAnswered() {
        return hasAnswered;
    }

    /** Starts a connection if there is none, unless the last one failed a moment ago. */
    void connectIfDue() {
        if (mainStream == null && System.nanoTime() - reconnectNanos >= 0) {
            getMainStream();
        }
    }

    /** Keeps the round trip and the redirect of a node that gets no requests up to date. */
    void probeIfIdle() {
        if (mainStream != null
                && hasAnswered
                && canTimeProbe()
                && System.nanoTime() - lastAnswerNanos > TimeUnit.MILLISECONDS.toNanos(PROBE_TICKS * TICK_MILLIS)) {
            sendTimedProbe(mainStream);
            scheduleTick();
        }
    }

    /** Keeps {@link #hasSlowedDown} up to date, whether or not the node gets requests. */
    void measureRoundTripIfDue() {
        if (mainStream != null && canTimeProbe() && System.nanoTime() - probeNanos > ROUND_TRIP_INTERVAL_NANOS) {
            sendTimedProbe(mainStream);
            scheduleTick();
        }
    }

    /** Returns whether the recent round trip is much longer than the shortest so far. Nodes bypass such a link. */
    boolean hasSlowedDown() {
        return getRoundTripNanos() - minRoundTripNanos > SLOW_LINK_MARGIN_NANOS;
    }

    /** Answers carry no id, so the answer to an untimed probe that is still in transit would give a sample that is too short. */
    private boolean canTimeProbe() {
        return !isProbePending && (System.nanoTime() - untimedProbeNanos) / 2 > roundTripNanos;
    }

    private void sendTimedProbe(BatchStream stream) {
        isProbePending = true;
        probeNanos = System.nanoTime();
        stream.sendProbe();
    }

    /** Holds requests until the node answers a probe, unless it has answered something recently. */
    void verifyConnection() {
        if (mainStream != null
                && hasAnswered
                && !mainStream.isHoldingRequests()
                && System.nanoTime() - lastAnswerNanos > TimeUnit.MILLISECONDS.toNanos(PROBE_TICKS * TICK_MILLIS)) {
            untimedProbeNanos = System.nanoTime();
            mainStream.holdRequestsUntilAnswer();
            scheduleTick();
        }
    }

    void sendOperation(Operation operation) {
        BatchStream stream = getMainStream();
        hasRecentOperation = true;
        if (operation.byteCount > MAX_SMALL_REQUEST_BYTES) {
            if (bulkStream == null) {
                bulkStream = openStream(StreamKind.STREAM_KIND_CLIENT_BULK);
                bulkSilentTickCount = 0;
            }
            bulkIdleTickCount = 0;
            stream = bulkStream;
        }

        stream.enqueueOperation(operation);
        scheduleTick();
    }

    void closeRevokedStreams() {
        if (mainStream != null && mainStream.isConnected()) {
            channels.getRevokedKeys().closeIfRevoked(mainStream);
        }
        if (bulkStream != null && bulkStream.isConnected()) {
            channels.getRevokedKeys().closeIfRevoked(bulkStream);
        }
    }

    void close(String cause) {
        if (mainStream != null) {
            mainStream.closeStream(cause);
        }
        closeBulkStream(cause);
    }

    @Override
    public String getClusterId() {
        return listener.getClusterId();
    }

    @Override
    public void handleConnected(BatchStream stream) {
        // A shard map may have arrived since the handshake.
        channels.getRevokedKeys().closeIfRevoked(stream);
        if (stream.equals(mainStream)) {
            silentTickCount = 0;
            sendTimedProbe(stream);
            scheduleIdleCheck(stream);
        }
    }

    @Override
    public void handleBatch(BatchStream stream, ResponseBatch batch) {
        if (stream.equals(mainStream)) {
            redirect = batch.hasRedirect() ? batch.getRedirect() : redirect;
            suspicionCause = null;
            lacksShardMap = batch.getShardMapVersion() == 0;
            if (batch.getResponsesCount() > 0) {
                isOfOtherCluster = batch.getResponses(0).getError().getIsFromOtherCluster();
                lacksMajority = batch.getResponsesList().stream()
                        .allMatch(response -> response.getError().getCode() == ErrorCode.NO_MAJORITY);
                noMajorityEndNanos = System.nanoTime() + (lacksMajority ? NO_MAJORITY_NANOS : 0);
            }
            lastAnswerNanos = System.nanoTime();
            hasAnswered = true;
            if (isProbePending && batch.getResponsesCount() == 0) {
                isProbePending = false;
                previousRoundTripNanos = roundTripNanos;
                roundTripNanos = lastAnswerNanos - probeNanos;
                minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
                siteDistance.addSample(getRoundTripNanos());
            }
            if (redirect.getSiblingAddressesCount() > 0) {
                listener.handleSiblings(this, redirect.getSiblingAddressesList());
            }
            if (!isOfOtherCluster) {
                listener.handleShardMapVersion(stream, batch.getShardMapVersion());
            }
        }
    }

    @Override
    public void handleShardMap(ShardMap shardMap) {
        listener.handleShardMap(shardMap);
    }

    @Override
    public void handleUnusedPin(String groupId, long pinId) {
        listener.handleUnusedPin(groupId, pinId);
    }

    @Override
    public void handleCopyEnd(Operation operation, RetryState.Step step) {
        listener.handleCopyEnd(this, operation, step);
    }

    @Override
    public void handleClosed(BatchStream stream, String cause) {
        if (stream.equals(mainStream)) {
            mainStream = null;
            if (stream.isDenied()) {
                // The node is live. The next requests wait for a new connection, and fail if that is denied too.
                suspicionCause = null;
                reconnectNanos = System.nanoTime() + RECONNECT_DELAY_NANOS;
            } else if (isAwaitingNode(stream)) {
                // The end of an idle connection says little about the node at its next use.
                recordSuspicion(cause);
                reconnectNanos = System.nanoTime() + RECONNECT_DELAY_NANOS;
            }
            hasAnswered = false;
            isOfOtherCluster = false;
            redirect = Redirect.getDefaultInstance();
            closeBulkStream("the main connection failed");
        } else if (stream.equals(bulkStream)) {
            bulkStream = null;
        }
    }

    private void recordSuspicion(String cause) {
        if (suspicionCause == null) {
            siteDistance.clearSamples();
        }
        suspicionCause = cause;
        suspicionNanos = System.nanoTime();
    }

    private BatchStream getMainStream() {
        if (mainStream == null) {
            mainStream = openStream(StreamKind.STREAM_KIND_CLIENT);
            silentTickCount = 0;
            scheduleTick();
        }
        return mainStream;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A check ends with its stream.
    private void scheduleIdleCheck(BatchStream stream) {
        hasRecentOperation = stream.hasOperations();
        channels.getEventLoop().schedule(() -> closeIfIdle(stream), REMOTE_IDLE_NANOS, TimeUnit.NANOSECONDS);
    }

    private void closeIfIdle(BatchStream stream) {
        if (!stream.equals(mainStream)) {
            return;
        }
        if (isRemote && !hasRecentOperation && !isAwaitingNode(stream)) {
            stream.closeStream("idle");
        } else {
            scheduleIdleCheck(stream);
        }
    }

    private BatchStream openStream(StreamKind kind) {
        BatchStream stream = new BatchStream(channels.describeNode(address), flushScheduler, this);
        Runnable connect = () -> channels.connectStream(stream, address, () -> stream.sendHello(kind, address));
        long delayNanos = reconnectNanos - System.nanoTime();
        if (delayNanos > 0) {
            var unused = channels.getEventLoop().schedule(connect, delayNanos, TimeUnit.NANOSECONDS);
        } else {
            connect.run();
        }
        return stream;
    }

    private void closeBulkStream(String cause) {
        if (bulkStream != null) {
            bulkStream.closeStream(cause);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A tick is never cancelled.
    private void scheduleTick() {
        if (!isTickScheduled) {
            isTickScheduled = true;
            channels.getEventLoop().schedule(this::runTick, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Ticks stop while nothing is outstanding. */
    private void runTick() {
        isTickScheduled = false;
        BatchStream stream = mainStream;
        if (stream == null) {
            return;
        }
        long nowNanos = System.nanoTime();
        stream.expireOperations(nowNanos);
        if (bulkStream != null) {
            bulkStream.expireOperations(nowNanos);
        }
        if (bulkStream != null) {
            checkBulkSilence(bulkStream);
        }
        // An idle connection is not probed and could be dead at its next use, so the rarely used one is not kept.
        if (bulkStream != null && !bulkStream.hasOperations() && ++bulkIdleTickCount >= BULK_IDLE_TICKS) {
            closeBulkStream("idle");
        }
        silentTickCount = stream.pollReceivedBytes() ? 0 : silentTickCount + 1;
        if (!isAwaitingNode(stream)) {
            silentTickCount = 0;
            return;
        }
        checkSilence(stream);
        scheduleTick();
    }

    private boolean isAwaitingNode(BatchStream stream) {
        return !hasAnswered
                || stream.isHoldingRequests()
                || stream.hasOperations()
                || bulkStream != null
                || isProbePending;
    }

    /** One connection can fail alone. A node answers a probe, and sends keepalives while a large frame arrives. */
    private void checkBulkSilence(BatchStream stream) {
        bulkSilentTickCount = stream.pollReceivedBytes() || !stream.hasOperations() ? 0 : bulkSilentTickCount + 1;
        if (bulkSilentTickCount >= BULK_SILENCE_TICKS) {
            stream.closeStream(
                    "no answer on the connection for large requests for " + BULK_SILENCE_TICKS * TICK_MILLIS + " ms");
        } else if (bulkSilentTickCount == SILENCE_TICKS && stream.isConnected()) {
            stream.sendProbe();
        }
    }

    private void checkSilence(BatchStream stream) {
        if (stream.isConnected()) {
            if (silentTickCount >= SILENCE_TICKS) {
                stream.closeStream("no answer for " + SILENCE_TICKS * TICK_MILLIS + " ms");
            } else if (silentTickCount == PROBE_TICKS) {
                untimedProbeNanos = System.nanoTime();
                stream.sendProbe();
            }
        } else if (silentTickCount >= SLOW_CONNECT_TICKS) {
            String cause = "no connection after " + silentTickCount * TICK_MILLIS + " ms";
            recordSuspicion(stream.describeFailure(cause));
            stream.releaseUnsentOperations(operation -> true, cause);
            closeBulkStream(cause);
            if (silentTickCount >= CONNECT_TIMEOUT_TICKS) {
                stream.closeStream(cause);
            }
        }
    }
}
