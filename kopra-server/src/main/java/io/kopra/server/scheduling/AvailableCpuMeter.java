package io.kopra.server.scheduling;

import io.kopra.server.metrics.ProcessUsage;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Measures the CPU time that other processes leave to this one. */
final class AvailableCpuMeter {
    private static final long NANOS_PER_CLOCK_TICK = 10_000_000;
    private static final Pattern ALLOWED_CPUS = Pattern.compile("Cpus_allowed:\\s*([0-9a-f,]+)");
    private static final Pattern IDLE_TICKS = Pattern.compile("\ncpu(\\d+) \\d+ \\d+ \\d+ (\\d+) (\\d+)");

    private final ProcessUsage usage = new ProcessUsage();
    private long previousNanos = System.nanoTime();
    private long previousTotalNanos = Long.MAX_VALUE;

    /** Returns the cores that this process has used, or that were idle and allowed to it, since the previous call. Returns 0 if that is unknown. */
    double measureCores() {
        try {
            long totalNanos = usage.getCpuNanos() + sumIdleNanos(readFile("/proc/self/status"), readFile("/proc/stat"));
            long nowNanos = System.nanoTime();
            double coreCount = Math.max(0, (double) (totalNanos - previousTotalNanos) / (nowNanos - previousNanos));
            previousTotalNanos = totalNanos;
            previousNanos = nowNanos;
            return coreCount;
        } catch (IOException _) {
            return 0;
        }
    }

    static long sumIdleNanos(String processStatus, String systemStatistics) {
        BigInteger allowedCpus = ALLOWED_CPUS
                .matcher(processStatus)
                .results()
                .findFirst()
                .map(mask -> new BigInteger(mask.group(1).replace(",", ""), 16))
                .orElse(BigInteger.ZERO);
        return NANOS_PER_CLOCK_TICK
                * IDLE_TICKS
                        .matcher(systemStatistics)
                        .results()
                        .filter(cpu -> allowedCpus.testBit(Integer.parseInt(cpu.group(1))))
                        .mapToLong(cpu -> Long.parseLong(cpu.group(2)) + Long.parseLong(cpu.group(3)))
                        .sum();
    }

    private static String readFile(String path) throws IOException {
        return Files.readString(Path.of(path), StandardCharsets.ISO_8859_1);
    }
}
