package io.kopra.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.Clock;
import io.kopra.core.environment.Environment;
import io.kopra.core.environment.GroupRows;
import io.kopra.core.environment.HeapSyncWatermark;
import io.kopra.core.environment.MemoryPool;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.environment.Storage;
import io.kopra.core.environment.StorageBatch;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.environment.ThreadClock;
import io.kopra.core.environment.Workers;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class TailLoaderTest implements Clock, Workers, Storage, StoreSnapshot {
    private static final ByteString STORED_ENTRY = Entry.newBuilder()
            .setEffects(ByteString.copyFrom(new byte[16_000_000]))
            .build()
            .toByteString();

    private final ArrayDeque<Runnable> jobs = new ArrayDeque<>();
    private final List<Replica> loadedReplicas = new ArrayList<>();
    private final NodeSettings.Capacity capacity = NodeSettings.Capacity.computeForHeap(345 << 20);
    private final NodeRuntime runtime = new NodeRuntime(
            new NodeSettings("a1", "a1:1", NodeSettings.Timing.DEFAULT, capacity, NodeSettings.ReadPolicy.ADAPTIVE),
            new Environment(
                    this,
                    new Random(1),
                    this,
                    new HeapSyncWatermark(),
                    (_, _, _) -> {},
                    this,
                    new MemoryPool(capacity),
                    _ -> {}));
    private final HeapTails tails = new HeapTails(1, 1, runtime.environment().memory());
    private long nowNanos = 1;

    @Test
    void loadsTailsUpToTheBudgetAndThenOneInEachSettleInterval() {
        TailLoader loader = new TailLoader(runtime, tails, () -> true);
        for (int index = 0; index < 100; index++) {
            startLoad(loader, "g" + index);
        }
        assertThat(jobs).hasSize(1);
        advanceTime(0);
        assertThat(loadedReplicas).hasSize(3);
        assertThat(tails.needsEviction()).isTrue();

        advanceTime(runtime.intervals().getAcceptTimeoutNanos());
        assertThat(loadedReplicas).hasSize(4);

        loadedReplicas.forEach(tails::removeReplica);
        advanceTime(runtime.intervals().getLingerNanos());
        assertThat(loadedReplicas).hasSize(7);
    }

    @Test
    void loadsTheSystemGroupsTailBeforeTheQueuedTails() {
        TailLoader loader = new TailLoader(runtime, tails, () -> true);
        for (int index = 0; index < 100; index++) {
            startLoad(loader, "g" + index);
        }
        advanceTime(0);

        Replica systemReplica = startLoad(loader, ShardRecords.SYSTEM_GROUP_ID);
        advanceTime(0);

        assertThat(loadedReplicas).hasSize(4).endsWith(systemReplica);
    }

    @Test
    void loadedTailsBlockLargeAcceptsExceptForTheSystemGroup() {
        TailLoader loader = new TailLoader(runtime, tails, () -> true);
        Replica systemReplica = startLoad(loader, ShardRecords.SYSTEM_GROUP_ID);
        for (int index = 0; index < 4; index++) {
            startLoad(loader, "g" + index);
            advanceTime(runtime.intervals().getAcceptTimeoutNanos());
        }

        assertThat(tails.canAcceptLargeEntries(loadedReplicas.getLast())).isFalse();
        assertThat(tails.canAcceptLargeEntries(systemReplica)).isTrue();
    }

    @Test
    void payloadsThatAwaitLoadsDoNotBlockTheSystemGroup() {
        TestVoter voter = new TestVoter();
        ReplicaCache replicas = new ReplicaCache(runtime, voter.topology, voter.batches, voter.createEmptyState(), 1);
        assertThat(replicas.tryWithReplica("g0", capacity.getTransferBytes(), _ -> {}))
                .isTrue();

        assertThat(replicas.tryWithReplica("g1", HeapTails.LARGE_TAIL_BYTES, _ -> {}))
                .isFalse();
        assertThat(replicas.tryWithReplica(ShardRecords.SYSTEM_GROUP_ID, HeapTails.LARGE_TAIL_BYTES, _ -> {}))
                .isTrue();
    }

    private Replica startLoad(TailLoader loader, String groupId) {
        Replica replica = ReplicaCodec.decodeReplica(
                GroupHeader.newBuilder().setLastPosition(1).build(), groupId, 0, 0);
        loader.loadTail(replica, () -> {
            tails.updateReplica(replica);
            loadedReplicas.add(replica);
        });
        return replica;
    }

    private void advanceTime(long durationNanos) {
        nowNanos += durationNanos;
        runtime.timers().fireDueTimers();
        while (!jobs.isEmpty()) {
            jobs.remove().run();
        }
    }

    @Override
    public <T> void submitJob(Supplier<T> job, Consumer<T> onResult) {
        jobs.add(() -> onResult.accept(job.get()));
    }

    @Override
    public StoreSnapshot acquireSnapshot() {
        return this;
    }

    @Override
    public ByteString getValue(Table table, ByteString key) {
        return STORED_ENTRY;
    }

    @Override
    public void close() {}

    @Override
    public boolean isDiskFull() {
        return false;
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        throw new UnsupportedOperationException();
    }

    @Override
    public ThreadClock getThreadClock() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long replayWal(BatchReplayer replayer) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void submitBatch(StorageBatch batch, Runnable onSynced, Runnable onWritten) {
        throw new UnsupportedOperationException();
    }

    @Override
    public GroupRows openGroup(byte[] groupKey, ReadMode mode) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void scanRange(Table table, ByteString start, ByteString end, boolean isReverse, RowVisitor visitor) {
        throw new UnsupportedOperationException();
    }
}
