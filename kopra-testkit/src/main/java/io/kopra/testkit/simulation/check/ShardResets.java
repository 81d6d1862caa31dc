package io.kopra.testkit.simulation.check;

/** Numbers the events that may change the reset tokens of one shard, from 1. */
final class ShardResets {
    private int lastNumber;
    private int convergedNumber;
    private int committedNumber;
    private boolean hasUndeclaredLoss;

    void recordCommand() {
        lastNumber++;
    }

    /** Called when a map first has the effect of a command, which is before any read can have it. */
    void recordCommit() {
        committedNumber = ++lastNumber;
    }

    /** A rollback or a snapshot draws no token, but it may undo an earlier command. */
    void recordUndeclaredLoss() {
        hasUndeclaredLoss = true;
        committedNumber = 0;
        lastNumber += lastNumber > 0 ? 1 : 0;
    }

    void recordConvergence() {
        convergedNumber = lastNumber;
    }

    int getLastNumber() {
        return lastNumber;
    }

    /** Returns the number of the last {@link #recordCommit} that no rollback has followed, or 0. */
    int getCommittedNumber() {
        return committedNumber;
    }

    /** Returns whether every node has applied every command. */
    boolean isConverged() {
        return convergedNumber == lastNumber;
    }

    boolean hasUndeclaredLoss() {
        return hasUndeclaredLoss;
    }
}
