package io.kopra.cli.admin;

import org.jspecify.annotations.Nullable;

/** How fast the number of lagging groups falls. {@code secondsLeft} is null while it does not. */
public record CatchUp(long groupsPerSecond, @Nullable Long secondsLeft) {
    public static CatchUp estimateCatchUp(long earlierCount, long laggingCount, double elapsedSeconds) {
        if (laggingCount >= earlierCount) {
            return new CatchUp(0, null);
        }
        double groupsPerSecond = (earlierCount - laggingCount) / elapsedSeconds;
        return new CatchUp(Math.round(groupsPerSecond), (long) Math.ceil(laggingCount / groupsPerSecond));
    }
}
