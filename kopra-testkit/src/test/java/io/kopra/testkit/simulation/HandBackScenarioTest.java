package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.proto.Frame;
import io.kopra.core.proto.NodeMessage;
import io.kopra.testkit.simulation.workload.Action;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A home that returns with a long missed log. */
class HandBackScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @ParameterizedTest
    @ValueSource(ints = {A, B, C})
    void writesCommitBeforeTheHomeHasCaughtUp(int clientSite) {
        Runnable restart = script.getMachine(A).killProcess();
        script.runFor(3 * LEASE_NANOS);
        for (int index = 0; index < 200; index++) {
            Action action = script.testbed.registry().createAction(null, List.of(), List.of(), 30_000, 0);
            script.awaitSuccesses(List.of(script.execute(C, script.createWrite(GROUP_ID, action))));
        }
        // The home gets two replies to requests that a call waits for, which is half of the log.
        AtomicInteger replyCount = new AtomicInteger();
        Runnable deliverLog = script.dropMessages(sent -> sent.receiverSite() == A
                && sent.message().hasLearn()
                && (sent.message().getLearn().getIsBackground() || replyCount.incrementAndGet() > 2));
        Runnable deliverPages = script.addRule(transmission -> {
            Frame.Builder frame = transmission.getFrame().toBuilder();
            frame.getNodeMessagesBuilderList().stream()
                    .filter(NodeMessage.Builder::hasCatchUp)
                    .forEach(NodeMessage.Builder::clear);
            transmission.replaceFrame(frame.build());
        });
        restart.run();
        script.runUntil(() -> script.getCounter(A, "started_terms") > 0);
        script.runFor(15 * LEASE_NANOS);

        for (int index = 0; index < 10; index++) {
            assertThat(script.commitWrites(clientSite, List.of(GROUP_ID), 2)).isLessThan(LEASE_NANOS);
        }

        assertThat(script.describeReplica(GROUP_ID, A).getCommitPosition()).isLessThan(200);
        deliverLog.run();
        deliverPages.run();
        script.auditCluster();
    }
}
