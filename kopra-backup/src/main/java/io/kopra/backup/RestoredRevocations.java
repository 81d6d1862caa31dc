package io.kopra.backup;

import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.RevokedKey;
import io.kopra.api.proto.ShardMap;
import java.util.List;
import java.util.function.Consumer;

/** Repeats a backup's revocations in the cluster that gets its data. A restore unrevokes no key. */
public final class RestoredRevocations {
    private RestoredRevocations() {}

    static void revokeKeys(ClusterControl control, BackupManifest manifest, Consumer<String> progressPrinter) {
        for (RevokedKey key : listMissingKeys(control.fetchCurrentMap(), manifest)) {
            progressPrinter.accept(
                    "Revoking the key %s of %s, as in the backup".formatted(key.getKeyHash(), key.getSubject()));
            control.submitChange(MembershipChange.newBuilder().setRevokeKey(key).build());
        }
    }

    /** A map that has the backup's run id descends from that of the cut, so it lacks only the keys that were unrevoked since. */
    public static List<RevokedKey> listMissingKeys(ShardMap shardMap, BackupManifest manifest) {
        if (shardMap.getBackup().getRecentCutRunIdsList().contains(manifest.getRunId())) {
            return List.of();
        }
        List<String> keyHashes = shardMap.getRevokedKeysList().stream()
                .map(RevokedKey::getKeyHash)
                .toList();
        return manifest.getRevokedKeysList().stream()
                .filter(key -> !keyHashes.contains(key.getKeyHash()))
                .toList();
    }
}
