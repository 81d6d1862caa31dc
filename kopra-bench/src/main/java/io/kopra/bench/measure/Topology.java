package io.kopra.bench.measure;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The leaders and budgets that follow from the round trips while a given set of sites is dark. Immutable. */
public final class Topology {
    private final RoundTrips roundTrips;
    private final int[] successors;
    private final long[] majorityRoundTripsMicros;

    /** Creates the topology in which the sites of the bit mask {@code darkSites} are dead or cut off. */
    public Topology(RoundTrips roundTrips, int darkSites) {
        int siteCount = roundTrips.getSiteCount();
        this.roundTrips = roundTrips;
        this.successors = new int[siteCount];
        this.majorityRoundTripsMicros = new long[siteCount];
        for (int site = 0; site < siteCount; site++) {
            int origin = site;
            List<Integer> nearestSites = IntStream.range(0, siteCount)
                    .boxed()
                    .sorted(Comparator.<Integer, Integer>comparing(other -> darkSites >> other & 1)
                            .thenComparingLong(other -> other == origin ? -1 : roundTrips.getMicros(origin, other)))
                    .toList();
            successors[site] = nearestSites.getFirst();
            majorityRoundTripsMicros[site] = roundTrips.getMicros(site, nearestSites.get(siteCount / 2));
        }
    }

    /** Returns {@code site} if it is live, and otherwise its nearest live site. */
    public int getSuccessor(int site) {
        return successors[site];
    }

    public long computeBudgetMicros(BudgetClass budgetClass, int clientSite, int homeSite) {
        int leaderSite = successors[homeSite];
        return budgetClass.computeBudgetMicros(
                roundTrips.getMicros(clientSite, leaderSite), majorityRoundTripsMicros[leaderSite]);
    }
}
