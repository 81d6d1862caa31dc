package io.kopra.server.reactor;

/** Temporary: attributes the time of long iterations. */
@SuppressWarnings("all")
final class Stalls {
    static java.io.RandomAccessFile file;
    static final byte[] buffer = new byte[100];
    static final java.lang.management.ThreadMXBean threads = java.lang.management.ManagementFactory.getThreadMXBean();
    static long last, lastCpu, lastWait, report;
    static long[][] sums = new long[4][4];
    static long mark; static long[] phases = new long[8]; static long[][] phaseSums = new long[2][9];
static void phase(int index) { long t = System.nanoTime(); phases[index] += t - mark; mark = t; }
static void record(long now) {
phase(0); long[] ps = phaseSums[now - last < 3000000 ? 0 : 1]; ps[8]++; for (int k = 0; k < 8; k++) { ps[k] += phases[k]; phases[k] = 0; }
        try {
            if (file == null) file = new java.io.RandomAccessFile("/proc/thread-self/schedstat", "r");
            file.seek(0); file.read(buffer);
        } catch (java.io.IOException e) { throw new RuntimeException(e); }
        int i = 0; long wait = 0, cpu = threads.getCurrentThreadCpuTime();
        while (buffer[i++] != 32) {}
        while (buffer[i] != 32) wait = wait * 10 + buffer[i++] - 48;
        long wall = now - last;
        long[] s = sums[wall < 3000000 ? 0 : wall < 6000000 ? 1 : wall < 12000000 ? 2 : 3];
        s[0]++; s[1] += wall; s[2] += cpu - lastCpu; s[3] += wait - lastWait;
        last = now; lastCpu = cpu; lastWait = wait;
        if (now - report > 10000000000L) {
            report = now;
            StringBuilder line = new StringBuilder("STALL n/wall/cpu/rq <3,<6,<12,more:");
            for (long[] x : sums) line.append("  " + x[0] + "/" + x[1] / 1000000 + "/" + x[2] / 1000000 + "/" + x[3] / 1000000);
            for (long[] p : phaseSums) { line.append(" | us idle,ctl,client,storage,live,jobs,finish,flush"); for (int k = 0; k < 8; k++) line.append(" " + p[k] / 1000 / Math.max(1, p[8])); } phaseSums = new long[2][9]; System.out.println(line); sums = new long[4][4];
        }
    }
}
