package io.kopra.backup.repository;

import io.kopra.api.proto.BackupManifest;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps the last finished backup of each of the latest {@code dailyCount} days and {@code weeklyCount} weeks that have one.
 * Days are in UTC, and weeks start on Monday. It reads no clock, so a pause in backups deletes nothing more.
 */
public record RetentionPolicy(int dailyCount, int weeklyCount) {
    /** Both lists are in ascending order. */
    public record Selection(List<String> keptBackupIds, List<String> deletedBackupIds) {}

    /** Omits {@code omittedIds}, other clusters' backups, and those with an unreadable manifest. Keeps an unfinished backup that may be running. */
    public Selection selectBackups(Repository repository, String clusterId, Set<String> omittedIds) {
        Repository.Catalog catalog = repository.readCatalog();
        List<String> keptIds = new ArrayList<>();
        List<String> deletedIds = new ArrayList<>();
        Set<LocalDate> days = new HashSet<>();
        Set<LocalDate> weeks = new HashSet<>();
        for (String backupId : catalog.ids().reversed()) {
            BackupManifest manifest = repository.findIntactManifest(catalog, backupId);
            if (manifest == null
                    || omittedIds.contains(backupId)
                    || !manifest.getClusterId().equals(clusterId)) {
                continue;
            }
            boolean isKept = days.isEmpty();
            if (catalog.finishedIds().contains(backupId)) {
                LocalDate day = LocalDate.ofInstant(Instant.ofEpochMilli(manifest.getCreatedMillis()), ZoneOffset.UTC);
                isKept |= days.add(day) && days.size() <= dailyCount;
                isKept |= weeks.add(day.with(DayOfWeek.MONDAY)) && weeks.size() <= weeklyCount;
            }
            (isKept ? keptIds : deletedIds).add(backupId);
        }
        return new Selection(List.copyOf(keptIds.reversed()), List.copyOf(deletedIds.reversed()));
    }
}
