package io.kopra.backup.repository;

import com.google.common.collect.Sets;
import io.kopra.api.proto.BackupManifest;
import io.kopra.backup.storage.BackupException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps the last finished backup of each of the latest {@code dailyCount} days and {@code weeklyCount} weeks that have one.
 * Days are in UTC, and weeks start on Monday. It reads no clock, so a pause in backups deletes nothing more.
 */
public record RetentionPolicy(int dailyCount, int weeklyCount) {
    /** The lists are in ascending order. {@code unknownBackupIds} have the cluster's id, but may be of a disk copy. */
    public record Selection(List<String> keptBackupIds, List<String> deletedBackupIds, List<String> unknownBackupIds) {
        /** Throws if a kept backup is damaged, since a deleted one may then be the only intact backup of its period. */
        public void checkKeptBackups(Repository repository) {
            if (deletedBackupIds.isEmpty()) {
                return;
            }
            Set<String> finishedIds = repository.readCatalog().finishedIds();
            Set<Long> markedPackIds = repository.listMarkedPackIds();
            PackListing packs = new PackListing(repository.store());
            Deque<String> unprotectedIds = deletedBackupIds.stream()
                    .filter(finishedIds::contains)
                    .collect(Collectors.toCollection(ArrayDeque::new));
            for (String backupId : keptBackupIds) {
                if (finishedIds.contains(backupId)) {
                    List<String> replacedIds = new ArrayList<>();
                    while (!unprotectedIds.isEmpty() && unprotectedIds.element().compareTo(backupId) < 0) {
                        replacedIds.add(unprotectedIds.remove());
                    }
                    try {
                        Backup backup = repository.openBackup(backupId);
                        // A marker may record only a read error, or the operator may have put back a good copy.
                        backup.recheckMarkedPacks(markedPackIds);
                        backup.checkIndexesAndPacks(packs, markedPackIds);
                        if (!replacedIds.isEmpty()) {
                            // Damage in a pack that each replaced backup shares makes none of them the last intact one.
                            backup.checkPacksExcept(findSharedPackIds(repository, replacedIds));
                        }
                    } catch (BackupException exception) {
                        throw new BackupException(
                                exception.getCode(),
                                "Deleted nothing, because backup %s would be kept; repair or delete it. %s"
                                        .formatted(backupId, exception.getMessage()));
                    }
                }
            }
        }

        /** Returns the packs that each of the backups uses. One whose indexes are unreadable shares none. */
        private static Set<Long> findSharedPackIds(Repository repository, List<String> backupIds) {
            return backupIds.stream()
                    .map(backupId -> Objects.requireNonNullElse(
                            BackupException.findReadable(
                                    () -> repository.openBackup(backupId).listPackIds()),
                            Set.<Long>of()))
                    .reduce((first, second) -> Set.copyOf(Sets.intersection(first, second)))
                    .orElseThrow();
        }
    }

    /** Omits other clusters' backups, and those with an unreadable manifest. Keeps an unfinished backup that may be running, and one that a restore may need. */
    public Selection selectBackups(
            Repository repository, String clusterId, Set<String> ownIds, Set<Long> ignoredLeaseIds) {
        Repository.Catalog catalog = repository.readCatalog();
        List<String> keptIds = new ArrayList<>();
        List<String> deletedIds = new ArrayList<>();
        List<String> unknownIds = new ArrayList<>();
        Set<LocalDate> days = new HashSet<>();
        Set<LocalDate> weeks = new HashSet<>();
        for (String backupId : catalog.ids().reversed()) {
            BackupManifest manifest = repository.findIntactManifest(catalog, backupId);
            if (manifest == null || !manifest.getClusterId().equals(clusterId)) {

                continue;
            }
            if (!ownIds.contains(backupId)) {
                unknownIds.add(backupId);
                continue;
            }
            boolean isKept = days.isEmpty();
            if (catalog.finishedIds().contains(backupId)) {
                LocalDate day = LocalDate.ofInstant(Instant.ofEpochMilli(manifest.getCreatedMillis()), ZoneOffset.UTC);
                isKept |= days.add(day) && days.size() <= dailyCount;
                isKept |= weeks.add(day.with(DayOfWeek.MONDAY)) && weeks.size() <= weeklyCount;
            }
            (isKept || new RestoreLeases(repository).hasLease(backupId, ignoredLeaseIds) ? keptIds : deletedIds)
                    .add(backupId);
        }
        return new Selection(
                List.copyOf(keptIds.reversed()),
                List.copyOf(deletedIds.reversed()),
                List.copyOf(unknownIds.reversed()));
    }
}
