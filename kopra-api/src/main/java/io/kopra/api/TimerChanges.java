package io.kopra.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Timer;
import io.kopra.api.proto.TimerChange;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Constructors and accessors of {@link TimerChange}, and the decoding of timers in query results. */
public final class TimerChanges {
    private static final int MAX_NANOS_PER_MILLISECOND = 999_999;

    private TimerChanges() {}

    /** Rounds {@code dueTime} up to a millisecond. Throws {@code INVALID_REQUEST} if it is out of range. */
    public static TimerChange createSchedule(Key timerKey, Instant dueTime, QueueMessage message) {
        if (!dueTime.isAfter(Instant.EPOCH) || dueTime.isAfter(Limits.MAX_DUE_TIME)) {
            throw createDueTimeException(dueTime.toString());
        }
        return TimerChange.newBuilder()
                .setSchedule(Timer.newBuilder()
                        .setKey(timerKey.bytes())
                        .setDueMillis(
                                dueTime.plusNanos(MAX_NANOS_PER_MILLISECOND).toEpochMilli())
                        .setMessage(message))
                .build();
    }

    public static TimerChange createCancel(Key timerKey) {
        return TimerChange.newBuilder().setCancel(timerKey.bytes()).build();
    }

    public static TimerChange createResume(Key timerKey) {
        return TimerChange.newBuilder().setResume(timerKey.bytes()).build();
    }

    public static ByteString getKey(TimerChange change) {
        return switch (change.getKindCase()) {
            case SCHEDULE -> change.getSchedule().getKey();
            case CANCEL -> change.getCancel();
            case RESUME -> change.getResume();
            case KIND_NOT_SET -> throw new KopraException(ErrorCode.INVALID_REQUEST, "TimerChange has no kind");
        };
    }

    /** Returns what {@code change} counts against {@link Limits#MAX_MESSAGES}. */
    public static int countMessages(TimerChange change) {
        return Math.max(1, change.getSchedule().getMessage().getReceiverGroupIdsCount());
    }

    /** Returns the timer in the result of a {@code get_timer} query, or null if the group has none with that key. */
    public static @Nullable Timer extractTimer(QueryResult result) {
        return result.hasValue() ? parseTimer(result.getValue()) : null;
    }

    public static Timer parseTimer(ByteString value) {
        try {
            return Timer.parseFrom(value);
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException("The node returned a malformed timer", exception);
        }
    }

    /** The inverse of {@link #extractTimer}. */
    public static QueryResult createResult(@Nullable Timer timer) {
        return timer == null
                ? QueryResult.getDefaultInstance()
                : QueryResult.newBuilder().setValue(timer.toByteString()).build();
    }

    /** Returns whether {@code commit} or one of its messages has a timer change. A procedure's changes do not count. */
    public static boolean hasChanges(CommitRequest commit) {
        return commit.getWrites().getTimerChangesCount() > 0
                || hasChanges(commit.getConditionalWrite())
                || commit.getWrites().getMessagesList().stream()
                        .anyMatch(message -> hasChanges(message.getConditionalWrite()));
    }

    private static boolean hasChanges(ConditionalWrite write) {
        return Stream.concat(write.getStepsList().stream(), write.getElseStepsList().stream())
                .anyMatch(step ->
                        step.hasTimerChange() || hasChanges(step.getEnqueue().getConditionalWrite()));
    }

    static KopraException createDueTimeException(String dueTime) {
        return new KopraException(
                ErrorCode.INVALID_REQUEST,
                "A timer's due time must be after %s and at most %s, but is %s"
                        .formatted(Instant.EPOCH, Limits.MAX_DUE_TIME, dueTime));
    }
}
