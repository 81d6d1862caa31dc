package io.kopra.testkit.history.record;

import java.util.random.RandomGenerator;

/** The groups of the workload, by index: a few that are read often, a few contended ones, and many that are mostly idle. */
public final class Groups {
    public static final int GROUP_COUNT = 300;

    /** Each site reads these often enough to become a reader. */
    static final int READ_HEAVY_COUNT = 4;

    /** The read-heavy groups, then the contended ones. */
    public static final int BUSY_COUNT = 7;

    private static final int ACTIVE_COUNT = 40;

    private Groups() {}

    public static String formatGroupId(long seed, int group) {
        return "verify/" + seed + "/" + group;
    }

    static int drawWrittenGroup(RandomGenerator random) {
        int percentile = random.nextInt(100);
        if (percentile < 8) {
            return random.nextInt(READ_HEAVY_COUNT);
        }
        if (percentile < 40) {
            return random.nextInt(READ_HEAVY_COUNT, BUSY_COUNT);
        }
        return random.nextInt(BUSY_COUNT, percentile < 90 ? ACTIVE_COUNT : GROUP_COUNT);
    }

    static int drawReadGroup(RandomGenerator random) {
        return random.nextInt(100) < 60 ? random.nextInt(READ_HEAVY_COUNT) : drawWrittenGroup(random);
    }
}
