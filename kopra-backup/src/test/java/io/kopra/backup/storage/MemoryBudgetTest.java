package io.kopra.backup.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MemoryBudgetTest {
    private static final long BUDGET_BYTES = 1 << 20;
    private static final int CALL_COUNT = 8;

    private final MemoryBudget budget = new MemoryBudget(BUDGET_BYTES);

    @Test
    void reservationsThatGrowAboveTheBudgetRunOneAtATime() {
        Phaser admissions = new Phaser(CALL_COUNT);
        AtomicInteger runningCount = new AtomicInteger();

        assertThat(ConcurrentTasks.mapItems(
                        Collections.nCopies(CALL_COUNT, BUDGET_BYTES / CALL_COUNT),
                        CALL_COUNT,
                        minBytes -> budget.callWithReservation(minBytes, reservation -> {
                            admissions.arriveAndAwaitAdvance();
                            reservation.executeRead(requireBytes -> {
                                requireBytes.accept(2 * BUDGET_BYTES);
                                return runningCount.incrementAndGet();
                            });
                            return runningCount.getAndDecrement();
                        })))
                .containsOnly(1);
    }

    @Test
    void failedReadReleasesItsReservation() {
        assertThatThrownBy(() -> budget.callWithReservation(
                        0,
                        reservation -> reservation.executeRead(requireBytes -> {
                            requireBytes.accept(BUDGET_BYTES);
                            throw new IllegalStateException("The read failed");
                        })))
                .hasMessage("The read failed");

        assertThat(reserveEntireBudget()).isTrue();
    }

    @Test
    void readKeepsOnlyItsLastSizeReserved() {
        budget.callWithReservation(0, reservation -> {
            reservation.executeRead(requireBytes -> {
                requireBytes.accept(BUDGET_BYTES);
                requireBytes.accept(0);
                return true;
            });
            return assertThat(reserveEntireBudget()).isTrue();
        });
    }

    private boolean reserveEntireBudget() {
        return budget.callWithReservation(BUDGET_BYTES, _ -> true);
    }
}
