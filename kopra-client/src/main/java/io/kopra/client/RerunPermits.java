package io.kopra.client;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Limits the stale optimistic transactions that a client reruns at once on one group. Only one of them can take the
 * next position, so the others wait here, at no cost to the cluster (journal/contention.md). Thread-safe.
 */
final class RerunPermits {
    /** One transaction waits at the leader while the other has its turn. */
    static final int PERMITS_PER_GROUP = 2;

    private record Waiter(Deadline deadline, CountDownLatch granted) {}

    private static final class Group {
        final DeadlineQueue<Waiter> waiters = new DeadlineQueue<>(Waiter::deadline);
        int heldPermitCount;
    }

    /** The groups of which a permit is held. Changed only with the lock of this object. */
    private final Map<String, Group> groups = new ConcurrentHashMap<>();

    boolean isContended(String groupId) {
        return groups.containsKey(groupId);
    }

    /** Waits for a permit. Returns false if {@code deadline} passes first. */
    boolean acquirePermit(String groupId, Deadline deadline) {
        Waiter waiter = new Waiter(deadline, new CountDownLatch(1));
        Group group;
        synchronized (this) {
            group = groups.computeIfAbsent(groupId, id -> new Group());
            if (group.heldPermitCount < PERMITS_PER_GROUP) {
                group.heldPermitCount++;
                return true;
            }
            group.waiters.addElement(waiter);
        }
        if (Uninterruptibles.awaitUninterruptibly(
                waiter.granted(), deadline.getRemainingNanos(System.nanoTime()), TimeUnit.NANOSECONDS)) {
            return true;
        }
        synchronized (this) {
            return !group.waiters.removeElement(waiter);
        }
    }

    synchronized void releasePermit(String groupId) {
        Group group = Objects.requireNonNull(groups.get(groupId));
        Waiter next = group.waiters.pollElement(System.nanoTime());
        if (next != null) {
            next.granted().countDown();
        } else if (--group.heldPermitCount == 0) {
            groups.remove(groupId);
        }
    }
}
