package io.kopra.core.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.kopra.core.environment.Environment;
import io.kopra.core.environment.HeapSyncWatermark;
import io.kopra.core.environment.Storage;
import io.kopra.core.environment.Workers;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.Placement;
import io.kopra.core.replica.RecoveredState;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.replica.TestVoter;
import io.kopra.core.runtime.ByteBudget;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica without rows retains the entries 1 to 3, and has copied one key range at each of those positions. */
class RowReplayTest {
    private static final long COMMIT_POSITION = 3;
    private static final long FORKED_HISTORY_ID = 999;

    private final TestVoter voter = new TestVoter();

    /** With a {@code forkedPosition} of 0, every key range is from the replica's own history. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, COMMIT_POSITION})
    void installsRowsOnlyIfEveryCopiedStateHasTheHistoryIdOfTheLog(long forkedPosition) {
        RecoveredState recovered = voter.createEmptyState();
        ReplicaCache cache =
                new ReplicaCache(createRuntimeWithIdleWorkers(), voter.topology, voter.batches, recovered, 1);
        ReplicaLog replicaLog = new ReplicaLog(voter.runtime, voter.topology, voter.batches, cache, recovered);
        Replica replica = voter.createReplica("group");
        GroupRecord.Builder record = GroupRecord.newBuilder().setDropsRows(true);
        NavigableMap<Long, GroupState> copiedStates = new TreeMap<>();
        long previousId = 0;
        for (long position = 1; position <= COMMIT_POSITION; position++) {
            long historyId = 100 + position;
            record.addLearnedEntries(
                    Entry.newBuilder().setPreviousHistoryId(previousId).setState(createState(historyId)));
            copiedStates.put(position, createState(position == forkedPosition ? FORKED_HISTORY_ID : historyId));
            previousId = historyId;
        }
        replicaLog.logRecord(replica, record);
        RowReplay.Resources resources =
                new RowReplay.Resources(voter.runtime, voter.batches, replicaLog, new ByteBudget(1 << 20));
        List<Boolean> forkResults = new ArrayList<>();

        new RowReplay(resources, replica, copiedStates, () -> true, forkResults::add).replayEntries();

        assertThat(forkResults).containsExactly(forkedPosition != 0);
        assertThat(replica.hasRows()).isEqualTo(forkedPosition == 0);
    }

    /** The cache starts a preload of headers, which this test does not need. */
    private NodeRuntime createRuntimeWithIdleWorkers() {
        Environment environment = voter.runtime.environment();
        return new NodeRuntime(
                voter.runtime.settings(),
                new Environment(
                        environment.clock(),
                        environment.random(),
                        Reflection.newProxy(Storage.class, (_, _, _) -> null),
                        new HeapSyncWatermark(),
                        environment.network(),
                        Reflection.newProxy(Workers.class, (_, _, _) -> null),
                        environment.memory(),
                        _ -> {}));
    }

    private static GroupState createState(long historyId) {
        return GroupState.newBuilder()
                .setHistoryId(historyId)
                .setPlacement(Placement.newBuilder().setFullSites(0b111))
                .build();
    }
}
