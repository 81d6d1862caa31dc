package io.kopra.server.reactor;

import java.util.AbstractQueue;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The events of {@link Priority#CLIENT}, in deficit round-robin order: first by certificate, and then by source. Any thread
 * may add an event. Only the event loop calls the other methods.
 */
final class FairQueue extends AbstractQueue<Runnable> {
    /** The cost that one turn covers. An event may overdraw it, and its flow then skips turns. */
    private static final int QUANTUM_COST = 64;

    private record Event(Flow flow, IntSupplier cost, Runnable action) {}

    /** The non-empty queues of one level. */
    private static final class Rotation<Q> {
        private static final class Member<Q> {
            final long key;
            final Q queue;
            int credit = QUANTUM_COST;

            Member(long key, Q queue) {
                this.key = key;
                this.queue = queue;
            }
        }

        private final Map<Long, Member<Q>> membersByKey = new HashMap<>();
        private final Queue<Member<Q>> members = new ArrayDeque<>(2);

        Q getOrAddQueue(long key, Supplier<Q> queueFactory) {
            Member<Q> member = membersByKey.get(key);
            if (member == null) {
                member = new Member<>(key, queueFactory.get());
                membersByKey.put(key, member);
                members.add(member);
            }
            return member.queue;
        }

        Q selectQueue() {
            while (members.element().credit <= 0) {
                members.element().credit += QUANTUM_COST;
                members.add(members.remove());
            }
            return members.element().queue;
        }

        /** Charges the queue that {@link #selectQueue} has returned. */
        void chargeQueue(int cost, boolean isQueueEmpty) {
            members.element().credit -= cost;
            if (isQueueEmpty) {
                membersByKey.remove(members.remove().key);
            }
        }

        boolean isEmpty() {
            return members.isEmpty();
        }

        Stream<Q> streamQueues() {
            return members.stream().map(member -> member.queue);
        }
    }

    private final Queue<Event> arrivals = new ConcurrentLinkedQueue<>();
    private final Rotation<Rotation<Queue<Event>>> certificates = new Rotation<>();

    void addEvent(Flow flow, IntSupplier cost, Runnable action) {
        arrivals.add(new Event(flow, cost, action));
    }

    @Override
    public boolean offer(Runnable action) {
        addEvent(Flow.INTERNAL, () -> 1, action);
        return true;
    }

    @Override
    public @Nullable Runnable peek() {
        for (Event event; (event = arrivals.poll()) != null; ) {
            certificates
                    .getOrAddQueue(event.flow().certificateId(), Rotation::new)
                    .getOrAddQueue(event.flow().sourceId(), ArrayDeque::new)
                    .add(event);
        }
        return certificates.isEmpty()
                ? null
                : certificates.selectQueue().selectQueue().element().action();
    }

    @Override
    public @Nullable Runnable poll() {
        if (peek() == null) {
            return null;
        }
        Rotation<Queue<Event>> sources = certificates.selectQueue();
        Queue<Event> events = sources.selectQueue();
        Event event = events.remove();
        int cost = event.cost().getAsInt();
        sources.chargeQueue(cost, events.isEmpty());
        certificates.chargeQueue(cost, sources.isEmpty());
        return event.action();
    }

    @Override
    public boolean isEmpty() {
        return certificates.isEmpty() && arrivals.isEmpty();
    }

    @Override
    public int size() {
        return (int) streamEvents().count();
    }

    @Override
    public Iterator<Runnable> iterator() {
        return streamEvents().map(Event::action).iterator();
    }

    private Stream<Event> streamEvents() {
        return Stream.concat(
                certificates.streamQueues().flatMap(Rotation::streamQueues).flatMap(Queue::stream), arrivals.stream());
    }
}
