package io.kopra.api;

import io.kopra.api.proto.ErrorCode;
import java.util.concurrent.TimeUnit;

/** The jumps by which a group's positions avoid those of a lost log or of another cluster. */
public final class Positions {
    /** The smallest jump that does not follow the clock: more positions than a group takes in a year at 30,000 commits a second. */
    public static final long MIN_JUMP = 1_000_000_000_000L;

    /** The highest {@code min_position}. A JSON number is exact up to this value. */
    public static final long MAX_MIN_POSITION = 1L << 53;

    private Positions() {}

    /** Returns the offset of a new cluster. No group commits once per microsecond, so an earlier cluster lies below it. */
    public static long chooseInitialOffset(long wallMillis) {
        return TimeUnit.MILLISECONDS.toMicros(wallMillis);
    }

    /**
     * Returns what a jump with a wrong clock adds to {@link #MIN_JUMP}, so that two jumps from one restored copy reach different positions.
     * It is the time in whole seconds, as microseconds, modulo that step.
     */
    public static long chooseExtraJump(long wallMillis) {
        return Math.floorMod(TimeUnit.SECONDS.toMicros(TimeUnit.MILLISECONDS.toSeconds(wallMillis)), MIN_JUMP);
    }

    /**
     * Returns the {@code min_position} of a restore into another cluster. No group commits once per microsecond, so the
     * time also separates two clusters that restore the same backup.
     *
     * @param backupPosition the highest known position of the backup, or 0
     */
    public static long chooseRestorePosition(long wallMillis, long backupPosition) {
        // Only a client's own min_position takes a group that high, and that must not block the restore of the others.
        long nextPosition = backupPosition > MAX_MIN_POSITION - MIN_JUMP ? 0 : backupPosition + MIN_JUMP;
        return Math.max(TimeUnit.MILLISECONDS.toMicros(wallMillis), nextPosition);
    }

    /**
     * Returns what to add to {@code position} to reach {@code minPosition}: 0, or at least {@link #MIN_JUMP}. A multiple of that step
     * keeps apart two clusters that jump to the same {@code minPosition}, since their initial offsets differ. Throws
     * {@code INVALID_REQUEST} if {@code minPosition} is above {@link #MAX_MIN_POSITION}.
     */
    public static long computeJump(long position, long minPosition) {
        if (Long.compareUnsigned(minPosition, MAX_MIN_POSITION) > 0) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST,
                    "min_position must be from 0 to 2^53: " + Long.toUnsignedString(minPosition));
        }
        if (position >= minPosition) {
            return 0;
        }
        long jump = (minPosition - position + MIN_JUMP - 1) / MIN_JUMP * MIN_JUMP;
        return position + jump <= MAX_MIN_POSITION ? jump : Math.max(MIN_JUMP, minPosition - position);
    }
}
