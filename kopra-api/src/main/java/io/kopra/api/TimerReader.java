package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Timer;
import org.jspecify.annotations.Nullable;

/** The timers of a group at one position. */
@FunctionalInterface
public interface TimerReader {
    TimerReader NO_TIMERS = timerKey -> null;

    /** Returns the pending or suspended timer with {@code timerKey}, or null if there is none. */
    @Nullable
    Timer getTimer(ByteString timerKey);
}
