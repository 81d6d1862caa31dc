package io.kopra.bench.measure;

/**
 * The p99 latency budget of a class of transactions. D is the round trip from the client's site to the group's home, and
 * Q the round trip from the home to its nearest majority.
 */
public enum BudgetClass {
    HOME_READ(0, 0, 25),
    /** From another site. */
    REMOTE_READ(1, 1, 25),
    WRITE(1, 1, 25),
    /** Within 200 ms of another write to its group. */
    CONTENDED_WRITE(1, 2, 25),
    REMOTE_OPTIMISTIC(2, 1, 25),
    CONTENDED_OPTIMISTIC(2, 2, 25),
    /** From a sender's commit to one receiver's. */
    DELIVERY(0, 0, 1_000),
    /** From a commit to its watcher. */
    NOTIFICATION(0, 0, 10);

    private final int homeRoundTripCount;
    private final int majorityRoundTripCount;
    private final int slackMillis;

    BudgetClass(int homeRoundTripCount, int majorityRoundTripCount, int slackMillis) {
        this.homeRoundTripCount = homeRoundTripCount;
        this.majorityRoundTripCount = majorityRoundTripCount;
        this.slackMillis = slackMillis;
    }

    public static BudgetClass classifyWrite(boolean isContended, boolean isRemoteOptimistic) {
        if (isRemoteOptimistic) {
            return isContended ? CONTENDED_OPTIMISTIC : REMOTE_OPTIMISTIC;
        }
        return isContended ? CONTENDED_WRITE : WRITE;
    }

    /** Returns false for the effects of a transaction, which have a latency but do not count as throughput. */
    boolean isTransaction() {
        return this != DELIVERY && this != NOTIFICATION;
    }

    /** Returns the class of this read if another site than the home serves its group. Any other class stays the same. */
    public BudgetClass selectReadClass(boolean isAtServingSite) {
        if (this != HOME_READ && this != REMOTE_READ) {
            return this;
        }
        return isAtServingSite ? HOME_READ : REMOTE_READ;
    }

    long computeBudgetMicros(long homeRoundTripMicros, long majorityRoundTripMicros) {
        return homeRoundTripCount * homeRoundTripMicros
                + majorityRoundTripCount * majorityRoundTripMicros
                + slackMillis * 1_000L;
    }
}
