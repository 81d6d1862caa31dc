package io.kopra.core.runtime;

import java.util.ArrayList;
import java.util.List;

/** A set whose elements store their own index, so that no operation hashes or allocates. Its order is deterministic. */
public final class IndexedSet<T extends IndexedSet.Element> {
    /** An element of at most one set. */
    public abstract static class Element {
        private int index;
    }

    private final ArrayList<T> elements = new ArrayList<>();

    public void addElement(T element) {
        ((Element) element).index = elements.size();
        elements.add(element);
    }

    /** Removes {@code element}, which must be in the set, and moves the last element to its index. */
    public void removeElement(T element) {
        int index = ((Element) element).index;
        T last = elements.removeLast();
        if (index < elements.size()) {
            ((Element) last).index = index;
            elements.set(index, last);
        }
    }

    public int getSize() {
        return elements.size();
    }

    public List<T> copyElements() {
        return new ArrayList<>(elements);
    }
}
