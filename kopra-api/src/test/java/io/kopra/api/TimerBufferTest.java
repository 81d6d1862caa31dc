package io.kopra.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Timer;
import io.kopra.api.proto.TimerChange;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TimerBufferTest {
    private static final Key PENDING_KEY = Key.fromText("pending");
    private static final Key SUSPENDED_KEY = Key.fromText("suspended");
    private static final Key NEW_KEY = Key.fromText("new");
    private static final Instant DUE_TIME = Instant.ofEpochMilli(1_000);

    private final BufferedTransaction transaction = new BufferedTransaction(
            "group",
            () -> new ReadVersion(1, 1, 0),
            new MapReader(),
            Map.of(
                    PENDING_KEY.bytes(),
                    Timer.newBuilder().setDueMillis(1).build(),
                    SUSPENDED_KEY.bytes(),
                    Timer.newBuilder().setDueMillis(2).setIsSuspended(true).build())::get);

    @Test
    void changeWithoutEffectWritesNothing() {
        assertThat(List.of(
                        transaction.cancelCall(NEW_KEY),
                        transaction.resumeCall(NEW_KEY),
                        transaction.resumeCall(PENDING_KEY)))
                .containsOnly(false);
        assertThat(transaction.hasWrites()).isFalse();
    }

    @Test
    void readsSeeEarlierChangesAndOnlyTheLastOfEachKeyIsWritten() {
        transaction.scheduleCall(PENDING_KEY, DUE_TIME, "p", ByteString.EMPTY);
        assertThat(transaction.getTimer(PENDING_KEY).getDueMillis()).isEqualTo(1_000);
        assertThat(List.of(transaction.cancelCall(PENDING_KEY), transaction.cancelCall(PENDING_KEY)))
                .containsExactly(true, false);
        assertThat(List.of(transaction.resumeCall(SUSPENDED_KEY), transaction.resumeCall(SUSPENDED_KEY)))
                .containsExactly(true, false);

        assertThat(transaction.getWrites().getTimerChangesList())
                .containsExactly(TimerChanges.createCancel(PENDING_KEY), TimerChanges.createResume(SUSPENDED_KEY));
    }

    @Test
    void dueTimeIsRoundedUp() {
        transaction.scheduleCall(NEW_KEY, DUE_TIME.plusNanos(1), "p", ByteString.EMPTY);

        assertThat(transaction.getTimer(NEW_KEY).getDueMillis()).isEqualTo(1_001);
    }

    @Test
    void invalidTimersAreRefused() {
        for (Instant dueTime : List.of(Instant.MIN, Instant.EPOCH, Limits.MAX_DUE_TIME.plusNanos(1), Instant.MAX)) {
            assertRefused(
                    () -> transaction.scheduleCall(NEW_KEY, dueTime, "p", ByteString.EMPTY), ErrorCode.INVALID_REQUEST);
        }
        assertRefused(
                () -> transaction.scheduleCall(NEW_KEY, DUE_TIME, "", ByteString.EMPTY), ErrorCode.INVALID_REQUEST);
        assertRefused(() -> transaction.applyTimerChange(TimerChange.getDefaultInstance()), ErrorCode.INVALID_REQUEST);
        assertRefused(
                () -> transaction.scheduleCall(
                        NEW_KEY, DUE_TIME, "p", ByteString.copyFrom(new byte[Limits.MAX_TIMER_MESSAGE_BYTES])),
                ErrorCode.LIMIT_EXCEEDED);
        assertRefused(
                () -> transaction.cancelCall(Key.fromText("k".repeat(Limits.MAX_TIMER_KEY_BYTES + 1))),
                ErrorCode.LIMIT_EXCEEDED);
    }

    @Test
    void timersCountAsMessages() {
        for (int index = 0; index < Limits.MAX_MESSAGES; index++) {
            transaction.scheduleCall(Key.fromElements(index), DUE_TIME, "p", ByteString.EMPTY);
        }
        transaction.scheduleCall(Key.fromElements(0), DUE_TIME, "replacement", ByteString.EMPTY);

        assertRefused(() -> transaction.enqueueCall("other", "p", ByteString.EMPTY), ErrorCode.LIMIT_EXCEEDED);
    }

    private static void assertRefused(Runnable action, ErrorCode expectedCode) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        KopraException.class,
                        exception -> assertThat(exception.getCode()).isEqualTo(expectedCode));
    }
}
