package io.kopra.backup.repository;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.kopra.api.proto.ShardMap;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.storage.ObjectStore.ObjectLock;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Keeps a backup from being deleted under a restore. The command holds a {@link CutLease} whose number derives from the backup's
 * id in its high half, and from what it restores in its low half. It leaves the lease if its run is unfinished, and so may need the backup again.
 * The lease starts with the cluster's id and {@code cancel_count}, since {@code backup cancel} does not know the repository.
 *
 * <p>A delete holds a lease too, whose low half is 0. Each side writes its own lease and then looks for the other's, so they never both proceed.
 * Each also locks the backup's id marker, which in a directory covers a command that cannot write its lease, or is paused.
 */
public record RestoreLeases(Repository repository) {
    /** No repeat of the run can succeed after these. */
    private static final Set<String> FINAL_ERROR_CODES = Set.of("NOT_FOUND", "INVALID_BACKUP", "OTHER_GROUPS");

    /** Runs {@code restore} without a lease if the repository refuses one, as a read-only one does. */
    public <T> T callWithLease(
            String backupId,
            ShardMap shardMap,
            List<String> scope,
            Consumer<String> progressPrinter,
            Supplier<T> restore) {
        String label = shardMap.getClusterId() + "\n" + shardMap.getBackup().getCancelCount() + "\n";
        try (ObjectLock _ = lockBackup(backupId, /* isShared= */ true, describeDelete(backupId))) {
            return callUnderLock(backupId, label, scope, progressPrinter, restore);
        }
    }

    private <T> T callUnderLock(
            String backupId, String label, List<String> scope, Consumer<String> progressPrinter, Supplier<T> restore) {
        long leaseId = computeDeleteLeaseId(backupId) | Math.max(1, Integer.toUnsignedLong(hashText(scope.toString())));
        CutLease lease;
        try {
            lease = CutLease.acquireLease(repository, leaseId, CutLease.TIMEOUT, label);
        } catch (UncheckedIOException exception) {
            progressPrinter.accept("Warning: the repository refuses a lease, so do not delete backup %s meanwhile. %s"
                    .formatted(backupId, exception.getMessage()));
            repository.checkBackupExists(backupId);
            return restore.get();
        }
        try (lease) {
            try {
                var _ = CutLease.waitUntilStopped(
                        repository,
                        computeDeleteLeaseId(backupId),
                        CutLease.TIMEOUT,
                        progressPrinter,
                        describeDelete(backupId));
                repository.checkBackupExists(backupId);
                T result = restore.get();
                lease.deleteLease();
                return result;
            } catch (BackupException exception) {
                if (FINAL_ERROR_CODES.contains(exception.getCode())) {
                    lease.deleteLease();
                }
                throw exception;
            }
        }
    }

    /** Runs {@code deletion}, unless a restore has a lease of the backup. It is a guard for {@link BackupDeleter}. */
    public void runWithoutRestore(String backupId, Runnable deletion) {
        String refusal = "A restore of backup %s has started; wait until it ends, or stop it".formatted(backupId);
        CutLease lease = null;
        try {
            lease = CutLease.acquireLease(repository, computeDeleteLeaseId(backupId), CutLease.TIMEOUT);
        } catch (UncheckedIOException _) {
            // A full repository must allow a delete. It refuses a new restore's lease too, and that restore warns of
            // it.
        }
        try (ObjectLock _ = lockBackup(backupId, /* isShared= */ false, refusal)) {
            if (hasLease(backupId, Set.of())) {
                throw new BackupException("INVALID_REQUEST", refusal);
            }
            deletion.run();
        } finally {
            if (lease != null) {
                lease.deleteLease();
            }
        }
    }

    private ObjectLock lockBackup(String backupId, boolean isShared, String refusal) {
        ObjectLock lock = repository.store().tryLockObject(Repository.IDS + "/" + backupId, isShared);
        if (lock == null) {
            throw new BackupException("INVALID_REQUEST", refusal);
        }
        return lock;
    }

    /** Returns whether a restore of the backup is running, or has stopped unfinished. */
    boolean hasLease(String backupId, Set<Long> ignoredLeaseIds) {
        return !ignoredLeaseIds.containsAll(listLeaseIds(backupId));
    }

    /** Returns the leases of the stopped restores that began before a {@code backup cancel} in the cluster of {@code shardMap}. */
    public Set<Long> findCancelledLeaseIds(ShardMap shardMap, Consumer<String> progressPrinter) {
        return repository.listNumbers(CutLease.LEASES).stream()
                .filter(leaseId -> isCancelled(leaseId, shardMap) && hasStopped(leaseId, progressPrinter))
                .collect(Collectors.toSet());
    }

    /** Keeps each of {@code leaseIds} that a later restore has taken meanwhile. */
    public void removeCancelledLeases(Set<Long> leaseIds, ShardMap shardMap) {
        leaseIds.stream()
                .filter(leaseId -> isCancelled(leaseId, shardMap))
                .forEach(leaseId -> repository.store().deleteObject(CutLease.formatName(leaseId)));
    }

    private boolean isCancelled(long leaseId, ShardMap shardMap) {
        byte[] content = repository.store().readObject(CutLease.formatName(leaseId));
        List<String> lines =
                content == null ? List.of() : new String(content, UTF_8).lines().toList();
        Integer cancelCount = lines.size() == 3 ? Ints.tryParse(lines.get(1)) : null;
        return cancelCount != null
                && lines.getFirst().equals(shardMap.getClusterId())
                && cancelCount < shardMap.getBackup().getCancelCount();
    }

    private boolean hasStopped(long leaseId, Consumer<String> progressPrinter) {
        try {
            return CutLease.waitUntilStopped(repository, leaseId, CutLease.TIMEOUT, progressPrinter);
        } catch (BackupException _) {
            return false;
        }
    }

    /** Removes the leases of the restores that have stopped. Throws {@link BackupException} if one is running. */
    public void removeStoppedLeases(String backupId, Consumer<String> progressPrinter) {
        String refusal = "A restore is reading backup %s; wait until it ends, or stop it".formatted(backupId);
        List<Long> leaseIds = listLeaseIds(backupId);
        for (long leaseId : leaseIds) {
            var _ = CutLease.waitUntilStopped(repository, leaseId, CutLease.TIMEOUT, progressPrinter, refusal);
        }
        leaseIds.forEach(leaseId -> repository.store().deleteObject(CutLease.formatName(leaseId)));
    }

    private List<Long> listLeaseIds(String backupId) {
        return repository.listNumbers(CutLease.LEASES).stream()
                .filter(leaseId -> (int) (leaseId >> Integer.SIZE) == hashText(backupId)
                        && leaseId != computeDeleteLeaseId(backupId))
                .toList();
    }

    private static String describeDelete(String backupId) {
        return "Backup %s is being deleted".formatted(backupId);
    }

    private static long computeDeleteLeaseId(String backupId) {
        return (long) hashText(backupId) << Integer.SIZE;
    }

    private static int hashText(String text) {
        return Hashing.sha256().hashString(text, UTF_8).asInt();
    }
}
