package io.kopra.testkit.simulation.check;

import io.kopra.core.proto.Placement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** By site, what the voters of a group have durably accepted or marked in one ballot. */
final class BallotReceipts {
    /** By site, then by the last position of each accept: which sites can use the grants issued before that accept. */
    private final List<NavigableMap<Long, UsableGrants>> earlierGrants = new ArrayList<>();

    private final long[] acceptedPositions;
    private final long[] markedPositions;

    BallotReceipts(int siteCount) {
        acceptedPositions = new long[siteCount];
        markedPositions = new long[siteCount];
        for (int site = 0; site < siteCount; site++) {
            earlierGrants.add(new TreeMap<>());
        }
    }

    private long computeMajorityPosition() {
        long[] sortedPositions = acceptedPositions.clone();
        Arrays.sort(sortedPositions);
        return sortedPositions[sortedPositions.length / 2];
    }

    void recordAccept(int site, long position, UsableGrants canUseEarlierGrant) {
        if (position > acceptedPositions[site]) {
            acceptedPositions[site] = position;
            earlierGrants.get(site).put(position, canUseEarlierGrant);
        }
    }

    void recordMark(int site, long position) {
        markedPositions[site] = Math.max(markedPositions[site], position);
    }

    /**
     * The commit rule: a majority has accepted {@code position}, and each reader or successor has either accepted or marked it, or
     * cannot use the grants that a majority issued before accepting it.
     */
    boolean permitsCommit(long position, Placement placement) {
        int sites = placement.getReaderSites() | placement.getSuccessorSites();
        return computeMajorityPosition() >= position
                && IntStream.range(0, acceptedPositions.length)
                        .allMatch(reader ->
                                (sites >> reader & 1) == 0 || cannotMiss(reader, position, placement.getReaderSites()));
    }

    private boolean cannotMiss(int reader, long position, int readerSites) {
        if (Math.max(acceptedPositions[reader], markedPositions[reader]) >= position) {
            return true;
        }
        long expiredCount = earlierGrants.stream()
                .map(grants -> grants.ceilingEntry(position))
                .filter(grants -> grants != null && !grants.getValue().canUseGrant(reader, readerSites))
                .count();
        return expiredCount > acceptedPositions.length / 2;
    }
}
