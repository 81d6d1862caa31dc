package io.kopra.backup;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Prints the progress of one step, at most once a second, as whole lines that also suit a log. Thread-safe. */
public final class ProgressBar {
    private static final int WIDTH = 30;
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Consumer<String> printer;
    private final String label;
    private final long total;
    private final String unit;
    private long completed;
    private long nextPrintNanos = System.nanoTime() + INTERVAL_NANOS;

    public ProgressBar(Consumer<String> printer, String label, long total, String unit) {
        this.printer = printer;
        this.label = label;
        this.total = total;
        this.unit = unit;
    }

    public synchronized void addCompleted(long count) {
        setCompleted(completed + count);
    }

    public synchronized void setCompleted(long count) {
        completed = count;
        if (System.nanoTime() - nextPrintNanos >= 0) {
            nextPrintNanos = System.nanoTime() + INTERVAL_NANOS;
            printLine();
        }
    }

    public synchronized void finishStep() {
        completed = total;
        printLine();
    }

    private void printLine() {
        int filledWidth = completed >= total ? WIDTH : (int) (WIDTH * completed / total);
        printer.accept("%-10s [%s%s] %,d of %,d %s"
                .formatted(label, "#".repeat(filledWidth), ".".repeat(WIDTH - filledWidth), completed, total, unit));
    }
}
