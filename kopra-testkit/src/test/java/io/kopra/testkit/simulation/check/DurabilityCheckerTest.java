package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.check.ViolationAssertions.assertViolates;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Mutations;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.Entry;
import io.kopra.core.transaction.RowSpace;
import java.util.List;
import org.junit.jupiter.api.Test;

class DurabilityCheckerTest {
    private final HistoryTree tree = new HistoryTree(_ -> {});
    private final DurabilityChecker checker = new DurabilityChecker(ShardRecords.SYSTEM_GROUP_ID, tree, List::of);

    @Test
    void letsALostMapReplaceAnUnannouncedOneOnlyAfterAForcedStart() {
        HistoryNode lostMap = createFirstNode();
        lostMap.isAnnounced = true;
        checker.extendDurablePath(createFirstNode(), true);
        assertViolates("lost commit", () -> checker.extendDurablePath(lostMap, true));

        checker.recordForcedStart();
        checker.extendDurablePath(lostMap, true);

        assertThat(tree.getDurableEnd()).isSameAs(lostMap);
    }

    /** Seed 91002153. */
    @Test
    void letsALostMapReplaceAnAnnouncedOneOnlyIfTheNextMapDescendsFromThat() {
        checker.recordForcedStart();
        checker.extendDurablePath(createAnnouncedNode(tree.getRoot(), 9), true);
        HistoryNode lostMap = createAnnouncedNode(tree.getRoot(), 2);
        assertViolates("lost commit", () -> checker.extendDurablePath(createAnnouncedNode(lostMap, 3), true));

        checker.extendDurablePath(createAnnouncedNode(lostMap, 10), true);

        assertThat(lostMap.isDurable).isTrue();
    }

    @Test
    void rejectsAnotherMapWithTheVersionOfTheReplacedOne() {
        checker.recordForcedStart();
        checker.extendDurablePath(createAnnouncedNode(tree.getRoot(), 9), true);
        ShardMap.Builder otherMap = ShardMap.newBuilder().setVersion(9).setLastMemberId(4);

        assertViolates(
                "lost commit", () -> checker.extendDurablePath(createAnnouncedNode(tree.getRoot(), otherMap), true));
    }

    private static HistoryNode createAnnouncedNode(HistoryNode parent, long mapVersion) {
        return createAnnouncedNode(parent, ShardMap.newBuilder().setVersion(mapVersion));
    }

    private static HistoryNode createAnnouncedNode(HistoryNode parent, ShardMap.Builder shardMap) {
        Mutation put = Mutations.createPut(
                ByteString.copyFromUtf8("map"), shardMap.build().toByteString());
        Entry entry = Entry.newBuilder()
                .setEffects(Effects.newBuilder()
                        .addMutations(RowSpace.USER.encodeMutation(put))
                        .build()
                        .toByteString())
                .build();
        HistoryNode node = new HistoryNode(parent, parent.position + 1, entry, parent.state, parent.ballot, 0);
        node.isAnnounced = true;
        return node;
    }

    private HistoryNode createFirstNode() {
        HistoryNode root = tree.getRoot();
        return new HistoryNode(root, 1, Entry.getDefaultInstance(), root.state, root.ballot, 0);
    }
}
