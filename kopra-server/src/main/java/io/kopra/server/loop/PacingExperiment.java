package io.kopra.server.loop;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Switches the batching policy of a running node, so that policies can be measured alternately in one run
 * (journal/event-loop.md). The system property {@code kopra.pacing.file} names a file that holds a policy.
 *
 * @param isFixed every iteration waits for the interval, also on an idle node
 * @param pacesReads the I/O threads follow the event loop's delays
 * @param minEmptyDelays the consecutive delays without a batch that refill the bucket
 */
public record PacingExperiment(long intervalNanos, boolean isFixed, boolean pacesReads, int minEmptyDelays) {
    private static volatile PacingExperiment current = new PacingExperiment(-1, false, true, 4);

    static {
        String file = System.getProperty("kopra.pacing.file");
        if (file != null) {
            var _ = Executors.newSingleThreadScheduledExecutor(
                            Thread.ofPlatform().daemon().factory())
                    .scheduleWithFixedDelay(() -> readFile(Path.of(file)), 0, 200, TimeUnit.MILLISECONDS);
        }
    }

    public static PacingExperiment getCurrent() {
        return current;
    }

    private static void readFile(Path file) {
        try {
            String[] fields = Files.readString(file).strip().split(" ", -1);
            current = new PacingExperiment(
                    Long.parseLong(fields[0]) * 1000,
                    fields[1].equals("fixed"),
                    fields[2].equals("paced"),
                    fields.length < 4 ? 4 : Integer.parseInt(fields[3]));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
