package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The source of a resync takes longer for a header listing than the retry interval of its requester. */
class SlowCopySourceScenarioTest {
    /** The suspended workers of A send no reply, so each reply after the suspension is of a job that was pending during it. */
    @Test
    @KnownBug(name = "forced_resync_exhausts_heap", failure = "header pages for one request id")
    void sourceRunsOneListingForRepeatedRequests() {
        LossScript losses = LossScript.startCluster(2, Collections.nCopies(3, 1));
        ScriptedCluster script = losses.script();
        List<Machine> forcedMachines = script.cluster.getMachines(List.of(A, B));
        Runnable restoreDisks = losses.backUpDisks(forcedMachines);
        script.commitWrite(A);
        losses.rebootMachines(script.cluster.getMachines());
        restoreDisks.run();
        script.runFor(LEASE_NANOS);
        Multiset<Long> requestIds = HashMultiset.create();
        Multiset<Long> replyIds = HashMultiset.create();
        script.dropCopyMessages(sent -> {
            if (sent.sender().getSite() == B
                    && sent.receiver().getSite() == A
                    && sent.request().hasListHeaders()) {
                requestIds.add(sent.request().getRequestId());
            } else if (sent.sender().getSite() == A
                    && sent.receiver().getSite() == B
                    && sent.reply().hasHeaderPage()) {
                replyIds.add(sent.reply().getRequestId());
            }
            return false;
        });
        forcedMachines.forEach(losses::forceStart);
        script.runUntil(() -> !requestIds.isEmpty());
        long requestId = requestIds.iterator().next();

        Runnable resumeWorkers = script.getHardware(A).hungWorkers.addHold();
        script.runFor(10 * LEASE_NANOS);
        assertThat(replyIds.count(requestId))
                .as("replies during the suspension")
                .isZero();
        resumeWorkers.run();
        script.runFor(LEASE_NANOS / 4);

        assertThat(replyIds.count(requestId)).as("replies after the suspension").isPositive();
        // A retry that arrives after the first job has ended may start a second one.
        assertThat(replyIds.count(requestId))
                .as("header pages for one request id, after %d requests", requestIds.count(requestId))
                .isLessThanOrEqualTo(2);
    }
}
