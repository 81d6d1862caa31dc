package io.kopra.server.scheduling;

import io.kopra.server.metrics.ProcessUsage;
import java.math.BigInteger;
import java.util.regex.Pattern;

/** Measures the CPU time that other processes leave to this one. */
final class AvailableCpuMeter {
    private static final long NANOS_PER_CLOCK_TICK = 10_000_000;

    private static final Pattern IDLE_TICKS = Pattern.compile("\ncpu(\\d+) \\d+ \\d+ \\d+ (\\d+) (\\d+)");

    private final ProcessUsage usage = new ProcessUsage();
    private long previousNanos = System.nanoTime();
    private long previousTotalNanos = Long.MAX_VALUE;

    /** Returns the cores that this process has used, or that were idle and allowed to it, since the previous call. Returns 0 if that is unknown. */
    double measureCores() {
        long totalNanos = usage.getCpuNanos()
                + sumIdleNanos(ProcessThreads.readAllowedCpus(), ProcessThreads.readFile("/proc/stat"));
        long nowNanos = System.nanoTime();
        double coreCount = Math.max(0, (double) (totalNanos - previousTotalNanos) / (nowNanos - previousNanos));
        previousTotalNanos = totalNanos;
        previousNanos = nowNanos;
        return coreCount;
    }

    static long sumIdleNanos(BigInteger allowedCpus, String systemStatistics) {
        return NANOS_PER_CLOCK_TICK
                * IDLE_TICKS
                        .matcher(systemStatistics)
                        .results()
                        .filter(cpu -> allowedCpus.testBit(Integer.parseInt(cpu.group(1))))
                        .mapToLong(cpu -> Long.parseLong(cpu.group(2)) + Long.parseLong(cpu.group(3)))
                        .sum();
    }
}
