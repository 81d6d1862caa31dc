package io.kopra.server.procedure;

import io.kopra.api.ProcedureVersions;
import io.kopra.api.Shards;
import io.kopra.api.proto.ShardMap;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.logging.Logger;

/** Stores an active jar again from this node's copy after its shard has lost commits, since other nodes fetch it from its group. */
final class JarRepair {
    private static final Logger LOGGER = Logger.getLogger(JarRepair.class.getName());

    interface JarRestorer {
        /** Makes the cluster have jar {@code jarHash} of the version with {@code jarHashes}, if this node has it. */
        void restoreJar(List<String> jarHashes, String jarHash) throws IOException;
    }

    private final Supplier<ShardMap> shardMapReader;
    private final JarRestorer restorer;

    /** By jar hash, the reset token that its shard had at the last check. */
    private final Map<String, Long> checkedResetTokens = new HashMap<>();

    JarRepair(Supplier<ShardMap> shardMapReader, JarRestorer restorer) {
        this.shardMapReader = shardMapReader;
        this.restorer = restorer;
    }

    /** Checks each active jar once for each loss. One thread calls this periodically. */
    void runStep() {
        ShardMap shardMap = shardMapReader.get();
        List<String> jarHashes =
                ProcedureVersions.getActiveVersion(shardMap.getProcedures()).getJarHashesList();
        checkedResetTokens.keySet().retainAll(jarHashes);
        for (String jarHash : jarHashes) {
            long resetToken = shardMap.getShards(
                            Shards.computeShard(JarStore.getGroupId(jarHash), shardMap.getShardsCount()))
                    .getResetToken();
            try {
                if (resetToken != checkedResetTokens.getOrDefault(jarHash, 0L)) {
                    restorer.restoreJar(jarHashes, jarHash);
                    checkedResetTokens.put(jarHash, resetToken);
                }
            } catch (IOException | RuntimeException e) {
                // The shard may still be recovering, and the next step repeats the check.
                LOGGER.fine("Cannot check a stored jar: jarHash=%s, cause=%s".formatted(jarHash, e));
            }
        }
    }
}
