package io.kopra.server.procedure;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The files that the start of a child process needs, with their modification times when the node started. */
final class Installation {
    private final Map<Path, Long> modificationTimes;

    Installation(List<Path> files) {
        modificationTimes = Maps.toMap(files, file -> file.toFile().lastModified());
    }

    static Installation readCurrentInstallation() {
        Path javaHome = Path.of(System.getProperty("java.home"));
        Stream<Path> jars = Splitter.on(File.pathSeparatorChar)
                .splitToStream(System.getProperty("java.class.path"))
                .filter(entry -> entry.endsWith(".jar"))
                .map(Path::of);
        return new Installation(
                Stream.concat(Stream.of("bin/java", "lib/jspawnhelper").map(javaHome::resolve), jars)
                        .toList());
    }

    Optional<String> findProblem() {
        return modificationTimes.entrySet().stream()
                .filter(entry -> entry.getKey().toFile().lastModified() != entry.getValue())
                .findFirst()
                .map(entry ->
                        "%s was replaced or deleted, so a new child process for procedures may not start. Restart the node"
                                .formatted(entry.getKey()));
    }
}
