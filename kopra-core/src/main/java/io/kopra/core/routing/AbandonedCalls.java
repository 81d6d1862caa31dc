package io.kopra.core.routing;

import io.kopra.api.proto.ErrorCode;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayDeque;

/**
 * The forwarded calls whose response is no longer expected. A failed peer leaves a second's worth of them, nearly all
 * bound for one successor. They are released oldest first and evenly, over about the time for which writes wait for
 * the peer's leases anyway, so that the successor's other requests do not queue behind them (journal/failover.md).
 */
final class AbandonedCalls {
    private static final int MIN_CALLS_PER_STEP = 4;

    private record AbandonedCall(PendingCall call, int memberId) {}

    private final NodeRuntime runtime;
    private final ArrayDeque<AbandonedCall> calls = new ArrayDeque<>();
    private long drainedNanos;

    AbandonedCalls(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    /** Soon routes a read again, or ends a write with an unknown outcome. {@code memberId} has not responded. */
    void addCall(PendingCall call, int memberId) {
        if (calls.isEmpty()) {
            runtime.timers().scheduleAfter(0, this::releaseCalls);
        }
        calls.add(new AbandonedCall(call, memberId));
        drainedNanos = runtime.getNowNanos() + runtime.intervals().getLinkTimeoutNanos();
    }

    private void releaseCalls() {
        long stepNanos = runtime.intervals().getStepNanos();
        long stepCount = Math.max(1, (drainedNanos - runtime.getNowNanos()) / stepNanos);
        long callCount = Math.max(MIN_CALLS_PER_STEP, Math.ceilDiv(calls.size(), stepCount));
        for (; callCount > 0 && !calls.isEmpty(); callCount--) {
            AbandonedCall abandoned = calls.remove();
            if (abandoned.call().isWrite()) {
                abandoned
                        .call()
                        .sendError(ErrorCode.OUTCOME_UNKNOWN, "No response from member " + abandoned.memberId());
            } else {
                abandoned.call().routeAgain();
            }
        }
        if (!calls.isEmpty()) {
            runtime.timers().scheduleAfter(stepNanos, this::releaseCalls);
        }
    }
}
