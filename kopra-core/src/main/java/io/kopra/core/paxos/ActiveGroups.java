package io.kopra.core.paxos;

import io.kopra.core.replica.Replica;
import io.kopra.core.replica.RoleState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A role's state for each group that it is working on. The replica stays cached for as long as it has such state. */
public final class ActiveGroups<S> {
    private final List<RoleState> states = new ArrayList<>();

    @SuppressWarnings("unchecked")
    public @Nullable S findState(Replica replica) {
        RoleState state = RoleState.findState(this, replica);
        return state == null ? null : (S) state.state;
    }

    public void putState(Replica replica, S state) {
        RoleState roleState = RoleState.findState(this, replica);
        if (roleState == null) {
            roleState = new RoleState(this, replica, state);
            roleState.index = states.size();
            states.add(roleState);
            replica.addPin();
        }
        roleState.state = state;
    }

    public void removeState(Replica replica) {
        RoleState state = RoleState.findState(this, replica);
        if (state != null) {
            state.unlinkState();
            RoleState last = states.removeLast();
            if (last != state) {
                last.index = state.index;
                states.set(last.index, last);
            }
            replica.removePin();
        }
    }

    public int getGroupCount() {
        return states.size();
    }

    /** Visits the groups. {@code visitor} may add and remove groups. */
    public void visitStates(BiConsumer<Replica, S> visitor) {
        for (RoleState roleState : new ArrayList<>(states)) {
            S state = findState(roleState.replica);
            if (state != null) {
                visitor.accept(roleState.replica, state);
            }
        }
    }
}
