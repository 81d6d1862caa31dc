package io.kopra.core.model;

/** Sets of sites, as bit masks by site index. */
public final class SiteSets {
    public static final int ALL = -1;

    private SiteSets() {}

    public static int of(int site) {
        return 1 << site;
    }

    public static boolean contains(int sites, int site) {
        return (sites & of(site)) != 0;
    }

    public static int remove(int sites, int site) {
        return sites & ~of(site);
    }

    /** Returns those of {@code candidates} that are in {@code preferredSites}, or all of them if none is. */
    public static int preferSites(int candidates, int preferredSites) {
        return (candidates & preferredSites) == 0 ? candidates : candidates & preferredSites;
    }

    public static int countSites(int sites) {
        return Integer.bitCount(sites);
    }
}
