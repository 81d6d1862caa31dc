package io.kopra.testkit.simulation;

import io.kopra.core.wire.Applied;
import java.util.Collections;
import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.wire.RecordCodec;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Several forced nodes resync at the same time, and their disks disagree. */
class ForcedResyncScenarioTest {
    /** Seed 82016715. A and B are a majority on the shorter side, and C can reject them only later. */
    @Test
    void majorityCommitsNothingOnTheLowerSideOfAListedFork() {
        LossScript losses = startWithFullSites(3, A, B, C);
        ScriptedCluster script = losses.script();
        Runnable restoreLongerSide = forkByRestore(losses, C);
        Runnable deliverMessages = script.dropMessages(sent -> sent.body().groupId().equals(GROUP_ID)
                && (sent.senderSite() == C || sent.receiverSite() == C));

        restoreLongerSide.run();
        rebootAndForce(losses, A, B, C);
        script.commitWrite(A);
        deliverMessages.run();

        losses.repairAndAuditCluster();
        assertThat(script.readCount(GROUP_ID, C)).isEqualTo(6);
        assertThat(new ForkedCluster(script).readSavedActionIds(GROUP_ID)).isNotEmpty();
    }

    /** Seed 82007707. B is behind the stable position of the witness C, and only A, on the other side, has later rows. */
    @Test
    void forcedNodeStartsIfOnlyAnotherHistoryHasRows() {
        LossScript losses = startWithFullSites(3, A, B);
        ScriptedCluster script = losses.script();
        Runnable restoreLongerSide = forkByRestore(losses, A);
        Runnable restoreLaggingRows = backUpSites(losses, B);
        commitStableWrite(losses);

        restoreLongerSide.run();
        restoreLaggingRows.run();
        rebootAndForce(losses, A, B, C);

        losses.repairAndAuditCluster();
        assertThat(script.readCount(GROUP_ID, B)).isEqualTo(5);
    }

    /** Seed 82013955. A lists B after that has skipped the lost entries, and before it has the rows of A. */
    @Test
    void holderOfTheLastRowsAdoptsTheRecoveryPositionOfAPeer() {
        LossScript losses = startWithFullSites(3, A, B);
        ScriptedCluster script = losses.script();
        Runnable restoreOlderRows = backUpSites(losses, B);
        commitStableWrite(losses);
        Runnable restoreLastRows = backUpSites(losses, A);
        commitStableWrite(losses);
        Map<Integer, Long> positionsBySite = observeRecoveryPositions(script);
        script.dropCopyMessages(sent -> sent.sender().getSite() == B
                ? sent.receiver().getSite() == A && sent.reply().hasHeaderPage() && !positionsBySite.containsKey(B)
                : sent.sender().getSite() == A && sent.reply().hasChunk() && positionsBySite.keySet().equals(Set.of(B)));

        restoreOlderRows.run();
        restoreLastRows.run();
        rebootAndForce(losses, A, B);

        losses.repairAndAuditCluster();
        assertThat(positionsBySite.get(A)).isEqualTo(positionsBySite.get(B));
        assertThat(script.readCount(GROUP_ID, B)).isOne();
    }

    /** Seed 91001940. The lost entries have demoted C, whose rows equal those of the full site A. */
    @Test
    void demotedSiteRecoversAtThePositionOfAFullSiteWithTheSameRows() {
        LossScript losses = startWithFullSites(5, A, B, C);
        ScriptedCluster script = losses.script();
        commitStableWrite(losses);
        Runnable restoreFullSites = backUpSites(losses, A, B, C, D);
        commitStableWrite(losses);
        Runnable deliverRows = script.dropMessages(sent -> sent.body() instanceof Applied);
        new ForkedCluster(script).commitPlacement(GROUP_ID, A, List.of(A, B, D));
        script.runFor(LEASE_NANOS);
        Map<Integer, Long> positionsBySite = observeRecoveryPositions(script);

        restoreFullSites.run();
        deliverRows.run();
        rebootAndForce(losses, A, B, C, D);

        losses.repairAndAuditCluster();
        assertThat(Set.copyOf(positionsBySite.values())).hasSize(1);
    }

    /** Seed 91000251. The witness D retains an entry that the witness E has trimmed, and that no rows include. */
    @Test
    void witnessKeepsAnEntryThatOnlyAnotherWitnessReportsAsStable() {
        LossScript losses = startWithFullSites(5, A, B, C);
        ScriptedCluster script = losses.script();
        Runnable restoreFullSites = backUpSites(losses, A, B, C);
        Runnable restartFullSite = script.getMachine(C).killProcess();
        script.runFor(2 * LEASE_NANOS);
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable restartWitness = script.getMachine(D).cutPower();
        restartFullSite.run();
        script.runFor(5 * LEASE_NANOS);
        losses.rebootMachines(List.of(script.getMachine(E)));
        assertThat(script.describeReplica(GROUP_ID, E).getStablePosition()).isGreaterThan(1);

        restoreFullSites.run();
        restartWitness.run();
        rebootAndForce(losses, A, B, C);

        losses.repairAndAuditCluster();
        assertThat(new ForkedCluster(script).readSavedActionIds(GROUP_ID)).isNotEmpty();
    }

    private static LossScript startWithFullSites(int siteCount, Integer... fullSites) {
        LossScript losses = LossScript.startCluster(2, Collections.nCopies(siteCount, 1));
        new ForkedCluster(losses.script()).commitPlacement(GROUP_ID, A, List.of(fullSites));
        losses.script().runFor(LEASE_NANOS);
        return losses;
    }

    /** Leaves all sites with a history of one write. The returned action gives {@code site} an earlier one of five writes. */
    private static Runnable forkByRestore(LossScript losses, int site) {
        ScriptedCluster script = losses.script();
        Runnable restoreAll = backUpSites(losses, A, B, C);
        for (int writeCount = 0; writeCount < 5; writeCount++) {
            script.commitWrite(A);
        }
        script.runFor(LEASE_NANOS);
        Runnable restoreLongerSide = backUpSites(losses, site);
        restoreAll.run();
        script.runFor(5 * LEASE_NANOS);
        commitStableWrite(losses);
        return restoreLongerSide;
    }

    /** Ordinary writes skip the witnesses, which get the stable position in the resync after a reboot. */
    private static void commitStableWrite(LossScript losses) {
        ScriptedCluster script = losses.script();
        script.commitWrite(A);
        losses.rebootMachines(script.cluster.getMachines());
    }

    private static Runnable backUpSites(LossScript losses, Integer... sites) {
        return losses.backUpDisks(losses.script().cluster.getMachines(List.of(sites)));
    }

    private static void rebootAndForce(LossScript losses, Integer... sites) {
        List<Machine> machines = losses.script().cluster.getMachines(List.of(sites));
        machines.forEach(machine -> machine.cutPower().run());
        losses.script().runFor(LEASE_NANOS / 2);
        machines.forEach(losses::forceStart);
    }

    /** Returns a live map with the position of each site's first record that names a recovery. */
    private static Map<Integer, Long> observeRecoveryPositions(ScriptedCluster script) {
        Map<Integer, Long> positionsBySite = new HashMap<>();
        script.cluster.addObserver(new ClusterObserver() {
            @Override
            public void onBatchDurable(Machine machine, long sequence, WalBatch records) {
                for (GroupRecord record : RecordCodec.readRecords(records)) {
                    Stream.of(record.getSkip().getState(), record.getInstalledState())
                            .filter(state -> state.hasLastRecovery() && record.getGroupId().equals(GROUP_ID))
                            .forEach(state -> positionsBySite.putIfAbsent(
                                    machine.getSite(), state.getLastRecovery().getPosition()));
                }
            }
        });
        return positionsBySite;
    }
}
