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

import com.google.common.collect.Maps;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.ListedHeader;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.wire.Accept;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import io.kopra.testkit.simulation.workload.Ledger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Planned moves from the node of site C, a full site. journal/moves.md names the faulty variant that each test catches. */
class LearnerScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithShards(1);
    private final MoveScript moves = new MoveScript(script);

    @Test
    void siteVotesWhileItsLearnerCopiesRows() {
        Runnable deliverRows = moves.dropRowRequests();
        moves.replaceNode(C);
        script.runFor(10 * LEASE_NANOS);
        Runnable heal = script.isolateSites(A, B);

        script.commitWrite(C);

        assertThat(moves.isVoter(script.getMachine(C))).isTrue();
        assertThat(moves.getShard().getLearnerIdsList()).hasSize(1);
        heal.run();
        deliverRows.run();
        moves.auditCluster();
    }

    @Test
    void busyGroupIsCopiedOnceAndItsSiteLacksAVoteForAtMostFiveSeconds() {
        script.addRule(transmission -> {
            if (transmission.listMembershipMessages().stream()
                    .anyMatch(message -> message.getCopyReply().getChunk().getRowRangesCount() > 0)) {
                transmission.delayFrame(LEASE_NANOS / 2);
            }
        });
        Machine learner = moves.replaceNode(C);

        long joinNanos = writeUntilVoter(learner, 1);

        assertThat(joinNanos).isBetween(LEASE_NANOS, Duration.ofSeconds(5).toNanos());
        assertSingleCopy(learner);
    }

    /** Four full sites are a majority without the moving one, and the cutover takes over 1,024 entries. */
    @Test
    void votersKeepTheEntriesOfACutover() {
        moves.setFullSites("a", "b", "c", "d", "e");
        script.runFor(2 * LEASE_NANOS);
        Machine learner = moves.replaceNode(C);
        script.runUntil(() -> moves.getShard().getJoinsCount() > 0);

        writeUntilVoter(learner, 25);

        assertThat(script.testbed.checker().getChosenPosition(GROUP_ID)).isGreaterThan(1_200);
        assertSingleCopy(learner);
    }

    @Test
    void cutoverWaitsOneLeaseDurationAfterItsListing() {
        Machine learner = moves.replaceNode(C);
        script.runUntil(() -> moves.getShard().getJoinsCount() > 0);

        script.runFor(LEASE_NANOS);

        assertThat(learner.sumCounters()).containsEntry("copied_shards", 0L);
    }

    /** The witnesses A and B have a higher ballot than the learner, and lack its last commit. */
    @Test
    void learnerKeepsCommitsThatAListedLogLacks() {
        moves.setFullSites("d", "c", "e");
        Runnable startCutover = moves.holdCutovers();
        Machine learner = moves.replaceNode(C);
        moves.awaitPasses();
        Runnable deliverListings =
                script.dropCopyMessages(sent -> sent.request().hasListHeaders());
        script.dropCopyMessages(
                sent -> sent.request().hasListHeaders() && sent.receiver().getSite() == C);
        moves.setFullSites("e", "c", "d");
        script.commitWrite(E);
        script.runFor(LEASE_NANOS);
        moves.setFullSites("d", "c", "e");
        script.runFor(LEASE_NANOS);
        IntStream.range(0, 3).forEach(_ -> script.commitWrite(D));

        deliverListings.run();
        moves.awaitPasses();
        startCutover.run();

        assertSingleCopy(learner);
    }

    @Test
    void restartedLearnerKeepsItsRows() {
        Runnable startCutover = moves.holdCutovers();
        Machine learner = moves.replaceNode(C);
        moves.awaitPasses();
        Runnable restart = learner.cutPower();
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);

        restart.run();
        startCutover.run();

        assertSingleCopy(learner);
    }

    @Test
    void cutoverWaitsForALearnerThatHasMissedTrimmedEntries() {
        Runnable startCutover = moves.holdCutovers();
        Machine learner = moves.replaceNode(C);
        moves.awaitPasses();
        Runnable deliverRows = moves.dropRowRequests();
        Runnable deliverFeed = script.dropCopyMessages(sent -> sent.request().hasPullCommits());
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        script.getMachine(C).killProcess().run();
        deliverFeed.run();
        script.runFor(3 * LEASE_NANOS);

        startCutover.run();
        script.runFor(5 * LEASE_NANOS);

        assertThat(moves.isVoter(script.getMachine(C))).isTrue();
        deliverRows.run();
        moves.auditCluster();
        assertThat(learner.sumCounters()).containsEntry("installed_snapshots", 2L);
    }

    @Test
    void cutoverListsOnlyTheGroupsThatHaveChanged() {
        script.createGroups(ScriptedCluster.listGroupIds(50));
        Runnable startCutover = moves.holdCutovers();
        moves.replaceNode(C);
        moves.awaitPasses();
        startCutover.run();
        script.commitWrite(A);

        moves.auditCluster();

        Set<Long> joinRequestIds = script.sentCopyMessages.stream()
                .filter(sent -> sent.request().getJoinEpoch() != 0)
                .map(sent -> sent.request().getRequestId())
                .collect(Collectors.toSet());
        assertThat(script.sentCopyMessages)
                .filteredOn(sent -> joinRequestIds.contains(sent.reply().getRequestId()))
                .flatExtracting(sent -> sent.reply().getHeaderPage().getHeadersList())
                .extracting(ListedHeader::getGroupId)
                .containsOnly(GROUP_ID, ShardRecords.SYSTEM_GROUP_ID);
    }

    /** Only A knows of the commit, so no feed has it. After the move, the new member's tail is the only one that is left. */
    @Test
    void cutoverCopiesATailThatThePassesHaveListed() {
        Runnable startCutover = moves.holdCutovers();
        Machine learner = moves.replaceNode(C);
        moves.awaitPasses();
        Runnable deliverMessages =
                script.dropMessages(sent -> sent.message().getGroupId().equals(GROUP_ID)
                        && (sent.receiverSite() >= D
                                || !(sent.isAccepted()
                                        || (sent.body() instanceof Accept accept
                                                && !accept.entries().isEmpty()))));
        script.commitWrite(A);
        Runnable deliverAll =
                script.dropMessages(sent -> sent.message().getGroupId().equals(GROUP_ID));
        script.addRule(LinkRule.emptyLogPages());
        moves.awaitPasses();
        script.dropCopyMessages(
                sent -> sent.sender().getSite() == A && moves.getShard().getJoinsCount() > 0);
        startCutover.run();
        moves.awaitVoter(learner);
        script.getMachine(A).cutPower();
        script.getMachine(B).cutPower();
        deliverMessages.run();
        deliverAll.run();

        assertThat(script.readCount(GROUP_ID, C)).isOne();
    }

    /** The group's headers have not changed for several passes when the cutover starts. */
    @Test
    void cutoverListsACommitToAReaderThatHasMissedIt() {
        script.addRule(LinkRule.emptyLogPages());
        script.makeReader(GROUP_ID, B);
        Runnable startCutover = moves.holdCutovers();
        Machine learner = moves.replaceNode(C);
        moves.awaitPasses();
        script.dropMessages(
                sent -> sent.receiverSite() == B && sent.message().getGroupId().equals(GROUP_ID));
        script.addRule(transmission -> {
            if (transmission.getReceiver().getSite() == B
                    && !transmission.getSender().equals(learner)) {
                transmission.dropNodeMessages(NodeMessage.KindCase.LEASE_REPLY);
            }
        });
        script.addRule(transmission -> {
            if (transmission.getSender().getSite() == B
                    && !transmission.getReceiver().equals(learner)) {
                transmission.dropNodeMessages(NodeMessage.KindCase.LEASE_REQUEST);
            }
        });
        script.commitWrite(A);
        // Each restart of the learner makes its sources store their headers.
        learner.killProcess().run();
        moves.awaitPasses();
        moves.awaitPasses();
        assertThat(script.describeReplica(GROUP_ID, B).getMarkedPosition()).isZero();

        startCutover.run();
        moves.awaitVoter(learner);
        script.runFor(LEASE_NANOS);

        assertThat(script.describeReplica(GROUP_ID, B).getMarkedPosition()).isPositive();
    }

    @Test
    void formerVoterKeepsTheLastRowsUntilItsSuccessorHasThem() {
        Runnable deliverRows = cutOverWithoutRows();
        List.of(A, B)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        script.runFor(10 * LEASE_NANOS);

        deliverRows.run();

        moves.auditCluster();
        assertThat(script.readCount(GROUP_ID, A)).isOne();
        assertThat(script.getMachine(C).getData().getMemberId()).isZero();
    }

    @Test
    void voterWithoutRowsHoldsUpTheCutoverOfAnotherSite() {
        Runnable deliverRows = script.dropCopyMessages(
                sent -> sent.isRowRequest() && sent.sender().getSite() == B);
        Runnable startCutover = moves.holdCutovers();
        moves.replaceNode(C);
        moves.awaitPasses();
        moves.rebuildVotes(B);

        startCutover.run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(moves.isVoter(script.getMachine(C))).isTrue();
        deliverRows.run();
        moves.auditCluster();
    }

    @Test
    void retainedCopyCountsInNoListing() {
        cutOverWithoutRows();

        assertRebuildNeedsThreeVoters(script.getMachine(C));
    }

    @Test
    void learnerCountsInNoListing() {
        moves.holdCutovers();
        Machine learner = moves.replaceNode(C);
        moves.awaitPasses();

        assertRebuildNeedsThreeVoters(learner);
    }

    @Test
    void recoveryTakesTheLastRowsFromALearner() {
        Runnable startCutover = moves.holdCutovers();
        moves.replaceNode(C);
        moves.awaitPasses();
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        List.of(A, B, C)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        script.runFor(LEASE_NANOS);
        startCutover.run();

        moves.commitChange(MembershipChange.newBuilder()
                .setDeclareLost(LostMembers.newBuilder().addAllMemberIds(List.of(1, 2, 3))));

        moves.auditCluster();
        assertThat(script.readCount(GROUP_ID, A)).isOne();
    }

    /** The learner is then ahead of every voter, and a copy only raises replicas. */
    @Test
    void learnerDiscardsTheCommitsThatARollbackHasLost() {
        Runnable startCutover = moves.holdCutovers();
        Machine learner = moves.replaceNode(C);
        moves.awaitPasses();
        List<Machine> voters = script.cluster.getMachines().subList(0, 5);
        Map<Machine, MachineData.Backup> backups =
                Maps.toMap(voters, voter -> voter.getData().createBackup());
        script.commitWrites(A, List.of(GROUP_ID), 3);
        script.runFor(LEASE_NANOS);
        voters.stream()
                .map(voter -> voter.getData().restoreBackup(backups.get(voter), false))
                .toList()
                .forEach(Runnable::run);
        script.runFor(10 * LEASE_NANOS);
        script.commitWrite(A);

        startCutover.run();

        moves.auditCluster();
        assertThat(script.readCount(GROUP_ID, C)).isOne();
        assertThat(learner.sumCounters()).containsEntry("installed_snapshots", 2L);
    }

    @Test
    void nodeThatLostItsShardsWithAnUnconfirmedResetLearnsThemAgain() {
        Machine successor = script.cluster.addMachine(C);
        moves.commitChange(MembershipChange.newBuilder().setAdd(successor.createMember()));
        script.awaitSettledMembers();
        Runnable deliverProbes = script.addRule(transmission -> {
            if (transmission.getReceiver().equals(script.getMachine(C))) {
                Frame.Builder frame = transmission.getFrame().toBuilder().clearNodeMessages();
                transmission.getFrame().getNodeMessagesList().stream()
                        .filter(message -> !message.hasClockProbeReply())
                        .forEach(frame::addNodeMessages);
                transmission.replaceFrame(frame.clearSentNanos().build());
            }
        });
        Runnable restart = script.getMachine(D).getData().wipeDisks();
        moves.commitChange(MembershipChange.newBuilder().setDeclareRollback(true));
        restart.run();
        moves.commitChange(MembershipChange.newBuilder().setDrain("c1"));
        script.awaitSettledMembers();
        deliverProbes.run();

        moves.commitChange(
                MembershipChange.newBuilder().setAdd(script.getMachine(C).createMember()));
        moves.commitChange(MembershipChange.newBuilder().setDrain(successor.getName()));

        moves.auditCluster();
        assertThat(moves.isVoter(script.getMachine(C))).isTrue();
    }

    @Test
    void pinOutlastsTheMoveOfItsShard() {
        script.commitWrite(A);
        Request.Builder read = script.createRead(GROUP_ID).toBuilder();
        read.getReadBuilder().setCreatesPin(true);
        long pinId = script.submit(A, read.build()).awaitResponse().getPinId();
        script.commitWrite(A);
        moves.commitChange(MembershipChange.newBuilder()
                .setAdd(script.cluster.addMachine(A).createMember()));
        script.awaitSettledMembers();
        moves.commitChange(MembershipChange.newBuilder().setDrain("a1"));
        script.awaitSettledMembers();

        read.getReadBuilder()
                .clearCreatesPin()
                .setConsistency(Consistency.PINNED)
                .setPinId(pinId);
        List<Response> responses =
                script.awaitSuccesses(List.of(script.execute(A, read.build()), script.execute(B, read.build())));

        assertThat(responses).extracting(Ledger::decodeCount).containsOnly(1L);
    }

    /** Starts {@code writeCount} writes in each half round trip, and returns for how long the shard has had a join. */
    private long writeUntilVoter(Machine learner, int writeCount) {
        long joinNanos = 0;
        for (long deadlineNanos = script.getNowNanos() + 20 * LEASE_NANOS; !moves.isVoter(learner); ) {
            assertThat(script.getNowNanos()).isLessThan(deadlineNanos);
            IntStream.range(0, writeCount).forEach(_ -> script.execute(A, script.createWrite(GROUP_ID)));
            script.runFor(ROUND_TRIP_NANOS / 2);
            joinNanos += moves.getShard().getJoinsCount() > 0 ? ROUND_TRIP_NANOS / 2 : 0;
        }
        return joinNanos;
    }

    private void assertSingleCopy(Machine learner) {
        moves.auditCluster();
        assertThat(learner.sumCounters()).containsEntry("installed_snapshots", 1L);
        assertThat(script.cluster.getMembership().listMaps())
                .allMatch(shardMap -> shardMap.getShards(0).getBackfillsCount() == 0);
    }

    /** Has the learner miss a trimmed entry just before its cutover. The returned action lets it fetch the rows. */
    private Runnable cutOverWithoutRows() {
        Runnable startCutover = moves.holdCutovers();
        Machine learner = moves.replaceNode(C);
        moves.awaitPasses();
        Runnable deliverRows = script.dropCopyMessages(sent -> sent.sender().equals(learner)
                && sent.request().getJoinEpoch() == 0
                && sent.request().getRequestId() != 0);
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        startCutover.run();
        moves.awaitVoter(learner);
        script.runFor(5 * LEASE_NANOS);
        return deliverRows;
    }

    /** D can list only A, B and {@code nonVoter}. */
    private void assertRebuildNeedsThreeVoters(Machine nonVoter) {
        script.dropCopyMessages(sent -> sent.sender().getSite() == D
                && sent.receiver().getSite() > B
                && !sent.receiver().equals(nonVoter));
        script.getMachine(D).getData().wipeDisks().run();
        script.runUntil(() -> moves.getShard().getJoinsCount() > 0);
        script.runFor(10 * LEASE_NANOS);

        assertThat(ShardRecords.findJoin(moves.getShard(), D)).isNotNull();
    }
}
