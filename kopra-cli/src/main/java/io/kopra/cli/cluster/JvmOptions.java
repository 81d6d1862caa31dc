package io.kopra.cli.cluster;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** JVM command-line options. {@code jvm.properties} documents the constants, and the launcher reads it too. */
final class JvmOptions {
    private static final Properties PROPERTIES = loadProperties();

    static final List<String> LIBRARY = getOptions("library_options");
    static final List<String> SHORT_RUN = getOptions("short_run_options");
    static final List<String> EVERY_BRANCH = getOptions("every_branch_options");
    static final Pattern CACHE_CONFLICT = Pattern.compile(PROPERTIES.getProperty("cache_conflict_pattern"));

    private static final Pattern MAX_HEAP_OPTION = Pattern.compile("(?:-Xmx|-XX:MaxHeapSize=)(\\d+)([kKmMgGtT]?)");
    private static final List<String> SIZE_UNITS = List.of("", "k", "m", "g", "t");

    private JvmOptions() {}

    /** Returns the last heap limit in {@code options}, which is the one that the JVM uses. */
    static Optional<Long> findMaxHeapBytes(List<String> options) {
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
