package io.kopra.server.procedure;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.logging.Logger;

/**
 * What a node remembers, across restarts, of the harm that one procedure may have done. It decides only where calls run,
 * and never fails one, so a power loss that leaves or loses a file changes no outcome. Thread-safe.
 */
final class Quarantine {
    static final Duration DURATION = Duration.ofHours(1);

    /** After a crash of the node, calls run in a child process for this long from the first one. */
    static final Duration CRASH_ISOLATION = Duration.ofMinutes(1);

    private static final Logger LOGGER = Logger.getLogger(Quarantine.class.getPackageName());
    private static final long UNTIL_FIRST_CALL = Long.MAX_VALUE;

    private final String procedureName;
    private final InstantSource clock;

    /** Exists from the start of the node until a clean stop. */
    private final Path loadedFile;

    /** Its modification time is the start of the quarantine. */
    private final Path quarantineFile;

    private volatile long quarantineEndMillis;
    private volatile long crashIsolationEndMillis;

    Quarantine(String procedureName, Path directory, InstantSource clock) {
        this.procedureName = procedureName;
        this.clock = clock;
        String fileName = Hashing.sha256().hashString(procedureName, UTF_8).toString();
        loadedFile = directory.resolve(fileName + ".loaded");
        quarantineFile = directory.resolve(fileName + ".quarantined");
        quarantineEndMillis = quarantineFile.toFile().lastModified() + DURATION.toMillis();
        crashIsolationEndMillis = Files.exists(loadedFile) ? UNTIL_FIRST_CALL : 0;
        touchFile(loadedFile);
    }

    boolean isActive() {
        return clock.millis() < quarantineEndMillis;
    }

    /** Returns whether a call that starts now may run in the node's process. */
    boolean admitCall() {
        long nowMillis = clock.millis();
        if (crashIsolationEndMillis == UNTIL_FIRST_CALL) {
            crashIsolationEndMillis = nowMillis + CRASH_ISOLATION.toMillis();
        }
        return nowMillis >= Math.max(quarantineEndMillis, crashIsolationEndMillis);
    }

    /** Starts the quarantine, or extends it. */
    void recordFault(String reason) {
        if (!isActive()) {
            LOGGER.warning("A procedure is quarantined for %d minutes: procedure=%s, reason=%s"
                    .formatted(DURATION.toMinutes(), procedureName, reason));
        }
        quarantineEndMillis = clock.millis() + DURATION.toMillis();
        touchFile(quarantineFile);
    }

    void recordCleanStop() throws IOException {
        Files.deleteIfExists(loadedFile);
    }

    /** A node must start and serve on a full disk. */
    private void touchFile(Path file) {
        try {
            MoreFiles.createParentDirectories(file);
            MoreFiles.touch(file);
        } catch (IOException e) {
            LOGGER.warning("Cannot save the state of a procedure: procedure=%s, cause=%s".formatted(procedureName, e));
        }
    }
}
