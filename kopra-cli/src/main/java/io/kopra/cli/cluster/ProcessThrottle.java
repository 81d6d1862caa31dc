package io.kopra.cli.cluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;

/**
 * Lets a process run for 10 ms of every 30 ms, with SIGSTOP and SIGCONT. Unlike a cgroup quota, that needs no privilege. The
 * throttle also ends when this JVM exits, which closes the shell's standard input.
 */
public final class ProcessThrottle {
    /** {@code read} exits with a status above 128 at its timeout, and with 1 at the end of the input. */
    private static final String SCRIPT = """
            trap 'kill -CONT $0' EXIT
            while read -rt 0.01; (($? > 128)) && kill -STOP $0; do
                read -rt 0.02
                kill -CONT $0
            done
            """;

    private final Process shell;

    private ProcessThrottle(Process shell) {
        this.shell = shell;
    }

    public static ProcessThrottle startThrottle(long pid) throws IOException {
        return new ProcessThrottle(new ProcessBuilder("bash", "-c", SCRIPT, Long.toString(pid))
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start());
    }

    /** Returns when the process runs without restriction. */
    public void stopThrottle() throws IOException, InterruptedException {
        shell.getOutputStream().close();
        shell.waitFor();
    }
}
