package io.kopra.server.procedure;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Linker;
import java.lang.management.ManagementFactory;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TimeZone;
import java.util.stream.Stream;
import java.util.zip.Inflater;
import javax.crypto.Cipher;

/** The files that the start of a child process needs, with their modification times when the node started. */
public final class Installation {
    /** Read before {@link #preloadJdkFiles} runs, since a deployment may follow an update. */
    static final Installation AT_START = readCurrentInstallation();

    private final Map<Path, Long> modificationTimes;

    Installation(List<Path> files) {
        modificationTimes = Maps.toMap(files, file -> file.toFile().lastModified());
    }

    /**
     * Makes the JDK load the native libraries and data files that it would otherwise open at their first use. After an
     * update has deleted them, that use would throw an {@link Error}.
     */
    public static void preloadJdkFiles() throws IOException {
        SocketChannel.open().close();
        new Inflater().close();
        var _ = ManagementFactory.getThreadMXBean();
        var _ = Linker.nativeLinker().defaultLookup();
        var _ = TimeZone.getTimeZone("Europe/London").toZoneId().getRules();
        try {
            var _ = Cipher.getMaxAllowedKeyLength("AES");
        } catch (NoSuchAlgorithmException e) {
            throw new IOException("Cannot load the JDK's cryptography policy", e);
        }
    }

    /**
     * Starts {@code builder}, whose program is the running JDK's {@code java}. If an update has replaced or deleted that JDK,
     * it starts the {@code java} at the same path, in {@code JAVA_HOME} or on the {@code PATH}.
     */
    static Process startJava(ProcessBuilder builder) throws IOException {
        try {
            return builder.start();
        } catch (IOException failure) {
            List<String> command = new ArrayList<>(builder.command());
            Stream<Path> homeFile =
                    Stream.ofNullable(builder.environment().get("JAVA_HOME")).map(home -> Path.of(home, "bin", "java"));
            command.set(
                    0,
                    Stream.concat(Stream.of(Path.of(command.getFirst())), homeFile)
                            .filter(Files::isExecutable)
                            .findFirst()
                            .map(Path::toString)
                            .orElse("java"));
            try {
                return SpawnedProcess.startProcess(builder.command(command));
            } catch (IOException secondFailure) {
                throw new IOException(
                        "%s; nor did %s start: %s"
                                .formatted(failure.getMessage(), command.getFirst(), secondFailure.getMessage()),
                        failure);
            }
        }
    }

    private static Installation readCurrentInstallation() {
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
