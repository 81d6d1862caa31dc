package io.kopra.backup.repository;

import io.kopra.backup.storage.BackupException;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Chooses the backup of a command that has no {@code --backup}. Several clusters may share the repository. */
public record LatestBackups(Repository repository) {
    /** Returns the latest finished backup of {@code clusterId}. Throws if a damaged manifest may be that of a later one. */
    public Backup openClusterBackup(String clusterId) {
        Repository.Catalog catalog = repository.readCatalog();
        for (String backupId : catalog.finishedIds().reversed()) {
            String sourceClusterId = repository.findClusterId(backupId);
            if (sourceClusterId == null || sourceClusterId.equals(clusterId)) {
                Backup backup = repository.openBackup(backupId);
                if (backup.getManifest().getClusterId().equals(clusterId)) {
                    return backup;
                }
            }
        }
        String message = "%s has no finished backup of cluster %s".formatted(repository.store(), clusterId);
        throw new BackupException(
                "NOT_FOUND",
                catalog.finishedIds().isEmpty()
                        ? message
                        : message + ". To use another cluster's backup, pass --backup ID. "
                                + formatLatestIds(readLatestIds(catalog)));
    }

    /** Returns the latest finished backup. Throws if the repository has backups, finished or not, of several clusters. */
    Backup openOnlyClusterBackup() {
        Repository.Catalog catalog = repository.readCatalog();
        if (catalog.finishedIds().isEmpty()) {
            throw new BackupException("NOT_FOUND", repository.store() + " has no finished backup");
        }
        Map<String, String> latestIds = readLatestIds(catalog);
        if (latestIds.size() > 1) {
            throw new BackupException(
                    "INVALID_REQUEST",
                    "%s has backups of %d clusters, so pass --backup ID. %s"
                            .formatted(repository.store(), latestIds.size(), formatLatestIds(latestIds)));
        }
        return repository.openBackup(catalog.finishedIds().getLast());
    }

    /** Returns the id of the latest finished backup, or "none", by cluster id. */
    private Map<String, String> readLatestIds(Repository.Catalog catalog) {
        Map<String, String> latestIds = new TreeMap<>();
        for (String backupId : catalog.ids()) {
            String clusterId = repository.findClusterId(backupId);
            if (clusterId != null && catalog.finishedIds().contains(backupId)) {
                latestIds.put(clusterId, backupId);
            } else if (clusterId != null) {
                latestIds.putIfAbsent(clusterId, "none");
            }
        }
        return latestIds;
    }

    private static String formatLatestIds(Map<String, String> latestIds) {
        return latestIds.entrySet().stream()
                .map(latest -> latest.getValue() + " of cluster " + latest.getKey())
                .collect(Collectors.joining(", ", "Latest finished backups: ", ""));
    }
}
