package io.kopra.server.procedure;

import com.google.common.primitives.Ints;
import io.kopra.server.reactor.ClassLoadingActivity;
import org.jspecify.annotations.Nullable;

/** The methods that {@link InstrumentingClassLoader} makes the code of procedure jars call. */
public final class CancellationChecks {
    private static final int MIN_CHECKED_ARRAY_LENGTH = 8 << 10;

    /** An array's header, and the reference to it. */
    private static final int ARRAY_OVERHEAD_BYTES = 20;

    /** Exceeds any heap, and overflows no sum. */
    private static final double MAX_COUNTED_BYTES = 0x1p44;

    private CancellationChecks() {}

    /** Precedes each backward branch. */
    public static void checkIteration() {
        RunningCall call = RunningCall.findCurrentCall();
        if (call != null) {
            call.countIteration();
        }
    }

    /** Starts each method. */
    public static void checkMethodEntry() {
        RunningCall call = RunningCall.findCurrentCall();
        if (call != null) {
            call.countMethodEntry();
        }
    }

    /** Precedes each allocation of a one-dimensional array, and returns {@code length}. */
    public static int checkArrayLength(int length, int elementBytes) {
        RunningCall call = length < MIN_CHECKED_ARRAY_LENGTH ? null : RunningCall.findCurrentCall();
        if (call != null) {
            call.checkLimits((long) length * elementBytes);
        }
        return length;
    }

    /** Precedes each call of {@link String#repeat}, which then throws for a null {@code text}. */
    public static void checkRepetition(@Nullable String text, int count) {
        if (text != null) {
            int _ = checkArrayLength(Ints.saturatedCast((long) text.length() * count), Character.BYTES);
        }
    }

    /** Precedes each allocation of several dimensions at once. {@code elementBytes} is that of the last dimension. */
    public static void checkArrayLengths(int[] lengths, int elementBytes) {
        double byteCount = elementBytes;
        for (int index = lengths.length - 1; index >= 0; index--) {
            // The JVM allocates the outer arrays before it refuses a negative length.
            byteCount = Math.min(ARRAY_OVERHEAD_BYTES + Math.max(lengths[index], 0) * byteCount, MAX_COUNTED_BYTES);
        }
        RunningCall call = byteCount < MIN_CHECKED_ARRAY_LENGTH ? null : RunningCall.findCurrentCall();
        if (call != null) {
            call.checkLimits((long) byteCount);
        }
    }

    /** Starts each static initializer. */
    public static void startInitializer() {
        ClassLoadingActivity activity = ClassLoadingActivity.getCurrentActivity();
        activity.countClass();
        activity.startLoading();
    }

    /** Precedes each return and each throw from a static initializer. */
    public static void finishInitializer() {
        ClassLoadingActivity activity = ClassLoadingActivity.getCurrentActivity();
        activity.countClass();
        activity.finishLoading();
    }

    /** Precedes each call that acquires a lock of {@code java.util.concurrent.locks}, with 1, and each release, with -1. */
    public static void addLockCount(int addedCount) {
        CriticalSections.addLockCount(addedCount);
    }

    /** Replaces {@link System#exit}. */
    @SuppressWarnings("DoNotCallSuggester") // Only generated code calls it.
    public static void refuseExit(int status) {
        throw new UnsupportedOperationException("A procedure must not exit the node's process: status=" + status);
    }

    /** Replaces {@link Runtime#exit} and {@link Runtime#halt}. */
    public static void refuseExit(Runtime unusedRuntime, int status) {
        refuseExit(status);
    }
}
