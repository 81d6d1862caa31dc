package io.kopra.bench;

import java.util.Locale;

/** The ways in which {@code outage} fails a single node. */
public enum NodeFault {
    /** SIGKILL, and a restart at the end of the fault. */
    KILL,
    /** SIGSTOP, and SIGCONT at the end of the fault. */
    PAUSE,
    /** The process runs for 10 ms of every 30 ms. */
    THROTTLE;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
