package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.check.ViolationAssertions.assertViolates;

import io.kopra.testkit.simulation.workload.Action;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueueCheckerTest {
    private final QueueChecker checker = new QueueChecker();
    private final Action firstMessage = createAction(1);
    private final Action secondMessage = createAction(2);
    private final Action thirdMessage = createAction(3);

    @Test
    void restoresMessageOrderOnUndo() {
        checker.enqueueMessages("g", createAction(4, firstMessage, secondMessage, thirdMessage));
        List<Runnable> undoActions = List.of(
                checker.consumeMessage("g", firstMessage),
                checker.enqueueMessages("g", createAction(5, createAction(6))),
                checker.discardOwnMessages("g"));
        undoActions.reversed().forEach(Runnable::run);
        List.of(firstMessage, secondMessage, thirdMessage).forEach(message -> checker.consumeMessage("g", message));
        checker.checkDrained();
    }

    @Test
    void rejectsRevocationOfAConsumedMessage() {
        Runnable undoEnqueue = checker.enqueueMessages("sender", createAction(4, firstMessage));
        checker.consumeMessage("g", firstMessage);
        assertViolates("queue exactly once", undoEnqueue);
    }

    private static Action createAction(long id, Action... messages) {
        List<Action.Send> sends = Stream.of(messages)
                .map(message -> new Action.Send(List.of("g"), message, true))
                .toList();
        return new Action(id, null, List.of(), sends, 0, 0);
    }
}
