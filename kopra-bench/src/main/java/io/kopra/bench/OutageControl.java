package io.kopra.bench;

import java.io.IOException;

/** Injects the fault of the {@code outage} workload. Each method returns once the change is in effect. */
public interface OutageControl {
    /** Cuts every link between {@code siteName} and the other sites. */
    void cutSite(String siteName) throws IOException, InterruptedException;

    void failNode(String nodeName, NodeFault fault) throws IOException, InterruptedException;

    /** Ends the current fault, if there is one. */
    void endFault() throws IOException;
}
