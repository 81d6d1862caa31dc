package io.kopra.core.model;

import io.kopra.api.HistoryIds;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.HistoryPoint;
import java.util.Comparator;

/**
 * Decides whether two states of a group cannot be from one log (journal/fork-handling.md). It never reports a conflict within
 * one log. It misses one only across a gap of positions in which both sides have recorded the same outages.
 */
public final class HistoryPoints {
    /**
     * The higher side of a fork is kept. Only a replica with rows can be copied, and a longer log has more commits. The
     * other criteria are arbitrary, and the same for every replica of a side.
     */
    public static final Comparator<HistoryPoint> PRIORITY_ORDER = Comparator.comparing(HistoryPoint::getHasRows)
            .thenComparingLong(HistoryPoint::getPosition)
            .thenComparingInt(HistoryPoint::getAbsentSites)
            .thenComparingLong(HistoryPoint::getHistoryId);

    private HistoryPoints() {}

    /** Returns {@code state} for the entry at {@code position}, whose proposer gets no answers from {@code absentSites}. */
    public static GroupState recordOutages(GroupState state, long position, int absentSites) {
        if (state.getAbsentSites() == absentSites) {
            return state;
        }
        GroupState.Builder builder = state.toBuilder().setAbsentSites(absentSites);
        for (int sites = absentSites & ~state.getAbsentSites(); sites != 0; sites &= sites - 1) {
            int site = Integer.numberOfTrailingZeros(sites);
            while (builder.getOutagePositionsCount() <= site) {
                builder.addOutagePositions(0);
            }
            builder.setOutagePositions(site, position)
                    .setOutageBaseId((int) HistoryChain.getHistoryId(position - 1, state));
        }
        return builder.build();
    }

    /**
     * Returns the state with which a recovery installs older rows at {@code position}. Other members have decided by the placement of
     * {@code lostState} whether they hold rows, and would take other outages than its own for a fork.
     */
    public static GroupState createRecoveredState(
            long rowsPosition, GroupState rowsState, long position, GroupState lostState) {
        return rowsState.toBuilder()
                .setHistoryId(
                        HistoryChain.computeRecoveredId(HistoryChain.getHistoryId(rowsPosition, rowsState), position))
                .setPlacement(lostState.getPlacement())
                .setAbsentSites(lostState.getAbsentSites())
                .clearOutagePositions()
                .addAllOutagePositions(lostState.getOutagePositionsList())
                .setOutageBaseId(lostState.getOutageBaseId())
                .build();
    }

    /** Returns whether a replica's state is that of its commit position. After a skip it may be of a later one. */
    public static boolean isStateExact(boolean hasRows, long stablePosition, long commitPosition) {
        return hasRows || stablePosition < commitPosition;
    }

    public static HistoryPoint createPoint(
            GroupState state, boolean hasRows, long stablePosition, long commitPosition) {
        HistoryPoint.Builder point = startPoint(commitPosition, state).setHasRows(hasRows);
        return (isStateExact(hasRows, stablePosition, commitPosition) ? point : point.clearHistoryId()).build();
    }

    public static HistoryPoint createPoint(GroupHeader header) {
        return createPoint(
                header.getState(), !header.getLacksRows(), header.getStablePosition(), header.getCommitPosition());
    }

    public static HistoryPoint createPoint(long position, Entry entry) {
        return startPoint(position, entry.getState()).build();
    }

    private static HistoryPoint.Builder startPoint(long position, GroupState state) {
        return HistoryPoint.newBuilder()
                .setPosition(position)
                .setHistoryId(HistoryChain.getHistoryId(position, state))
                .setAbsentSites(state.getAbsentSites())
                .addAllOutagePositions(state.getOutagePositionsList())
                .setOutageBaseId(state.getOutageBaseId());
    }

    public static boolean areInConflict(HistoryPoint left, HistoryPoint right) {
        return excludesAncestor(left, right) || excludesAncestor(right, left);
    }

    /** In one log, an outage that is the latest at {@code later} and began by {@code earlier} is also the latest there. */
    private static boolean excludesAncestor(HistoryPoint later, HistoryPoint earlier) {
        if (earlier.getHistoryId() == HistoryIds.NONE || earlier.getPosition() > later.getPosition()) {
            return false;
        }
        if (earlier.getPosition() == later.getPosition() && later.getHistoryId() != HistoryIds.NONE) {
            return earlier.getHistoryId() != later.getHistoryId();
        }
        int siteCount = Math.max(earlier.getOutagePositionsCount(), later.getOutagePositionsCount());
        long latestOutagePosition = 0;
        for (int site = 0; site < siteCount; site++) {
            long outagePosition = getOutagePosition(later, site);
            latestOutagePosition = Math.max(latestOutagePosition, outagePosition);
            if (outagePosition <= earlier.getPosition() && outagePosition != getOutagePosition(earlier, site)) {
                return true;
            }
        }
        // A recovered state may have taken an outage after its own position from the lost state.
        return latestOutagePosition == earlier.getPosition() + 1
                && later.getOutageBaseId() != earlier.getOutageBaseId()
                && later.getOutageBaseId() != (int) earlier.getHistoryId();
    }

    private static long getOutagePosition(HistoryPoint point, int site) {
        return site < point.getOutagePositionsCount() ? point.getOutagePositions(site) : 0;
    }
}
