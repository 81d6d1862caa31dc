package io.kopra.testkit.simulation.check;

import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.GroupRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The discards of one group that running processes may have decided before a fault, and sync after it. The same record would
 * have been valid just before the fault, which would then have destroyed the last copy (journal/strict-loss-checks.md).
 */
final class PendingDiscards {
    /**
     * What one process has received.
     *
     * @param rowsPosition the latest rows in a listing, for which the process may drop its own
     */
    private record Limits(long stablePosition, long rowsPosition) {}

    /** {@code limits} are from before a fault destroyed the rows at {@code rowsNode}. */
    private record Permit(int memberId, Limits limits, HistoryNode rowsNode) {}

    private final Map<Integer, Limits> limitsByMemberId = new HashMap<>();
    private final List<Permit> permits = new ArrayList<>();

    void recordStablePosition(int receiverId, long stablePosition) {
        raiseLimits(receiverId, new Limits(stablePosition, 0));
    }

    void recordListedHeader(int receiverId, GroupHeader header) {
        raiseLimits(
                receiverId,
                new Limits(header.getStablePosition(), header.getLacksRows() ? 0 : header.getCommitPosition()));
    }

    private void raiseLimits(int memberId, Limits limits) {
        limitsByMemberId.merge(
                memberId,
                limits,
                (left, right) -> new Limits(
                        Math.max(left.stablePosition, right.stablePosition),
                        Math.max(left.rowsPosition, right.rowsPosition)));
    }

    void recordStop(int memberId) {
        limitsByMemberId.remove(memberId);
        permits.removeIf(permit -> permit.memberId == memberId);
    }

    void recordDestroyedRows(HistoryNode rowsNode) {
        limitsByMemberId.forEach((memberId, limits) -> permits.add(new Permit(memberId, limits, rowsNode)));
    }

    /** Returns the states of the destroyed rows on which the member may have based {@code record}. */
    List<HistoryNode> listReliedOnRows(int memberId, GroupRecord record) {
        long position = Math.max(record.getStablePosition(), record.getSkip().getPosition());
        if (permits.isEmpty() || position == 0 || record.hasReset() || record.hasInstalledState()) {
            return List.of();
        }
        return permits.stream()
                .filter(permit -> permit.memberId == memberId
                        && position <= permit.limits.stablePosition
                        && position <= permit.rowsNode.position
                        && (!record.getDropsRows() || position <= permit.limits.rowsPosition))
                .map(Permit::rowsNode)
                .toList();
    }
}
