package io.kopra.core.cluster;

import io.kopra.api.Limits;
import io.kopra.core.environment.Clock;
import io.kopra.core.environment.MemoryAccount;
import io.kopra.core.runtime.ByteBudget;
import io.kopra.core.runtime.Intervals;
import io.kopra.core.runtime.Timers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;

/**
 * Admits the replies to peers that carry entries or rows. A reply is read only once its largest possible size is reserved,
 * and the link to its receiver can take it. Requests wait in order for each peer, and a peer repeats one that is dropped.
 */
public final class ReplyQueue {
    /** The size of the largest entry or tail, which is what a reply reserves if it may have one. */
    public static final int LARGE_ITEM_BYTES = Limits.MAX_WIRE_MESSAGE_BYTES;

    /** Compression holds the content, its encoding and the result. */
    public static final int COMPRESSION_COPY_COUNT = 3;

    /** A link drops frames when this many bytes are queued. */
    static final long MAX_PEER_BYTES = 16 << 20;

    private static final int MAX_WAITING_REQUESTS = 16_384;
    private static final int REQUEST_TIMEOUT_LEASES = 2;

    /**
     * A request for one reply.
     *
     * @param key equal for the repeats of a request
     * @param copyCount how many times the reply's size is on the heap while it is built
     * @param onAdmitted builds and sends the reply, and then finishes the permit
     * @param onDropped runs in place of {@code onAdmitted}
     */
    public record Request(
            Object key, long maxReplyBytes, int copyCount, Consumer<Permit> onAdmitted, Runnable onDropped) {}

    private record WaitingRequest(Request request, long deadlineNanos) {}

    private static final class PeerQueue {
        final int memberId;
        final LinkedHashMap<Object, WaitingRequest> waitingRequests = new LinkedHashMap<>();
        final Set<Object> runningKeys = new HashSet<>();

        /** For each large reply that may still be in transit, when its request counts as new again. */
        final Map<Object, Long> repeatNanosByKey = new HashMap<>();

        long pendingBytes;
        boolean isReserving;
        boolean isPollScheduled;

        PeerQueue(int memberId) {
            this.memberId = memberId;
        }
    }

    private final Timers timers;
    private final Clock clock;
    private final Intervals intervals;
    private final ByteBudget budget;
    private final MemoryAccount retainedReplies;
    private final long maxPendingBytes;
    private final long maxLinkBytes;
    private final IntToLongFunction linkBytesByMemberId;
    private final Map<Integer, PeerQueue> queues = new HashMap<>();
    private long pendingBytes;

    /** The part of {@link #pendingBytes} that is in {@link #retainedReplies}. */
    private long retainedBytes;

    /**
     * @param budget covers the replies that are being built
     * @param retainedReplies covers those that the sender keeps. While it is exhausted, a reply starts only if this queue has none.
     * @param maxPendingBytes no reply starts while those that are being built or are retained have this size, or those on all links
     * @param maxLinkBytes no reply starts while this many bytes wait for its link
     */
    ReplyQueue(
            Timers timers,
            Clock clock,
            Intervals intervals,
            ByteBudget budget,
            MemoryAccount retainedReplies,
            long maxPendingBytes,
            long maxLinkBytes,
            IntToLongFunction linkBytesByMemberId) {
        this.timers = timers;
        this.clock = clock;
        this.intervals = intervals;
        this.budget = budget;
        this.retainedReplies = retainedReplies;
        this.maxPendingBytes = maxPendingBytes;
        this.maxLinkBytes = maxLinkBytes;
        this.linkBytesByMemberId = linkBytesByMemberId;
    }

    /** Either callback of {@code request} may run before this returns. */
    public void submitRequest(int memberId, Request request) {
        PeerQueue queue = queues.computeIfAbsent(memberId, PeerQueue::new);
        long nowNanos = clock.getMonotonicNanos();
        if (queue.runningKeys.contains(request.key())
                || nowNanos < queue.repeatNanosByKey.getOrDefault(request.key(), Long.MIN_VALUE)
                || queue.waitingRequests.size() >= MAX_WAITING_REQUESTS) {
            request.onDropped().run();
            return;
        }
        WaitingRequest replaced = queue.waitingRequests.put(
                request.key(), new WaitingRequest(request, nowNanos + REQUEST_TIMEOUT_LEASES * intervals.leaseNanos()));
        if (replaced != null) {
            replaced.request().onDropped().run();
        }
        admitRequests(queue);
    }

    private void admitRequests(PeerQueue queue) {
        while (!queue.isReserving && !queue.waitingRequests.isEmpty()) {
            WaitingRequest first = queue.waitingRequests.firstEntry().getValue();
            Request request = first.request();
            if (clock.getMonotonicNanos() >= first.deadlineNanos()) {
                queue.waitingRequests.remove(request.key());
                request.onDropped().run();
            } else if (hasCapacity(queue)) {
                queue.waitingRequests.remove(request.key());
                queue.runningKeys.add(request.key());
                queue.isReserving = true;
                budget.reserveBytes(request.copyCount() * request.maxReplyBytes(), reservation -> {
                    // The replies to other peers may have taken the capacity during the wait.
                    if (hasCapacity(queue)) {
                        request.onAdmitted().accept(new Permit(queue, request, reservation));
                    } else {
                        queue.runningKeys.remove(request.key());
                        queue.waitingRequests.putFirst(request.key(), first);
                        reservation.releaseBytes();
                    }
                    queue.isReserving = false;
                    admitRequests(queue);
                });
            } else {
                schedulePoll(queue);
                return;
            }
        }
    }

    private boolean hasCapacity(PeerQueue queue) {
        long linkBytes = linkBytesByMemberId.applyAsLong(queue.memberId);
        return linkBytes < maxLinkBytes
                && linkBytes + queue.pendingBytes < MAX_PEER_BYTES
                && pendingBytes < maxPendingBytes
                && (retainedBytes == 0 || !retainedReplies.isExhausted())
                && countUnsentBytes() < maxPendingBytes;
    }

    /** Returns the size of the queues of the links that have taken a large reply. Each peer has a link of its own. */
    private long countUnsentBytes() {
        long byteCount = 0;
        for (PeerQueue queue : queues.values()) {
            byteCount += queue.repeatNanosByKey.isEmpty() ? 0 : linkBytesByMemberId.applyAsLong(queue.memberId);
        }
        return byteCount;
    }

    private void schedulePoll(PeerQueue queue) {
        if (!queue.isPollScheduled) {
            queue.isPollScheduled = true;
            timers.scheduleAfter(intervals.getStepNanos(), () -> {
                queue.isPollScheduled = false;
                expireSentKeys(queue);
                admitRequests(queue);
            });
        }
    }

    /** A reply is taken to arrive within the retry interval, once its link has had a short queue. */
    private void expireSentKeys(PeerQueue queue) {
        long nowNanos = clock.getMonotonicNanos();
        if (linkBytesByMemberId.applyAsLong(queue.memberId) < maxLinkBytes) {
            queue.repeatNanosByKey.replaceAll(
                    (_, repeatNanos) -> Math.min(repeatNanos, nowNanos + intervals.getRetryNanos()));
        }
        queue.repeatNanosByKey.values().removeIf(repeatNanos -> repeatNanos <= nowNanos);
        if (!queue.repeatNanosByKey.isEmpty()) {
            schedulePoll(queue);
        }
    }

    /** The memory of one reply. */
    public final class Permit {
        private final PeerQueue queue;
        private final Object key;
        private final ByteBudget.Reservation reservation;
        private long byteCount;
        private long retainedByteCount;

        private Permit(PeerQueue queue, Request request, ByteBudget.Reservation reservation) {
            this.queue = queue;
            this.key = request.key();
            this.reservation = reservation;
            setPendingBytes(request.maxReplyBytes());
        }

        /** Called once a reply of {@code replyBytes} has been passed to the messenger. */
        public void finishReply(long replyBytes) {
            if (replyBytes >= Messenger.BULK_MESSAGE_BYTES) {
                queue.repeatNanosByKey.put(key, Long.MAX_VALUE);
                schedulePoll(queue);
            }
            retainBytes(0);
        }

        /** Like {@link #finishReply}, for a reply that the sender keeps. A later call with 0 releases it. */
        public void retainBytes(long newByteCount) {
            queue.runningKeys.remove(key);
            setPendingBytes(newByteCount);
            retainedBytes += newByteCount - retainedByteCount;
            retainedReplies.addBytes(newByteCount - retainedByteCount);
            retainedByteCount = newByteCount;
            reservation.releaseBytes();
            admitRequests(queue);
        }

        private void setPendingBytes(long newByteCount) {
            queue.pendingBytes += newByteCount - byteCount;
            pendingBytes += newByteCount - byteCount;
            byteCount = newByteCount;
        }
    }
}
