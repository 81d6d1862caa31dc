package io.kopra.core.cluster;

import io.kopra.core.environment.Lane;
import io.kopra.core.environment.MemoryUse;
import io.kopra.core.runtime.ByteBudget;
import io.kopra.core.runtime.NodeRuntime;

/**
 * The {@link ReplyQueue}s of a node. Background replies have their own budget, and stop at a shorter queue of the bulk lane.
 *
 * @param live for small entries that a request or an election waits for
 * @param liveLarge for the large ones, which wait for the bulk lane
 */
public record ReplyQueues(ReplyQueue live, ReplyQueue liveLarge, ReplyQueue background) {
    static ReplyQueues createQueues(NodeRuntime runtime, Messenger messenger) {
        ByteBudget liveBudget = new ByteBudget(runtime.getAccount(MemoryUse.LIVE_REPLIES));
        return new ReplyQueues(
                createQueue(runtime, messenger, liveBudget, Lane.LIVE, ReplyQueue.MAX_PEER_BYTES / 2),
                createQueue(runtime, messenger, liveBudget, Lane.BULK, ReplyQueue.MAX_PEER_BYTES / 2),
                createQueue(
                        runtime,
                        messenger,
                        new ByteBudget(runtime.getAccount(MemoryUse.BACKGROUND_REPLIES)),
                        Lane.BULK,
                        ReplyQueue.MAX_PEER_BYTES / 4));
    }

    private static ReplyQueue createQueue(
            NodeRuntime runtime, Messenger messenger, ByteBudget budget, Lane lane, long maxLinkBytes) {
        return new ReplyQueue(
                runtime.timers(),
                runtime.environment().clock(),
                runtime.intervals(),
                budget,
                runtime.getAccount(MemoryUse.RETAINED_REPLIES),
                runtime.settings().capacity().getTransferBytes(),
                maxLinkBytes,
                memberId -> messenger.countQueuedBytes(memberId, lane));
    }

    public ReplyQueue selectQueue(boolean isBackground, boolean isLarge) {
        if (isBackground) {
            return background;
        }
        return isLarge ? liveLarge : live;
    }
}
