package io.kopra.server.procedure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReadReservationTest {
    private final AtomicLong nowNanos = new AtomicLong(-1);
    private final ReadReservation reservation = new ReadReservation(nowNanos::get);

    @Test
    void growsOnceForConcurrentRefusals() {
        assertThat(reservation.getBytes()).isZero();

        reservation.increaseBytes(0);
        reservation.increaseBytes(0);
        assertThat(reservation.getBytes()).isEqualTo(1 << 20);

        reservation.increaseBytes(1 << 20);
        reservation.increaseBytes(0);
        assertThat(reservation.getBytes()).isEqualTo(4 << 20);
    }

    @Test
    void startsFromZeroAfterItsLifetime() {
        reservation.increaseBytes(4 << 20);

        nowNanos.addAndGet(ReadReservation.LIFETIME.toNanos() - 1);
        assertThat(reservation.getBytes()).isEqualTo(16 << 20);
        nowNanos.incrementAndGet();
        assertThat(reservation.getBytes()).isZero();

        reservation.increaseBytes(0);
        assertThat(reservation.getBytes()).isEqualTo(1 << 20);
    }
}
