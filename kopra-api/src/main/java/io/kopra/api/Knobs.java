package io.kopra.api;

import java.nio.file.*;
import java.util.*;

/** Experiment: rotates the settings of running processes by the wall clock. */
public final class Knobs {
    public static volatile long duplex, linkMicros, tickMicros, holdMicros, loopMicros = 1000, clientMicros, inlineJobs, pacedReads, syncMicros, x, y;

    static {
        Thread thread = new Thread(() -> {
            while (true) {
                try {
                    Thread.sleep(1000 - System.currentTimeMillis() % 1000);
                    List<String> lines = Files.readAllLines(Path.of(System.getenv().getOrDefault("KNOBS", "knobs")));
                    long period = Long.parseLong(lines.get(0));
                    String line = lines.get(1 + (int) ((System.currentTimeMillis() + 100) / 1000 / period % (lines.size() - 1)));
                    Map<String, Long> v = new HashMap<>();
                    for (String pair : line.split(",")) {
                        v.put(pair.replaceAll("[0-9]", ""), Long.parseLong("0" + pair.replaceAll("[^0-9]", "")));
                    }
                    duplex = v.getOrDefault("d", 0L);
                    linkMicros = v.getOrDefault("p", 0L) * 100;
                    tickMicros = v.getOrDefault("t", 0L) * 100;
                    holdMicros = v.getOrDefault("h", 0L) * 100;
                    loopMicros = v.getOrDefault("l", 10L) * 100;
                    clientMicros = v.getOrDefault("c", 0L) * 100;
                    inlineJobs = v.getOrDefault("j", 0L);
                    pacedReads = v.getOrDefault("r", 0L);
                    syncMicros = v.getOrDefault("s", 0L) * 100;
                    x = v.getOrDefault("x", 0L);
                    y = v.getOrDefault("y", 0L);
                } catch (Exception e) {
                    // No file yet.
                }
            }
        });
        thread.setDaemon(true);
        thread.start();
    }

    private Knobs() {}
}
