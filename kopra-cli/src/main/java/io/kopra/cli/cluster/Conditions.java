package io.kopra.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.cli.proxy.ProxyConfig;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The network between the sites of a local cluster.
 *
 * @param roundTripMillis by pair of sites, such as {@code a-b}
 * @param megabytesPerSecond 0 is unlimited
 * @param cutDirections such as {@code a>b}: what a sends to b is lost
 */
record Conditions(Map<String, Double> roundTripMillis, double megabytesPerSecond, Set<String> cutDirections) {
    static final Conditions DEFAULT = new Conditions(
            Map.of(
                    "a-b", 30.0, "a-c", 40.0, "a-d", 70.0, "a-e", 90.0, "b-c", 35.0, "b-d", 60.0, "b-e", 80.0, "c-d",
                    45.0, "c-e", 65.0, "d-e", 30.0),
            0,
            Set.of());

    private static final double MAX_ROUND_TRIP_MILLIS = 10_000;

    /** Returns these conditions with the options' delays and bandwidth, and with no partition. */
    Conditions withOptions(ClusterOptions options) {
        Map<String, Double> roundTrips = new TreeMap<>(roundTripMillis);
        roundTrips.replaceAll((_, millis) -> Objects.requireNonNullElse(options.uniformRoundTripMillis, millis));
        options.roundTripMillis.forEach((pair, millis) -> {
            String reversedPair = new StringBuilder(pair).reverse().toString();
            String key = roundTrips.containsKey(pair) ? pair : reversedPair;
            checkArgument(roundTrips.containsKey(key), "--round-trips: '%s' is not a pair of sites such as a-b", pair);
            roundTrips.put(key, millis);
        });
        roundTrips.forEach((pair, millis) -> checkArgument(
                millis >= 0 && millis <= MAX_ROUND_TRIP_MILLIS,
                "The round trip of %s must be from 0 to %s ms, but is %s",
                pair,
                MAX_ROUND_TRIP_MILLIS,
                millis));
        double bandwidth = Objects.requireNonNullElse(options.megabytesPerSecond, megabytesPerSecond);
        checkArgument(
                bandwidth == 0 || (bandwidth >= 0.01 && bandwidth <= 1e6),
                "--bandwidth must be 0 or from 0.01 to 1000000, but is %s",
                bandwidth);
        return new Conditions(roundTrips, bandwidth, Set.of());
    }

    /** Replaces the partition. If {@code isOneWay}, only what a side sends to the sides after it is lost. */
    Conditions withPartition(List<List<String>> sides, boolean isOneWay) {
        Set<String> earlierSites = new HashSet<>();
        Set<String> directions = new HashSet<>();
        for (List<String> side : sides) {
            for (String site : side) {
                checkArgument(!earlierSites.contains(site), "Site %s is on two sides of the partition", site);
                for (String earlierSite : earlierSites) {
                    directions.add(formatDirection(earlierSite, site));
                    if (!isOneWay) {
                        directions.add(formatDirection(site, earlierSite));
                    }
                }
            }
            earlierSites.addAll(side);
        }
        return new Conditions(roundTripMillis, megabytesPerSecond, directions);
    }

    List<ProxyConfig.Link> createLinks() {
        List<ProxyConfig.Link> links = new ArrayList<>();
        roundTripMillis.forEach((pair, millis) -> {
            String firstSite = pair.substring(0, pair.indexOf('-'));
            String secondSite = pair.substring(pair.indexOf('-') + 1);
            links.add(createLink(firstSite, secondSite, millis));
            links.add(createLink(secondSite, firstSite, millis));
        });
        return links;
    }

    private ProxyConfig.Link createLink(String fromSite, String toSite, double roundTripMillis) {
        return new ProxyConfig.Link(
                fromSite,
                toSite,
                Math.round(roundTripMillis * 1e6 / 2),
                Math.round(megabytesPerSecond * 1e6),
                cutDirections.contains(formatDirection(fromSite, toSite)));
    }

    private static String formatDirection(String fromSite, String toSite) {
        return fromSite + ">" + toSite;
    }
}
