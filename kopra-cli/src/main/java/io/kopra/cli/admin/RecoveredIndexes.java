package io.kopra.cli.admin;

import io.kopra.api.KopraException;
import io.kopra.api.Shards;
import io.kopra.api.proto.ShardMap;
import io.kopra.backup.ClusterControl;
import io.kopra.backup.RestoredIndexes;
import io.kopra.client.KopraClient;
import io.kopra.core.membership.ShardMaps;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Rebuilds the global indexes whose rows or entries are in a recovered shard. */
public final class RecoveredIndexes {
    private RecoveredIndexes() {}

    /** {@code before} is the map from before the recovery. A failure is only printed, since the recovery itself has succeeded. */
    public static void rebuildIndexes(
            ClusterControl control, KopraClient client, ShardMap before, Consumer<String> progressPrinter) {
        ShardMap after = control.getShardMap();
        if (!ShardMaps.isConverged(after)) {
            progressPrinter.accept("If you use global indexes, rebuild them when the recovery has finished");
            return;
        }
        Set<Integer> shards = IntStream.range(0, after.getShardsCount())
                .filter(shard -> before.getShards(shard).getIsRecovering()
                        || before.getShards(shard).getResetToken()
                                != after.getShards(shard).getResetToken())
                .boxed()
                .collect(Collectors.toSet());
        if (shards.isEmpty()) {
            return;
        }
        Predicate<String> isRecovered =
                groupId -> shards.contains(Shards.computeShard(groupId, after.getShardsCount()));
        try {
            List<String> skippedNames = new RestoredIndexes(control, client, progressPrinter)
                    .rebuildIndexes(
                            _ -> true,
                            (groupId, index) -> isRecovered.test(groupId)
                                    || index.streamGroupIds().anyMatch(isRecovered));
            if (!skippedNames.isEmpty()) {
                progressPrinter.accept("Rows can be missing from these global indexes until their build job has run: "
                        + String.join(", ", skippedNames));
            }
        } catch (KopraException exception) {
            progressPrinter.accept(
                    "If you use global indexes, rebuild them, since this command could not: " + exception.getMessage());
        }
    }
}
