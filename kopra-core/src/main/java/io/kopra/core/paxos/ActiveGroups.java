package io.kopra.core.paxos;

import io.kopra.core.replica.Replica;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A role's state for each group that it is working on. The replica stays cached for as long as it has such state. */
public final class ActiveGroups<S> {
    private final Map<Replica, S> states = new LinkedHashMap<>();

    public @Nullable S findState(Replica replica) {
        return replica.isPinned() ? states.get(replica) : null;
    }

    public void putState(Replica replica, S state) {
        if (states.put(replica, state) == null) {
            replica.addPin();
        }
    }

    public void removeState(Replica replica) {
        if (states.remove(replica) != null) {
            replica.removePin();
        }
    }

    public int getGroupCount() {
        return states.size();
    }

    /** Visits the groups in the order of their addition. {@code visitor} may add and remove groups. */
    public void visitStates(BiConsumer<Replica, S> visitor) {
        for (Replica replica : new ArrayList<>(states.keySet())) {
            S state = states.get(replica);
            if (state != null) {
                visitor.accept(replica, state);
            }
        }
    }
}
