package io.kopra.backup;

import com.google.common.hash.Hashing;
import io.kopra.backup.repository.Backup;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.storage.BackupException;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The high half of a restore's run id is random, and the low half a hash of that and the id of the run's backup. */
public final class RestoreRunIds {
    private RestoreRunIds() {}

    public static long generateRunId(Backup backup) {
        return encodeRunId(new SecureRandom().nextInt(), backup.getManifest().getBackupId());
    }

    /** Opens the backup of {@code runId}, which must be {@code backupId} if that is given. */
    public static Backup openRunBackup(Repository repository, long runId, @Nullable String backupId) {
        List<String> matchingIds = repository.readCatalog().finishedIds().stream()
                .filter(id -> backupId == null || id.equals(backupId))
                .filter(id -> encodeRunId((int) (runId >>> Integer.SIZE), id) == runId)
                .toList();
        if (matchingIds.size() != 1) {
            throw new BackupException(
                    "NOT_FOUND",
                    "Run %016x did not restore %s of %s. Nothing was changed; omit --resume to start a new restore"
                            .formatted(
                                    runId, backupId == null ? "a backup" : "backup " + backupId, repository.store()));
        }
        return repository.openBackup(matchingIds.getFirst());
    }

    private static long encodeRunId(int nonce, String backupId) {
        int hash = Hashing.sha256()
                .newHasher()
                .putInt(nonce)
                .putUnencodedChars(backupId)
                .hash()
                .asInt();
        return (long) nonce << Integer.SIZE | Integer.toUnsignedLong(hash);
    }
}
