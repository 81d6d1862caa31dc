package io.kopra.core.scrub;

import static io.kopra.api.StreamedValue.UPLOAD_TIMEOUT;
import static io.kopra.core.scrub.UploadClock.SAMPLE_INTERVAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.environment.Clock;
import io.kopra.core.environment.ThreadClock;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadClockTest implements Clock {
    private long wallMillis = Duration.ofDays(20_000).toMillis();
    private long monotonicNanos;
    private UploadClock uploadClock = new UploadClock(this, List.of());

    @Override
    public long getWallMillis() {
        return wallMillis;
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicNanos;
    }

    @Override
    public ThreadClock getThreadClock() {
        throw new UnsupportedOperationException();
    }

    @Test
    void lagsACorrectWallClockByAtMostOneInterval() {
        for (int minute = 0; minute < 2 * UPLOAD_TIMEOUT.toMinutes(); minute++) {
            runFor(Duration.ofMinutes(1));

            assertThat(uploadClock.computeMillis()).isBetween(wallMillis - SAMPLE_INTERVAL.toMillis(), wallMillis);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -30})
    void expiresAnUploadAfterADayOfRunningTimeWithStepsAndRestarts(int initialStepDays) {
        wallMillis += Duration.ofDays(initialStepDays).toMillis();
        runFor(Duration.ofMinutes(1));
        long expiryMillis = wallMillis + UPLOAD_TIMEOUT.toMillis();

        for (int hour = 0; hour < UPLOAD_TIMEOUT.toHours(); hour++) {
            wallMillis += Duration.ofDays(30).toMillis();
            uploadClock = new UploadClock(this, uploadClock.getSampleMillis());
            runFor(Duration.ofHours(1));

            assertThat(uploadClock.computeMillis()).as("hour=%d", hour).isLessThanOrEqualTo(expiryMillis);
        }
        runFor(SAMPLE_INTERVAL);

        assertThat(uploadClock.computeMillis()).isGreaterThan(expiryMillis);
    }

    private void runFor(Duration duration) {
        for (int minute = 0; minute < duration.toMinutes(); minute++) {
            wallMillis += Duration.ofMinutes(1).toMillis();
            monotonicNanos += Duration.ofMinutes(1).toNanos();
            boolean _ = uploadClock.updateSamples();
        }
    }
}
