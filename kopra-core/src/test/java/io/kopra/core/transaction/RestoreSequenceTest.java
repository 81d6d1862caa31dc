package io.kopra.core.transaction;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createCommit;
import static io.kopra.core.transaction.TestCalls.createNamedCall;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ExportGroup;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Row;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random restores of a sender in two clusters, against a model that counts each named id's effects at the receivers. */
class RestoreSequenceTest {
    private static final int ID_COUNT = 12;

    /** {@code refusableIds} have effects at the receivers, or came with a restore of the group alone. */
    private record Snapshot(GroupChunk chunk, Multiset<Integer> effects, Set<Integer> refusableIds) {}

    private static final class Cluster {
        final TestGroup sender = new TestGroup();
        final Set<Integer> abandonedIds = new HashSet<>();
        Multiset<Integer> effects = HashMultiset.create();
        Set<Integer> refusableIds = new HashSet<>();

        Snapshot createSnapshot() {
            GroupChunk chunk = sender.exportChunk(ExportGroup.getDefaultInstance());
            assertThat(chunk.getNextPageToken()).isEqualTo(ByteString.EMPTY);
            return new Snapshot(chunk, HashMultiset.create(effects), Set.copyOf(refusableIds));
        }

        void restoreSnapshot(Snapshot snapshot, boolean isClusterRestore, boolean isAbandoned, Random random) {
            List<Row> records = snapshot.chunk().getTransactionRowsList();
            int splitIndex = random.nextInt(records.size() + 1);
            RestoreChunk template = RestoreChunk.newBuilder()
                    .setRestoreId(random.nextLong())
                    .setStoredState(snapshot.chunk().getStoredState())
                    .setIsClusterRestore(isClusterRestore)
                    .build();
            submitChunk(template.toBuilder().addAllTransactionRows(records.subList(0, splitIndex)));
            if (isAbandoned) {
                abandonedIds.addAll(snapshot.refusableIds());
                return;
            }
            submitChunk(template.toBuilder()
                    .setChunkIndex(1)
                    .setIsLast(true)
                    .addAllRows(snapshot.chunk().getRowsList())
                    .addAllTransactionRows(records.subList(splitIndex, records.size())));
            if (isClusterRestore) {
                effects = HashMultiset.create(snapshot.effects());
                refusableIds = new HashSet<>();
            } else {
                refusableIds.addAll(abandonedIds);
            }
            refusableIds.addAll(snapshot.refusableIds());
            abandonedIds.clear();
        }

        private void submitChunk(RestoreChunk.Builder chunk) {
            assertThat(sender.submitCall(createCall(createCommit().setRestoreChunk(chunk)))
                            .hasError())
                    .isFalse();
        }

        void checkResend(int index, String context) {
            Key key = Key.fromElements((long) index);
            ConditionalWriteBuilder write = new ConditionalWriteBuilder()
                    .addLong(key, 1)
                    .enqueueMessage(TestCalls.createMessage("", List.of("receiver")));
            long messageCount = sender.state.getOutboxMessageCount();
            Response response = sender.submitCall(
                    createNamedCall("transfer-" + index, createCommit().setConditionalWrite(write.build())));
            if (sender.state.getOutboxMessageCount() > messageCount) {
                effects.add(index);
                refusableIds.add(index);
            }
            QueryResult count = sender.executeQuery(Query.newBuilder().setGet(key.bytes()));
            assertThat(effects.count(index)).as("effect count, %s", context).isLessThanOrEqualTo(1);
            assertThat(Counters.decodeCounter(count.hasValue() ? count.getValue() : null))
                    .as("sender's count, %s", context)
                    .isEqualTo(response.hasError() ? 0 : 1);
            if (response.hasError()) {
                assertThat(response.getError().getCode()).isEqualTo(ErrorCode.TRANSACTION_UNDONE);
                assertThat(refusableIds).as("refused id, %s", context).contains(index);
            }
        }
    }

    /** With cluster restores alone, {@code refusableIds} are exactly the ids with an effect. */
    @ParameterizedTest
    @ValueSource(ints = {0, 30, 70})
    void appliesEachMessageOnceAndRefusesNoIdThatTheReceiversLost(int groupRestorePercent) {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            List<Cluster> clusters = List.of(new Cluster(), new Cluster());
            List<Snapshot> snapshots = new ArrayList<>(List.of(new Cluster().createSnapshot()));
            for (int step = 0; step < 100; step++) {
                Cluster cluster = clusters.get(random.nextInt(clusters.size()));
                switch (random.nextInt(8)) {
                    case 0 -> snapshots.add(cluster.createSnapshot());
                    case 1, 2 ->
                        cluster.restoreSnapshot(
                                snapshots.get(random.nextInt(snapshots.size())),
                                random.nextInt(100) >= groupRestorePercent,
                                random.nextInt(4) == 0,
                                random);
                    default -> cluster.checkResend(random.nextInt(ID_COUNT), "seed=%d, step=%d".formatted(seed, step));
                }
            }
        }
    }
}
