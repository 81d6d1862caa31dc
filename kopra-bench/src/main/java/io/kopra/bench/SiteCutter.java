package io.kopra.bench;

import java.io.IOException;

/** The network control that the {@code outage} workload uses. Each method returns once the change is in effect. */
public interface SiteCutter {
    /** Cuts every link between {@code siteName} and the other sites. */
    void cutSite(String siteName) throws IOException;

    void healSite(String siteName) throws IOException;
}
