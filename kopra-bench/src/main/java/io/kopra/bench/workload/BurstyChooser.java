package io.kopra.bench.workload;

import java.util.Arrays;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/**
 * Chooses groups so that the busiest 1% get 30% of the traffic, in bursts that average ten transactions in one second.
 * Not thread-safe.
 */
final class BurstyChooser {
    /** The uniform choices add another 0.7%. */
    private static final double BURST_FRACTION = 0.293;

    private static final int MEAN_BURST_LENGTH = 10;

    private final GroupSet groups;
    private final RandomGenerator random;
    private final int[] burstingGroups;

    BurstyChooser(GroupSet groups, RandomGenerator random, double ratePerSecond) {
        this.groups = groups;
        this.random = random;
        this.burstingGroups = new int[(int) Math.ceil(ratePerSecond * BURST_FRACTION / MEAN_BURST_LENGTH)];
        Arrays.setAll(burstingGroups, _ -> groups.chooseBusyGroup(random));
    }

    int chooseGroup() {
        return chooseGroup(() -> random.nextInt(groups.count()));
    }

    /** Takes the groups outside bursts from {@code otherGroups}. */
    int chooseGroup(IntSupplier otherGroups) {
        if (random.nextDouble() >= BURST_FRACTION) {
            return otherGroups.getAsInt();
        }
        int burst = random.nextInt(burstingGroups.length);
        int group = burstingGroups[burst];
        if (random.nextInt(MEAN_BURST_LENGTH) == 0) {
            burstingGroups[burst] = groups.chooseBusyGroup(random);
        }
        return group;
    }
}
