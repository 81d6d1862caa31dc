package io.kopra.backup;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.kopra.backup.repository.Backup;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.storage.BackupException;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The high half of a restore's run id is random, and the low half a hash of that, the id of the run's backup, and its
 * {@code scope}: the arguments that name its source and target groups.
 */
public final class RestoreRunIds {
    private RestoreRunIds() {}

    public static long generateRunId(Backup backup, List<String> scope) {
        return encodeRunId(new SecureRandom().nextInt(), backup.getManifest().getBackupId(), scope);
    }

    /** Opens the backup of {@code runId}, which must be {@code backupId} if that is given. Refuses another {@code scope}. */
    public static Backup openRunBackup(
            Repository repository, long runId, @Nullable String backupId, List<String> scope) {
        List<String> matchingIds = repository.readCatalog().finishedIds().stream()
                .filter(id -> backupId == null || id.equals(backupId))
                .filter(id -> encodeRunId((int) (runId >>> Integer.SIZE), id, scope) == runId)
                .toList();
        if (matchingIds.size() != 1) {
            throw new BackupException(
                    "NOT_FOUND",
                    ("Run %016x did not restore %s of %s with %s. Nothing was changed; repeat the options of that run,"
                                    + " or omit --resume to start a new restore")
                            .formatted(
                                    runId,
                                    backupId == null ? "a backup" : "backup " + backupId,
                                    repository.store(),
                                    String.join(" ", scope)));
        }
        return repository.openBackup(matchingIds.getFirst());
    }

    private static long encodeRunId(int nonce, String backupId, List<String> scope) {
        Hasher hasher = Hashing.sha256().newHasher().putInt(nonce).putUnencodedChars(backupId);
        scope.forEach(argument -> hasher.putInt(argument.length()).putUnencodedChars(argument));
        int hash = hasher.hash().asInt();
        return (long) nonce << Integer.SIZE | Integer.toUnsignedLong(hash);
    }
}
