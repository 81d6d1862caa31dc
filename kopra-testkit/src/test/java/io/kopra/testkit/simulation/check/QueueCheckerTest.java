package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.check.ViolationAssertions.assertViolates;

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

    private static HistoryNode appendNode(HistoryTree tree) {
        HistoryNode parent = tree.getDurableEnd();
        HistoryNode node = new HistoryNode(parent, parent.position + 1, null, parent.state, parent.ballot, 0);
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
