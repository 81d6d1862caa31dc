package io.kopra.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ByteBudgetTest {
    private final ByteBudget budget = new ByteBudget(100);
    private final List<ByteBudget.Reservation> granted = new ArrayList<>();

    @Test
    void oversizedReservationRunsAloneAndIsNotOvertaken() {
        List.of(40, 40, 500, 10).forEach(byteCount -> budget.reserveBytes(byteCount, granted::add));
        granted.get(0).releaseBytes();
        granted.get(0).releaseBytes();
        assertThat(granted).hasSize(2);

        granted.get(1).releaseBytes();
        assertThat(granted).hasSize(3);
        assertThat(budget.isExhausted()).isTrue();

        granted.get(2).releaseBytes();
        assertThat(granted).hasSize(4);
    }

    @Test
    void longQueueOfImmediateReleasesDoesNotRecurse() {
        ByteBudget.Reservation charge = budget.chargeBytes(100);
        for (int count = 0; count < 100_000; count++) {
            budget.reserveBytes(100, reservation -> {
                granted.add(reservation);
                reservation.releaseBytes();
            });
        }
        assertThat(granted).isEmpty();

        charge.releaseBytes();

        assertThat(granted).hasSize(100_000);
    }
}
