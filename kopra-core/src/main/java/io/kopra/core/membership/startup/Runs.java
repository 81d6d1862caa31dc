package io.kopra.core.membership.startup;

import io.kopra.api.proto.ShardMap;
import io.kopra.core.membership.ShardRecords;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.proto.PeerRecord;
import io.kopra.core.proto.Run;
import io.kopra.core.runtime.NodeRuntime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The history of a member's incarnations, and its comparison with what a peer has seen. */
public final class Runs {
    /** A peer that has missed more restarts than this can no longer detect a rollback. */
    private static final int MAX_RUNS = 64;

    private Runs() {}

    /** Returns {@code previous} with the next incarnation, which continues after WAL batch {@code lastSequence}. */
    public static NodeRecord.Builder startRun(NodeRecord previous, long lastSequence, NodeRuntime runtime) {
        List<Run> runs = previous.getRunsList();
        return previous.toBuilder()
                .setIncarnation(previous.getIncarnation() + 1)
                .clearRuns()
                .addAllRuns(runs.subList(Math.max(0, runs.size() + 1 - MAX_RUNS), runs.size()))
                .addRuns(Run.newBuilder()
                        .setIncarnation(previous.getIncarnation() + 1)
                        .setRunId(drawToken(runtime))
                        .setPreviousSequence(lastSequence));
    }

    /** Returns a random value that is never 0. */
    static long drawToken(NodeRuntime runtime) {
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

    /** Returns why the member can no longer use its data under {@code shardMap}, or null if it is still a member. */
    public static @Nullable String findRemoval(ShardMap shardMap, int memberId) {
        return ShardRecords.findMemberById(shardMap, memberId) != null
                ? null
                : "Member %d was replaced or decommissioned: shard map version %d does not contain it"
                        .formatted(memberId, shardMap.getVersion());
    }
}
