package io.kopra.server.launch;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** JVM command-line options. {@code jvm.properties} documents the constants, and the launcher reads it too. */
public final class JvmOptions {
    /** The launcher sets it to the start of the paths of the AOT caches, which identifies the JDK and the jars. */
    public static final String CACHE_PREFIX_PROPERTY = "kopra.cachePrefix";

    private static final Properties PROPERTIES = loadProperties();

    public static final List<String> LIBRARY = getOptions("library_options");
    public static final List<String> SHORT_RUN = getOptions("short_run_options");

    /** By default, compiled {@code int} loops have no safepoint with this collector, so a long one stops every other thread. */
    public static final List<String> SERIAL_COLLECTOR =
            List.of("-XX:+UseSerialGC", "-XX:+UseCountedLoopSafepoints", "-XX:LoopStripMiningIter=1000");

    /** A training run has compressed oops, and the JVM turns them off a little below 32 GiB of heap. */
    private static final long MAX_CACHED_HEAP_BYTES = 31L << 30;

    private static final Pattern CACHE_CONFLICT = Pattern.compile(PROPERTIES.getProperty("cache_conflict_pattern"));

    private static final Pattern MAX_HEAP_OPTION = Pattern.compile("(?:-Xmx|-XX:MaxHeapSize=)(\\d+)([kKmMgGtT]?)");
    private static final List<String> SIZE_UNITS = List.of("", "k", "m", "g", "t");

    private JvmOptions() {}

    /** Returns where the AOT cache with {@code name} belongs, unless this JVM was started without the launcher. */
    public static Optional<Path> findCachePath(String name) {
        return Optional.ofNullable(System.getProperty(CACHE_PREFIX_PROPERTY))
                .map(prefix -> Path.of(prefix + "-" + name + ".aot"));
    }

    /** Returns whether a JVM with {@code options} would accept an AOT cache. */
    static boolean canUseCache(List<String> options) {
        return options.stream().noneMatch(CACHE_CONFLICT.asPredicate())
                && findMaxHeapBytes(options).orElse(0L) <= MAX_CACHED_HEAP_BYTES;
    }

    /** Returns the last heap limit in {@code options}, which is the one that the JVM uses. */
    private static Optional<Long> findMaxHeapBytes(List<String> options) {
        return options.reversed().stream()
                .map(MAX_HEAP_OPTION::matcher)
                .filter(Matcher::matches)
                .findFirst()
                .map(match -> Long.parseLong(match.group(1))
                        << (10 * SIZE_UNITS.indexOf(match.group(2).toLowerCase(Locale.ROOT))));
    }

    private static List<String> getOptions(String key) {
        return Splitter.on(' ').splitToList(PROPERTIES.getProperty(key));
    }

    private static Properties loadProperties() {
        try (InputStream input =
                Resources.getResource(JvmOptions.class, "jvm.properties").openStream()) {
            Properties properties = new Properties();
            properties.load(input);
            return properties;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
