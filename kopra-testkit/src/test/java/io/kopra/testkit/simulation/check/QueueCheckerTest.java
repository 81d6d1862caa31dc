package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.check.ViolationAssertions.assertViolates;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Mutation;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.transaction.OutboxKeys;
import io.kopra.core.transaction.RowSpace;
import io.kopra.testkit.simulation.workload.Action;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueueCheckerTest {
    private final QueueChecker checker = new QueueChecker();
    private final HistoryTree tree = new HistoryTree(_ -> {});
    private final Action firstMessage = createAction(1);
    private final Action secondMessage = createAction(2);
    private final Action thirdMessage = createAction(3);

    @Test
    void restoresMessageOrderOnRevocation() {
        checker.enqueueMessages("g", appendNode(tree), createAction(4, firstMessage, secondMessage, thirdMessage));
        checker.consumeMessage("g", appendNode(tree), firstMessage);
        checker.enqueueMessages("g", appendNode(tree), createAction(5, createAction(6)));
        checker.discardOwnMessages("g", appendNode(tree));

        while (tree.getDurableEnd().position > 1) {
            checker.revokeNode(tree.removeDurableEnd());
        }

        List.of(firstMessage, secondMessage, thirdMessage)
                .forEach(message -> checker.consumeMessage("g", appendNode(tree), message));
        checker.checkDrained();
    }

    @Test
    void rejectsRevocationOfAConsumedMessage() {
        HistoryNode senderNode = appendNode(new HistoryTree(_ -> {}));
        checker.enqueueMessages("sender", senderNode, createAction(4, firstMessage));
        checker.consumeMessage("g", appendNode(tree), firstMessage);

        assertViolates("queue exactly once", () -> checker.revokeNode(senderNode));
    }

    @Test
    void acceptsOneConsumptionOfAnActionThatIsSentAgainAfterADeletion() {
        checker.enqueueMessages("g", appendNode(tree), createAction(4, firstMessage));
        checker.consumeMessage("g", appendNode(tree), firstMessage);
        checker.discardOwnMessages("g", appendNode(tree));
        checker.enqueueMessages("g", appendNode(tree), createAction(4, firstMessage));

        checker.consumeMessage("g", appendNode(tree), firstMessage);

        assertViolates("queue exactly once", () -> checker.consumeMessage("g", appendNode(tree), firstMessage));
    }

    @Test
    void matchesEachConsumptionToOneOfTwoMessagesWithTheSameAction() {
        for (long position : List.of(1L, 2L)) {
            Mutation put = RowSpace.OUTBOX_MESSAGES.createPut(encodeSequence(position), ByteString.EMPTY);
            checker.enqueueMessages("sender", appendNode(new HistoryTree(_ -> {}), put), createAction(4, firstMessage));
        }
        Mutation firstMark = RowSpace.HIGH_WATER_MARKS.createPut(ByteString.copyFromUtf8("sender"), encodeSequence(1));

        checker.consumeMessage("g", appendNode(tree, firstMark), firstMessage);

        assertViolates("queue exactly once", checker::checkDrained);
        assertViolates(
                "queue exactly once", () -> checker.consumeMessage("g", appendNode(tree, firstMark), firstMessage));
    }

    private static ByteString encodeSequence(long position) {
        return OutboxKeys.encodeSequence(
                MessageSequence.newBuilder().setPosition(position).build());
    }

    private static HistoryNode appendNode(HistoryTree tree, Mutation... mutations) {
        HistoryNode parent = tree.getDurableEnd();
        Entry entry = Entry.newBuilder()
                .setEffects(Effects.newBuilder()
                        .addAllMutations(List.of(mutations))
                        .build()
                        .toByteString())
                .build();
        HistoryNode node = new HistoryNode(parent, parent.position + 1, entry, parent.state, parent.ballot, 0);
        tree.addNode(node);
        tree.setDurableEnd(node);
        return node;
    }

    private static Action createAction(long id, Action... messages) {
        List<Action.Send> sends = Stream.of(messages)
                .map(message -> new Action.Send(List.of("g"), message, true))
                .toList();
        return new Action(id, null, List.of(), sends, List.of(), 0, 0);
    }
}
