package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static io.kopra.testkit.simulation.ScriptedCluster.ROUND_TRIP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.SavedCopy;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.wire.Applied;
import io.kopra.core.wire.RecordCodec;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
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
        Runnable deliverMessages = script.dropMessages(
                sent -> sent.body().groupId().equals(GROUP_ID) && (sent.senderSite() == C || sent.receiverSite() == C));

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
        // C retains the next entry, whose history id shows the fork.
        Runnable restartLagging = script.getMachine(B).killProcess();
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);

        restoreLongerSide.run();
        restoreLaggingRows.run();
        restartLagging.run();
        // A rejection would need a majority that runs without B.
        Runnable deliverMessages =
                script.dropMessages(sent -> sent.body().groupId().equals(GROUP_ID));
        rebootAndForce(losses, A, B, C);
        script.runUntil(script.getMachine(B)::hasSyncWatermark);
        deliverMessages.run();

        losses.repairAndAuditCluster();
        assertThat(script.readCount(GROUP_ID, B)).isEqualTo(5);
    }

    /** Seed 82013955. A lists B after that has skipped the lost entries, and before it has the rows of A. */
    @Test
    void holderOfTheLastRowsAdoptsTheRecoveryPositionOfAPeer() {
        LossScript losses = startWithFullSites(3, A, B);
        ScriptedCluster script = losses.script();
        // B takes the log from its nearest source, and so loses its rows.
        script.cluster.getNetwork().setRoundTrip(B, C, ROUND_TRIP_NANOS / 9);
        Runnable restoreOlderRows = backUpSites(losses, B);
        commitStableWrite(losses);
        Runnable restoreLastRows = backUpSites(losses, A);
        commitStableWrite(losses);
        RecoveryObserver decisions = new RecoveryObserver();
        script.cluster.addObserver(decisions);
        script.dropCopyMessages(sent -> sent.request().hasListHeaders()
                && decisions.decidingSites.contains(sent.sender().getSite())
                && (sent.sender().getSite() == A
                        ? !decisions.rowlessSites.contains(B)
                        : !decisions.decidingSites.contains(A)));
        script.dropCopyMessages(sent -> sent.sender().getSite() == A
                && sent.reply().hasChunk()
                && decisions.rowlessSites.contains(B)
                && !decisions.positionsBySite.containsKey(A));

        restoreOlderRows.run();
        restoreLastRows.run();
        rebootAndForce(losses, A, B);

        losses.repairAndAuditCluster();
        assertThat(decisions.positionsBySite.get(A)).isEqualTo(decisions.positionsBySite.get(B));
        assertThat(script.readCount(GROUP_ID, B)).isOne();
    }

    /** Seed 91001940. The lost entries have demoted C, whose rows equal those of the full site A. C decides first. */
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
        RecoveryObserver decisions = new RecoveryObserver();
        script.cluster.addObserver(decisions);
        long lastPosition = script.testbed.checker().getChosenPosition(GROUP_ID);
        script.dropCopyMessages(sent -> sent.sender().getSite() != C
                && decisions.decidingSites.contains(sent.sender().getSite())
                && sent.request().hasListHeaders()
                && !decisions.positionsBySite.containsKey(C));

        restoreFullSites.run();
        deliverRows.run();
        rebootAndForce(losses, A, B, C, D);

        losses.repairAndAuditCluster();
        assertThat(decisions.positionsBySite.values()).containsOnly(lastPosition + 1);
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
        assertThat(script.readCount(GROUP_ID, A)).isOne();
    }

    /** Seed 93001171. The witness E has the whole log, and only the witness D lists the stable position after it. */
    @Test
    void witnessSavesItsEntriesBeforeASkipThatNoRowsCover() {
        LossScript losses = LossScript.startCluster(2, Collections.nCopies(5, 1));
        ScriptedCluster script = losses.script();
        Runnable deliverNotices = script.dropMessages(sent -> sent.body() instanceof Applied);
        ForkedCluster forked = new ForkedCluster(script);
        forked.commitPlacement(GROUP_ID, A, List.of(A, B, C));
        script.runFor(LEASE_NANOS);
        Runnable restartWitness = script.getMachine(E).cutPower();
        deliverNotices.run();
        script.commitWrite(A);
        losses.rebootMachines(List.of(script.getMachine(D)));
        script.runFor(5 * LEASE_NANOS);

        script.cluster
                .getMachines(List.of(A, B, C))
                .forEach(machine -> machine.getData().wipeDisks().run());
        restartWitness.run();

        losses.repairAndAuditCluster();
        assertThat(forked.listReportedCopies()).extracting(SavedCopy::getCause).contains(SavedCopy.Cause.FORK);
    }

    /** Seeds 95005107 and 95014041. The lost entries have made the witness C a full site, and only B lists their stable position. */
    @Test
    void promotedWitnessSavesItsEntriesBeforeASkipThatNoRowsCover() {
        LossScript losses = startWithFullSites(3, A, B);
        ScriptedCluster script = losses.script();
        ForkedCluster forked = new ForkedCluster(script);
        script.cluster.getNetwork().setRoundTrip(B, C, ROUND_TRIP_NANOS / 9);
        Runnable restoreRows = backUpSites(losses, A);
        Runnable restartFullSite = script.getMachine(B).killProcess();
        script.runFor(2 * LEASE_NANOS);
        forked.commitWrite(GROUP_ID, A);
        script.runFor(LEASE_NANOS);
        Runnable restoreEntries = backUpSites(losses, C);
        restartFullSite.run();
        script.runFor(3 * LEASE_NANOS);
        forked.commitPlacement(GROUP_ID, A, List.of(A, C));
        commitStableWrite(losses);

        restoreRows.run();
        restoreEntries.run();
        rebootAndForce(losses, A, C);

        losses.repairAndAuditCluster();
        assertThat(forked.readSavedActionIds(GROUP_ID))
                .contains(forked.commits.getFirst().actionId());
    }

    /** The full sites have recovered the group when the witness D starts. Its nearest source is the witness E, which has not. */
    @Test
    void witnessSavesItsEntriesIfOnlyRecoveredRowsAreListed() {
        LossScript losses = startWithFullSites(5, A, B, C);
        ScriptedCluster script = losses.script();
        ForkedCluster forked = new ForkedCluster(script);
        script.cluster.getNetwork().setRoundTrip(D, E, ROUND_TRIP_NANOS / 9);
        Runnable restoreFullSites = backUpSites(losses, A, B, C);
        Runnable restartFullSite = script.getMachine(C).killProcess();
        script.runFor(2 * LEASE_NANOS);
        forked.commitWrite(GROUP_ID, A);
        script.runFor(LEASE_NANOS);
        script.addRule(transmission -> transmission.dropNodeMessages(NodeMessage.KindCase.CATCH_UP));
        Runnable deliverToD = dropGroupMessages(script, D);
        restartFullSite.run();
        script.commitWrite(A);
        script.runFor(3 * LEASE_NANOS);
        losses.rebootMachines(List.of(script.getMachine(E)));
        Runnable deliverToE = dropGroupMessages(script, E);

        restoreFullSites.run();
        rebootAndForce(losses, A, B, C);
        script.runFor(10 * LEASE_NANOS);
        Runnable restartWitness = script.getMachine(D).cutPower();
        script.commitWrite(A);
        script.runFor(2 * LEASE_NANOS);
        restartWitness.run();
        script.runUntil(script.getMachine(D)::hasSyncWatermark);
        deliverToD.run();
        deliverToE.run();

        losses.repairAndAuditCluster();
        assertThat(forked.readSavedActionIds(GROUP_ID))
                .contains(forked.commits.getFirst().actionId());
    }

    /** Seed 91003656. A map has given up the skipped a1, whose backfill needs the forced node. The skipped a2 has returned. */
    @Test
    void forcedStartIsWithdrawnIfABackfillNeedsItsNodeAndTheSkippedMembersReturn() {
        LossScript losses = LossScript.startCluster(2, 2, 1);
        ScriptedCluster script = losses.script();
        ScriptedCluster.listGroupIds(6)
                .forEach(groupId -> new ForkedCluster(script).commitPlacement(groupId, A, List.of(A, C)));
        script.runFor(LEASE_NANOS);
        List<Runnable> restarts = script.cluster.getMachines(List.of(A)).stream()
                .map(Machine::killProcess)
                .toList();
        rebootAndForce(losses, C);
        script.runFor(LEASE_NANOS);

        restarts.getLast().run();
        script.runUntil(
                () -> ShardRecords.isEvicted(script.cluster.getMembership().getLatestMap(), 1));
        restarts.getFirst().run();

        losses.repairAndAuditCluster();
    }

    /** Seed 94002175. A forced start makes the joiner C forget what it has seen of A and B, which are then restored again. */
    @Test
    void joinerOfALostHistoryRejectsNoLaterCommit() {
        restoreVotersDuringJoin(false);
    }

    @Test
    @KnownBug(name = "silent_joiner_brings_lost_history", failure = "is chosen through position")
    void silentJoinerOfALostHistoryRejectsNoLaterCommit() {
        restoreVotersDuringJoin(true);
    }

    /** Seed 110010320. The joiner C has a listing only in memory while A and B are restored, so their resync cannot list it. */
    @Test
    void joinerLogsNoBallotFromAListingOfALostHistory() {
        LossScript losses = LossScript.startCluster(1, 1, 1);
        ScriptedCluster script = losses.script();
        new ForkedCluster(script).commitPlacement(GROUP_ID, A, List.of(A, B, C));
        script.runFor(LEASE_NANOS);
        Runnable restoreVoters = backUpSites(losses, A, B);
        for (int rebootCount = 0; rebootCount < 3; rebootCount++) {
            losses.rebootMachines(script.cluster.getMachines(List.of(A, B)));
            script.commitWrite(A);
        }
        Runnable reconnectJoiner = script.isolateSites(C);
        script.commitWrite(A);
        AtomicBoolean hasRequestedPull = new AtomicBoolean();
        Runnable deliverPulls = script.dropCopyMessages(sent -> {
            boolean isPull = sent.sender().getSite() == C && sent.request().hasPullGroups();
            hasRequestedPull.compareAndSet(false, isPull);
            return isPull;
        });
        script.getMachine(C).getData().wipeDisks().run();
        // Otherwise C logs the lost ballot from a change list or an accept, and the resync finds it there.
        Runnable deliverAccepts = dropGroupMessages(script, C);
        Runnable deliverChanges = script.addRule(transmission -> {
            Frame.Builder frame = transmission.getFrame().toBuilder();
            frame.getNodeMessagesBuilderList().stream()
                    .filter(message -> transmission.getReceiver().getSite() == C && message.hasLeaseReply())
                    .forEach(message -> message.getLeaseReplyBuilder().clearChanges());
            transmission.replaceFrame(frame.build());
        });
        reconnectJoiner.run();
        script.runUntil(hasRequestedPull::get);
        Map<Integer, Long> promisedRoundsBySite = new HashMap<>();
        script.cluster.addObserver(new ClusterObserver() {
            @Override
            public void onBatchDurable(Machine machine, long sequence, WalBatch records) {
                for (GroupRecord record : RecordCodec.readRecords(records)) {
                    if (record.getGroupId().equals(GROUP_ID)) {
                        promisedRoundsBySite.merge(
                                machine.getSite(),
                                (long) record.getPromisedBallot().getRound(),
                                Math::max);
                    }
                }
            }
        });

        restoreVoters.run();
        rebootAndForce(losses, A, B);
        deliverAccepts.run();
        deliverChanges.run();
        IntStream.range(0, 8).forEach(_ -> script.commitWrite(A));
        deliverPulls.run();
        new MoveScript(script).awaitVoter(script.getMachine(C));

        assertThat(promisedRoundsBySite.get(C)).isEqualTo(promisedRoundsBySite.get(A));
        losses.repairAndAuditCluster();
    }

    @Test
    void bothSidesOfAContradictionStartIfTheyAreForcedInTurn() {
        LossScript losses = startWithFullSites(3, A, B, C);
        ScriptedCluster script = losses.script();
        Runnable restoreLongerSide = forkByRestore(losses, C);
        Runnable startThird = script.getMachine(B).cutPower();
        script.getMachine(A).cutPower().run();
        restoreLongerSide.run();
        script.runFor(LEASE_NANOS);

        losses.forceStart(script.getMachine(C));
        script.runFor(3 * LEASE_NANOS);
        startThird.run();
        script.runFor(LEASE_NANOS);
        script.cluster.getMachines(List.of(A, B)).forEach(losses::forceStart);

        new MoveScript(script).auditCluster();
    }

    private static void restoreVotersDuringJoin(boolean isJoinerSilent) {
        LossScript losses = LossScript.startCluster(1, 1, 1);
        ScriptedCluster script = losses.script();
        MoveScript moves = new MoveScript(script);
        Runnable finishJoins = moves.holdJoins();
        Runnable deliverCopies = script.dropCopyMessages(sent -> sent.sender().getSite() == C);
        script.getMachine(C).getData().wipeDisks().run();
        script.runUntil(() -> moves.getShard().getJoinsCount() > 0);
        script.runFor(LEASE_NANOS);
        Runnable restoreVoters = backUpSites(losses, A, B);
        new ForkedCluster(script).commitPlacement(GROUP_ID, A, List.of(A, B, C));
        IntStream.range(0, 5).forEach(_ -> script.commitWrite(A));
        deliverCopies.run();
        script.runFor(3 * LEASE_NANOS);
        restoreVoters.run();
        Runnable deliverFrames = script.addRule(transmission -> {
            if (transmission.getReceiver().getSite() == C
                    && transmission.getFrame().getSenderRunId() != 0) {
                transmission.dropFrame();
            }
        });
        rebootAndForce(losses, A, B);
        script.runFor(LEASE_NANOS);
        restoreVoters.run();
        deliverFrames.run();
        Runnable deliverListings = script.addRule(transmission -> transmission.dropMembershipMessages(
                _ -> isJoinerSilent && transmission.getSender().getSite() == C));
        script.commitWrite(A);
        deliverListings.run();

        finishJoins.run();

        losses.repairAndAuditCluster();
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

    private static Runnable dropGroupMessages(ScriptedCluster script, int receiverSite) {
        return script.dropMessages(
                sent -> sent.body().groupId().equals(GROUP_ID) && sent.receiverSite() == receiverSite);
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

    private static final class RecoveryObserver implements ClusterObserver {
        /** The sites whose forced start a map has committed, so that their next resync may give up rows. */
        final Set<Integer> decidingSites = new HashSet<>();

        final Set<Integer> rowlessSites = new HashSet<>();

        /** The position in each site's first record that names a recovery. */
        final Map<Integer, Long> positionsBySite = new HashMap<>();

        @Override
        public void onBatchDurable(Machine machine, long sequence, WalBatch records) {
            int site = machine.getSite();
            if (records.getNodeRecord().getResyncBaseline().getAcceptsLostRows()) {
                decidingSites.add(site);
            }
            for (GroupRecord record : RecordCodec.readRecords(records)) {
                if (record.getGroupId().equals(GROUP_ID)) {
                    if (record.getDropsRows()) {
                        rowlessSites.add(site);
                    }
                    Stream.of(record.getSkip().getState(), record.getInstalledState())
                            .filter(GroupState::hasLastRecovery)
                            .forEach(state -> positionsBySite.putIfAbsent(
                                    site, state.getLastRecovery().getPosition()));
                }
            }
        }
    }
}
