package io.kopra.core.coordinator;

import io.kopra.core.model.SiteSets;

/**
 * Which peers must hear of an accept through the change lists. The others hear of it if they still lack it when it
 * settles.
 *
 * @param readerSites must hear of it before their next grant
 * @param successorSites must hear of it from this node, and before their next grant as substitutes for a reader
 * @param skippedSites need never hear of it from this node, such as the witnesses that the leader left out
 */
public record RecipientSites(int readerSites, int successorSites, int skippedSites) {
    public static final RecipientSites EVERY_PEER = new RecipientSites(SiteSets.ALL, 0, 0);

    /** Returns whether {@code site} may read the group locally while it substitutes for {@code substitutedSites}. */
    boolean isLocalReader(int site, int substitutedSites) {
        return SiteSets.contains(readerSites, site)
                || (SiteSets.contains(successorSites, site) && (readerSites & substitutedSites) != 0);
    }
}
