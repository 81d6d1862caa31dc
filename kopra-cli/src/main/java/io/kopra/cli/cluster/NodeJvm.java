package io.kopra.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The JVM options of a node, for {@code kopra start} and for the local cluster.
 *
 * @param memoryBytes what the whole process may use; the heap is a part of it
 * @param processorCount sizes the thread pools; it does not limit CPU time
 */
public record NodeJvm(long memoryBytes, int processorCount) {
    private static final String OPTIONS_VARIABLE = "KOPRA_JAVA_OPTIONS";

    private static final long MIB = 1 << 20;
    private static final long MIN_HEAP_BYTES = 192 * MIB;
    private static final long MAX_HEAP_BYTES = 16_384 * MIB;
    private static final long MAX_INITIAL_HEAP_BYTES = 3_072 * MIB;
    private static final double HEAP_FRACTION = 0.45;

    /** Below this, a full collection is short, and a concurrent collector's threads and tables would outweigh the heap. */
    private static final long MIN_CONCURRENT_HEAP_BYTES = 512 * MIB;

    /** Several local clusters run at once, so a node does not take all that a large machine has. */
    private static final long MAX_SHARED_MEMORY_BYTES = 6_144 * MIB;

    /** Prints the options of a node that has the machine to itself, one per line, for the launcher. */
    public static void main(String[] arguments) {
        new NodeJvm(getMachineMemoryBytes() * 3 / 4, Runtime.getRuntime().availableProcessors())
                .createOptions(List.of())
                .forEach(System.out::println);
    }

    /** Divides half of the machine's memory; the rest is for the page cache, the proxy and the clients. */
    static NodeJvm computeForSharedMachine(int nodeCount) {
        int machineProcessorCount = Runtime.getRuntime().availableProcessors();
        return new NodeJvm(
                Math.min(getMachineMemoryBytes() / 2 / nodeCount, MAX_SHARED_MEMORY_BYTES),
                Math.min(Math.max(2 * machineProcessorCount / nodeCount, 2), machineProcessorCount));
    }

    /** Returns the defaults, then {@code extraOptions}, then those of {@value #OPTIONS_VARIABLE}. Later ones win. */
    List<String> createOptions(List<String> extraOptions) {
        List<String> overrides = new ArrayList<>(extraOptions);
        Pattern.compile("\\S+")
                .matcher(System.getenv().getOrDefault(OPTIONS_VARIABLE, ""))
                .results()
                .forEach(match -> overrides.add(match.group()));
        long heapBytes = Math.clamp((long) (memoryBytes * HEAP_FRACTION), MIN_HEAP_BYTES, MAX_HEAP_BYTES);
        long initialHeapBytes = Math.min(heapBytes, MAX_INITIAL_HEAP_BYTES);
        boolean isHeapSmall = heapBytes < MIN_CONCURRENT_HEAP_BYTES;

        List<String> options = new ArrayList<>(JvmOptions.LIBRARY);
        options.add("-XX:ActiveProcessorCount=" + processorCount);
        options.add("-XX:+ExitOnOutOfMemoryError");
        options.add("-XX:+UseCompactObjectHeaders");
        // A write to the memory-mapped statistics file can stall a safepoint behind the WAL's fsync.
        options.add("-XX:+PerfDisableSharedMem");
        // The JVM refuses two collectors, and an initial heap above the maximum.
        if (overrides.stream().noneMatch(option -> option.startsWith("-Xmx"))) {
            options.add("-Xmx%dm".formatted(heapBytes / MIB));
            options.add("-Xms%dm".formatted((isHeapSmall ? heapBytes / 4 : initialHeapBytes) / MIB));
        }
        if (overrides.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
            options.addAll(
                    chooseCollectorOptions(heapBytes, overrides.stream().anyMatch(option -> option.startsWith("-Xm"))));
        }
        options.addAll(chooseCompilerOptions(overrides));
        options.addAll(overrides);
        return options;
    }

    /**
     * By default the JIT compiler leaves out branches that were never taken, and a node's first outage then discards its
     * hottest code. Trained profiles prevent that. Without them every branch is compiled, for 6 to 8% more CPU time
     * (journal/cold-start.md).
     */
    private static List<String> chooseCompilerOptions(List<String> overrides) {
        // This includes the training run, whose profiles would miss the branches that only optimized code has taken.
        if (overrides.stream().anyMatch(option -> option.startsWith("-XX:AOTCache"))) {
            return List.of();
        }
        return AotCache.NODES
                .findFile()
                .filter(_ -> AotCache.isUsableWith(overrides))
                .map(file -> List.of("-XX:AOTCache=" + file))
                .orElse(JvmOptions.EVERY_BRANCH);
    }

    /** journal/speed.md compares the collectors. */
    private static List<String> chooseCollectorOptions(long heapBytes, boolean isHeapOverridden) {
        if (heapBytes < MIN_CONCURRENT_HEAP_BYTES) {
            return List.of("-XX:+UseSerialGC");
        }
        // What survives a collection is the work in flight, so a smaller young generation only copies it more often.
        List<String> options = new ArrayList<>(List.of("-XX:+UseG1GC", "-XX:+UseTransparentHugePages"));
        // What survives two collections lives long, and each further copy of it would double the pause.
        options.add("-XX:MaxTenuringThreshold=2");
        if (!isHeapOverridden) {
            options.add("-Xmn%dm".formatted(Math.min(heapBytes, MAX_INITIAL_HEAP_BYTES) * 2 / 5 / MIB));
        }
        return options;
    }

    /** Respects a container's limit. */
    private static long getMachineMemoryBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }
}
