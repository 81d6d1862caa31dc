package io.kopra.backup.repository;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.kopra.backup.storage.BackupException;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps a backup from being deleted under a restore. The command holds a {@link CutLease} whose number derives from the backup's
 * id. It leaves the lease if its run is unfinished, and so may need the backup again.
 */
public record RestoreLeases(Repository repository) {
    /** No repeat of the run can succeed after these. */
    private static final Set<String> FINAL_ERROR_CODES = Set.of("NOT_FOUND", "INVALID_BACKUP", "OTHER_GROUPS");

    /** Runs {@code restore} without a lease if the repository refuses one, as a read-only one does. */
    public <T> T callWithLease(String backupId, Consumer<String> progressPrinter, Supplier<T> restore) {
        CutLease lease;
        try {
            lease = CutLease.acquireLease(repository, computeLeaseId(backupId), CutLease.TIMEOUT);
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
        return repository.store().readObject(CutLease.formatName(computeLeaseId(backupId))) != null;
    }

    /** Removes the lease of a restore that has stopped. Throws {@link BackupException} if the restore is running. */
    public void removeStoppedLease(String backupId, Consumer<String> progressPrinter) {
        long leaseId = computeLeaseId(backupId);
        String refusal = "A restore is reading backup %s; wait until it ends, or stop it".formatted(backupId);
        if (CutLease.waitUntilStopped(repository, leaseId, CutLease.TIMEOUT, progressPrinter, refusal)) {
            repository.store().deleteObject(CutLease.formatName(leaseId));
        }
    }

    private static long computeLeaseId(String backupId) {
        return Hashing.sha256().hashString(backupId, UTF_8).asLong();
    }
}
