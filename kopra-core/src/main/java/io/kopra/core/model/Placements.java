package io.kopra.core.model;

import io.kopra.core.proto.Placement;

/** Questions about a group's placement. */
public final class Placements {
    /** A failed home or successor keeps its role in a group until it lacks so many entries, each of which every voter lists. */
    public static final int MAX_LISTED_ENTRIES = 4;

    private static final InternTable<Placement> SHARED = new InternTable<>();

    private Placements() {}

    public static Placement internPlacement(Placement placement) {
        return SHARED.internValue(
                placement,
                (placement.getHomeSite() * 256 + placement.getFullSites()) * 256 + placement.getReaderSites());
    }

    /** Returns false for the placement at position 0, which has no home, rows or readers yet. */
    public static boolean isAssigned(Placement placement) {
        return placement.getFullSites() != 0;
    }

    /** Returns the sites that hold rows: the full sites and any promoted witness. */
    public static int getRowSites(Placement placement) {
        return placement.getFullSites() | placement.getPromotedSites();
    }

    public static boolean isRowSite(Placement placement, int site) {
        return SiteSets.contains(getRowSites(placement), site);
    }
}
