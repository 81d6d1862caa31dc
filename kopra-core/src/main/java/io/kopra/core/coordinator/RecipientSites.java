package io.kopra.core.coordinator;

import io.kopra.core.runtime.SiteSets;

/**
 * Which peers must hear of an accept through the change lists. The others hear of it if they still lack it when it
 * settles.
 *
 * @param readerSites must hear of it before their next grant
 * @param skippedSites need never hear of it from this node, such as the witnesses that the leader left out
 */
public record RecipientSites(int readerSites, int skippedSites) {
    public static final RecipientSites EVERY_PEER = new RecipientSites(SiteSets.ALL, 0);
}
