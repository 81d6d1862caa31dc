package io.kopra.server.reactor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SystemClockTest {
    /** /proc/uptime is CLOCK_BOOTTIME, rounded down to hundredths of a second. A container may shift its origin. */
    @Test
    void advancesLeaseTimeWithTheKernelsUptime() throws Exception {
        long firstUptimeNanos = readUptimeNanos();
        long startNanos = SystemClock.INSTANCE.getLeaseNanos();
        Thread.sleep(100);
        long elapsedNanos = SystemClock.INSTANCE.getLeaseNanos() - startNanos;
        assertThat(elapsedNanos).isBetween(100_000_000L, readUptimeNanos() - firstUptimeNanos + 11_000_000);
    }

    private static long readUptimeNanos() throws IOException {
        String uptimes = Files.readString(Path.of("/proc/uptime"));
        return Math.round(Double.parseDouble(uptimes.substring(0, uptimes.indexOf(' '))) * 1e9);
    }
}
