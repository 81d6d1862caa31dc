package io.kopra.bench.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.bench.WorkloadKind;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StoreBenchTest {
    @Test
    void givesEachGroupTheSameCommitsInAPeriodAtEveryScale() {
        for (int scaleFactor : new int[] {1, 100, 1_000}) {
            ScaleModel model = new ScaleModel(WorkloadKind.MAIL, scaleFactor, scaleFactor, 1_100, 2_250);
            long commitCount = model.countCommits(Duration.ofDays(5));

            assertThat(commitCount).isEqualTo(648L * model.getGroupCount());
            assertThat(model.computeModelTime(commitCount)).isEqualTo(Duration.ofDays(5));
        }
    }

    @Test
    void chargesTheFilesThatErasureHasNotReached() {
        Map<String, Long> sizesByName = Map.of("pages-1", 100L, "pages-2", 300L);

        assertThat(StoreBench.computeOverdueBytes(sizesByName, Set.of("pages-2", "pages-3"), 12))
                .isEqualTo(300);
        assertThat(StoreBench.computeOverdueBytes(sizesByName, Set.of("pages-2", "pages-3"), 6))
                .isEqualTo(100);
        assertThat(StoreBench.computeOverdueBytes(sizesByName, Set.of("pages-1"), 6))
                .isZero();
    }

    @Test
    void isSteadyOnlyIfGarbageAndWrittenBytesAreConstant() {
        TrafficWindow other = createWindow(8_000, 0);

        assertThat(createWindow(8_100, 50).isSteadyWith(other)).isTrue();
        assertThat(createWindow(8_000, 900).isSteadyWith(other)).isFalse();
        assertThat(createWindow(9_000, 0).isSteadyWith(other)).isFalse();
    }

    private static TrafficWindow createWindow(double pageBytesPerCommit, double garbageGrowthBytesPerCommit) {
        return new TrafficWindow(
                "Aging", 0, 1, 0, 1, pageBytesPerCommit, 0, 0, 0, garbageGrowthBytesPerCommit, 0, 0, 0, 0);
    }
}
