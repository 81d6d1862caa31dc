package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static io.kopra.testkit.simulation.ScriptedCluster.ROUND_TRIP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.proto.Frame;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a replica leaves the heap after a write. */
class EvictionScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void writesBackColdGroupAtOnceButNotAfterItsNextWrite() {
        List<String> groupIds = createColdGroups();

        assertThat(countWrittenHeaders(groupIds.subList(0, 10))).isGreaterThanOrEqualTo(10);
        assertThat(countWrittenHeaders(groupIds.subList(0, 5))).isZero();
        script.auditCluster();
    }

    @Test
    void writesBackColdGroupAtOnceWhileAFullSiteIsDown() {
        List<String> groupIds = createColdGroups();
        Runnable heal = script.isolateSites(C);
        script.runFor(LEASE_NANOS);

        assertThat(countWrittenHeaders(groupIds)).isGreaterThanOrEqualTo(10);
        heal.run();
        script.auditCluster();
    }

    /** The witnesses retain entries of an earlier ballot, and so compare their histories with the leader's before an empty accept counts. */
    @Test
    void witnessKeepsItsComparisonUntilTheLeaderRepeatsItsAccept() {
        List<String> groupIds = ScriptedCluster.listGroupIds(100);
        script.createGroups(groupIds);
        Runnable heal = script.isolateSites(B);
        script.commitWrites(A, groupIds, 1);
        script.runFor(2 * LEASE_NANOS);
        Runnable restart = script.getMachine(A).killProcess();
        script.runFor(3 * LEASE_NANOS);
        // A mark would start a repair, which also keeps the replica on the heap.
        Runnable deliverMarks = script.addRule(transmission -> {
            Frame.Builder frame = transmission.getFrame().toBuilder().clearNodeMessages();
            transmission.getFrame().getNodeMessagesList().stream()
                    .filter(message -> !message.hasBacklogPage())
                    .forEach(frame::addNodeMessages);
            transmission.replaceFrame(frame.build());
        });
        script.cluster.getScheduler().scheduleAfter(LEASE_NANOS, script.dropMessages(sent -> sent.isAccept()));

        assertThat(script.commitWrites(C, groupIds, 1)).isLessThan(2 * LEASE_NANOS);

        deliverMarks.run();
        heal.run();
        restart.run();
        script.auditCluster();
    }

    /** Returns ten groups that other groups have pushed out of the cache. */
    private List<String> createColdGroups() {
        List<String> groupIds = ScriptedCluster.listGroupIds(40);
        script.createGroups(groupIds);
        for (int round = 0; round < 3; round++) {
            script.runFor(LEASE_NANOS);
            script.commitWrites(A, groupIds.subList(10, 40), 1);
        }
        script.runFor(LEASE_NANOS);
        return groupIds.subList(0, 10);
    }

    /** Writes to each group, and counts the headers that a follower writes until just after the entries are stable. */
    private long countWrittenHeaders(List<String> groupIds) {
        long initialCount = script.getCounter(B, "written_headers");
        script.commitWrites(A, groupIds, 1);
        script.runFor(5 * ROUND_TRIP_NANOS / 2);
        return script.getCounter(B, "written_headers") - initialCount;
    }
}
