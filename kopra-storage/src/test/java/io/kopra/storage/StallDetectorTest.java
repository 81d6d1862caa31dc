package io.kopra.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.storage.StallDetector.Progress;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
    private final StallDetector detector = new StallDetector();

    @Test
    void reportsApplyThreadWhileTheCheckpointThreadIsIdle() {
        List<String> stalls = checkEachSecond(second -> new Progress(true, 0, second, 0));

        assertThat(stalls.subList(0, 10)).containsOnly("");
        assertThat(stalls.get(10)).isEqualTo("its apply thread has made no progress for 10 s");
    }

    @Test
    void reportsCheckpointThreadWhileBatchesAreApplied() {
        assertThat(checkEachSecond(second -> new Progress(true, second, 0, 0)).get(10))
                .isEqualTo("its checkpoint thread has made no progress for 10 s");
    }

    @Test
    void ignoresSlowCheckpointThatBlocksBothThreads() {
        assertThat(checkEachSecond(second -> new Progress(true, 0, 0, second / 9)))
                .containsOnly("");
    }

    @Test
    void ignoresIdleStore() {
        assertThat(checkEachSecond(second -> new Progress(false, 0, second, 0))).containsOnly("");
    }

    @Test
    void ignoresPauseOfTheProcess() {
        Progress progress = new Progress(true, 0, 0, 0);
        assertThat(detector.describeStall(progress, 0)).isEmpty();
        assertThat(detector.describeStall(progress, Duration.ofHours(1).toNanos()))
                .isEmpty();
    }

    private List<String> checkEachSecond(LongFunction<Progress> progressAtSecond) {
        return LongStream.range(0, 600)
                .mapToObj(second -> detector.describeStall(
                        progressAtSecond.apply(second),
                        Duration.ofSeconds(second).toNanos()))
                .toList();
    }
}
