package io.kopra.cli.backup;

import io.kopra.api.KopraException;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ImportRows;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.SetPlacement;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.client.CommitOutcome;
import io.kopra.client.KopraClient;
import io.kopra.core.proto.BackupChunk;
import io.kopra.core.proto.GroupState;
import io.kopra.core.transaction.RowSpace;
import io.kopra.core.transaction.StoredMessages;
import java.time.Duration;
import java.util.List;

/**
 * Commits the chunks of a backup. Every commit has a named transaction id, so that repeating it has no effect: the ids
 * of rows depend on the run, and those of messages only on the backup. Thread-safe.
 */
record ChunkRestorer(KopraClient client, Duration timeout, long backupId, long runId) {
    /** Returns the position of the commit. {@code request} has the fields that do not come from the chunk. */
    long restoreRows(String targetGroupId, BackupChunk chunk, RestoreChunk.Builder request) {
        GroupState state = StoredMessages.parseMessage(GroupState.parser(), chunk.getStoredState());
        if (chunk.hasStoredState()) {
            request.setStoredState(chunk.getStoredState());
        }
        chunk.getInternalRowsList().stream()
                .filter(row -> RowSpace.isTransactionKey(row.getKey(), state))
                .forEach(request::addTransactionRows);
        request.setRestoreId(runId)
                .setChunkIndex(chunk.getChunkIndex())
                .addAllRows(chunk.getUserRowsList())
                .setIsLast(chunk.getIsLast())
                .setIsDeleted(chunk.getIsDeleted());
        String name = "rows/%x/%x/%d".formatted(backupId, runId, chunk.getChunkIndex());
        return executeCommit(targetGroupId, name, CommitRequest.newBuilder().setRestoreChunk(request))
                .position();
    }

    /** Does nothing if the cluster lacks one of the group's sites, or stores no rows there. */
    void restorePlacement(BackupChunk chunk, ShardMap shardMap) {
        SetPlacement placement = chunk.getPlacement();
        List<String> storageSites = shardMap.getSitesList().stream()
                .filter(site -> !site.getIsWitnessOnly())
                .map(Site::getName)
                .toList();
        if (placement.getFullSitesCount() > shardMap.getSitesCount() / 2
                && storageSites.containsAll(placement.getFullSitesList())) {
            executeCommit(
                    chunk.getGroupId(),
                    "placement/%x".formatted(backupId),
                    CommitRequest.newBuilder().setSetPlacement(placement));
        }
    }

    void importRows(BackupChunk chunk, List<ImportRows> imports) {
        for (int index = 0; index < imports.size(); index++) {
            String name = "messages/%x/%d/%d".formatted(backupId, chunk.getChunkIndex(), index);
            executeCommit(chunk.getGroupId(), name, CommitRequest.newBuilder().setImportRows(imports.get(index)));
        }
    }

    private CommitOutcome.Committed executeCommit(String groupId, String name, CommitRequest.Builder commit) {
        commit.setTransactionId(TransactionId.fromName("kopra/restore/" + name).bytes());
        try {
            return client.executeCommit(groupId, commit.build(), timeout).requireCommitted();
        } catch (KopraException exception) {
            throw new KopraException(
                    exception.getCode(),
                    "Group " + groupId + ": " + exception.getError().getMessage());
        }
    }
}
