package io.kopra.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import io.kopra.testkit.simulation.BackupSimulation.Variant;
import io.kopra.testkit.simulation.cluster.Violation;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BackupSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("backup.seeds", 12);

    @Test
    void restoredClusterConservesTheSum() {
        List<String> failures = LongStream.rangeClosed(1, SEED_COUNT)
                .parallel()
                .mapToObj(BackupSimulationTest::findFailure)
                .flatMap(Optional::stream)
                .toList();

        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = "CORRECT", mode = EnumSource.Mode.EXCLUDE)
    void faultyVariantBreaksTheSum(Variant variant) {
        assertThat(LongStream.rangeClosed(1, SEED_COUNT)
                        .anyMatch(seed -> new BackupSimulation(seed, variant).computeFinalSum() != 0))
                .isTrue();
    }

    private static Optional<String> findFailure(long seed) {
        try {
            long sum = new BackupSimulation(seed, Variant.CORRECT).computeFinalSum();
            return sum == 0 ? Optional.empty() : Optional.of("seed %d: sum %d".formatted(seed, sum));
        } catch (Violation violation) {
            return Optional.of("seed %d: %s".formatted(seed, Throwables.getStackTraceAsString(violation)));
        }
    }
}
