package io.kopra.testkit.simulation;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MajorityLossSimulationTest {
    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("majorityLoss.seeds", 30));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void eachGroupComesBackAsAPrefixOfItsLog(long seed) {
        new MajorityLossSimulation(seed).runSimulation();
    }
}
