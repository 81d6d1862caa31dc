package io.kopra.core.membership;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.core.cluster.Topology;
import io.kopra.core.fork.SavedCopies;
import io.kopra.core.membership.copy.ShardCleaner;
import io.kopra.core.membership.startup.Runs;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.MemberReport;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.runtime.NodeRuntime;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Erases the files of a leaving member before the map removes it. The member may stop before it learns of its removal, and
 * {@code erase-deleted} then does not reach its disk.
 */
final class RemovalPreparation {
    private static final class Erasure {
        /** Null until the deletions of the shards are written. */
        @Nullable
        Future<?> result;
    }

    private final NodeRuntime runtime;
    private final Topology topology;
    private final BatchWriter batches;
    private final ShardCleaner cleaner;
    private final SavedCopies copies;
    private final Runnable releasePins;
    private @Nullable Erasure erasure;

    RemovalPreparation(
            NodeRuntime runtime,
            Topology topology,
            BatchWriter batches,
            ShardCleaner cleaner,
            SavedCopies copies,
            Runnable releasePins) {
        this.runtime = runtime;
        this.topology = topology;
        this.batches = batches;
        this.cleaner = cleaner;
        this.copies = copies;
        this.releasePins = releasePins;
    }

    /** Starts the next step, and records the state in {@code report}. Reads the disk only in the last step of a removal. */
    void advancePreparation(MemberReport.Builder report) {
        Member member = ShardRecords.findMemberById(topology.getShardMap(), topology.getMemberId());
        if (member == null
                || member.getState() != MemberState.LEAVING
                || cleaner.hasUncheckedShards()
                || !runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)) {
            erasure = null;
        } else if (member.getIsAbandoned()
                || member.getKeepsRecoveredData()
                || runtime.environment().storage().hasSetAsideData()
                || Runs.hasSavedCopies(runtime)) {
            erasure = null;
            report.setIsReadyForRemoval(true).setKeepsDataAfterRemoval(true);
        } else if (copies.hasUnreportedCopies() || cleaner.hasReleasedShards()) {
            erasure = null;
            copies.handOverUnreportedCopies();
        } else if (erasure == null) {
            Erasure started = new Erasure();
            erasure = started;
            // A pin's snapshot keeps the rows, and the removal ends the pin anyway.
            releasePins.run();
            batches.runAfterWrite(
                    () -> started.result = runtime.environment().storage().eraseDeletedData());
        } else if (erasure.result != null && erasure.result.isDone()) {
            report.setIsReadyForRemoval(true).setKeepsDataAfterRemoval(erasure.result.state() != Future.State.SUCCESS);
        }
    }
}
