package io.kopra.testkit.simulation.cluster;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An injected event after which one shard may continue from the disks of fewer members than its guarantees need.
 *
 * @param survivorSets sets of member ids. The shard must keep each entry that every one of these sets can rebuild.
 * @param rolledBackIncarnations by the id of each member that lacks votes, the incarnation on its disk. Its later
 *     incarnations, and thus their ballots, may recur.
 */
public record PermittedLoss(
        Cause cause, int shard, List<Set<Integer>> survivorSets, Map<Integer, Integer> rolledBackIncarnations) {
    public enum Cause {
        /** A majority lacks votes at the same time, and one of its disks looks valid. */
        MAJORITY_ROLLBACK,
        /** {@code kopra node force-start}, while a voter lacks votes. */
        FORCED_START,
        /** A map gives up a member that such a forced start has skipped, with the entries that only that member has held. */
        EVICTION,
        /** {@code kopra node recover}, or a further loss of a disk during that recovery. */
        RECOVERY,
        /** {@code kopra node select-map}, in a shard whose sources differ between the two maps. */
        MAP_SELECTION,
        /** A voter has returned to a snapshot that includes its sync watermark. */
        MEMORY_SNAPSHOT
    }
}
