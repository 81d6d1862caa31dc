package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Response;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Schedules in which a node passes calls to another node of its site, which is not its peer. */
class ForwardingScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void deadNodeGetsNoCallUntilItAnswersAgain() {
        Machine added = script.cluster.addMachine(A);
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setAdd(added.createMember())))
                .isNull();
        script.awaitSettledMembers();
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setDrain("a1")))
                .isNull();
        script.awaitSettledMembers();
        AtomicInteger callCount = new AtomicInteger();
        script.addRule(transmission -> {
            if (transmission.getSender().equals(script.getMachine(A))
                    && transmission.getReceiver().equals(added)) {
                transmission.getFrame().getNodeMessagesList().stream()
                        .filter(message -> message.getForwardedCall().hasCall())
                        .forEach(_ -> callCount.incrementAndGet());
            }
        });
        Runnable resume = added.getHardware().pause.addHold();
        readRepeatedly(4);

        callCount.set(0);
        assertThat(readRepeatedly(12)).noneMatch(Response::hasError);
        assertThat(callCount).hasValue(0);

        resume.run();
        readRepeatedly(4);
        assertThat(callCount).hasPositiveValue();
    }

    private List<Response> readRepeatedly(int leaseCount) {
        List<ScriptedCluster.PendingResponse> reads = new ArrayList<>();
        for (int index = 0; index < 2 * leaseCount; index++) {
            reads.add(script.submit(A, script.createRead(GROUP_ID)));
            script.runFor(LEASE_NANOS / 2);
        }
        return reads.stream()
                .map(ScriptedCluster.PendingResponse::awaitResponse)
                .toList();
    }
}
