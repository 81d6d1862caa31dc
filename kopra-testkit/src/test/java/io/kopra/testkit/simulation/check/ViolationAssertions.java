package io.kopra.testkit.simulation.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.testkit.simulation.cluster.Violation;

final class ViolationAssertions {
    private ViolationAssertions() {}

    static void assertViolates(String expectedCheck, Runnable event) {
        assertThatThrownBy(event::run)
                .isInstanceOfSatisfying(
                        Violation.class,
                        violation -> assertThat(violation.getCheck()).isEqualTo(expectedCheck));
    }
}
