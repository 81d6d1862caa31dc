package io.kopra.core.model;

import io.kopra.api.HistoryIds;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.HistoryPoint;
import io.kopra.core.proto.LastRecovery;
import java.util.Comparator;
import java.util.List;

/**
 * Decides whether two states of a group cannot be from one log (journal/fork-handling.md). It never reports a conflict within
 * one log. It misses one only across a gap of positions in which both sides have recorded the same outages and generations.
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

    private static final int MAX_GENERATION_STARTS = 4;

    /** The low bits of an element of {@code generation_starts}, which are from the generation. */
    private static final int GENERATION_BITS = 24;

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
     * Returns {@code state} for the group's first entry in {@code generation}. A log with commits that the generation has lost then
     * conflicts with the later states, however long both logs are.
     */
    public static GroupState recordGenerationStart(GroupState state, long position, long generation) {
        List<Long> starts = state.getGenerationStartsList();
        return state.toBuilder()
                .clearGenerationStarts()
                .addAllGenerationStarts(
                        starts.subList(Math.max(0, starts.size() + 1 - MAX_GENERATION_STARTS), starts.size()))
                .addGenerationStarts(position << GENERATION_BITS | generation >>> (Long.SIZE - GENERATION_BITS))
                .build();
    }

    /** Returns {@code state} with the record that {@code position} has the rows of {@code rowsPosition}, or none if that is 0. */
    public static GroupState recordRecovery(GroupState state, long position, long rowsPosition) {
        return state.toBuilder()
                .setLastRecovery(LastRecovery.newBuilder()
                        .setPosition(position)
                        .setRowsPosition(rowsPosition)
                        .setResetToken(state.getResetToken()))
                .build();
    }

    /** Returns whether {@code state} follows a recovery that {@code other} does not. */
    public static boolean hasLaterRecovery(GroupState state, GroupState other) {
        return state.getLastRecovery().getPosition() > other.getLastRecovery().getPosition();
    }

    /** Returns whether a recovery has emptied the group or set it back, and no restore or deletion has followed. */
    public static boolean hasLostRows(GroupState state) {
        return state.hasLastRecovery() && state.getLastRecovery().getResetToken() == state.getResetToken();
    }

    /**
     * Returns the state with which a recovery installs older rows at {@code position}. Other members have decided by the placement of
     * {@code lostState} whether they hold rows, and would take other outages than its own for a fork.
     */
    public static GroupState createRecoveredState(
            long rowsPosition, GroupState rowsState, long position, GroupState lostState) {
        // A node that decides before cluster version 3 records no recovery.
        GroupState recovered = lostState.getLastRecovery().getPosition() == position
                ? recordRecovery(rowsState, position, rowsPosition)
                : rowsState;
        return recovered.toBuilder()
                .setHistoryId(
                        HistoryChain.computeRecoveredId(HistoryChain.getHistoryId(rowsPosition, rowsState), position))
                .setPlacement(lostState.getPlacement())
                .setAbsentSites(lostState.getAbsentSites())
                .clearOutagePositions()
                .addAllOutagePositions(lostState.getOutagePositionsList())
                .setOutageBaseId(lostState.getOutageBaseId())
                .clearGenerationStarts()
                .addAllGenerationStarts(lostState.getGenerationStartsList())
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
                .setOutageBaseId(state.getOutageBaseId())
                .addAllGenerationStarts(state.getGenerationStartsList());
    }

    public static boolean areInConflict(HistoryPoint left, HistoryPoint right) {
        return excludesAncestor(left, right) || excludesAncestor(right, left) || startTwoGenerations(left, right);
    }

    /** Returns whether the states have different generations at one position. That needs no history id. */
    private static boolean startTwoGenerations(HistoryPoint left, HistoryPoint right) {
        for (int leftIndex = 0; leftIndex < left.getGenerationStartsCount(); leftIndex++) {
            for (int rightIndex = 0; rightIndex < right.getGenerationStartsCount(); rightIndex++) {
                long difference = left.getGenerationStarts(leftIndex) ^ right.getGenerationStarts(rightIndex);
                if (difference != 0 && difference >>> GENERATION_BITS == 0) {
                    return true;
                }
            }
        }
        return false;
    }

    /** In one log, an outage that is the latest at {@code later} and began by {@code earlier} is also the latest there. */
    private static boolean excludesAncestor(HistoryPoint later, HistoryPoint earlier) {
        if (earlier.getHistoryId() == HistoryIds.NONE || earlier.getPosition() > later.getPosition()) {
            return false;
        }
        if (earlier.getPosition() == later.getPosition() && later.getHistoryId() != HistoryIds.NONE) {
            return earlier.getHistoryId() != later.getHistoryId();
        }
        if (excludesGeneration(later, earlier)) {
            return true;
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

    /** In one log, the last generation that {@code later} has started by the position of {@code earlier} is also the last there. */
    private static boolean excludesGeneration(HistoryPoint later, HistoryPoint earlier) {
        long earlierStart = earlier.getGenerationStartsCount() == 0
                ? 0
                : earlier.getGenerationStarts(earlier.getGenerationStartsCount() - 1);
        for (int index = later.getGenerationStartsCount() - 1; index >= 0; index--) {
            if (later.getGenerationStarts(index) >>> GENERATION_BITS <= earlier.getPosition()) {
                return later.getGenerationStarts(index) != earlierStart;
            }
        }
        return earlierStart != 0 && later.getGenerationStartsCount() < MAX_GENERATION_STARTS;
    }

    private static long getOutagePosition(HistoryPoint point, int site) {
        return site < point.getOutagePositionsCount() ? point.getOutagePositions(site) : 0;
    }
}
