package io.kopra.core.routing;

import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.ClockEvidence;
import io.kopra.core.runtime.IndexedSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** A request that has been admitted and not yet answered. The first response wins; later ones are ignored. */
public final class PendingCall extends IndexedSet.Element {
    /** The heap that a call takes besides its request, roughly. */
    private static final long OVERHEAD_BYTES = 256;

    private final CallTable table;
    private final Call call;
    private final Origin origin;
    private final Consumer<Response> onResponse;
    private final int shard;

    // Copies, so that a response after a round trip does not read the request again.
    private final long requestId;
    private final long heapBytes;
    private final boolean isForSystemGroup;

    private final StageTimer timer;
    private boolean mayTakeEffect;
    private boolean isDone;
    private boolean isExecuting;
    private int retryCount;
    private long transferNanos;

    /** The sites that have handed this call back, and the error to respond with if no other site is left. */
    private int unableSites;

    private @Nullable Response refusal;

    /**
     * Where a call comes from.
     *
     * @param site the site of the node that received it from the client
     * @param declinedSites the sites that have passed it on
     * @param clockEvidence in this node's lease time, unlike that of a forwarded {@link Call}
     * @param sender null if the call starts at this node
     */
    public record Origin(
            int site,
            int declinedSites,
            long deadlineNanos,
            ClockEvidence clockEvidence,
            @Nullable Sender sender) {}

    /**
     * The node that has forwarded a call here, and its id for that forward.
     *
     * @param onHandBack receives the response of {@link #handBack}, and the sites that have handed the call back to this node
     */
    public record Sender(int memberId, long forwardId, ObjIntConsumer<Response> onHandBack) {}

    PendingCall(CallTable table, Call call, int shard, Origin origin, Consumer<Response> onResponse) {
        this.table = table;
        this.call = call;
        this.shard = shard;
        this.requestId = call.getRequest().getRequestId();
        this.heapBytes = OVERHEAD_BYTES + call.getSerializedSize() + call.getExpansionBytes();
        this.isForSystemGroup = ShardRecords.isSystemGroup(call.getRequest().getGroupId());
        this.timer = new StageTimer(
                table.getNowNanos(), call.getRequest().hasCommit() ? table.getWriteHistograms() : List.of());
        this.origin = origin;
        this.onResponse = onResponse;
    }

    public Call getCall() {
        return call;
    }

    public Request getRequest() {
        return call.getRequest();
    }

    long getHeapBytes() {
        return heapBytes;
    }

    boolean isForSystemGroup() {
        return isForSystemGroup;
    }

    public int getShard() {
        return shard;
    }

    public Origin getOrigin() {
        return origin;
    }

    /** Returns the sites that must not get this call: those that have passed it on, or handed it back. */
    public int getDeclinedSites() {
        return origin.declinedSites() | unableSites;
    }

    /** Returns whether another node has handed this call back. */
    boolean isHandedBack() {
        return refusal != null;
    }

    /** Returns the origin's deadline, plus the time that was allowed for the transfer of a large response. */
    long getDeadlineNanos() {
        return origin.deadlineNanos() + transferNanos;
    }

    /** Returns whether the client may still wait. Only the first node knows its deadline. */
    boolean isWithinRequestTimeout() {
        return !isDone
                && timer.getElapsedNanos(table.getNowNanos()) < Limits.getTimeoutMillis(getRequest()) * 1_000_000;
    }

    void extendDeadline(long durationNanos) {
        transferNanos += durationNanos;
    }

    public boolean isWrite() {
        return !getRequest().hasRead() && !getRequest().hasWatch();
    }

    public boolean isDone() {
        return isDone;
    }

    /** Says whether the write may be in a log, here or elsewhere. While it may, a failure has an unknown outcome. */
    public void setMayTakeEffect(boolean mayTakeEffect) {
        this.mayTakeEffect = mayTakeEffect;
    }

    /** Notes that a read has its position and only waits for a worker, so the loss of the majority need not fail it. */
    public void markExecuting() {
        isExecuting = true;
    }

    boolean isExecuting() {
        return isExecuting;
    }

    /** Records what the call waits for from now on, for the slow-request log. */
    public void enterStage(CallStage stage) {
        timer.enterStage(stage, table.getNowNanos());
    }

    public void sendResponse(Response response) {
        finishCall(response, onResponse);
    }

    private void finishCall(Response response, Consumer<Response> receiver) {
        if (!isDone) {
            long nowNanos = table.getNowNanos();
            timer.countStay(nowNanos);
            if (timer.getElapsedNanos(nowNanos) >= SlowRequests.MIN_NANOS
                    && !getRequest().hasWatch()) {
                table.getSlowRequests().recordCall(call, response, timer, nowNanos);
            }
            removeFromTable();
            receiver.accept(addRequestId(response, requestId));
        }
    }

    /** Takes the call out of the table, and returns its receiver. The caller must pass it exactly one response. */
    public Consumer<Response> detachCall() {
        removeFromTable();
        long ownRequestId = requestId;
        Consumer<Response> receiver = onResponse;
        return response -> receiver.accept(addRequestId(response, ownRequestId));
    }

    private void removeFromTable() {
        isDone = true;
        table.removeCall(this);
    }

    private static Response addRequestId(Response response, long requestId) {
        return response.getRequestId() == requestId
                ? response
                : response.toBuilder().setRequestId(requestId).build();
    }

    /** Responds with an error. The code becomes {@code OUTCOME_UNKNOWN} if the write may still take effect. */
    public void sendError(ErrorCode code, String message) {
        sendResponse(createErrorResponse(mayTakeEffect ? ErrorCode.OUTCOME_UNKNOWN : code, message));
    }

    /**
     * Like {@link #sendError}, if this node can neither serve the call nor pass it on. The node that has forwarded it then
     * tries another site, or serves it itself.
     */
    public void handBack(ErrorCode code, String message) {
        if (mayTakeEffect) {
            sendError(code, message);
            return;
        }
        Response response =
                refusal == null || code == ErrorCode.NO_MAJORITY ? createErrorResponse(code, message) : refusal;
        Sender sender = origin.sender();
        finishCall(
                response,
                sender == null ? onResponse : error -> sender.onHandBack().accept(error, unableSites));
    }

    /** Routes the call again without {@code sites}, which have handed it back with {@code response}. It has had no effect. */
    void routeAround(int sites, Response response) {
        mayTakeEffect = false;
        unableSites |= sites;
        // A site that has answered with a temporary error may retain the changes.
        if (refusal == null || refusal.getError().getCode() == ErrorCode.POSITION_TOO_OLD) {
            refusal = response;
        }
        if (!isDone) {
            table.routeCall(this);
        }
    }

    /** Refuses a call that has had no effect, because this node cannot keep up. */
    public void refuseForNodeOverload(String message) {
        sendResponse(Response.newBuilder()
                .setError(KopraException.createNodeOverloadError(message))
                .build());
    }

    /** Routes the call again, after the node that it waited for turned out not to serve it. It has had no effect. */
    public void routeAgain() {
        mayTakeEffect = false;
        if (++retryCount > CallTable.MAX_RETRIES) {
            sendError(ErrorCode.UNAVAILABLE, "The leader of the group is changing");
        } else if (!isDone) {
            table.routeCall(this);
        }
    }

    /** Returns whether the call's shard waits for a new shard generation. The call is then routed again later. */
    public boolean tryAwaitGeneration() {
        return table.tryAwaitGeneration(this);
    }

    public static Response createErrorResponse(ErrorCode code, String message) {
        return Response.newBuilder()
                .setError(KopraException.createError(code, message))
                .build();
    }
}
