package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.model.ShardRecords;
import io.kopra.testkit.simulation.cluster.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Rebuilds of the full site C, whose new member votes before it has rows. */
class BackfillScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();
    private final MoveScript moves = new MoveScript(script);

    @Test
    void memberWithoutRowsVotesButNeitherReadsNorCountsTowardTheStablePosition() {
        long position = script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable deliverRows = moves.dropRowRequests();
        moves.rebuildVotes(C);
        Runnable heal = script.isolateSites(D, E);

        script.commitWrite(C);
        script.runFor(2 * LEASE_NANOS);

        assertThat(script.readCount(GROUP_ID, C)).isEqualTo(2);
        assertThat(script.describeReplica(GROUP_ID, C).getHasRows()).isFalse();
        assertThat(script.describeReplica(GROUP_ID, A).getStablePosition()).isEqualTo(position);
        assertThat(ShardMaps.isConverged(moves.getLatestMap())).isFalse();
        heal.run();
        deliverRows.run();
        moves.auditCluster();
    }

    @Test
    void backfillUsesSeveralSourcesAndResumesAfterARestart() {
        script.createGroups(ScriptedCluster.listGroupIds(39));
        Runnable deliverRows = script.dropCopyMessages(
                sent -> sent.isRowRequest() && sent.request().getShard() == moves.getShardIndex());
        moves.rebuildVotes(C);
        script.runFor(2 * LEASE_NANOS);
        assertThat(script.getCounter(C, "installed_snapshots")).isStrictlyBetween(0L, 40L);

        script.getMachine(C).cutPower().run();
        script.runFor(10 * LEASE_NANOS);
        assertThat(moves.getShard().getBackfillsList()).hasSize(1);
        deliverRows.run();

        moves.auditCluster();
        assertThat(script.getCounter(C, "installed_snapshots")).isEqualTo(40);
        assertThat(script.sentCopyMessages)
                .filteredOn(sent -> sent.isRowChunk())
                .extracting(sent -> sent.sender().getSite())
                .containsOnly(A, B);
    }

    /** The stable position still rests on A, B and C, because D has no rows yet. */
    @Test
    void demotedSiteIsNotIntactBeforeItsDemotionIsStable() {
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable deliverRows = moves.dropRowRequests();
        moves.setFullSites("a", "b", "d");

        moves.rebuildVotes(C);
        script.runFor(5 * LEASE_NANOS);

        assertThat(moves.getShard().getBackfillsList()).hasSize(1);
        deliverRows.run();
        moves.auditCluster();
    }

    /** Otherwise, if the promoted site lost its disk, its admission and this backfill could wait for each other. */
    @Test
    void demotedSiteFetchesTheRowsThatItsDemotionStillNeeds() {
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        script.dropCopyMessages(sent -> sent.isRowRequest() && sent.sender().getSite() == D);
        moves.setFullSites("a", "b", "d");

        moves.rebuildVotes(C);
        script.runFor(5 * LEASE_NANOS);

        assertThat(script.describeReplica(GROUP_ID, C).getHasRows()).isTrue();
        assertThat(moves.getShard().getBackfillsList()).isEmpty();
    }

    @Test
    void scrubberReportsNoGroupWhoseRowsAreBeingBackfilled() {
        ScriptedCluster scrubbed = ScriptedCluster.startWithGroup(ScriptedCluster.createTiming(
                NodeSettings.Timing.DEFAULT.replacementDelay(), Duration.ofNanos(2 * LEASE_NANOS)));
        MoveScript scrubbedMoves = new MoveScript(scrubbed);
        scrubbedMoves.dropRowRequests();

        scrubbedMoves.rebuildVotes(C);
        scrubbed.runFor(40 * LEASE_NANOS);

        assertThat(scrubbed.getCounter(A, "scrubbed_groups")).isGreaterThan(10);
        assertThat(scrubbed.getMachine(A).getStatus().getUnscrubbedGroupIdsList())
                .isEmpty();
        assertThat(scrubbed.getMachine(A).getStatus().getDivergencesList()).isEmpty();
    }

    /** The third disk may only be unmounted, and has the last rows. */
    @Test
    void emptyNodeIsNotAdmittedWhileOnlyAMinorityHasAllRows() {
        moves.dropRowRequests();
        moves.rebuildVotes(B);
        moves.rebuildVotes(C);
        int memberId = script.getMachine(D).getData().getMemberId();

        script.getMachine(D).getData().wipeDisks().run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(moves.getShard().getMemberIds(D)).isEqualTo(memberId);
        assertThat(ShardRecords.listShardsLosingMajority(moves.getLatestMap(), Set.of(memberId)))
                .containsExactly(moves.getShardIndex());
    }

    @Test
    void recoveryEmptiesAGroupWhoseLastRowsAreLostDuringBackfills() {
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable deliverRows = moves.dropRowRequests();
        moves.rebuildVotes(B);
        moves.rebuildVotes(C);
        script.commitWrite(A);
        script.getMachine(A).getData().wipeDisks().run();
        deliverRows.run();
        script.runFor(3 * LEASE_NANOS);

        moves.commitChange(MembershipChange.newBuilder()
                .setDeclareLost(LostMembers.newBuilder().addMemberIds(1)));

        moves.auditCluster();
        assertThat(script.getCounter(A, "emptied_groups")).isOne();
        script.commitWrite(C);
    }

    @Test
    void voterWhoseDiskFillsDuringItsBackfillIsReplaced() {
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable deliverRows = moves.dropRowRequests();
        moves.rebuildVotes(C);
        Runnable _ = script.getHardware(C).fullDisk.addHold();
        script.runFor(LEASE_NANOS);
        deliverRows.run();

        Machine successor = moves.replaceNode(C);

        moves.auditCluster();
        assertThat(moves.isVoter(successor)).isTrue();
    }

    @Test
    void nodeThatIsReplacedWhileDownKeepsItsRowsUntilTheBackfillEnds() {
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable deliverRows = moves.dropRowRequests();
        Runnable restart = script.getMachine(C).killProcess();
        script.runFor(6 * LEASE_NANOS);
        moves.awaitVoter(moves.replaceNode(C));
        script.runFor(10 * LEASE_NANOS);
        restart.run();
        script.runFor(10 * LEASE_NANOS);
        List.of(A, B)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());

        deliverRows.run();

        moves.auditCluster();
        assertThat(script.readCount(GROUP_ID, A)).isOne();
    }

    /** The resync lists only the witnesses D and E, while the former voter of C has the last rows. */
    @Test
    void voterBackfillsFromTheFormerVoterAfterAPowerLoss() {
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable deliverRows = moves.dropRowRequests();
        Runnable restartFormerVoter = script.getMachine(C).killProcess();
        script.runFor(6 * LEASE_NANOS);
        Machine successor = moves.replaceNode(C);
        moves.awaitVoter(successor);
        restartFormerVoter.run();
        script.runFor(10 * LEASE_NANOS);
        List.of(A, B)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        script.runFor(3 * LEASE_NANOS);

        script.cluster.getMachines().stream().map(Machine::cutPower).toList().forEach(Runnable::run);
        deliverRows.run();

        moves.auditCluster();
        assertThat(script.readCount(GROUP_ID, A)).isOne();
        assertThat(successor.sumCounters()).containsEntry("emptied_groups", 0L);
    }

    /** Only the former voter answers, and its rows lack entries that every voter has trimmed. */
    @Test
    void rowsBelowTheStablePositionAreNotInstalled() {
        Machine formerVoter = script.getMachine(C);
        Runnable restart = formerVoter.killProcess();
        moves.setFullSites("a", "b", "d");
        script.commitWrite(A);
        script.runFor(6 * LEASE_NANOS);
        moves.setFullSites("a", "b", "c", "d");
        Runnable deliverRows = script.dropCopyMessages(
                sent -> sent.isRowRequest() && !sent.receiver().equals(formerVoter));
        Machine successor = moves.replaceNode(C);
        moves.awaitVoter(successor);

        restart.run();
        script.runFor(50 * LEASE_NANOS);

        assertThat(script.sentCopyMessages)
                .anyMatch(sent -> sent.isRowRequest() && sent.receiver().equals(formerVoter))
                .noneMatch(sent -> sent.isRowChunk() && sent.sender().equals(formerVoter));
        assertThat(successor.sumCounters()).containsEntry("installed_snapshots", 0L);
        deliverRows.run();
        moves.auditCluster();
    }
}
