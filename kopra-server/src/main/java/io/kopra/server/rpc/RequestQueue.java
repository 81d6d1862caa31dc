package io.kopra.server.rpc;

import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.OverloadScope;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.core.node.CallHandler;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.ClockEvidence;
import io.kopra.core.read.SimpleRead;
import io.kopra.server.metrics.RequestMetrics;
import io.kopra.server.reactor.Flow;
import io.kopra.server.reactor.Priority;
import io.kopra.server.reactor.Reactor;
import io.kopra.server.security.Identity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** Decodes client requests, passes them through the {@link AdmissionQueue}, and executes or refuses them. */
public final class RequestQueue {
    private static final Logger LOGGER = Logger.getLogger(RequestQueue.class.getName());

    /** A larger batch is several events, so that it cannot delay control traffic. */
    private static final int MAX_CALLS_PER_EVENT = 128;

    /** The same for a certificate with a rate limit, whose events must not delay other requests either. */
    private static final int MAX_LIMITED_CALLS_PER_EVENT = 8;

    private static final RequestError QUEUE_FULL = KopraException.createNodeOverloadError(
            "The node's request queue is at its limit of " + AdmissionQueue.MAX_QUEUED_BYTES + " bytes");

    private static final RequestError QUEUE_SLOW =
            KopraException.createNodeOverloadError("The request waited too long in the node's queue");

    private static final RequestError RATE_LIMITED = KopraException.createNodeOverloadError(
            "The node limits this certificate's rate, because it overloads the node while other certificates use it");

    private static final RequestError UNREAD =
            KopraException.createNodeOverloadError("The node cannot keep up with unary calls");

    private static final RequestError STOPPING =
            KopraException.createError(ErrorCode.UNAVAILABLE, "The node is stopping");

    private final Reactor reactor;
    private final CallHandler callHandler;
    private final RequestMetrics metrics;
    private final AdmissionQueue admission;

    private final RateLimiter limitLogRate = RateLimiter.create(1.0 / 60);
    private final AtomicLong droppedResponseCount = new AtomicLong();

    private final AtomicInteger queuedBatchCount = new AtomicInteger();
    private volatile boolean isDraining;

    /** These two belong to the event loop. Watches are not counted: they have no end to wait for. */
    private int runningCallCount;

    private @Nullable CountDownLatch drainedLatch;

    public RequestQueue(Reactor reactor, CallHandler callHandler, RequestMetrics metrics, AdmissionQueue admission) {
        this.admission = admission;
        this.reactor = reactor;
        this.callHandler = callHandler;

        this.metrics = metrics;
        RequestDecoder.loadClasses();
    }

    /** Refuses new requests, and waits up to {@code timeout} for the admitted ones. Returns whether all ended. */
    public boolean drainRequests(Duration timeout) throws InterruptedException {
        isDraining = true;
        CountDownLatch latch = new CountDownLatch(1);
        reactor.submitEvent(Priority.CLIENT, () -> {
            drainedLatch = latch;
            signalIfDrained();
        });
        return latch.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Returns a collector for the requests of one message, which was read from its socket at {@code arrivalNanos}. */
    Submission createSubmission(ResponseSink sink, long arrivalNanos) {
        return new Submission(sink, arrivalNanos);
    }

    /** See {@link AdmissionQueue#isBacklogged}. */
    boolean isBacklogged(long certificateId) {
        return admission.isBacklogged(certificateId);
    }

    /** Returns how many responses {@link ResponseSink} has replaced with an error. */
    long getDroppedResponseCount() {
        return droppedResponseCount.get();
    }

    Response refuseUnreadRequest(long requestId) {
        metrics.recordError(UNREAD.getCode());
        return Response.newBuilder().setRequestId(requestId).setError(UNREAD).build();
    }

    private void signalIfDrained() {
        CountDownLatch latch = drainedLatch;
        if (latch != null && runningCallCount == 0 && queuedBatchCount.get() == 0) {
            // Two steps, so that the responses of this iteration reach their I/O threads first.
            reactor.runAfterIteration(() -> reactor.runAfterIteration(latch::countDown));
        }
    }

    /** Used by the socket's thread, which ends with {@link #flush}. */
    final class Submission {
        private final Identity identity;
        private final ClientConnection connection;
        private final ResponseSink sink;
        private final Flow flow;
        private final boolean isLive;
        private final long arrivalNanos;
        private final int maxEventCalls;
        private final RequestError waitError;
        private final boolean isOnLoop = reactor.isCurrentThread();
        private List<Call> calls = new ArrayList<>();
        private List<SimpleRead> reads = new ArrayList<>();
        private long callBytes;
        private int cost;
        private @Nullable Deadline deadline;
        private ClockEvidence clockEvidence = ClockEvidence.getDefaultInstance();

        private Submission(ResponseSink sink, long arrivalNanos) {
            this.sink = sink;
            this.arrivalNanos = arrivalNanos;
            connection = sink.getConnection();
            flow = connection.getFlow();
            isLive = connection.isLive();
            boolean isLimited = admission.isLimited(flow.certificateId());
            maxEventCalls = isLimited ? MAX_LIMITED_CALLS_PER_EVENT : MAX_CALLS_PER_EVENT;
            waitError = isLimited ? RATE_LIMITED : QUEUE_SLOW;
            if (isLimited && limitLogRate.tryAcquire()) {
                LOGGER.warning("Limiting the rate of a certificate that overloads the node: "
                        + connection.getCredential().describeCertificate());
            }
            identity = connection.getCredential().getIdentity();
        }

        /** Shortens the timeouts of this submission's requests to the deadline of their gRPC call. */
        void setDeadline(@Nullable Deadline deadline) {
            this.deadline = deadline;
        }

        private Call applyDeadline(Call call) {
            if (deadline == null) {
                return call;
            }
            long remainingMillis = Math.max(1, deadline.timeRemaining(TimeUnit.MILLISECONDS));
            return remainingMillis >= Limits.getTimeoutMillis(call.getRequest())
                    ? call
                    : call.toBuilder()
                            .setRequest(call.getRequest().toBuilder().setTimeoutMillis((int) remainingMillis))
                            .build();
        }

        /** Records the client's timestamp of the requests that follow, or 0 if they have none. */
        void recordTimestamp(long sentNanos) {
            if (!reads.isEmpty()) {
                flush();
            }
            clockEvidence = connection.recordTimestamp(sentNanos);
        }

        /** Decodes and admits a request, unless its batch has an error. Returns null, or the response if it is refused. */
        @Nullable
        Response addEncodedRequest(RequestDecoder decoder, @Nullable RequestError batchError) {
            SimpleRead read = batchError == null && checkAdmission() == null ? decoder.tryDecodeSimpleRead() : null;
            if (read != null) {
                addRead(read, decoder.estimateSimpleReadBytes());
                return null;
            }
            try {
                long heapBytes = decoder.measureHeapBytes(identity.hasRole(Identity.Role.ADMIN));
                RequestError refusal = batchError == null ? checkAdmission() : batchError;
                if (refusal != null) {
                    return createRefusal(decoder.getRequestId(), refusal);
                }
                if (decoder.getSentNanos() != 0) {
                    recordTimestamp(decoder.getSentNanos());
                }
                addCall(decoder.decodeCall(), heapBytes, decoder.getExpansionBytes());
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
            addCall(Call.newBuilder().setRequest(request), 0, 0);
            return null;
        }

        Response createRefusal(long requestId, RequestError error) {
            metrics.recordError(error.getCode());
            return Response.newBuilder().setRequestId(requestId).setError(error).build();
        }

        void flush() {
            if (calls.isEmpty() && reads.isEmpty()) {
                return;
            }
            List<Call> eventCalls = calls;
            List<SimpleRead> eventReads = reads;
            Call caller = describeCaller(Call.newBuilder());
            long eventBytes = callBytes;
            int eventCost = cost;
            reads = new ArrayList<>();
            calls = new ArrayList<>();
            callBytes = 0;
            cost = 0;
            queuedBatchCount.incrementAndGet();
            long queuedNanos = isOnLoop ? arrivalNanos : System.nanoTime();
            admission.submitBatch(flow, eventCost, eventBytes, isLive, queuedNanos, (waitNanos, isAdmitted) -> {
                callHandler.recordRequestDelay(waitNanos);
                if (isAdmitted) {
                    callHandler.prefetchCalls(eventCalls);
                    eventCalls.forEach(this::runCall);
                    serveReads(caller, eventReads);
                } else {
                    eventReads.forEach(read -> sink.acceptResponse(createRefusal(read.getRequestId(), waitError)));
                    eventCalls.forEach(this::refuseCall);
                }
                queuedBatchCount.decrementAndGet();
                signalIfDrained();
            });
        }

        private @Nullable RequestError checkAdmission() {
            if (isDraining) {
                return STOPPING;
            }
            return admission.hasSpace(flow.certificateId(), isLive, callBytes) ? null : QUEUE_FULL;
        }

        private void addCall(Call.Builder call, long heapBytes, int expansionBytes) {

            calls.add(describeCaller(call.setExpansionBytes(expansionBytes)));
            countRequest(
                    heapBytes, AdmissionQueue.computeCallCost(calls.getLast().getSerializedSize()));
        }

        private void addRead(SimpleRead read, long heapBytes) {
            if (read.getSentNanos() != 0) {
                recordTimestamp(read.getSentNanos());
            }
            reads.add(read);
            countRequest(heapBytes, 1);
        }

        private Call describeCaller(Call.Builder call) {
            return call.setClockEvidence(clockEvidence)
                    .setConnectionId(connection.getId())
                    .setNeedsRefusalRecord(connection.isGrpc())
                    .setCertificateId(flow.certificateId())
                    .setKeyId(connection.getCredential().getKeyId())
                    .setGroupPrefix(identity.groupPrefix())
                    .setIsPrivileged(identity.hasRole(Identity.Role.ADMIN))
                    .build();
        }

        private void countRequest(long heapBytes, int requestCost) {
            cost += requestCost;
            callBytes += heapBytes;
            if (calls.size() + reads.size() == maxEventCalls) {
                flush();
            }
        }

        private void serveReads(Call caller, List<SimpleRead> eventReads) {
            if (!eventReads.isEmpty()) {
                runningCallCount += eventReads.size();
                callHandler.serveSimpleReads(
                        caller,
                        eventReads,
                        (finishedReads, responses) -> finishReads(caller, finishedReads, responses));
            }
        }

        private void finishReads(Call caller, List<SimpleRead> finishedReads, List<@Nullable ByteString> responses) {
            int servedCount = 0;
            for (int index = 0; index < finishedReads.size(); index++) {
                SimpleRead read = finishedReads.get(index);
                ByteString response = responses.get(index);
                if (response == null) {
                    runCall(caller.toBuilder().setRequest(read.toRequest()).build());
                } else if (sink.acceptEncodedRead(read.getRequestId(), response)) {
                    servedCount++;
                } else {
                    metrics.recordError(ErrorCode.OVERLOADED);
                    droppedResponseCount.incrementAndGet();
                }
            }
            metrics.recordReads(servedCount, arrivalNanos);
            runningCallCount -= finishedReads.size();
            signalIfDrained();
        }

        private void refuseCall(Call call) {
            if (call.getRequest().hasWatch()) {
                runCall(call);
            } else {
                sink.acceptResponse(createRefusal(call.getRequest().getRequestId(), waitError));
            }
        }

        /** Releases a new pin if {@code response} is discarded, now or later, because no client then has its id. */
        private void releaseCreatedPinIfDiscarded(Call call, Response response) {
            long pinId = response.getPinId();
            if (pinId != 0 && pinId != call.getRequest().getRead().getPinId()) {
                Request.Builder release = Request.newBuilder()
                        .setGroupId(call.getRequest().getGroupId())
                        .setRead(ReadRequest.newBuilder()
                                .setConsistency(Consistency.PINNED)
                                .setPinId(pinId)
                                .setReleasesPin(true));
                Call releaseCall = call.toBuilder().setRequest(release).build();
                Runnable releasePin = () -> callHandler.submitCall(releaseCall, _ -> {});
                if (!sink.trySetCancellationAction(releasePin)) {
                    releasePin.run();
                }
            }
        }

        private void runCall(Call call) {
            Request.OperationCase operation = call.getRequest().getOperationCase();
            int runningCount = operation == Request.OperationCase.WATCH ? 0 : 1;
            runningCallCount += runningCount;
            callHandler.submitCall(applyDeadline(call), response -> {
                releaseCreatedPinIfDiscarded(call, response);
                if (response.getError().getOverloadScope() == OverloadScope.OVERLOAD_SCOPE_NODE) {
                    admission.recordOverload(flow.certificateId());
                }
                Response sentResponse = sink.acceptResponse(response);
                metrics.recordResponse(operation, sentResponse, arrivalNanos);
                if (sentResponse.hasError() && !response.hasError()) {
                    droppedResponseCount.incrementAndGet();
                }
                runningCallCount -= runningCount;
                signalIfDrained();
            });
        }
    }
}
