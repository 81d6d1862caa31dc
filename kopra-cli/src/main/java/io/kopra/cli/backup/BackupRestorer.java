package io.kopra.cli.backup;

import io.kopra.api.RequestValidator;
import io.kopra.api.proto.ImportRows;
import io.kopra.api.proto.ShardMap;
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
    public long restoreGroup(String groupId, String targetGroupId) throws IOException {
        RequestValidator.validateGroupId(targetGroupId);
        Authorities.checkAccess(Authority.getDefaultInstance(), targetGroupId);
        AtomicLong position = new AtomicLong();
        try (GroupTasks tasks = new GroupTasks()) {
            backup.visitChunks("Restoring", chunk -> {
                if (chunk.getGroupId().equals(groupId)) {
                    submitTask(tasks, chunk, () -> position.set(chunkRestorer.restoreRows(targetGroupId, chunk)));
                }
            });
            tasks.awaitTasks();
        }
        if (position.get() == 0) {
            throw new CommandException("NOT_FOUND", "The backup has no group " + groupId);
        }
        return position.get();
    }

    /** The cluster that made the backup has kept its own placements, queues and ids, so it receives only user rows. */
    public ClusterResult restoreCluster(ShardMap shardMap) throws IOException {
        boolean isOtherCluster =
                !shardMap.getClusterId().equals(backup.getHeader().getClusterId());
        PendingMessages messages = new PendingMessages();
        if (isOtherCluster) {
            backup.visitChunks("Scanning", messages::collectDeliveries);
        }
        try (GroupTasks tasks = new GroupTasks()) {
            backup.visitChunks("Restoring", chunk -> {
                messages.collectMarks(chunk);
                submitTask(tasks, chunk, () -> {
                    if (isOtherCluster && chunk.hasPlacement()) {
                        chunkRestorer.restorePlacement(chunk, shardMap);
                    }
                    chunkRestorer.restoreRows(chunk.getGroupId(), chunk);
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

    private static void submitTask(GroupTasks tasks, BackupChunk chunk, Runnable task) {
        tasks.submitTask(chunk.getGroupId(), chunk.getSerializedSize(), task);
    }
}
