package io.kopra.client;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A first-in, first-out queue in which an element yields to all others once half of its timeout has passed. Under
 * overload a plain queue would serve only elements that are about to time out, and most of that work would be wasted.
 */
final class DeadlineQueue<T> {
    private final Function<T, Deadline> getDeadline;
    private final Set<T> recentElements = new LinkedHashSet<>();
    private final Set<T> lateElements = new LinkedHashSet<>();

    DeadlineQueue(Function<T, Deadline> getDeadline) {
        this.getDeadline = getDeadline;
    }

    boolean isEmpty() {
        return recentElements.isEmpty() && lateElements.isEmpty();
    }

    void addElement(T element) {
        recentElements.add(element);
    }

    /** Returns whether {@code element} was in the queue. */
    boolean removeElement(T element) {
        return recentElements.remove(element) || lateElements.remove(element);
    }

    @Nullable
    T pollElement(long nowNanos) {
        for (T element; (element = pollFirst(recentElements)) != null; ) {
            Deadline deadline = getDeadline.apply(element);
            if (deadline.getRemainingNanos(nowNanos) >= deadline.timeoutNanos() / 2) {
                return element;
            }
            lateElements.add(element);
        }
        return pollFirst(lateElements);
    }

    private @Nullable T pollFirst(Set<T> elements) {
        Iterator<T> iterator = elements.iterator();
        if (!iterator.hasNext()) {
            return null;
        }
        T element = iterator.next();
        iterator.remove();
        return element;
    }
}
