package io.kopra.core.routing;

import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Describes the calls that took long, for the node's log. A description has no key and no value. */
public final class SlowRequests {
    static final long MIN_NANOS = Duration.ofMillis(500).toNanos();

    private static final int MAX_DESCRIPTIONS_PER_DRAIN = 10;

    private List<String> descriptions = new ArrayList<>();
    private long omittedCount;

    void recordCall(Call call, Response response, StageTimer timer, long nowNanos) {
        if (descriptions.size() >= MAX_DESCRIPTIONS_PER_DRAIN) {
            omittedCount++;
            return;
        }
        CommitRequest commit = call.getRequest().getCommit();
        Enum<?> operation = call.hasDelivery()
                ? call.getCommandCase()
                : call.getRequest().hasCommit()
                        ? commit.getActionCase()
                        : call.getRequest().getOperationCase();
        String procedureName = call.hasDelivery()
                ? call.getDelivery().getMessage().getProcedureCall().getName()
                : commit.getProcedureCall().getName();
        descriptions.add("Slow request: operation=" + operation.name().toLowerCase(Locale.ROOT)
                + ", result=" + (response.hasError() ? response.getError().getCode() : "OK")
                + ", " + timer.formatTimes(nowNanos)
                + ", request_bytes=" + call.getSerializedSize()
                + ", response_bytes=" + response.getSerializedSize()
                + (procedureName.isEmpty() ? "" : ", procedure=" + procedureName)
                + ", group=" + call.getRequest().getGroupId());
    }

    /** Returns a line for each of the first slow calls since the previous drain, and one that counts the rest. */
    public List<String> drainDescriptions() {
        List<String> drained = descriptions;
        if (omittedCount > 0) {
            drained.add("Slow requests omitted: count=" + omittedCount);
        }
        descriptions = new ArrayList<>();
        omittedCount = 0;
        return drained;
    }
}
