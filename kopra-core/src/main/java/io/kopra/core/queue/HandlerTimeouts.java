package io.kopra.core.queue;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.RequestError;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.MessageSequence;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts the consecutive timeouts of messages' handlers at this node. The receiver's leader counts, because a timeout
 * may come after the deadline of its delivery, and so never reach the sender.
 */
public final class HandlerTimeouts {
    /** A handler may be slow only once, as while it initializes, so one timeout is not enough to make a dead letter. */
    private static final int MAX_TIMEOUTS = 3;

    private static final int MAX_MESSAGES = 10_000;

    private static final RequestError HANDLER_TIMED_OUT =
            KopraException.createError(ErrorCode.PROCEDURE_TIMEOUT, "The message's handler timed out repeatedly");

    private record MessageId(String receiverGroupId, String senderGroupId, MessageSequence sequence) {}

    private final LinkedHashMap<MessageId, Integer> timeoutCounts = new LinkedHashMap<>();

    /** Does nothing unless {@code call} is a delivery. */
    public void recordTimeout(Call call) {
        if (call.hasDelivery()) {
            timeoutCounts.merge(createId(call), 1, Integer::sum);
            if (timeoutCounts.size() > MAX_MESSAGES) {
                timeoutCounts.pollFirstEntry();
            }
        }
    }

    /** The handler of {@code call} has ended in time, with a retryable refusal. {@link DeliveryStream#MAX_DEFERRAL} bounds those. */
    public void recordDeferral(Call call) {
        if (call.hasDelivery()) {
            timeoutCounts.remove(createId(call));
        }
    }

    /** Returns the error with which {@code call} becomes a dead letter without running its handler, or null. */
    public @Nullable RequestError findRefusal(Call call) {
        return call.hasDelivery() && timeoutCounts.getOrDefault(createId(call), 0) >= MAX_TIMEOUTS
                ? HANDLER_TIMED_OUT
                : null;
    }

    private static MessageId createId(Call call) {
        return new MessageId(
                call.getRequest().getGroupId(),
                call.getDelivery().getSenderGroupId(),
                call.getDelivery().getSequence());
    }
}
