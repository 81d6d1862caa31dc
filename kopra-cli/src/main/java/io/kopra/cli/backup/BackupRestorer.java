package io.kopra.cli.backup;

import io.kopra.api.Positions;
import io.kopra.api.RequestValidator;
import io.kopra.api.proto.ImportRows;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.admin.MembershipAdmin;
import io.kopra.cli.framework.CommandException;
import io.kopra.client.KopraClient;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.BackupChunk;
import io.kopra.core.transaction.Authorities;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Restores a verified backup into a running cluster. Repeating a call with the same {@code runId} resumes it. */
public final class BackupRestorer {
    /** The message count is that of the (message, receiver) pairs that were queued again. */
    public record ClusterResult(long groupCount, boolean isOtherCluster, long resentMessageCount) {}

    private final BackupFile backup;
    private final ChunkRestorer chunkRestorer;

    public BackupRestorer(BackupFile backup, KopraClient client, Duration timeout, long runId) {
        this.backup = backup;
        this.chunkRestorer =
                new ChunkRestorer(client, timeout, backup.getHeader().getBackupId(), runId);
    }

    /** Replaces the user rows of {@code targetGroupId}, and returns the position from which they are visible. */
    public long restoreGroup(String groupId, String targetGroupId, ShardMap shardMap) throws IOException {
        RequestValidator.validateGroupId(targetGroupId);
        Authorities.checkAccess(Authority.getDefaultInstance(), targetGroupId);
        AtomicLong position = new AtomicLong();
        try (GroupTasks tasks = new GroupTasks()) {
            backup.visitChunks("Restoring", chunk -> {
                if (chunk.getGroupId().equals(groupId)) {
                    RestoreChunk.Builder request = RestoreChunk.newBuilder();
                    if (isOtherCluster(shardMap)) {
                        request.setMinPosition(
                                Positions.chooseRestorePosition(System.currentTimeMillis(), chunk.getPosition()));
                    }
                    submitTask(
                            tasks, chunk, () -> position.set(chunkRestorer.restoreRows(targetGroupId, chunk, request)));
                }
            });
            tasks.awaitTasks();
        }
        if (position.get() == 0) {
            throw new CommandException("NOT_FOUND", "The backup has no group " + groupId);
        }
        return position.get();
    }

    /** The cluster that made the backup has kept its own placements and queues, so it receives only user rows and ids. */
    public ClusterResult restoreCluster(ShardMap shardMap, MembershipAdmin membership)
            throws IOException, InterruptedException {
        boolean isOtherCluster = isOtherCluster(shardMap);
        PendingMessages messages = new PendingMessages();
        if (isOtherCluster) {
            AtomicLong highestPosition = new AtomicLong();
            backup.visitChunks("Scanning", chunk -> {
                messages.collectDeliveries(chunk);
                highestPosition.accumulateAndGet(chunk.getPosition(), Math::max);
            });
            long minPosition = Positions.chooseRestorePosition(System.currentTimeMillis(), highestPosition.get());
            membership.submitChange(
                    membership.fetchView(), MembershipChange.newBuilder().setMinPosition(minPosition));
        }
        try (GroupTasks tasks = new GroupTasks()) {
            backup.visitChunks("Restoring", chunk -> {
                messages.collectMarks(chunk);
                submitTask(tasks, chunk, () -> {
                    if (isOtherCluster && chunk.hasPlacement()) {
                        chunkRestorer.restorePlacement(chunk, shardMap);
                    }
                    chunkRestorer.restoreRows(
                            chunk.getGroupId(), chunk, RestoreChunk.newBuilder().setIsClusterRestore(true));
                });
            });
            // A message that arrived before its receiver was restored would lose its effect.
            tasks.awaitTasks();
            if (isOtherCluster) {
                backup.visitChunks("Messages", chunk -> {
                    List<ImportRows> imports = messages.createImports(chunk);
                    if (!imports.isEmpty()) {
                        submitTask(tasks, chunk, () -> chunkRestorer.importRows(chunk, imports));
                    }
                });
                tasks.awaitTasks();
            }
        }
        return new ClusterResult(backup.getSummary().groupCount(), isOtherCluster, messages.countPendingDeliveries());
    }

    private boolean isOtherCluster(ShardMap shardMap) {
        return !shardMap.getClusterId().equals(backup.getHeader().getClusterId());
    }

    private static void submitTask(GroupTasks tasks, BackupChunk chunk, Runnable task) {
        tasks.submitTask(chunk.getGroupId(), chunk.getSerializedSize(), task);
    }
}
