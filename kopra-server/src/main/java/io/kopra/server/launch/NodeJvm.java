package io.kopra.server.launch;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The JVM options of a node, for {@code kopra start} and for the local cluster.
 *
 * @param memoryBytes what the whole process may use; the heap is a part of it
 * @param processorCount sizes the thread pools; it does not limit CPU time
 * @param sharesProcessor the machine has more nodes than processors
 */
public record NodeJvm(long memoryBytes, int processorCount, boolean sharesProcessor) {
    public static final String CACHE_NAME = "nodes";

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

    private static final Pattern TOOL_JAR = Pattern.compile("/kopra-(bench|testkit)-[^/]*\\.jar$");

    /** Smaller compilation units halve the compiler's time after a start or an outage, and run as fast (journal/cold-start.md). */
    private static final List<String> LESS_INLINING =
            List.of("-XX:FreqInlineSize=120", "-XX:InlineSmallCode=1000", "-XX:MaxInlineLevel=9");

    /** The optimizing compilers of nodes that share processors would saturate the machine for their first minutes. */
    private static final List<String> NO_OPTIMIZING_COMPILER = List.of("-XX:TieredStopAtLevel=1");

    /** A collection that touches new memory pauses for twice as long, and an outage needs more of it (journal/failover.md). */
    private static final List<String> DEDICATED_MACHINE = List.of("-XX:+AlwaysPreTouch");

    /** Returns the options of each of {@code memberCount} members that have the machine to themselves. */
    static List<String> createDedicatedOptions(int memberCount) {
        return new NodeJvm(
                        getMachineMemoryBytes() * 3 / 4 / memberCount,
                        Math.ceilDiv(Runtime.getRuntime().availableProcessors(), memberCount),
                        false)
                .createOptions(DEDICATED_MACHINE);
    }

    /** Divides half of the machine's memory; the rest is for the page cache, the proxy and the clients. */
    public static NodeJvm computeForSharedMachine(int nodeCount) {
        int machineProcessorCount = Runtime.getRuntime().availableProcessors();
        return new NodeJvm(
                Math.min(getMachineMemoryBytes() / 2 / nodeCount, MAX_SHARED_MEMORY_BYTES),
                Math.min(Math.max(2 * machineProcessorCount / nodeCount, 2), machineProcessorCount),
                nodeCount > machineProcessorCount);
    }

    /** Returns the defaults, then {@code extraOptions}, then those of {@value #OPTIONS_VARIABLE}. Later ones win. */
    public List<String> createOptions(List<String> extraOptions) {
        List<String> overrides = new ArrayList<>(extraOptions);
        overrides.addAll(readOptions(OPTIONS_VARIABLE));
        long heapBytes = Math.clamp((long) (memoryBytes * HEAP_FRACTION), MIN_HEAP_BYTES, MAX_HEAP_BYTES);
        long initialHeapBytes = Math.min(heapBytes, MAX_INITIAL_HEAP_BYTES);
        boolean isHeapSmall = heapBytes < MIN_CONCURRENT_HEAP_BYTES;

        List<String> options = new ArrayList<>(JvmOptions.LIBRARY);
        options.add("--class-path=" + filterClassPath(System.getProperty("java.class.path")));
        options.add("-XX:ActiveProcessorCount=" + processorCount);
        options.add("-XX:+ExitOnOutOfMemoryError");
        options.add("-XX:+UseCompactObjectHeaders");
        // A write to the memory-mapped statistics file can stall a safepoint behind the WAL's fsync.
        options.add("-XX:+PerfDisableSharedMem");
        // The JVM refuses two collectors, and an initial heap above the maximum.
        if (overrides.stream().noneMatch(option -> option.startsWith("-Xmx"))) {
            options.add(formatSizeOption("-Xmx", heapBytes));
            options.add(formatSizeOption("-Xms", isHeapSmall ? heapBytes / 4 : initialHeapBytes));
        }
        if (overrides.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
            options.addAll(
                    chooseCollectorOptions(heapBytes, overrides.stream().anyMatch(option -> option.startsWith("-Xm"))));
        }
        options.addAll(sharesProcessor ? NO_OPTIMIZING_COMPILER : LESS_INLINING);
        findCacheOption(overrides).ifPresent(options::add);
        options.addAll(overrides);
        return options;
    }

    private static List<String> readOptions(String variableName) {
        return Splitter.on(CharMatcher.whitespace())
                .omitEmptyStrings()
                .splitToList(System.getenv().getOrDefault(variableName, ""));
    }

    /** Uses the trained profiles of {@code kopra create-cache --nodes}, if there are any and this is not their training run. */
    private static Optional<String> findCacheOption(List<String> overrides) {
        List<String> allOptions = Stream.of(
                        readOptions("JAVA_TOOL_OPTIONS"),
                        readOptions("JDK_JAVA_OPTIONS"),
                        overrides,
                        readOptions("_JAVA_OPTIONS"))
                .flatMap(List::stream)
                .toList();
        return JvmOptions.findCachePath(CACHE_NAME)
                .filter(file -> Files.isReadable(file) && JvmOptions.canUseCache(allOptions))
                .map(file -> "-XX:AOTCache=" + file);
    }

    /** Returns the entries of {@code classPath} that a node needs. */
    static String filterClassPath(String classPath) {
        return Splitter.on(File.pathSeparator)
                .splitToStream(classPath)
                .filter(TOOL_JAR.asPredicate().negate())
                .collect(Collectors.joining(File.pathSeparator));
    }

    /** journal/speed.md compares the collectors. */
    private static List<String> chooseCollectorOptions(long heapBytes, boolean isHeapOverridden) {
        if (heapBytes < MIN_CONCURRENT_HEAP_BYTES) {
            return JvmOptions.SERIAL_COLLECTOR;
        }
        // What survives a collection is the work in flight, so a smaller young generation only copies it more often.
        List<String> options = new ArrayList<>(List.of("-XX:+UseG1GC", "-XX:+UseTransparentHugePages"));
        // What survives two collections lives long, and each further copy of it would double the pause.
        options.add("-XX:MaxTenuringThreshold=2");
        // By default, loaded classes and compiled code start marking cycles, with pauses of 20 to 70 ms.
        options.addAll(List.of("-XX:MetaspaceSize=256m", "-XX:SweeperThreshold=80"));
        if (!isHeapOverridden) {
            // G1 stays at the maximum unless old objects need the space.
            long initialHeapBytes = Math.min(heapBytes, MAX_INITIAL_HEAP_BYTES);
            options.add(formatSizeOption("-XX:NewSize=", initialHeapBytes * 2 / 5));
            options.add(formatSizeOption("-XX:MaxNewSize=", initialHeapBytes * 2 / 3));
        }
        return options;
    }

    /** Concatenates, because {@code %d} gives the digits of the locale. */
    private static String formatSizeOption(String name, long bytes) {
        return name + bytes / MIB + "m";
    }

    /** Respects a container's limit. */
    static long getMachineMemoryBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }
}
