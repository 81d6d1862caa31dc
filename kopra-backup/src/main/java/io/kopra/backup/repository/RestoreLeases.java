package io.kopra.backup.repository;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.kopra.backup.storage.BackupException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps a backup from being deleted under a restore. The command holds a {@link CutLease} whose number derives from the backup's
 * id in its high half, and from what it restores in its low half. It leaves the lease if its run is unfinished, and so may need the backup again.
 */
public record RestoreLeases(Repository repository) {
    /** No repeat of the run can succeed after these. */
    private static final Set<String> FINAL_ERROR_CODES = Set.of("NOT_FOUND", "INVALID_BACKUP", "OTHER_GROUPS");

    /** Runs {@code restore} without a lease if the repository refuses one, as a read-only one does. */
    public <T> T callWithLease(
            String backupId, List<String> scope, Consumer<String> progressPrinter, Supplier<T> restore) {
        long leaseId = (long) hashText(backupId) << Integer.SIZE | Integer.toUnsignedLong(hashText(scope.toString()));
        CutLease lease;
        try {
            lease = CutLease.acquireLease(repository, leaseId, CutLease.TIMEOUT);
        } catch (UncheckedIOException exception) {
            progressPrinter.accept("Warning: the repository refuses a lease, so do not delete backup %s meanwhile. %s"
                    .formatted(backupId, exception.getMessage()));
            return restore.get();
        }
        try (lease) {
            try {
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

    /** Returns whether a restore of the backup is running, or has stopped unfinished. */
    boolean hasLease(String backupId) {
        return !listLeaseIds(backupId).isEmpty();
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
                .filter(leaseId -> (int) (leaseId >> Integer.SIZE) == hashText(backupId))
                .toList();
    }

    private static int hashText(String text) {
        return Hashing.sha256().hashString(text, UTF_8).asInt();
    }
}
