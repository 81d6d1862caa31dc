package io.kopra.core.routing;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.OverloadScope;
import io.kopra.api.proto.Response;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Call;
import io.kopra.core.runtime.UsageShares;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the calls in flight to a member that refuses them or does not answer in time. The excess is refused here, where it costs
 * that member nothing and delays none of its votes. Each {@linkplain UsageShares owner} has its own window (journal/admission.md).
 */
final class ForwardWindows {
    static final Response REFUSAL = Response.newBuilder()
            .setError(KopraException.createError(
                            ErrorCode.OVERLOADED,
                            "The node that serves the group cannot keep up with forwarded requests")
                    .toBuilder()
                    .setOverloadScope(OverloadScope.OVERLOAD_SCOPE_REMOTE_NODE))
            .build();

    static final int MIN_LIMIT = 16;

    /** A refusal lowers the limit by one, so at equilibrium the member refuses one call for every 16 that it serves. */
    private static final double INCREASE_PER_ANSWER = 1.0 / 16;

    private static final double MIN_FRACTION_PER_TICK = 0.5;

    /** After so many ticks without a refusal, the limit doubles in each round trip, and ends once no call reaches it. */
    private static final int RECOVERY_TICKS = 3;

    private record Key(int memberId, long ownerId) {}

    private static final class Window {
        double limit = Double.POSITIVE_INFINITY;
        double tickMinLimit;
        int callCount;
        int tickMaxCallCount;
        int ticksSinceRefusal = RECOVERY_TICKS;
        boolean hasReachedLimit;

        void lowerLimit() {
            if (ticksSinceRefusal > 0) {
                ticksSinceRefusal = 0;
                limit = Math.min(limit, tickMaxCallCount);
                tickMinLimit = Math.max(MIN_LIMIT, MIN_FRACTION_PER_TICK * limit);
            }
            limit = Math.max(tickMinLimit, limit - 1);
        }
    }

    private final Map<Key, Window> windows = new HashMap<>();

    /** Returns whether {@code call} may be sent. If so, exactly one of the {@code record} methods must follow. */
    boolean tryAcquireSlot(int memberId, Call call) {
        if (isExempt(call)) {
            return true;
        }
        Window window = getWindow(memberId, call);
        if (window.callCount >= window.limit) {
            window.hasReachedLimit = true;
            return false;
        }
        window.callCount++;
        window.tickMaxCallCount = Math.max(window.tickMaxCallCount, window.callCount);
        return true;
    }

    void recordResponse(int memberId, Call call, Response response) {
        releaseSlot(memberId, call, response.getError().getOverloadScope() == OverloadScope.OVERLOAD_SCOPE_NODE);
    }

    /** A member that still answers heartbeats has probably not reached the call, which counts as a refusal. */
    void recordMissingResponse(int memberId, Call call, boolean isMemberResponsive) {
        releaseSlot(memberId, call, isMemberResponsive);
    }

    void finishTick() {
        for (Window window : windows.values()) {
            window.ticksSinceRefusal = Math.min(RECOVERY_TICKS, window.ticksSinceRefusal + 1);
            if (window.ticksSinceRefusal == RECOVERY_TICKS && !window.hasReachedLimit) {
                window.limit = Double.POSITIVE_INFINITY;
            }
            window.hasReachedLimit = false;
            window.tickMaxCallCount = window.callCount;
        }
        windows.values().removeIf(window -> window.callCount == 0 && Double.isInfinite(window.limit));
    }

    private void releaseSlot(int memberId, Call call, boolean isRefused) {
        if (isExempt(call)) {
            return;
        }
        Window window = getWindow(memberId, call);
        if (isRefused) {
            window.lowerLimit();
        } else {
            window.limit += window.ticksSinceRefusal == RECOVERY_TICKS ? 1 : INCREASE_PER_ANSWER;
        }
        window.callCount--;
    }

    /** A watch is idle while it waits, and changes of the shard map may be what ends the overload. */
    private static boolean isExempt(Call call) {
        return call.getRequest().hasWatch()
                || ShardRecords.isSystemGroup(call.getRequest().getGroupId());
    }

    private Window getWindow(int memberId, Call call) {
        return windows.computeIfAbsent(new Key(memberId, UsageShares.getOwnerId(call)), _ -> new Window());
    }
}
