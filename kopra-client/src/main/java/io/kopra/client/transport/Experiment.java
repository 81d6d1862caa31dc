package io.kopra.client.transport;

import java.nio.file.Files;
import java.util.Map;
import java.util.TreeMap;

import java.util.*;
import java.nio.file.*;
/** Temporary: rotates the variants of -Dexperiment=a=1,b=2/a=2 every five seconds of wall time. */
@SuppressWarnings("all")
public final class Experiment {
    public static final String[] VARIANTS = System.getProperty("experiment", "").split("/");
    public static volatile int interval, noAwait, inline, spin, early, pin, client, syncInterval, slack;
    public static volatile String name = "";
    static {
        Thread t = new Thread(() -> {
            try {
                Map<String, long[]> previous = new TreeMap<>();
                while (VARIANTS.length > 1) {
                    Thread.sleep(5000 - System.currentTimeMillis() % 5000);
                    String old = name;
                    name = VARIANTS[(int) ((System.currentTimeMillis() + 100) / 5000 % VARIANTS.length)];
                    interval = get("i"); noAwait = get("noawait"); inline = get("inline"); spin = get("spin"); early = get("early"); client = get("c"); syncInterval = get("s"); slack = get("slack");
                    int oldPin = pin;
                    pin = get("pin");
                    if (Boolean.getBoolean("generator")) continue;
                    Map<String, long[]> now = new TreeMap<>();
                    for (var task : new java.io.File("/proc/self/task").listFiles()) {
                        try {
                            String comm = Files.readString(task.toPath().resolve("comm")).trim().replaceAll("kopra-|[-# 0-9]", "");
                            String[] f = Files.readString(task.toPath().resolve("schedstat")).trim().split(" ");
                            long[] sum = now.computeIfAbsent(comm, k -> new long[3]);
                            for (int i = 0; i < 3; i++) sum[i] += Long.parseLong(f[i]);
                        } catch (java.io.IOException e) { }
                    }
                    if (pin != oldPin) new ProcessBuilder(System.getProperty("pinScript"), "" + ProcessHandle.current().pid(), "" + pin).start();
                    StringBuilder line = new StringBuilder("EXP " + old);
                    for (var e : now.entrySet()) {
                        long[] p = previous.getOrDefault(e.getKey(), new long[3]);
                        line.append(" " + e.getKey() + ":" + (e.getValue()[0] - p[0]) + ":" + (e.getValue()[1] - p[1]) + ":" + (e.getValue()[2] - p[2]));
                    }
                    System.out.println(line);
                    previous = now;
                }
            } catch (Exception e) { e.printStackTrace(); } }, "experiment"); t.setDaemon(true); t.start();
    }
    static int get(String key) {
        for (String pair : name.split(",")) if (pair.startsWith(key + "=")) return Integer.parseInt(pair.substring(key.length() + 1));
        return 0;
    }
}
