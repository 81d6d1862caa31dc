package io.kopra.client;

import io.kopra.api.KopraException;
import io.kopra.api.RequestValidator;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ShardMap;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Sends each request to node after node until its {@link RetryState} finishes or its deadline passes. */
final class Dispatcher implements NodeEndpoint.Listener {
    private static final long SHARD_MAP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /**
     * {@code POSITION_TOO_OLD} ends a watch for good. A node that is just returning may retain the changes, so all nodes are asked
     * so many more times while one answers with a temporary error.
     */
    private static final int MAX_RETENTION_ROUNDS = 10;

    private static final long RETENTION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long RECONNECTION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long WATCH_LIMIT_POLL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final String CLOSED_MESSAGE = "The client is closed";
    private static final String UNSENT_MESSAGE = "The timeout passed before the request was sent";
    private static final Duration PIN_RELEASE_TIMEOUT = Duration.ofMinutes(1);

    private final ClientOptions options;
    private final ChannelFactory channels;
    private final EventLoop eventLoop;
    private final FlushScheduler flushScheduler;
    private final PositionMemory positions = new PositionMemory();
    private final IdClock idClock = new IdClock();
    private final RerunPermits rerunPermits = new RerunPermits();
    private final AtomicInteger inFlightCount = new AtomicInteger();
    private final AtomicLong inFlightBytes = new AtomicLong();
    private final InFlightLimit inFlightLimit;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    // Used only on the event loop.
    private final Router router;
    private final DirectRoutes directRoutes = new DirectRoutes();
    private final CommitThrottle throttle;
    private final Map<NodeEndpoint, NodeWindows> windowsByEndpoint = new HashMap<>();
    private final Set<Operation> delayedOperations = new HashSet<>();
    private long nextShardMapFetchNanos = System.nanoTime();
    private boolean isLimitTickScheduled;

    Dispatcher(ClientConfig config, ClientOptions options) {
        this.options = options;
        inFlightLimit = new InFlightLimit(options.maxInFlightRequests());
        ChannelFactory channelFactory = new ChannelFactory(config, "kopra-client-" + config.site(), 1);
        channels = channelFactory;
        eventLoop = channelFactory.getEventLoop();
        FlushScheduler scheduler = new FlushScheduler(eventLoop, options.batchInterval());
        flushScheduler = scheduler;
        router = new Router(config, address -> new NodeEndpoint(address, channelFactory, scheduler, this));
        // The remaining quarter of the limit stays available to other groups.
        int maxHeldCount = options.maxInFlightRequests() - options.maxInFlightRequests() / 4;
        throttle = new CommitThrottle(eventLoop, maxHeldCount, this::routeOperation, this::finishOperation);
    }

    RerunPermits getRerunPermits() {
        return rerunPermits;
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    boolean isClosed() {
        return isClosed.get();
    }

    void checkBlockingAllowed() {
        if (eventLoop.inEventLoop()) {
            throw new IllegalStateException("A blocking call in a callback of the same client would deadlock");
        }
    }

    /** Any thread may call this. The future never fails; it completes on the event loop, or is already complete. */
    CompletableFuture<RetryState> submitRequest(Request request, Deadline deadline) {
        Request boundedRequest = positions.applyKnownPosition(request);
        CompletableFuture<RetryState> completion = submitUnchangedRequest(boundedRequest, deadline);
        if (boundedRequest.getRead().getConsistency() != Consistency.AT_LEAST) {
            return completion;
        }
        long minPosition = boundedRequest.getRead().getPosition();
        // A node answers below minPosition only with a current read, so the group has lost that position.
        return completion.thenCompose(state -> !state.getResponse().hasError()
                        && state.getResponse().getPosition() < minPosition
                        && minPosition != request.getRead().getPosition()
                ? replaceLostPosition(request.getGroupId(), minPosition, deadline)
                        .thenApply(unused -> state)
                : CompletableFuture.completedFuture(state));
    }

    /** The current read covers the responses before it, which {@code lostPosition} has kept out of {@link #positions}. */
    private CompletableFuture<Void> replaceLostPosition(String groupId, long lostPosition, Deadline deadline) {
        if (!positions.tryStartReplacement(groupId)) {
            return CompletableFuture.completedFuture(null);
        }
        return submitUnchangedRequest(Requests.createRead(groupId, ReadRequest.getDefaultInstance()), deadline)
                .thenAccept(state -> positions.finishReplacement(
                        groupId, lostPosition, !state.getResponse().hasError()));
    }

    private CompletableFuture<RetryState> submitUnchangedRequest(Request request, Deadline deadline) {
        CompletableFuture<RetryState> completion = submitOperation(createOperation(request, deadline));
        ReadRequest read = request.getRead();
        return read.getCreatesPin() || (read.getReleasesPin() && read.getQueriesCount() == 0)
                ? completion.thenApply(this::releasePinOfFailedRead)
                : completion;
    }

    private Operation createOperation(Request request, Deadline deadline) {
        return new Operation(idClock.correctId(request), deadline, idClock::generateReplacementId);
    }

    /** No caller uses the pin that a failed first read has adopted, or that a failed release has left. */
    private RetryState releasePinOfFailedRead(RetryState state) {
        Response response = state.getResponse();
        long pinId = state.getRequest().getRead().getPinId();
        if (pinId != 0 && response.hasError() && response.getError().getCode() != ErrorCode.POSITION_TOO_OLD) {
            handleUnusedPin(state.getRequest().getGroupId(), pinId);
        }
        return state;
    }

    /** Like {@link #submitRequest}. */
    CompletableFuture<RetryState> submitOperation(Operation operation) {
        try {
            RequestValidator.validateRequest(operation.getRequest());
        } catch (KopraException exception) {
            operation.retryState.handleResponse(RetryState.createErrorResponse(exception.getError()));
            return CompletableFuture.completedFuture(operation.retryState);
        }
        if (isClosed()) {
            return rejectOperation(operation, ErrorCode.UNAVAILABLE, CLOSED_MESSAGE);
        }
        if (operation.deadline.isExpired(System.nanoTime())) {
            return rejectOperation(operation, ErrorCode.UNAVAILABLE, UNSENT_MESSAGE);
        }
        if (!changeInFlightTotals(operation, 1)) {
            changeInFlightTotals(operation, -1);
            inFlightLimit.recordFailure();
            return rejectOperation(
                    operation,
                    ErrorCode.OVERLOADED,
                    "The client is at its in-flight limit of %d requests or %d bytes"
                            .formatted(inFlightLimit.getLimit(), options.maxInFlightBytes()));
        }
        flushScheduler.submitTask(() -> startOperation(operation));
        return operation.completion;
    }

    private void startOperation(Operation operation) {
        scheduleLimitTickIfNeeded();
        if (operation.deadline.isExpired(System.nanoTime())) {
            operation.retryState.handleUnsentCopy(UNSENT_MESSAGE);
            finishOperation(operation);
        } else if (!throttle.tryHoldOperation(operation)) {
            routeOperation(operation);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A tick is never cancelled.
    private void scheduleLimitTickIfNeeded() {
        if (!isLimitTickScheduled && inFlightLimit.needsTick(inFlightCount.get()) && !isClosed()) {
            isLimitTickScheduled = true;
            long startNanos = System.nanoTime();
            inFlightLimit.startTick();
            eventLoop.schedule(() -> finishLimitTick(startNanos), InFlightLimit.TICK_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    private void finishLimitTick(long startNanos) {
        isLimitTickScheduled = false;
        inFlightLimit.finishTick(System.nanoTime() - startNanos);
        scheduleLimitTickIfNeeded();
    }

    /** Ends every unfinished request. A commit that was already sent ends as unknown. */
    void close() {
        if (isClosed.compareAndSet(false, true)) {
            eventLoop.execute(() -> {
                router.getEndpoints().forEach(endpoint -> endpoint.close("the client is closed"));
                List.copyOf(delayedOperations).forEach(this::resumeOperation);
                throttle.releaseAllOperations();
                windowsByEndpoint.values().forEach(NodeWindows::releaseAllOperations);
                channels.stopEventLoop();
            });
        }
    }

    @Override
    public String getClusterId() {
        return router.getClusterId();
    }

    @Override
    public void handleCopyEnd(NodeEndpoint endpoint, Operation operation, RetryState.Step step) {
        getWindows(endpoint).releaseSlot(operation, step);
        operation.hasFailedCopy = step != RetryState.Step.FINISH;
        if (step == RetryState.Step.FINISH) {
            String servingSite = operation.retryState.getResponse().getServingSite();
            if (!servingSite.isEmpty()) {
                directRoutes.recordServingSite(operation.getRequest().getGroupId(), servingSite);
            }
            finishOperation(operation);
            throttle.handleAnswer(operation);
        } else if (operation.deadline.isExpired(System.nanoTime()) || isClosed()) {
            finishOperation(operation);
        } else if (step == RetryState.Step.THROTTLE) {
            operation.failedEndpoints.clear();
            throttle.handleRefusal(operation);
        } else if (step == RetryState.Step.AVOID_WATCH_LIMIT) {
            endpoint.recordWatchLimit();
            operation.ignoresWatchLimit = false;
            routeOperation(operation);
        } else if (step == RetryState.Step.TRY_NEXT_NODE) {
            if (operation.failedEndpoints.isEmpty()) {
                operation.failoverNanos = System.nanoTime();
            }
            operation.failedEndpoints.add(endpoint);
            routeOperation(operation);
        } else {
            delayOperation(operation);
        }
    }

    @Override
    public void handleShardMapVersion(BatchStream stream, long version) {
        if (version <= router.getShardMapVersion() || System.nanoTime() - nextShardMapFetchNanos < 0) {
            return;
        }
        nextShardMapFetchNanos = System.nanoTime() + SHARD_MAP_INTERVAL_NANOS;
        // If this is lost, the old routes still work by forwarding, and the next response repeats the version.
        stream.requestShardMap();
    }

    @Override
    public void handleShardMap(ShardMap shardMap) {
        router.adoptShardMap(shardMap);
        channels.getRevokedKeys().adoptShardMap(shardMap);
        List.copyOf(router.getEndpoints()).forEach(NodeEndpoint::closeRevokedStreams);
    }

    @Override
    public void handleSiblings(NodeEndpoint endpoint, List<String> addresses) {
        router.addSiblingSeeds(endpoint, addresses);
    }

    /** If this release fails too, the pin expires. */
    @Override
    public void handleUnusedPin(String groupId, long pinId) {
        ReadRequest release = ReadRequest.newBuilder()
                .setConsistency(Consistency.PINNED)
                .setPinId(pinId)
                .setReleasesPin(true)
                .build();
        var unused = submitOperation(
                createOperation(Requests.createRead(groupId, release), Deadline.startTimeout(PIN_RELEASE_TIMEOUT)));
    }

    private static CompletableFuture<RetryState> rejectOperation(Operation operation, ErrorCode code, String message) {
        operation.retryState.finishWithResponse(RetryState.createErrorResponse(code, message));
        return CompletableFuture.completedFuture(operation.retryState);
    }

    /** Returns whether the totals are within their limits afterwards. Watches are idle, and do not count. */
    private boolean changeInFlightTotals(Operation operation, int sign) {
        if (operation.getRequest().hasWatch()) {
            return true;
        }
        int requestCount = inFlightCount.addAndGet(sign);
        long byteCount = inFlightBytes.addAndGet((long) sign * operation.byteCount);
        return requestCount <= inFlightLimit.getLimit() && byteCount <= options.maxInFlightBytes();
    }

    private void routeOperation(Operation operation) {
        if (isClosed()) {
            operation.retryState.handleUnsentCopy(CLOSED_MESSAGE);
            finishOperation(operation);
            return;
        }
        operation.hasNoUsableEndpoint = false;
        Router.Route route = router.findRoute(operation.getRequest().getGroupId());
        NodeEndpoint local =
                route.localEndpoints().isEmpty() ? null : route.localEndpoints().get(0);
        if (sendIfServingNodeIsKnown(route, operation)
                || sendIfRedirected(route, operation)
                || (local != null && !local.getRedirect().getIsStarting() && sendIfUsable(local, operation))) {
            return;
        }
        List<NodeEndpoint> endpoints = router.listCandidates(route);
        router.connectCandidates(endpoints, operation.failedEndpoints);
        endpoints.forEach(NodeEndpoint::probeIfIdle);
        if (!operation.failedEndpoints.isEmpty()) {
            // A partition may have cut the idle connections too, and a commit written to one would be undecided.
            endpoints.forEach(NodeEndpoint::verifyConnection);
        }
        for (NodeEndpoint endpoint : endpoints) {
            if (!route.localEndpoints().contains(endpoint)) {
                // Otherwise the other site would become the home of a group that this commit creates.
                operation.retryState.recordRedirect(router.getSite());
            }
            if (sendIfUsable(endpoint, operation)) {
                return;
            }
        }
        operation.hasNoUsableEndpoint = true;
        if (operation.retryState.getResponse().getError().getIsFromOtherCluster()
                && endpoints.stream().allMatch(NodeEndpoint::isOfOtherCluster)) {
            finishOperation(operation);
            return;
        }
        String suspicionCause = endpoints.isEmpty() ? null : endpoints.get(0).getSuspicionCause();
        if (suspicionCause != null) {
            operation.retryState.handleUnsentCopy(suspicionCause);
        }
        if (!operation.getRequest().hasWatch()) {
            delayOperation(operation);
        } else if (endpoints.stream()
                .anyMatch(endpoint -> endpoint.isSuspectedOnlyBefore(operation.failoverNanos)
                        && !operation.failedEndpoints.contains(endpoint))) {
            // That node may serve the watch, once the connection that has just been started is open.
            resumeOperationAfter(operation, RECONNECTION_POLL_NANOS);
        } else if (!operation.ignoresWatchLimit && endpoints.stream().anyMatch(NodeEndpoint::isAtWatchLimit)) {
            operation.ignoresWatchLimit = true;
            operation.hasNoUsableEndpoint = false;
            long delayNanos = ThreadLocalRandom.current().nextLong(WATCH_LIMIT_POLL_NANOS, 2 * WATCH_LIMIT_POLL_NANOS);
            resumeOperationAfter(
                    operation,
                    operation.backoffCount++ == 0
                            ? Math.min(delayNanos, operation.deadline.getRemainingNanos(System.nanoTime()) / 2)
                            : delayNanos);
        } else if (operation.retryState.getResponse().getError().getCode() == ErrorCode.POSITION_TOO_OLD
                && operation.retryState.pollUnavailableAnswer()
                && operation.retentionRoundCount++ < MAX_RETENTION_ROUNDS) {
            operation.failedEndpoints.clear();
            operation.hasNoUsableEndpoint = false;
            resumeOperationAfter(operation, RETENTION_POLL_NANOS);
        } else {
            // A watcher must learn at once that no site can serve it.
            finishOperation(operation);
        }
    }

    /** Reads stay with the local node, which serves them itself once they are frequent. So do later copies, since it can relay them. */
    private boolean sendIfServingNodeIsKnown(Router.Route route, Operation operation) {
        NodeEndpoint target = operation.getRequest().hasCommit() && !operation.hasFailedCopy
                ? directRoutes.findEndpoint(route, operation.getRequest().getGroupId())
                : null;
        if (target == null) {
            return false;
        }
        operation.retryState.recordRedirect(router.getSite());
        return sendIfUsable(target, operation);
    }

    private boolean sendIfRedirected(Router.Route route, Operation operation) {
        NodeEndpoint target = route.findSuccessor(router.getSite(), operation.failedEndpoints);
        if (target == null) {
            return false;
        }
        target.connectIfDue();
        for (NodeEndpoint local : route.localEndpoints()) {
            local.connectIfDue();
            local.probeIfIdle();
        }
        operation.retryState.recordRedirect(router.getSite());
        return target.hasAnswered() && sendIfUsable(target, operation);
    }

    private boolean sendIfUsable(NodeEndpoint endpoint, Operation operation) {
        boolean hasLackedMajority =
                operation.retryState.getResponse().getError().getCode() == ErrorCode.NO_MAJORITY;
        boolean isUsable = endpoint.getSuspicionCause() == null
                && !endpoint.isBusyStarting()
                && !(hasLackedMajority && endpoint.hasJustLackedMajority())
                && !(operation.getRequest().hasWatch() && !operation.ignoresWatchLimit && endpoint.isAtWatchLimit())
                && !operation.failedEndpoints.contains(endpoint);
        if (isUsable && hasLackedMajority) {
            endpoint.recordRetryAfterNoMajority();
        }
        if (isUsable && getWindows(endpoint).tryAcquireSlot(operation)) {
            endpoint.sendOperation(operation);
        }
        return isUsable;
    }

    private NodeWindows getWindows(NodeEndpoint endpoint) {
        NodeWindows windows = windowsByEndpoint.get(endpoint);
        if (windows == null) {
            windows = new NodeWindows(eventLoop, this::routeOperation, this::finishOperation);
            windowsByEndpoint.put(endpoint, windows);
        }
        return windows;
    }

    private void delayOperation(Operation operation) {
        operation.failedEndpoints.clear();
        resumeOperationAfter(
                operation, Backoff.computeDelayNanos(operation.backoffCount++, ThreadLocalRandom.current()));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The timer is never cancelled.
    private void resumeOperationAfter(Operation operation, long maxDelayNanos) {
        long delayNanos = Math.min(maxDelayNanos, operation.deadline.getRemainingNanos(System.nanoTime()));
        delayedOperations.add(operation);
        eventLoop.schedule(() -> resumeOperation(operation), delayNanos, TimeUnit.NANOSECONDS);
    }

    private void resumeOperation(Operation operation) {
        if (!delayedOperations.remove(operation)) {
            return;
        }
        if (operation.deadline.isExpired(System.nanoTime())) {
            finishOperation(operation);
        } else {
            routeOperation(operation);
        }
    }

    private void finishOperation(Operation operation) {
        changeInFlightTotals(operation, -1);
        inFlightLimit.countFinishedRequest();
        if (operation.retryState.getResponse().hasError() && operation.deadline.isExpired(System.nanoTime())) {
            inFlightLimit.recordFailure();
        }
        if (operation.isLongPoll
                && !operation.hasNoUsableEndpoint
                && operation.retryState.getResponse().getError().getCode() == ErrorCode.POSITION_TOO_OLD) {
            // That error ends a watch for good, and a site that has not answered may retain the changes.
            operation.retryState.finishWithResponse(RetryState.createErrorResponse(
                    ErrorCode.UNAVAILABLE, "The timeout passed before every reachable site had answered the watch"));
        }
        Response response = operation.retryState.getResponse();
        // A watch that times out repeats the caller's position, which the group may not have reached.
        boolean isEchoed = operation.getRequest().hasWatch() && response.getChangesCount() == 0;
        if (!isEchoed) {
            // A refusal has a committed position, or else 0.
            positions.recordPosition(operation.getRequest().getGroupId(), response.getPosition());
        }
        operation.completion.complete(operation.retryState);
    }
}
