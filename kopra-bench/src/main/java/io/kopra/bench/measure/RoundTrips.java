package io.kopra.bench.measure;

import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.PeerStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The round trips between sites, by site index. */
public final class RoundTrips {
    private static final Pattern ITEM = Pattern.compile("\\s*(\\S+?)\\s*=\\s*(\\d{1,6}(?:\\.\\d+)?)\\s*");

    private final long[][] micros;

    private RoundTrips(List<String> siteNames, Map<String, Long> microsByPair, String source) {
        micros = new long[siteNames.size()][siteNames.size()];
        for (int first = 0; first < micros.length; first++) {
            for (int second = 0; second < first; second++) {
                String pair = siteNames.get(second) + "-" + siteNames.get(first);
                Long value = microsByPair.getOrDefault(
                        pair, microsByPair.get(siteNames.get(first) + "-" + siteNames.get(second)));
                if (value == null) {
                    throw new IllegalArgumentException(source + " has no round trip for " + pair);
                }
                micros[first][second] = value;
                micros[second][first] = value;
            }
        }
    }

    /** Parses a list such as {@code a-b=30,a-c=40}, in milliseconds. */
    public static RoundTrips parseList(List<String> siteNames, String list) {
        Map<String, Long> microsByPair = new HashMap<>();
        for (String item : list.split(",", -1)) {
            Matcher matcher = ITEM.matcher(item);
            if (!matcher.matches()) {
                throw new IllegalArgumentException(
                        "--round-trips expects SITE-SITE=MILLISECONDS, but has '" + item + "'");
            }
            microsByPair.put(matcher.group(1), Math.round(Double.parseDouble(matcher.group(2)) * 1e3));
        }
        return new RoundTrips(siteNames, microsByPair, "--round-trips (a list, or `measured`)");
    }

    /** Takes the lowest round trip that a node of each site reports to each other site. */
    public static RoundTrips fromStatuses(List<String> siteNames, Collection<NodeStatus> statuses) {
        Map<String, Long> microsByPair = new HashMap<>();
        for (NodeStatus status : statuses) {
            for (PeerStatus peer : status.getPeersList()) {
                if (peer.getRoundTripMicros() > 0) {
                    microsByPair.merge(
                            status.getSiteName() + "-" + peer.getSiteName(),
                            (long) peer.getRoundTripMicros(),
                            Math::min);
                }
            }
        }
        return new RoundTrips(siteNames, microsByPair, "The nodes' status");
    }

    int getSiteCount() {
        return micros.length;
    }

    long getMicros(int firstSite, int secondSite) {
        return micros[firstSite][secondSite];
    }
}
