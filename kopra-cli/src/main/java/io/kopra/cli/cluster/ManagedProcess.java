package io.kopra.cli.cluster;

import com.google.common.base.Splitter;
import io.kopra.cli.framework.Json;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A process of a local cluster. Its identity is in a file, so any later CLI call can find and signal it. */
record ManagedProcess(String name, Path identityFile, Path logFile) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
    private static final int LOG_TAIL_BYTES = 2_000;

    // Indexes in /proc/PID/stat, counted from the field after the command name.
    private static final int STATE_FIELD = 0;
    private static final int THREAD_COUNT_FIELD = 17;
    private static final int START_TIME_FIELD = 19;

    enum Signal {
        TERM,
        KILL,
        STOP,
        CONT
    }

    /** Pids are reused, so a pid is ours only with the same boot and start time. */
    private record Identity(long pid, String bootId, String startTicks) {}

    /** Returns a command that runs {@code mainClass} with this JVM's runtime, and its class path unless {@code javaOptions} have one. */
    static List<String> createJavaCommand(List<String> javaOptions, String mainClassName, String... arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.addAll(javaOptions);
        command.add(mainClassName);
        command.addAll(List.of(arguments));
        return command;
    }

    /** Starts {@code command} in a new session, where the terminal's signals and the caller's exit do not reach it. */
    void startProcess(List<String> command) throws IOException {
        List<String> sessionCommand = new ArrayList<>(List.of("setsid"));
        sessionCommand.addAll(command);
        Process process = new ProcessBuilder(sessionCommand)
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(logFile.toFile()))
                .redirectErrorStream(true)
                .start();
        try {
            Optional<Identity> identity = readLiveIdentity(process.pid());
            if (identity.isPresent()) {
                Json.writeFile(identityFile, identity.get());
            }
        } catch (IOException e) {
            process.destroyForcibly();
            throw e;
        }
    }

    /** Returns the pid if the process is running or paused. */
    Optional<Long> findPid() throws IOException {
        if (!Files.exists(identityFile)) {
            return Optional.empty();
        }
        Identity identity = Json.readFile(identityFile, Identity.class);
        return readLiveIdentity(identity.pid()).filter(identity::equals).map(Identity::pid);
    }

    boolean isAlive() throws IOException {
        return findPid().isPresent();
    }

    /** Does nothing if the process has exited. */
    void sendSignal(Signal signal) throws IOException, InterruptedException {
        Optional<ProcessHandle> handle = findPid().flatMap(ProcessHandle::of);
        if (handle.isEmpty()) {
            return;
        }
        switch (signal) {
            case TERM -> handle.get().destroy();
            case KILL -> handle.get().destroyForcibly();
            case STOP, CONT -> {
                // The JDK sends only the other two signals.
                String script = "kill -s %s %s".formatted(signal, handle.get().pid());
                if (new ProcessBuilder("sh", "-c", script).start().waitFor() != 0 && isAlive()) {
                    throw new IOException("Cannot send SIG%s to %s".formatted(signal, name));
                }
            }
        }
    }

    /** Returns whether the process has exited, and released its ports and files, by {@code deadlineNanos}. */
    boolean awaitExit(long deadlineNanos) throws IOException, InterruptedException {
        while (isAlive()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return true;
    }

    /** Throws an exception with the end of the log if the process has exited. */
    void requireAlive() throws IOException {
        if (!isAlive()) {
            try (InputStream log = Files.newInputStream(logFile)) {
                log.skipNBytes(Math.max(0, Files.size(logFile) - LOG_TAIL_BYTES));
                throw new IOException("Process %s has exited. The end of %s:%n%s"
                        .formatted(name, logFile, new String(log.readAllBytes(), StandardCharsets.UTF_8).strip()));
            }
        }
    }

    private static Optional<Identity> readLiveIdentity(long pid) throws IOException {
        String stat;
        try {
            stat = Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            if (Files.exists(Path.of("/proc/" + pid))) {
                throw e;
            }
            return Optional.empty();
        }
        List<String> fields = Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2));
        // A zombie holds its files until its last other thread has exited.
        if (fields.get(STATE_FIELD).matches("[ZX]") && Integer.parseInt(fields.get(THREAD_COUNT_FIELD)) <= 1) {
            return Optional.empty();
        }
        String bootId =
                Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
        return Optional.of(new Identity(pid, bootId, fields.get(START_TIME_FIELD)));
    }
}
