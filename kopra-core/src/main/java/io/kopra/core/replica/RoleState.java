package io.kopra.core.replica;

import org.jspecify.annotations.Nullable;

/** One role's state for one replica, linked from that replica. */
public final class RoleState {
    public final Object role;
    public final Replica replica;
    public Object state;
    public int index;
    private @Nullable RoleState next;

    public RoleState(Object role, Replica replica, Object state) {
        this.role = role;
        this.replica = replica;
        this.state = state;
        next = replica.firstRoleState;
        replica.firstRoleState = this;
    }

    public static @Nullable RoleState findState(Object role, Replica replica) {
        RoleState state = replica.firstRoleState;
        while (state != null && state.role != role) {
            state = state.next;
        }
        return state;
    }

    public void unlinkState() {
        if (replica.firstRoleState == this) {
            replica.firstRoleState = next;
            return;
        }
        RoleState previous = replica.firstRoleState;
        while (previous.next != this) {
            previous = previous.next;
        }
        previous.next = next;
    }
}
