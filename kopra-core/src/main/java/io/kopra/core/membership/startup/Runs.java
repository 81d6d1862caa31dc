package io.kopra.core.membership.startup;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.coordinator.PeerRecords;
import io.kopra.core.environment.SyncWatermark;
import io.kopra.core.fork.SavedCopies;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.MapBranches;
import io.kopra.core.model.MapConflicts;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.PeerRecord;
import io.kopra.core.proto.PendingDiscard;
import io.kopra.core.proto.ProgressReport;
import io.kopra.core.proto.Run;
import io.kopra.core.proto.SavedCopyRecord;
import io.kopra.core.runtime.NodeRuntime;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The history of a member's incarnations, and its comparison with what a peer has seen. */
public final class Runs {
    /** A peer that has missed more restarts than this has seen nothing that the disk could lack. */
    private static final int MAX_RUNS = 64;

    /** What a {@link SyncWatermark} shows of a disk. */
    enum WatermarkResult {
        INTACT,
        BEHIND,
        UNKNOWN
    }

    private Runs() {}

    /** Returns {@code previous} with the next incarnation, which continues after WAL batch {@code lastSequence}. */
    public static NodeRecord.Builder startRun(NodeRecord previous, long lastSequence, long runId) {
        List<Run> runs = previous.getRunsList();
        return previous.toBuilder()
                .setIncarnation(previous.getIncarnation() + 1)
                .clearRuns()
                .addAllRuns(runs.subList(Math.max(0, runs.size() + 1 - MAX_RUNS), runs.size()))
                .addRuns(Run.newBuilder()
                        .setIncarnation(previous.getIncarnation() + 1)
                        .setRunId(runId)
                        .setPreviousSequence(lastSequence));
    }

    /** Returns a random value that is never 0. */
    public static long drawToken(NodeRuntime runtime) {
        return runtime.environment().random().nextLong() | 1;
    }

    /**
     * Returns what the disk with record {@code own} and WAL end {@code lastSequence} lacks of the progress that the node
     * at {@code peerAddress} has {@code seen}, or null if it lacks nothing.
     */
    static @Nullable String findLoss(NodeRecord own, long lastSequence, PeerRecord seen, String peerAddress) {
        int index = own.getRunsCount() - 1 - (own.getIncarnation() - seen.getIncarnation());
        if (seen.getMemberId() != own.getMemberId() || seen.getIncarnation() == 0 || index < 0) {
            return null;
        }
        if (index >= own.getRunsCount() || own.getRuns(index).getRunId() != seen.getRunId()) {
            return "The node at %s has seen an incarnation %d of member %d that this disk does not hold"
                    .formatted(peerAddress, seen.getIncarnation(), own.getMemberId());
        }
        long endSequence =
                index + 1 < own.getRunsCount() ? own.getRuns(index + 1).getPreviousSequence() : lastSequence;
        return seen.getSyncedSequence() <= endSequence
                ? null
                : "The node at %s has seen incarnation %d sync WAL batch %d, but on this disk it ends at batch %d"
                        .formatted(peerAddress, seen.getIncarnation(), seen.getSyncedSequence(), endSequence);
    }

    static WatermarkResult checkWatermark(NodeRecord own, long lastSequence, long provenRunId, long provenSequence) {
        List<Long> runIds = own.getRunsList().stream().map(Run::getRunId).toList();
        if (provenRunId == 0 || runIds.isEmpty()) {
            return WatermarkResult.UNKNOWN;
        }
        if (provenRunId == runIds.getLast()) {
            return provenSequence <= lastSequence ? WatermarkResult.INTACT : WatermarkResult.BEHIND;
        }
        // A kill may come between the one batch that starts an incarnation and its watermark. Such incarnations cast no
        // vote.
        int index = runIds.indexOf(provenRunId);
        long provenRunEnd = own.getRuns(index + 1).getPreviousSequence();
        if (index >= 0 && provenSequence <= provenRunEnd && lastSequence - provenRunEnd == runIds.size() - 1 - index) {
            return WatermarkResult.INTACT;
        }
        return index >= 0 || runIds.size() == MAX_RUNS ? WatermarkResult.UNKNOWN : WatermarkResult.BEHIND;
    }

    static boolean hasRun(NodeRecord own, long runId) {
        return own.getRunsList().stream().anyMatch(run -> run.getRunId() == runId);
    }

    /** Returns a report with the progress that the disk of the member in {@code seen} must hold. */
    static ProgressReport.Builder createReport(PeerRecord seen) {
        return ProgressReport.newBuilder()
                .setRecord(PeerRecords.getRequiredProgress(seen))
                .setResyncingRunId(seen.hasPreResyncRecord() ? seen.getRunId() : 0);
    }

    static PeerRecord findPeerRecord(NodeRecord own, int memberId) {
        return own.getPeersList().stream()
                .filter(record -> record.getMemberId() == memberId)
                .findFirst()
                .orElse(PeerRecord.getDefaultInstance());
    }

    /**
     * Returns why the member cannot go on from map {@code previous} to map {@code next} with its data, or null if it can.
     * A member gets a shard only after it has reported a durable copy, so a disk without that copy has been rolled back.
     */
    public static @Nullable String findLossInMap(
            NodeRecord own, ShardMap previous, ShardMap next, Map<Integer, Long> copiedJoinEpochs) {
        int memberId = own.getMemberId();
        if (MapBranches.streamUndoneMemberIds(previous, next).anyMatch(undoneId -> undoneId == memberId)) {
            return "Shard map version %d is from a branch that has never added member %d"
                    .formatted(next.getVersion(), memberId);
        }
        if (ShardRecords.findMemberById(next, memberId) == null) {
            return "Member %d was replaced or decommissioned: shard map version %d does not contain it"
                    .formatted(memberId, next.getVersion());
        }
        if (MapConflicts.keepsForkedShard(previous, next, own)) {
            return "Shard map version %d is from a branch whose logs may differ from those of member %d"
                    .formatted(next.getVersion(), memberId);
        }
        if (MapBranches.discardsVotes(previous, next, own.getSite(), memberId)) {
            return "Shard map version %d is from a branch that has moved shards of member %d without their later commits"
                    .formatted(next.getVersion(), memberId);
        }
        for (int shard = 0; shard < next.getShardsCount(); shard++) {
            Shard before = previous.getShards(shard);
            if (hasJoined(own, before, next.getShards(shard))
                    && !ShardRecords.hasCopied(before, own, copiedJoinEpochs.get(shard))) {
                return "Shard map version %d shows that member %d has copied shard %d, but this disk lacks that copy"
                        .formatted(next.getVersion(), memberId, shard);
            }
        }
        return null;
    }

    /** {@code loss} is a result of {@link #findLossInMap}. */
    public static PendingDiscard createDiscard(
            NodeRuntime runtime, NodeRecord own, ShardMap previous, ShardMap next, String loss) {
        // A power loss starts a generation too. Only a comparison shows that it was no rollback.
        ToLongFunction<Shard> getLossToken =
                comparesBeforeDiscard(runtime) ? Shard::getResetToken : ShardRecords::getGeneration;
        return PendingDiscard.newBuilder()
                .setReason(loss)
                .setShardMap(next)
                .setIsRedundant(isDataRedundant(own, previous, next, getLossToken))
                .build();
    }

    /** Returns whether the members answer the requests with which a node compares its disk before it discards that. */
    public static boolean comparesBeforeDiscard(NodeRuntime runtime) {
        return runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7);
    }

    /** Returns whether the store has a saved copy for which {@link #discardData} sets the data aside. */
    public static boolean hasSavedCopies(NodeRuntime runtime) {
        return SavedCopies.readRecords(runtime).stream()
                .anyMatch(record -> record.getStage() != SavedCopyRecord.Stage.RETAINED
                        && record.getStage() != SavedCopyRecord.Stage.DISCARDED_TAIL);
    }

    /** Has the host delete the data, or set it aside. */
    public static void discardData(NodeRuntime runtime, PendingDiscard discard) {
        if (discard.getIsRedundant() && !hasSavedCopies(runtime)) {
            runtime.environment().dataLossHandler().handleRemoval(discard.getReason());
        } else {
            runtime.environment().dataLossHandler().accept(discard.getReason());
        }
    }

    /**
     * Returns whether the member is removed, and another has a whole copy of each of its shards. After the recovery of a lost
     * majority, after a force-start that skipped it, or at an address that is still a member's, an operator may need this disk.
     * The voters of another branch of the map have not copied this member's shards.
     */
    static boolean isDataRedundant(
            NodeRecord own, ShardMap previous, ShardMap next, ToLongFunction<Shard> getLossToken) {
        Member member = ShardRecords.findMemberById(previous, own.getMemberId());
        return member != null
                && !member.getIsAbandoned()
                && !member.getKeepsRecoveredData()
                && next.getLastMemberId() >= previous.getLastMemberId()
                && MapBranches.descendsFrom(next, previous)
                && ShardRecords.findMember(
                                next,
                                other -> other.getMemberId() == member.getMemberId()
                                        || other.getAddress().equals(member.getAddress()))
                        == null
                && IntStream.range(0, next.getShardsCount())
                        .filter(shard ->
                                ShardRecords.isKeptBy(previous.getShards(shard), own.getSite(), own.getMemberId()))
                        .allMatch(shard ->
                                ShardRecords.getSourceId(next.getShards(shard), own.getSite()) != ShardRecords.NO_MEMBER
                                        && ShardRecords.findBackfill(next.getShards(shard), own.getSite()) == null
                                        && !previous.getShards(shard).getIsRecovering()
                                        && !next.getShards(shard).getIsRecovering()
                                        && getLossToken.applyAsLong(next.getShards(shard))
                                                == getLossToken.applyAsLong(previous.getShards(shard)));
    }

    private static boolean hasJoined(NodeRecord own, Shard before, Shard after) {
        int site = own.getSite();
        int memberId = own.getMemberId();
        return (ShardRecords.getVoterId(after, site) == memberId && ShardRecords.getVoterId(before, site) != memberId)
                || (ShardRecords.getSourceId(after, site) == memberId
                        && ShardRecords.getSourceId(before, site) != memberId);
    }
}
