package io.kopra.core.paxos;

/** Majority arithmetic. */
final class Quorums {
    private Quorums() {}

    /** Returns the highest value that a majority of {@code valuesBySite} reach. */
    static long selectMajorityValue(long[] valuesBySite) {
        long highest = Long.MIN_VALUE;
        for (long candidate : valuesBySite) {
            int reachedCount = 0;
            for (long value : valuesBySite) {
                reachedCount += value >= candidate ? 1 : 0;
            }
            if (reachedCount > valuesBySite.length / 2) {
                highest = Math.max(highest, candidate);
            }
        }
        return highest;
    }
}
