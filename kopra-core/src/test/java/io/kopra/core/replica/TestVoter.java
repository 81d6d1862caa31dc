package io.kopra.core.replica;

import com.google.common.reflect.Reflection;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.Clock;
import io.kopra.core.environment.Environment;
import io.kopra.core.environment.HeapSyncWatermark;
import io.kopra.core.environment.MemoryPool;
import io.kopra.core.environment.Network;
import io.kopra.core.environment.Storage;
import io.kopra.core.environment.StorageBatch;
import io.kopra.core.environment.Workers;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.proto.TermTable;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Member 1 of three sites with one shard. Its clock stands still, and the test decides when a batch is synced. */
public final class TestVoter {
    public static final ShardMap SHARD_MAP = ShardMaps.createShardMap(
            "test",
            IntStream.range(0, 3)
                    .mapToObj(site -> Site.newBuilder().setName("s" + site).build())
                    .toList(),
            IntStream.range(0, 3)
                    .mapToObj(site -> Member.newBuilder()
                            .setSite(site)
                            .setNodeName("n" + site)
                            .setAddress("n" + site + ":1")
                            .build())
                    .toList(),
            1);

    public final List<StorageBatch> submittedBatches = new ArrayList<>();
    private final Queue<Runnable> storageCallbacks = new ArrayDeque<>();
    public final NodeRuntime runtime = new NodeRuntime(
            new NodeSettings(
                    "n0",
                    "n0:1",
                    NodeSettings.Timing.DEFAULT,
                    NodeSettings.Capacity.computeForHeap(1 << 30),
                    NodeSettings.ReadPolicy.ADAPTIVE),
            new Environment(
                    Reflection.newProxy(Clock.class, (_, _, _) -> 1L),
                    new SplittableRandom(1),
                    Reflection.newProxy(Storage.class, (_, _, arguments) -> {
                        submittedBatches.add((StorageBatch) arguments[0]);
                        return storageCallbacks.addAll(List.of((Runnable) arguments[1], (Runnable) arguments[2]));
                    }),
                    new HeapSyncWatermark(),
                    createUnusable(Network.class),
                    createUnusable(Workers.class),
                    new MemoryPool(NodeSettings.Capacity.computeForHeap(1 << 30)),
                    _ -> {}));
    public final Topology topology = new Topology(SHARD_MAP, 1, 0, List.of(), 1);
    public final BatchWriter batches = new BatchWriter(runtime, 0, 1);
    public final ShardTerms terms = new ShardTerms(topology, batches, TermTable.getDefaultInstance());

    private static <T> T createUnusable(Class<T> type) {
        return Reflection.newProxy(type, (_, method, _) -> {
            throw new UnsupportedOperationException(method.getName());
        });
    }

    public RecoveredState createEmptyState() {
        return new RecoveredState(
                null,
                null,
                TermTable.getDefaultInstance(),
                0,
                1,
                List.of(),
                List.of(),
                new RecentRecords(16),
                Map.of(),
                Map.of(),
                Map.of(),
                InterleavedRuns.NONE);
    }

    public Replica createReplica(String groupId) {
        return new Replica(groupId, 0, 0);
    }

    /** Submits the open batch, and runs its sync and write actions. */
    public void writeBatch() {
        batches.submitBatch(0);
        while (!storageCallbacks.isEmpty()) {
            storageCallbacks.remove().run();
        }
    }
}
