package io.kopra.backup.repository;

import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.ShardMap;
import java.util.Set;
import java.util.TreeSet;

/** Distinguishes a cluster's backups from those of its disk copies and lost histories, which have the same cluster id. */
public final class BackupLineage {
    private BackupLineage() {}

    /** Returns the backups whose run id is in {@code recent_cut_run_ids}, and their {@code ancestor_backup_ids}. */
    public static Set<String> listOwnIds(Repository repository, Repository.Catalog catalog, ShardMap shardMap) {
        Set<String> ownIds = new TreeSet<>();
        for (String backupId : catalog.ids().reversed()) {
            BackupManifest manifest =
                    ownIds.contains(backupId) ? null : repository.findIntactManifest(catalog, backupId);
            if (manifest != null
                    && shardMap.getBackup().getRecentCutRunIdsList().contains(manifest.getRunId())) {
                ownIds.add(backupId);
                ownIds.addAll(manifest.getAncestorBackupIdsList());
            }
        }
        ownIds.retainAll(catalog.ids());
        return ownIds;
    }
}
