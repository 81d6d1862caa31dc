package io.kopra.bench.workload;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The groups of one generator: a range of the run's group numbers. A group's id, home and popularity depend only on its
 * number, so that a later run can divide the same groups differently. Methods take the index within the range.
 */
public record GroupSet(String prefix, int firstNumber, int count, Homes homes) {
    private static final int GROUPS_PER_BUSY_GROUP = 100;

    /** Creates a set whose homes are spread evenly over {@code siteCount} sites. */
    GroupSet(String prefix, int firstNumber, int count, int siteCount) {
        this(prefix, firstNumber, count, new Homes.Even(siteCount));
    }

    public static GroupSet createShare(
            String prefix, int totalCount, int generatorIndex, int generatorCount, Homes homes) {
        int firstNumber = (int) ((long) totalCount * generatorIndex / generatorCount);
        int endNumber = (int) ((long) totalCount * (generatorIndex + 1) / generatorCount);
        return new GroupSet(prefix, firstNumber, endNumber - firstNumber, homes);
    }

    public String formatId(int group) {
        return prefix + (firstNumber + group);
    }

    int siteCount() {
        return homes.siteCount();
    }

    /** The busy groups have the same distribution of homes as all groups. */
    int getHome(int group) {
        int number = firstNumber + group;
        return homes.getHome(number + number / GROUPS_PER_BUSY_GROUP);
    }

    public boolean isBusy(int group) {
        return (firstNumber + group) % GROUPS_PER_BUSY_GROUP == 0;
    }

    /** Returns one of the busiest 1%, or any group if the range has none. */
    int chooseBusyGroup(RandomGenerator random) {
        int firstBusyGroup = Math.floorMod(-firstNumber, GROUPS_PER_BUSY_GROUP);
        int busyCount = Math.ceilDiv(count - firstBusyGroup, GROUPS_PER_BUSY_GROUP);
        return busyCount <= 0
                ? random.nextInt(count)
                : firstBusyGroup + GROUPS_PER_BUSY_GROUP * random.nextInt(busyCount);
    }

    /** Returns the source of a group's preloaded data. */
    RandomGenerator createRandom(long seed, int group) {
        return new SplittableRandom(new SplittableRandom(seed).nextLong() + firstNumber + group).split();
    }
}
