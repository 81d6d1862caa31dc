package io.kopra.backup.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Runs a command of {@code sh} with an empty standard input and a timeout. */
final class ShellCommand {
    private static final int MAX_OUTPUT_BYTES = 64 << 10;
    private static final int MAX_ERROR_BYTES = 4 << 10;

    private ShellCommand() {}

    /** Returns the standard output. Throws if the exit status is not 0, or after {@code timeout}, which kills the command's processes. */
    static String readOutput(String command, Duration timeout) throws IOException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Process process = new ProcessBuilder("sh", "-c", command).start();
        try {
            process.getOutputStream().close();
            Future<String> output = startReading(process.getInputStream(), MAX_OUTPUT_BYTES);
            Future<String> errorOutput = startReading(process.getErrorStream(), MAX_ERROR_BYTES);
            if (!process.waitFor(timeout)) {
                throw new TimeoutException();
            }
            String text = (process.exitValue() == 0 ? output : errorOutput)
                    .get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (process.exitValue() != 0) {
                throw new IOException("It exited with status %d: %s".formatted(process.exitValue(), text.strip()));
            }
            return text;
        } catch (TimeoutException exception) {
            throw new IOException("It did not finish within %d ms".formatted(timeout.toMillis()), exception);
        } catch (ExecutionException exception) {
            throw new IOException("Cannot read its output: " + exception.getCause(), exception);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The wait for it was interrupted");
        } finally {
            List<ProcessHandle> descendants = process.descendants().toList();
            process.toHandle().destroyForcibly();
            descendants.forEach(ProcessHandle::destroyForcibly);
        }
    }

    /** Discards what follows {@code maxBytes}, so that a full pipe does not block the command. */
    private static Future<String> startReading(InputStream stream, int maxBytes) {
        FutureTask<String> task = new FutureTask<>(() -> {
            try (stream) {
                String text = new String(stream.readNBytes(maxBytes), UTF_8);
                ByteStreams.exhaust(stream);
                return text;
            }
        });
        Thread.ofPlatform().name("kopra-command-output").daemon().start(task);
        return task;
    }
}
