package io.kopra.core.membership;

import io.kopra.core.proto.AdmissionRequest;
import io.kopra.core.proto.MemberReport;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the controller knows of the members, by member id. One that has only just been probed is neither live nor down.
 *
 * @param liveReports the last report of each member that answers probes
 * @param downIds the members that have stopped answering
 * @param deadIds those that have been down for the replacement delay
 * @param admissionRequests the request of the empty node that asks to replace a member
 * @param epochTokens the token of the starting member that asks for a new epoch
 * @param skippedIds the members without which a member was forced to start; an empty list until they have had time to
 *     answer
 */
record Observations(
        Map<Integer, MemberReport> liveReports,
        Set<Integer> downIds,
        Set<Integer> deadIds,
        Map<Integer, AdmissionRequest> admissionRequests,
        Map<Integer, Long> epochTokens,
        Map<Integer, List<Integer>> skippedIds) {
    static final Observations NONE = new Observations(Map.of(), Set.of(), Set.of(), Map.of(), Map.of(), Map.of());

    boolean isLive(int memberId) {
        return liveReports.containsKey(memberId);
    }

    /** Returns false while a probe has yet to show whether the member runs. */
    boolean isObserved(int memberId) {
        return isLive(memberId) || downIds.contains(memberId) || admissionRequests.containsKey(memberId);
    }

    /** Returns whether the member was forced to start, and serves no group until a map has removed one side. */
    boolean isForced(int memberId) {
        return skippedIds.containsKey(memberId);
    }

    boolean canJoin(int memberId) {
        MemberReport report = liveReports.get(memberId);
        return report != null && !report.getIsDiskFull();
    }

    List<String> getProcedureNames(int memberId) {
        return liveReports
                .getOrDefault(memberId, MemberReport.getDefaultInstance())
                .getProcedureNamesList();
    }

    boolean hasCopied(int memberId, int shard, long joinEpoch) {
        MemberReport report = liveReports.get(memberId);
        return report != null && report.getCopiedJoinEpochsOrDefault(shard, 0) == joinEpoch;
    }

    boolean hasUncheckedShards(int memberId) {
        MemberReport report = liveReports.get(memberId);
        return report != null && report.getHasUncheckedShards();
    }

    /** Returns whether the member answers, and has yet to finish its {@link RemovalPreparation}. */
    boolean isPreparingRemoval(int memberId) {
        MemberReport report = liveReports.get(memberId);
        return report != null && !report.getIsReadyForRemoval();
    }

    boolean keepsDataAfterRemoval(int memberId) {
        MemberReport report = liveReports.get(memberId);
        return report != null && report.getKeepsDataAfterRemoval();
    }

    boolean hasLearned(int memberId, int shard) {
        MemberReport report = liveReports.get(memberId);
        return report != null && report.getLearnedShardsList().contains(shard);
    }

    boolean hasBackfilled(int memberId, int shard, long joinEpoch) {
        MemberReport report = liveReports.get(memberId);
        return report != null && report.getBackfilledJoinEpochsOrDefault(shard, 0) == joinEpoch;
    }
}
