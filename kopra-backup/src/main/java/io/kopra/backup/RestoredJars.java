package io.kopra.backup;

import com.google.protobuf.ByteString;
import io.kopra.api.Mutations;
import io.kopra.api.Shards;
import io.kopra.api.proto.BackupManifest;
import io.kopra.api.proto.Writes;
import io.kopra.client.KopraClient;
import java.time.Duration;

/**
 * A restore adds the jars of the backup's version, and leaves the others as they are. The shard map keeps its later versions, whose
 * jars may be incomplete or deleted in the backup.
 */
final class RestoredJars {
    private RestoredJars() {}

    static boolean isSkippedGroup(BackupManifest manifest, String groupId) {
        return groupId.startsWith(Shards.JAR_GROUP_PREFIX)
                && !manifest.getProcedures()
                        .getJarHashesList()
                        .contains(groupId.substring(Shards.JAR_GROUP_PREFIX.length()));
    }

    /** Lets an activation delete the restored jars once no version has them. */
    static void addJarsToIndex(BackupManifest manifest, KopraClient client, Duration timeout) {
        Writes.Builder writes = Writes.newBuilder();
        for (String jarHash : manifest.getProcedures().getJarHashesList()) {
            writes.addMutations(Mutations.createPut(ByteString.copyFromUtf8(jarHash), ByteString.EMPTY));
        }
        if (writes.getMutationsCount() > 0) {
            client.commitWrites(Shards.JAR_INDEX_GROUP_ID, writes.build(), timeout)
                    .requireCommitted();
        }
    }
}
