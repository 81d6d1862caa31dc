package io.kopra.core.replica;

import io.kopra.core.environment.CacheLines;
import io.kopra.core.runtime.IndexedSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A role's state for each group that it is working on. The state is attached to the replica, which stays cached for as
 * long as it has any.
 */
public final class ActiveGroups<S> {
    /** A state that a commit reads. */
    public interface Prefetchable {
        /** Loads that part of the state. The result is for {@link CacheLines#retainLoad}. */
        long prefetchState();
    }

    /** One role's state, in the replica's short list of them. */
    static final class Slot extends IndexedSet.Element {
        final ActiveGroups<?> role;
        final Replica replica;
        Object state;

        @Nullable
        Slot next;

        Slot(ActiveGroups<?> role, Replica replica, Object state) {
            this.role = role;
            this.replica = replica;
            this.state = state;
        }
    }

    private final IndexedSet<Slot> slots = new IndexedSet<>();

    @SuppressWarnings("unchecked") // Only putState stores into this role's slots.
    public @Nullable S findState(Replica replica) {
        Slot slot = findSlot(replica);
        return slot == null ? null : (S) slot.state;
    }

    private @Nullable Slot findSlot(Replica replica) {
        Slot slot = slots.getSize() == 0 ? null : replica.firstSlot;
        while (slot != null && !slot.role.equals(this)) {
            slot = slot.next;
        }
        return slot;
    }

    public void putState(Replica replica, S state) {
        Slot slot = findSlot(replica);
        if (slot != null) {
            slot.state = state;
            return;
        }
        slot = new Slot(this, replica, state);
        slot.next = replica.firstSlot;
        replica.firstSlot = slot;
        replica.addPin();
        slots.addElement(slot);
    }

    public void removeState(Replica replica) {
        for (Slot previous = null, slot = replica.firstSlot; slot != null; previous = slot, slot = slot.next) {
            if (slot.role.equals(this)) {
                if (previous == null) {
                    replica.firstSlot = slot.next;
                } else {
                    previous.next = slot.next;
                }
                replica.removePin();
                slots.removeElement(slot);
                return;
            }
        }
    }

    public int getGroupCount() {
        return slots.getSize();
    }

    /** Visits the groups. {@code visitor} may add and remove groups. */
    public void visitStates(BiConsumer<Replica, S> visitor) {
        for (Slot slot : slots.copyElements()) {
            S state = findState(slot.replica);
            if (state != null) {
                visitor.accept(slot.replica, state);
            }
        }
    }
}
