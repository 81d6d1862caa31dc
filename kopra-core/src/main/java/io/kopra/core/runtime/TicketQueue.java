package io.kopra.core.runtime;

import com.google.common.collect.AbstractIterator;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * A FIFO queue from which an element can also be removed in constant time, by the ticket that adding it returned. A
 * removal touches no other element, and no later traversal touches the removed one (journal/retirement.md).
 */
public final class TicketQueue<T> implements Iterable<T> {
    /** Never the ticket of an element. */
    public static final long NO_TICKET = 0;

    /** Indexed by ticket, modulo the length, which is a power of two. A removed element leaves null. */
    private @Nullable Object[] slots = new Object[16];

    /** The ticket of the oldest element, or {@link #nextTicket} if there is none. */
    private long firstTicket = NO_TICKET + 1;

    private long nextTicket = firstTicket;
    private int size;

    /** Appends {@code element}, and returns its ticket. Tickets never repeat. */
    public long addElement(T element) {
        if (getSpan() == slots.length) {
            @Nullable Object[] grown = new Object[2 * slots.length];
            for (long ticket = firstTicket; ticket < nextTicket; ticket++) {
                grown[(int) ticket & (grown.length - 1)] = slots[computeIndex(ticket)];
            }
            slots = grown;
        }
        slots[computeIndex(nextTicket)] = element;
        size++;
        return nextTicket++;
    }

    /** Returns the element of {@code ticket}, or null if it has left the queue. */
    @SuppressWarnings("unchecked") // Only addElement stores into the slots.
    public @Nullable T findElement(long ticket) {
        return ticket >= firstTicket && ticket < nextTicket ? (T) slots[computeIndex(ticket)] : null;
    }

    public @Nullable T peekFirst() {
        return findElement(firstTicket);
    }

    public void removeFirst() {
        removeElement(firstTicket);
    }

    /** Removes the element of {@code ticket}, and returns whether it was still in the queue. */
    public boolean removeElement(long ticket) {
        if (findElement(ticket) == null) {
            return false;
        }
        slots[computeIndex(ticket)] = null;
        size--;
        while (firstTicket < nextTicket && slots[computeIndex(firstTicket)] == null) {
            firstTicket++;
        }
        return true;
    }

    public int getSize() {
        return size;
    }

    /** Returns the number of additions from that of the oldest element on. The queue's memory is proportional to it. */
    public long getSpan() {
        return nextTicket - firstTicket;
    }

    /** Iterates from the oldest element to the newest. */
    @Override
    public Iterator<T> iterator() {
        return createIterator(firstTicket, 1);
    }

    public Iterable<T> reversed() {
        return () -> createIterator(nextTicket - 1, -1);
    }

    private Iterator<T> createIterator(long startTicket, int step) {
        return new AbstractIterator<>() {
            private long ticket = startTicket;

            @Override
            protected @Nullable T computeNext() {
                while (ticket >= firstTicket && ticket < nextTicket) {
                    T element = findElement(ticket);
                    ticket += step;
                    if (element != null) {
                        return element;
                    }
                }
                return endOfData();
            }
        };
    }

    private int computeIndex(long ticket) {
        return (int) ticket & (slots.length - 1);
    }
}
