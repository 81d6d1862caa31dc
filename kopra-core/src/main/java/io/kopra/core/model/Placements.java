package io.kopra.core.model;

import io.kopra.core.proto.Placement;

/** Questions about a group's placement. */
public final class Placements {
    /** A failed home or successor keeps its role in a group until it lacks so many entries, each of which every voter lists. */
    public static final int MAX_LISTED_ENTRIES = 32;

    /** The replies of an election carry so many missed entries without delaying it. */
    public static final int MAX_ELECTION_ENTRIES = 4;

    /** Enough for a set of sites, since a cluster has at most five. */
    private static final int CODE_FIELD_BITS = 6;

    private static final InternTable<Placement> SHARED = new InternTable<>();

    private Placements() {}

    public static Placement internPlacement(Placement placement) {
        return SHARED.internValue(placement, encodeSites(placement));
    }

    /** Encodes every field but {@code replica_change_position}. */
    public static int encodeSites(Placement placement) {
        int code = placement.getHomeSite();
        code = code << CODE_FIELD_BITS | placement.getFullSites();
        code = code << CODE_FIELD_BITS | placement.getReaderSites();
        code = code << CODE_FIELD_BITS | placement.getPromotedSites();
        return code << CODE_FIELD_BITS | placement.getSuccessorSites();
    }

    public static Placement decodeSites(int code) {
        int mask = (1 << CODE_FIELD_BITS) - 1;
        return Placement.newBuilder()
                .setHomeSite(code >>> (4 * CODE_FIELD_BITS))
                .setFullSites((code >>> (3 * CODE_FIELD_BITS)) & mask)
                .setReaderSites((code >>> (2 * CODE_FIELD_BITS)) & mask)
                .setPromotedSites((code >>> CODE_FIELD_BITS) & mask)
                .setSuccessorSites(code & mask)
                .build();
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
