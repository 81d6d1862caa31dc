package io.kopra.server.rpc;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.ClockEvidence;
import io.kopra.core.runtime.RateThreshold;
import io.kopra.server.metrics.RequestMetrics;
import io.kopra.server.loop.EventLoop;
import io.kopra.server.loop.Priority;
import io.kopra.server.loop.SystemClock;
import io.kopra.server.security.Identity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Admission control for client requests, between the I/O threads and the event loop. */
public final class RequestQueue {
    /** About 12,000 small requests, which the event loop takes in well under a second. */
    static final long MAX_QUEUED_BYTES = 16 << 20;

    /** A larger batch is several events, so that it cannot delay control traffic. */
    private static final int MAX_CALLS_PER_EVENT = 128;

    private static final RequestError QUEUE_FULL = KopraException.createNodeOverloadError(
            "The node's request queue is at its limit of " + MAX_QUEUED_BYTES + " bytes");
    /** A request that has waited this long for the event loop is refused, which costs far less than serving it. */
    static final long MAX_QUEUED_NANOS = Duration.ofMillis(250).toNanos();

    private static final RequestError QUEUE_SLOW = KopraException.createNodeOverloadError(
            "The request waited over " + MAX_QUEUED_NANOS / 1_000_000 + " ms in the node's queue");
    /** From this rate on, a node is busy. */
    static final int MIN_BUSY_REQUESTS_PER_SECOND = 1_000;

    private static final RequestError STOPPING =
            KopraException.createError(ErrorCode.UNAVAILABLE, "The node is stopping");

    private final EventLoop loop;
    private final BiConsumer<Call, Consumer<Response>> callHandler;
    private final RequestMetrics metrics;
    private final AtomicLong queuedBytes = new AtomicLong();
    private volatile boolean isDraining;

    /** These three belong to the event loop. Watches are not counted: they have no end to wait for. */
    private int runningCallCount;

    private @Nullable CountDownLatch drainedLatch;
    private final RateThreshold requestRate = new RateThreshold(MIN_BUSY_REQUESTS_PER_SECOND);

    /** {@code callHandler} runs on the event loop, and responds exactly once, on the event loop. */
    public RequestQueue(EventLoop loop, BiConsumer<Call, Consumer<Response>> callHandler, RequestMetrics metrics) {
        this.loop = loop;
        this.callHandler = callHandler;
        this.metrics = metrics;
    }

    /** Refuses new requests, and waits up to {@code timeout} for the admitted ones. Returns whether all ended. */
    public boolean drainRequests(Duration timeout) throws InterruptedException {
        isDraining = true;
        CountDownLatch latch = new CountDownLatch(1);
        loop.submitEvent(Priority.CLIENT, () -> {
            drainedLatch = latch;
            signalIfDrained();
        });
        return latch.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Returns a collector for the requests of one message. {@code onResponse} runs on the event loop. */
    Submission createSubmission(Identity identity, ClientConnection connection, Consumer<Response> onResponse) {
        return new Submission(identity, connection, onResponse);
    }

    /** Returns whether a response may wait for others to the same client. Called on the event loop. */
    boolean mayDelayResponses() {
        return requestRate.isReached(SystemClock.INSTANCE.getMonotonicNanos()) && !isDraining;
    }

    private void signalIfDrained() {
        CountDownLatch latch = drainedLatch;
        if (latch != null && runningCallCount == 0) {
            // Two steps, so that the responses of this iteration reach their I/O threads first.
            loop.runAfterIteration(() -> loop.runAfterIteration(latch::countDown));
        }
    }

    /** Used by one I/O thread, which ends with {@link #flush}. */
    final class Submission {
        private final Identity identity;
        private final ClientConnection connection;
        private final Consumer<Response> onResponse;
        private final long arrivalNanos = System.nanoTime();
        private List<Call> calls = new ArrayList<>();
        private long callBytes;
        private ClockEvidence clockEvidence = ClockEvidence.getDefaultInstance();

        private Submission(Identity identity, ClientConnection connection, Consumer<Response> onResponse) {
            this.identity = identity;
            this.connection = connection;
            this.onResponse = onResponse;
        }

        /** Records the client's timestamp of the requests that follow, or 0 if they have none. */
        void recordTimestamp(long sentNanos) {
            clockEvidence = connection.getClock().recordMessage(sentNanos);
        }

        /** Decodes and admits a request, unless its batch has an error. Returns null, or the response if it is refused. */
        @Nullable
        Response addEncodedRequest(RequestDecoder decoder, @Nullable RequestError batchError) {
            try {
                long heapBytes = decoder.measureHeapBytes();
                RequestError refusal = batchError == null ? checkAdmission() : batchError;
                if (refusal != null) {
                    return createRefusal(decoder.getRequestId(), refusal);
                }
                if (decoder.getSentNanos() != 0) {
                    recordTimestamp(decoder.getSentNanos());
                }
                addCall(decoder.decodeRequest(), heapBytes, decoder.getExpansionBytes());
                return null;
            } catch (KopraException e) {
                return createRefusal(decoder.getRequestId(), e.getError());
            }
        }

        /** Admits the next request of a watch stream, which has only one at a time and so needs no queue limit. */
        @Nullable
        Response addWatchRequest(Request request) {
            if (isDraining) {
                return createRefusal(request.getRequestId(), STOPPING);
            }
            addCall(request, 0, 0);
            return null;
        }

        Response createRefusal(long requestId, RequestError error) {
            metrics.recordError(error.getCode());
            return Response.newBuilder().setRequestId(requestId).setError(error).build();
        }

        void flush() {
            if (calls.isEmpty()) {
                return;
            }
            List<Call> eventCalls = calls;
            long eventBytes = callBytes;
            calls = new ArrayList<>();
            callBytes = 0;
            queuedBytes.addAndGet(eventBytes);
            long queuedNanos = System.nanoTime();
            loop.submitEvent(Priority.CLIENT, () -> {
                eventCalls.forEach(
                        System.nanoTime() - queuedNanos < MAX_QUEUED_NANOS ? this::runCall : this::refuseCall);
                queuedBytes.addAndGet(-eventBytes);
            });
        }

        /** A request of any size is admitted while the queue is below its limit. */
        private @Nullable RequestError checkAdmission() {
            if (isDraining) {
                return STOPPING;
            }
            return queuedBytes.get() + callBytes >= MAX_QUEUED_BYTES ? QUEUE_FULL : null;
        }

        private void addCall(Request request, long heapBytes, int expansionBytes) {
            calls.add(Call.newBuilder()
                    .setRequest(request)
                    .setExpansionBytes(expansionBytes)
                    .setClockEvidence(clockEvidence)
                    .setConnectionId(connection.getId())
                    .setGroupPrefix(identity.groupPrefix())
                    .setIsPrivileged(identity.hasRole(Identity.Role.ADMIN))
                    .build());
            callBytes += heapBytes;
            if (calls.size() == MAX_CALLS_PER_EVENT) {
                flush();
            }
        }

        private void refuseCall(Call call) {
            if (call.getRequest().hasWatch()) {
                runCall(call);
            } else {
                onResponse.accept(createRefusal(call.getRequest().getRequestId(), QUEUE_SLOW));
            }
        }

        private void runCall(Call call) {
            Request.OperationCase operation = call.getRequest().getOperationCase();
            int runningCount = operation == Request.OperationCase.WATCH ? 0 : 1;
            runningCallCount += runningCount;
            requestRate.countEvent();
            callHandler.accept(call, response -> {
                metrics.recordResponse(operation, response, arrivalNanos);
                onResponse.accept(response);
                runningCallCount -= runningCount;
                signalIfDrained();
            });
        }
    }
}
