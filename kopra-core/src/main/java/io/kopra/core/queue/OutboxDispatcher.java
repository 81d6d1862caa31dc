package io.kopra.core.queue;

import com.google.protobuf.ByteString;
import io.kopra.api.RowReader;
import io.kopra.core.environment.MemoryAccount;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.GroupState;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the outboxes of the groups that this node leads, and has delivered messages removed from them. Senders take
 * turns reading, within a shared memory budget. The next turn goes to the certificate with the fewest deliveries in flight. Every method runs on the event loop.
 */
public final class OutboxDispatcher {
    /** The (sender, receiver) pairs on the heap, at about 300 bytes each; also the most senders. */
    public static final int DEFAULT_MAX_STREAM_COUNT = 50_000;

    private final OutboxHost host;
    private final DispatchBudget budget;
    private final int maxSenderCount;
    private final Map<String, Sender> senders = new HashMap<>();
    private final Map<Long, DeliveryShare> sharesByKeyId = new HashMap<>();

    /** The shares with a queued sender. One that has had a turn moves to the end. */
    private final Set<DeliveryShare> queuedShares = new LinkedHashSet<>();

    private boolean isDispatchScheduled;

    /** {@code memory} bounds the messages in flight, except that one more read may always start. */
    public OutboxDispatcher(OutboxHost host, MemoryAccount memory, int maxStreamCount) {
        this.host = host;
        this.budget = new DispatchBudget(memory, maxStreamCount);
        this.maxSenderCount = maxStreamCount;
    }

    /**
     * Reports the committed state of a group that this node leads and whose outbox is not empty. Call it when that
     * state changes, and also from time to time, because the dispatcher forgets groups when it has too many.
     *
     * @param effects those of the entry at the commit position {@code position}, or null if they are not on the heap
     */
    public void handleCommit(String groupId, GroupState state, long position, @Nullable ByteString effects) {
        Sender sender = senders.get(groupId);
        if (sender != null && sender.isObsolete(state)) {
            closeSender(sender);
            sender = null;
        }
        if (sender == null) {
            DeliveryShare share =
                    acquireShare(effects == null ? DeliveryShare.UNKNOWN_KEY_ID : EntryMessages.findKeyId(effects));
            if (!hasCapacity(senders.size(), share, counted -> counted.senderCount)) {
                releaseShare(share);
                return;
            }
            sender = new Sender(groupId, state, share, this, host, budget);
            senders.put(groupId, sender);
            if (effects != null && EntryMessages.isWholeOutbox(state, position, effects)) {
                sender.setInitialEffects(effects);
            }
        }
        sender.handleCommit(state);
    }

    /** Forgets a group whose outbox is empty, or that this node no longer leads. */
    public void stopDelivery(String groupId) {
        Sender sender = senders.get(groupId);
        if (sender != null) {
            closeSender(sender);
        }
    }

    /** Returns {@code call} with receipts of its group's messages, so that its entry also cleans the outbox. */
    public Call attachReceipts(Call call) {
        Sender sender = senders.get(call.getRequest().getGroupId());
        return sender == null ? call : sender.attachReceipts(call);
    }

    public boolean isDelivering(String groupId) {
        return senders.containsKey(groupId);
    }

    /** Returns when the first message of the outbox was enqueued, or {@link Long#MAX_VALUE} if there is none. Blocks. */
    public static long readOldestEnqueuedMillis(RowReader allRowSpaces) {
        return new OutboxReader(allRowSpaces, false).readOldestEnqueuedMillis();
    }

    /** Returns the number of groups whose outbox is being delivered. */
    public int getSenderCount() {
        return senders.size();
    }

    /** Returns the age of the oldest message that no receiver has acknowledged, or 0. It visits every stream. */
    public long computeOldestMessageAgeMillis(long wallMillis) {
        long oldestMillis = wallMillis;
        for (Sender sender : senders.values()) {
            oldestMillis = Math.min(oldestMillis, sender.findOldestEnqueuedMillis());
        }
        return wallMillis - oldestMillis;
    }

    boolean canListNewMessages(DeliveryShare share) {
        return hasCapacity(budget.streamCount, share, counted -> counted.streamCount);
    }

    /**
     * Streams and senders have the same limit. Above it, a share with little may add more, until all but the largest share have
     * half of the limit. The largest does not count, because its listings can exceed the limit by far.
     */
    private boolean hasCapacity(int totalCount, DeliveryShare share, ToIntFunction<DeliveryShare> counter) {
        return totalCount < maxSenderCount
                || (counter.applyAsInt(share) < maxSenderCount / 16
                        && totalCount
                                        - sharesByKeyId.values().stream()
                                                .mapToInt(counter)
                                                .max()
                                                .orElse(0)
                                < maxSenderCount / 2);
    }

    boolean mustEvictFailedSenders() {
        return senders.size() > maxSenderCount / 2;
    }

    void closeSender(Sender sender) {
        if (senders.remove(sender.getGroupId(), sender)) {
            sender.close();
            releaseShare(sender.getShare());
            if (senders.isEmpty()) {
                budget.resetWindow();
            }
        }
    }

    /** Returns the share of {@code keyId}, which counts one more sender until {@link #releaseShare}. */
    DeliveryShare acquireShare(long keyId) {
        DeliveryShare share = sharesByKeyId.computeIfAbsent(keyId, DeliveryShare::new);
        share.senderCount++;
        return share;
    }

    void releaseShare(DeliveryShare share) {
        if (--share.senderCount == 0) {
            sharesByKeyId.remove(share.keyId);
        }
    }

    /** Lets {@code sender} start its next read, after the current event and once the budget allows. */
    void queueSender(Sender sender) {
        if (!sender.isQueued) {
            sender.isQueued = true;
            sender.getShare().queuedSenders.add(sender);
            queuedShares.add(sender.getShare());
        }
        if (!isDispatchScheduled) {
            isDispatchScheduled = true;
            host.scheduleAfter(0, this::startQueries);
        }
    }

    private void startQueries() {
        isDispatchScheduled = false;
        while (!queuedShares.isEmpty() && budget.canStartRead()) {
            DeliveryShare share =
                    Collections.min(queuedShares, Comparator.comparingInt(queued -> queued.deliveryCount));
            Sender sender = share.queuedSenders.remove();
            queuedShares.remove(share);
            if (!share.queuedSenders.isEmpty()) {
                queuedShares.add(share);
            }
            sender.isQueued = false;
            sender.startQuery();
        }
    }
}
