package io.kopra.core.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.environment.Clock;
import io.kopra.core.environment.ThreadClock;
import io.kopra.core.proto.ClockEvidence;
import io.kopra.core.runtime.Intervals;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SenderClockTest implements Clock {
    private static final Intervals INTERVALS = new Intervals(2_000, 0.02);

    private final SenderClock clientClock = new SenderClock(this, INTERVALS);
    private long nowNanos = 1;

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        throw new UnsupportedOperationException();
    }

    @Override
    public ThreadClock getThreadClock() {
        throw new UnsupportedOperationException();
    }

    @Test
    void keepsTheAnchorOfABusySenderJustYoungerThanAGrantAcrossAnOverflow() {
        for (; nowNanos < 10_000; nowNanos++) {
            ClockEvidence evidence = clientClock.recordMessage(Long.MAX_VALUE - 5_000 + nowNanos);
            assertThat(evidence.getAnchorNanos() + evidence.getAnchorAgeNanos()).isEqualTo(nowNanos);
            assertThat(evidence.getAnchorAgeNanos()).isBetween(Math.min(nowNanos - 1, 1_500), 1_763L);
        }
    }

    @Test
    void discardsItsAnchorWhenTheSendersClockStepsBack() {
        clientClock.recordMessage(1_000_000);
        nowNanos = 500;
        assertThat(clientClock.recordMessage(999_990).getAnchorNanos()).isEqualTo(1);
        assertThat(clientClock.recordMessage(7).getAnchorNanos()).isEqualTo(500);
    }

    @Test
    void relayedEvidenceShowsAPauseThatOnlyTheForwardersClockHasMeasured() {
        SenderClock forwarderClock = new SenderClock(this, INTERVALS);
        nowNanos = 1;
        clientClock.recordMessage(nowNanos);
        nowNanos = 100;
        forwarderClock.recordMessage(nowNanos);
        nowNanos = 200;
        long pauseNanos = 5_000;

        ClockEvidence converted = forwarderClock.convertEvidence(
                clientClock.recordMessage(nowNanos), forwarderClock.recordMessage(nowNanos + pauseNanos));

        assertThat(converted.getAnchorNanos()).isEqualTo(100);
        assertThat(converted.getAnchorAgeNanos()).isEqualTo(100 + pauseNanos);
    }

    @Test
    void relayedEvidenceNeverDatesARequestEarlierThanTheClientsClockDoes() {
        SenderClock forwarderClock = new SenderClock(this, INTERVALS);
        SplittableRandom random = new SplittableRandom(1);
        long stoppedNanos = 0;
        for (int index = 0; index < 1_000; index++) {
            nowNanos += random.nextLong(1, 600);
            stoppedNanos += random.nextInt(20) == 0 ? 5_000 : 0;
            ClockEvidence relayed = clientClock.recordMessage(nowNanos + stoppedNanos);
            ClockEvidence own = forwarderClock.recordMessage(nowNanos);
            ClockEvidence converted = forwarderClock.convertEvidence(relayed, own);
            assertThat(converted.getAnchorNanos()).isGreaterThanOrEqualTo(relayed.getAnchorNanos());
            assertThat(converted.getAnchorAgeNanos()).isEqualTo(relayed.getAnchorAgeNanos());
            assertThat(forwarderClock.convertEvidence(clientClock.recordMessage(0), own))
                    .isEqualTo(ClockEvidence.getDefaultInstance());
        }
    }
}
