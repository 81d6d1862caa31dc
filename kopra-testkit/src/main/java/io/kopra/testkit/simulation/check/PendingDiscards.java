package io.kopra.testkit.simulation.check;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import io.kopra.core.model.Placements;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The discards of one group that running processes may have decided before a fault, and sync after it. The same record would
 * have been valid just before the fault, which would then have destroyed the last copy (journal/strict-loss-checks.md).
 */
final class PendingDiscards {
    /**
     * What one process has received.
     *
     * @param rowsPosition the latest rows in a listing, for which the process may drop its own
     * @param comparedPosition the latest rows in a reply to its last {@code get_headers}, for which it may give up the shard
     */
    private record Limits(long stablePosition, long rowsPosition, long comparedPosition) {
        Limits clearComparedPosition() {
            return new Limits(stablePosition, rowsPosition, 0);
        }
    }

    /**
     * {@code limits} are from before a fault destroyed the rows at {@code rowsNode}.
     *
     * @param survivingRows by member id, the rows that the fault has left, and that no pending discard has dropped
     * @param sentStablePositions by sender, what may have been in flight to the process
     * @param releasedGeneration the shard's generation in the process's map, if that had already released its copy
     * @param hasLaterGeneration the process has synced a new generation of the shard since the fault, and so knows of a loss
     */
    private record Permit(
            int memberId,
            Limits limits,
            HistoryNode rowsNode,
            Map<Integer, HistoryNode> survivingRows,
            Map<Integer, Long> sentStablePositions,
            @Nullable Long releasedGeneration,
            boolean hasLaterGeneration) {
        Permit replaceLimits(Limits newLimits) {
            return new Permit(
                    memberId,
                    newLimits,
                    rowsNode,
                    survivingRows,
                    sentStablePositions,
                    releasedGeneration,
                    hasLaterGeneration);
        }

        Permit markLaterGeneration() {
            return new Permit(memberId, limits, rowsNode, survivingRows, sentStablePositions, releasedGeneration, true);
        }

        boolean coversNode(HistoryNode node) {
            return node.isPrefixOf(rowsNode) && survivingRows.values().stream().noneMatch(node::isPrefixOf);
        }
    }

    private final Map<Integer, Limits> limitsByMemberId = new HashMap<>();
    private final Map<Integer, Long> comparisonIdsByMemberId = new HashMap<>();
    private final List<Permit> permits = new ArrayList<>();

    /** By receiver and sender, the highest stable position that was sent to a running process. */
    private final Table<Integer, Integer, Long> sentStablePositions = HashBasedTable.create();

    /** The members that have sent no stable position since their process stopped. */
    private final Set<Integer> stoppedSenderIds = new HashSet<>();

    /** Those of each member's last stopped process. A node discards its disk after that stop. */
    private final List<Permit> stoppedPermits = new ArrayList<>();

    void recordStablePosition(int receiverId, long stablePosition) {
        raiseLimits(receiverId, new Limits(stablePosition, 0, 0));
    }

    /** The sender's next process may have another history, so its positions must not match those of the stopped one. */
    void recordSentStablePosition(int senderId, int receiverId, long stablePosition) {
        if (stoppedSenderIds.remove(senderId)) {
            sentStablePositions.column(senderId).clear();
            permits.forEach(permit -> permit.sentStablePositions.remove(senderId));
        }
        raiseLimits(receiverId, new Limits(0, 0, 0));
        sentStablePositions.row(receiverId).merge(senderId, stablePosition, Math::max);
    }

    /** Like {@link #recordStablePosition}. A position that was sent before a fault could have arrived before it. */
    void recordDeliveredStablePosition(int senderId, int receiverId, long stablePosition) {
        recordStablePosition(receiverId, stablePosition);
        permits.replaceAll(permit -> permit.memberId == receiverId
                        && !permit.hasLaterGeneration
                        && stablePosition > permit.limits.stablePosition
                        && stablePosition <= permit.sentStablePositions.getOrDefault(senderId, 0L)
                ? permit.replaceLimits(
                        new Limits(stablePosition, permit.limits.rowsPosition, permit.limits.comparedPosition))
                : permit);
    }

    void recordListedHeader(int receiverId, GroupHeader header) {
        raiseLimits(receiverId, new Limits(header.getStablePosition(), getRowsPosition(header), 0));
    }

    /** A process that sends a new {@code requestId} decides on the replies to that request alone. */
    void recordComparisonRequest(int senderId, long requestId) {
        if (!Objects.equals(comparisonIdsByMemberId.put(senderId, requestId), requestId)) {
            limitsByMemberId.computeIfPresent(senderId, (_, limits) -> limits.clearComparedPosition());
            permits.replaceAll(permit ->
                    permit.memberId == senderId ? permit.replaceLimits(permit.limits.clearComparedPosition()) : permit);
        }
    }

    void recordComparedHeader(int receiverId, long requestId, GroupHeader header) {
        if (Objects.equals(comparisonIdsByMemberId.get(receiverId), requestId)) {
            raiseLimits(receiverId, new Limits(0, 0, getRowsPosition(header)));
        }
    }

    private static long getRowsPosition(GroupHeader header) {
        return header.getLacksRows() ? 0 : header.getCommitPosition();
    }

    private void raiseLimits(int memberId, Limits limits) {
        limitsByMemberId.merge(
                memberId,
                limits,
                (left, right) -> new Limits(
                        Math.max(left.stablePosition, right.stablePosition),
                        Math.max(left.rowsPosition, right.rowsPosition),
                        Math.max(left.comparedPosition, right.comparedPosition)));
    }

    /** Called after the member has synced a map with another generation of the group's shard. */
    void recordNewGeneration(int memberId) {
        permits.replaceAll(permit -> permit.memberId == memberId ? permit.markLaterGeneration() : permit);
    }

    void recordStop(int memberId) {
        stoppedSenderIds.add(memberId);
        limitsByMemberId.remove(memberId);
        sentStablePositions.row(memberId).clear();
        comparisonIdsByMemberId.remove(memberId);
        stoppedPermits.removeIf(permit -> permit.memberId == memberId);
        permits.stream().filter(permit -> permit.memberId == memberId).forEach(stoppedPermits::add);
        permits.removeIf(permit -> permit.memberId == memberId);
    }

    /** {@code releasedGenerations} has the running members whose maps assign them no copy, with the shard's generation in each. */
    void recordDestroyedRows(
            HistoryNode rowsNode, Map<Integer, VoterImage> replicasAfter, Map<Integer, Long> releasedGenerations) {
        releasedGenerations.keySet().forEach(memberId -> raiseLimits(memberId, new Limits(0, 0, 0)));
        Map<Integer, HistoryNode> survivingRows = new HashMap<>(Maps.transformValues(
                Maps.filterValues(replicasAfter, replica -> replica.hasRows), replica -> replica.committedNode));
        limitsByMemberId.forEach((memberId, limits) -> permits.add(new Permit(
                memberId,
                limits,
                rowsNode,
                survivingRows,
                new HashMap<>(sentStablePositions.row(memberId)),
                releasedGenerations.get(memberId),
                false)));
    }

    /**
     * Called before the member's {@code record} is applied. Returns a test of whether a fault would have destroyed the last copy
     * of an entry if {@code record} had preceded it, or null if the member cannot have decided {@code record} before a fault.
     */
    @Nullable
    Predicate<HistoryNode> recordDiscard(int memberId, GroupRecord record) {
        long position = Math.max(record.getStablePosition(), record.getSkip().getPosition());
        if (permits.isEmpty() || position == 0 || record.hasReset() || record.hasInstalledState()) {
            return null;
        }
        List<Permit> matchingPermits = permits.stream()
                .filter(permit -> permit.memberId == memberId
                        && position <= permit.limits.stablePosition
                        && position <= permit.rowsNode.position
                        && (!record.getDropsRows() || position <= permit.limits.rowsPosition))
                .toList();
        if (matchingPermits.isEmpty()) {
            return null;
        }
        if (record.getDropsRows()) {
            matchingPermits.forEach(permit -> permit.survivingRows.remove(memberId));
        }
        return node -> matchingPermits.stream().anyMatch(permit -> permit.coversNode(node));
    }

    /** Like {@link #recordDiscard}, for a drop of rows without a skip. A site drops them once its demotion is stable. */
    @Nullable
    Predicate<HistoryNode> recordRowsDrop(int memberId, int site, VoterImage replica) {
        Placement placement = replica.committedNode.state.getPlacement();
        long demotionPosition = placement.getReplicaChangePosition();
        if (Placements.isRowSite(placement, site) || demotionPosition == 0) {
            return null;
        }
        List<Permit> matchingPermits = permits.stream()
                .filter(permit -> permit.memberId == memberId
                        && !permit.hasLaterGeneration
                        && demotionPosition <= permit.limits.stablePosition
                        && demotionPosition <= permit.rowsNode.position)
                .toList();
        matchingPermits.forEach(permit -> permit.survivingRows.remove(memberId));
        return matchingPermits.isEmpty()
                ? null
                : node -> matchingPermits.stream().anyMatch(permit -> permit.coversNode(node));
    }

    /**
     * Like {@link #recordDiscard}, for the release of the member's whole replica, with its shard or with its disk. The map alone
     * releases a stable replica that no site has missed, unless the shard's {@code releasedGeneration} has changed since the fault.
     */
    Predicate<HistoryNode> recordRelease(
            int memberId, VoterImage replica, boolean isProcessStopped, @Nullable Long releasedGeneration) {
        boolean needsNoComparison = releasedGeneration != null
                && replica.stablePosition == replica.commitPosition
                && replica.committedNode.state.getAbsentSites() == 0;
        List<Permit> matchingPermits = (isProcessStopped ? stoppedPermits : permits)
                .stream()
                        .filter(permit -> permit.memberId == memberId
                                && (replica.commitPosition <= permit.limits.comparedPosition
                                        || (needsNoComparison
                                                && Objects.equals(releasedGeneration, permit.releasedGeneration))))
                        .toList();
        matchingPermits.forEach(permit -> permit.survivingRows.remove(memberId));
        return node -> matchingPermits.stream().anyMatch(permit -> permit.coversNode(node));
    }
}
