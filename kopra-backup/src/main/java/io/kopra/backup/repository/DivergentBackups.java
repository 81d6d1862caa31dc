package io.kopra.backup.repository;

import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.ShardMap;
import java.util.HashSet;
import java.util.Set;

/** Finds the backups of a disk copy of a cluster, or of a history that it has lost. Both have the cluster's id. */
public final class DivergentBackups {
    private DivergentBackups() {}

    /** Returns the backups whose run id is not in {@code recent_cut_run_ids}, although that of an earlier backup is. */
    public static Set<String> listBackupIds(Repository repository, ShardMap shardMap) {
        Repository.Catalog catalog = repository.readCatalog();
        Set<String> divergentIds = new HashSet<>();
        boolean followsRecentCut = false;
        for (String backupId : catalog.ids()) {
            BackupManifest manifest = repository.findIntactManifest(catalog, backupId);
            if (manifest == null || !manifest.getClusterId().equals(shardMap.getClusterId())) {
                continue;
            }
            if (shardMap.getBackup().getRecentCutRunIdsList().contains(manifest.getRunId())) {
                followsRecentCut = true;
            } else if (followsRecentCut) {
                divergentIds.add(backupId);
            }
        }
        return divergentIds;
    }
}
