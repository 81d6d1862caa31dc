package io.kopra.testkit.simulation.cluster;

/** Why a machine that had a member id is empty. */
public enum WipeCause {
    /** An injected fault has destroyed the disks, or made them unreadable. */
    FAULT,
    /** The node sets its data aside because an operator's command has given it up. */
    COMMAND,
    /** The node sets aside a disk that a fault has rolled back. Before cluster version 3 that loses its rows, and is excused like a fault. */
    EXCUSED_SET_ASIDE,
    /** The node sets its data aside by its own decision. That data counts as a survivor. */
    SET_ASIDE,
    /** The node deletes its data after its removal from the cluster. */
    DELETION;

    /** Returns whether the entries that only these disks could rebuild may be lost. */
    public boolean excusesLoss() {
        return this != SET_ASIDE && this != DELETION;
    }
}
