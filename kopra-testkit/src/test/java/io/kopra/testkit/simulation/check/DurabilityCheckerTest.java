package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.check.ViolationAssertions.assertViolates;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Entry;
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

    private HistoryNode createFirstNode() {
        HistoryNode root = tree.getRoot();
        return new HistoryNode(root, 1, Entry.getDefaultInstance(), root.state, root.ballot, 0);
    }
}
