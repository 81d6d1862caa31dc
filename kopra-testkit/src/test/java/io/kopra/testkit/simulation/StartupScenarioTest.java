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
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.wire.Accepted;
import io.kopra.core.wire.RecordCodec;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which a node starts with no watermark of its disk, and the peers that it reaches have not seen a loss. */
class StartupScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void nodeDoesNotVouchForItsOwnDisk(boolean isRolledBack, boolean keepsWatermark) {
        MachineData.Backup backup = getData(C).createBackup();
        Runnable healWitnesses = script.isolateSites(D, E);
        script.sentMessages.clear();
        PendingResponse write = script.submit(A, script.createWrite(GROUP_ID));
        awaitVote(C);
        Runnable restart = isRolledBack
                ? getData(C).restoreBackup(backup, keepsWatermark)
                : getData(C).damageLastFrame(keepsWatermark);
        script.awaitSuccesses(List.of(write));
        Runnable heal = script.isolateSites(A, B);
        healWitnesses.run();

        restart.run();

        assertKeepsWaiting(C);
        assertThat(getStatus(C).getWaitingReason())
                .contains("no proof", "kopra node force-start")
                .endsWith("[a1, b1]");
        heal.run();
        assertCommitSurvives();
    }

    @Test
    void nodeFetchesALostVoteThatOnlyAnUnreachablePeerHasSeen() {
        Runnable restart = commitAndRollBack(C);
        Runnable healA = script.isolateSites(A);

        restart.run();
        awaitRunning(C);

        Runnable healB = script.isolateSites(B);
        assertThat(getStatus(C).getMemberId()).isEqualTo(3);
        assertThat(script.describeReplica(GROUP_ID, C).getLastPosition()).isEqualTo(2);
        assertThat(script.readCount(GROUP_ID, C)).isEqualTo(1);
        // Both the incarnation and the sequence now pass those that A has seen, and A's cursors name the lost batches.
        script.runFor(LEASE_NANOS);
        script.getMachine(C).killProcess().run();
        awaitRunning(C);
        healA.run();
        healB.run();
        assertCommitSurvives();
        assertThat(getStatus(C).getMemberId()).isEqualTo(6);
    }

    @Test
    void nodeFetchesALostVoteForAnEntryThatItsPeerHasCommitted() {
        MachineData.Backup backup = getData(C).createBackup();
        Runnable reveal = hideProgress(List.of(C));
        script.commitWrite(A);
        script.runFor(ROUND_TRIP_NANOS);

        rollBackWithoutA(backup, reveal);

        assertThat(script.describeReplica(GROUP_ID, C).getCommitPosition()).isEqualTo(2);
    }

    /** The vote of B precedes the cursor on the disk of C, and C completes the majority only afterwards. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeFetchesAVoteThatItsPeerCastLongBeforeTheLostOne(boolean isPromise) {
        String groupId = isPromise ? "new" : GROUP_ID;
        Set<Integer> unreachedSites = new HashSet<>(List.of(C, D, E));
        script.dropMessages(
                sent -> sent.message().getGroupId().equals(groupId) && unreachedSites.contains(sent.receiverSite()));
        script.submit(A, script.createWrite(groupId));
        script.runFor(2 * ROUND_TRIP_NANOS);
        unreachedSites.add(B);
        script.runFor(LEASE_NANOS);
        // A listing makes B store the group's header, whose sequence is that of the storing batch.
        script.getMachine(B).runOnNode(node -> node.listGroups(ListGroupsRequest.getDefaultInstance(), _ -> {}));
        script.runFor(LEASE_NANOS);
        script.createGroups(List.of("later"));
        script.runFor(LEASE_NANOS);
        MachineData.Backup backup = getData(C).createBackup();
        Runnable reveal = hideProgress(List.of(C));
        unreachedSites.remove(C);
        script.runUntil(() -> script.sentMessages.stream()
                .anyMatch(sent -> sent.senderSite() == C
                        && sent.message().getGroupId().equals(groupId)
                        && (isPromise ? sent.message().hasPromise() : sent.isAcceptedAt(2))));
        unreachedSites.add(C);

        rollBackWithoutA(backup, reveal);

        assertThat(script.describeReplica(groupId, C))
                .extracting(ReplicaStatus::getLeaderSite, ReplicaStatus::getLastPosition)
                .containsExactly("a", isPromise ? 0L : 2L);
    }

    @Test
    void nodeFetchesAnOldTailThatItsPeerCommitsBetweenItsSummaryAndItsListing() {
        Set<Integer> unreachedSites = new HashSet<>(List.of(C, D, E));
        script.dropMessages(
                sent -> sent.message().getGroupId().equals(GROUP_ID) && unreachedSites.contains(sent.receiverSite()));
        PendingResponse write = script.submit(A, script.createWrite(GROUP_ID));
        script.runFor(2 * ROUND_TRIP_NANOS);
        unreachedSites.add(B);
        script.runFor(LEASE_NANOS);
        script.createGroups(List.of("later"));
        script.runFor(LEASE_NANOS);
        MachineData.Backup backup = getData(C).createBackup();
        Runnable reveal = hideProgress(List.of(C));
        unreachedSites.remove(C);
        script.awaitSuccesses(List.of(write));
        unreachedSites.add(C);
        Set<Integer> askedSites = new HashSet<>();
        Runnable allowListings = script.addRule(transmission -> {
            if (transmission.getFrame().getNodeMessagesList().stream()
                    .anyMatch(message -> message.getMembership().hasCopyRequest())) {
                askedSites.add(transmission.getReceiver().getSite());
                transmission.dropFrame();
            }
        });
        separateMembers(A, C);
        getData(C).restoreBackup(backup, false).run();
        reveal.run();
        script.runUntil(() -> askedSites.contains(B));

        unreachedSites.remove(B);
        script.runFor(2 * LEASE_NANOS);
        assertThat(script.describeReplica(GROUP_ID, B).getCommitPosition()).isEqualTo(2);
        script.getMachine(B).runOnNode(node -> node.storeAllGroups(allowListings));
        awaitRunning(C);

        assertThat(getStatus(C).getMemberId()).isEqualTo(3);
        assertThat(script.describeReplica(GROUP_ID, C).getLastPosition()).isEqualTo(2);
    }

    /** The two incarnations' requests wait for the same checkpoint of each peer. */
    @Test
    void resyncEndsAfterARestartInTheMiddleOfAnEarlierOne() {
        List<Runnable> resumeStores = Stream.of(A, B, D, E)
                .map(site -> script.getHardware(site).hungStore.addHold())
                .toList();
        for (int count = 0; count < 2; count++) {
            script.getMachine(C).cutPower().run();
            script.runFor(LEASE_NANOS / 2);
        }

        resumeStores.forEach(Runnable::run);
        script.runFor(LEASE_NANOS);

        assertThat(getStatus(C).getState()).isEqualTo(NodeState.RUNNING);
    }

    @Test
    void twoRolledBackNodesDoNotCountEachOther() {
        Runnable restart = commitAndRollBack(B, C);
        // A still votes on the map, so the two could get a new epoch.
        List<Runnable> heals = List.of(separateMembers(A, B), separateMembers(A, C));

        restart.run();

        assertKeepsWaiting(B);
        assertKeepsWaiting(C);
        heals.forEach(Runnable::run);
        assertCommitSurvives();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebootedClusterReturnsUnaidedWithTheCommitOfItsOnlyIntactVoter(boolean isOneDiskEmpty) {
        Runnable restart = commitAndRollBack(B, C);
        script.cluster.getMachines().forEach(machine -> machine.cutPower().run());
        if (isOneDiskEmpty) {
            getData(B).wipeDisks().run();
        }

        restart.run();

        assertCommitSurvives();
    }

    @Test
    void rebootedClusterRunsWithinALeaseDurationAndCommitsOneGeneration() {
        script.commitWrite(A);

        script.cluster.getMachines().forEach(machine -> machine.cutPower().run());
        script.runFor(LEASE_NANOS);

        assertThat(List.of(A, B, C, D, E))
                .map(this::getStatus)
                .allMatch(status -> status.getState() == NodeState.RUNNING);
        long startNanos = script.getNowNanos();
        assertThat(script.commitWrite(A)).isEqualTo(3);
        assertThat(script.getNowNanos() - startNanos)
                .as("the latency of the first commit")
                .isLessThanOrEqualTo(ROUND_TRIP_NANOS);
        script.runFor(5 * LEASE_NANOS);
        List<ShardMap> shardMaps = script.cluster.getMembership().listMaps();
        assertThat(shardMaps)
                .as("the first map, the new generation and its confirmation")
                .hasSize(3);
        assertThat(shardMaps.getLast().getShardsList())
                .isEqualTo(shardMaps.get(1).getShardsList());
        assertThat(List.of(A, B, C, D, E))
                .map(this::getStatus)
                .allMatch(status ->
                        status.getShardMapVersion() == shardMaps.getLast().getVersion());
    }

    /** Otherwise A would commit on its own vote, C's lost one, and one that B casts after it has answered C. */
    @Test
    void unreachableLeaderDiscardsTheLostVoteInANewEpoch() {
        MachineData.Backup backup = getData(C).createBackup();
        Runnable letBVote = withholdEntries(B);
        withholdEntries(D, E);
        Runnable reveal = hideProgress(List.of(C));
        PendingResponse write = script.submit(A, script.createWrite(GROUP_ID));
        script.runFor(2 * ROUND_TRIP_NANOS);
        separateMembers(A, C);
        getData(C).restoreBackup(backup, false).run();
        reveal.run();
        awaitRunning(C);

        letBVote.run();

        assertNotCommittedByAAndB(write);
    }

    @Test
    void leaderIgnoresALostVoteThatArrivesAfterItsReport() {
        MachineData.Backup backup = getData(C).createBackup();
        Runnable letBVote = withholdEntries(B);
        withholdEntries(D, E);
        List<Frame> delayedFrames = new ArrayList<>();
        Runnable stopDelaying = script.addRule(transmission -> {
            if (transmission.getSender().getSite() == C) {
                delayedFrames.add(transmission.getFrame());
                transmission.dropFrame();
            }
        });
        script.sentMessages.clear();
        PendingResponse write = script.submit(A, script.createWrite(GROUP_ID));
        awaitVote(C);
        getData(C).restoreBackup(backup, false).run();
        stopDelaying.run();
        // Only the queries of C, which precede its incarnation, reach A.
        script.addRule(transmission -> {
            Frame frame = transmission.getFrame();
            if (transmission.getReceiver().getSite() == A
                    && frame.getSenderMemberId() == 3
                    && frame.getSenderRunId() != 0) {
                transmission.dropFrame();
            }
        });
        awaitRunning(C);
        separateMembers(A, C);

        delayedFrames.forEach(script.getMachine(A)::deliverFrame);
        letBVote.run();

        assertNotCommittedByAAndB(write);
        assertThat(getStatus(C).getShardMapVersion()).isOne();
    }

    /** No peer has seen the batch, although each has run throughout. */
    @Test
    void leaderFetchesItsLostVoteForItsOwnProposal() {
        MachineData.Backup backup = getData(A).createBackup();
        PendingResponse write = script.submit(A, script.createWrite(GROUP_ID));
        Runnable reveal = script.addRule(transmission -> {
            if (transmission.getSender().getSite() == A
                    && !transmission.containsGroupMessage(ReplicaMessage.Kind.ACCEPT)) {
                transmission.dropFrame();
            }
        });
        script.awaitSuccesses(List.of(write));

        getData(A).restoreBackup(backup, false).run();
        reveal.run();
        awaitRunning(A);

        script.isolateSites(B, C);
        assertThat(getStatus(A).getMemberId()).isOne();
        assertThat(script.readCount(GROUP_ID, A)).isOne();
    }

    @Test
    void oldDiskGetsNoWatermarkBeforeItsResyncIsComplete() {
        Runnable restart = commitAndRollBack(C);
        Runnable healA = script.isolateSites(A);
        Runnable allowCopies = script.addRule(transmission -> {
            if (transmission.getReceiver().getSite() == C) {
                transmission.dropNodeMessages(NodeMessage.KindCase.MEMBERSHIP);
            }
        });
        restart.run();
        assertKeepsWaiting(C);
        assertThat(getStatus(C).getWaitingReason()).contains("fetches its peers' votes in 4 shards");
        Runnable healB = script.isolateSites(B);
        allowCopies.run();

        script.getMachine(C).killProcess().run();

        assertKeepsWaiting(C);
        assertThat(script.getMachine(C).hasSyncWatermark()).isFalse();
        healA.run();
        healB.run();
        assertCommitSurvives();
    }

    /** If the disk that the old watermark attests were put back, it would pass without the votes of the new incarnation. */
    @Test
    void oldWatermarkIsErasedBeforeTheNodeVotesAgain() {
        MachineData.Backup backup = getData(C).createBackup();
        Runnable reveal = hideProgress(List.of(C));
        script.commitWrite(A);
        long oldRunId = script.getHardware(C).watermark.getRunId();
        script.isolateSites(A);
        getData(C).restoreBackup(backup, true).run();
        reveal.run();

        awaitRunning(C);

        assertThat(script.getHardware(C).watermark.getRunId()).isNotEqualTo(oldRunId);
    }

    @Test
    void rebootedNodeVotesBeforeItCatchesUpIfItsPeersHaveRunThroughout() {
        List<String> groupIds = ScriptedCluster.listGroupIds(50);
        script.createGroups(groupIds);
        Runnable restart = script.getMachine(C).cutPower();
        script.commitWrites(A, groupIds, 1);
        script.runFor(LEASE_NANOS);

        restart.run();
        script.runFor(4 * ROUND_TRIP_NANOS);

        assertThat(getStatus(C).getState()).isEqualTo(NodeState.RUNNING);
        assertThat(script.getCounter(C, "copied_groups")).isZero();
        script.auditCluster();
    }

    @Test
    void bareMajorityIsEnoughWithAWatermarkOrOnTheOperatorsWord() {
        script.commitWrite(A);
        script.isolateSites(A, B);
        script.getMachine(C).killProcess().run();
        assertThat(script.readCount(GROUP_ID, C)).isOne();
        script.getMachine(C).cutPower().run();
        assertKeepsWaiting(C);

        assertThat(script.changeMembership(C, MembershipChange.newBuilder().setForceStart(true)))
                .isNull();

        assertThat(script.readCount(GROUP_ID, C)).isOne();
    }

    @Test
    void everyFrameAdvertisesTheBatchesOfItsVotes() {
        Map<Long, Long> sequencesByPosition = new HashMap<>();
        List<Long> margins = new ArrayList<>();
        script.cluster.addObserver(new ClusterObserver() {
            @Override
            public void onBatchDurable(Machine machine, long sequence, WalBatch records) {
                RecordCodec.readRecords(records).stream()
                        .filter(record -> machine.getSite() == C && record.hasAccepted())
                        .map(GroupRecord::getAccepted)
                        .forEach(accepted -> sequencesByPosition.putIfAbsent(
                                accepted.getFirstPosition() + accepted.getEntriesCount() - 1, sequence));
            }

            @Override
            public void onFrameSent(Machine sender, Machine receiver, Frame frame) {
                script.cluster.getNetwork().getExpander().listMessages(frame).stream()
                        .filter(message -> sender.getSite() == C && message instanceof Accepted)
                        .map(message ->
                                sequencesByPosition.getOrDefault(((Accepted) message).position(), Long.MAX_VALUE))
                        .forEach(sequence -> margins.add(frame.getSyncedSequence() - sequence));
            }
        });

        // Two syncs end during a pause, so their votes share a frame.
        Runnable resumeSyncs = script.getHardware(C).hungSync.addHold();
        for (int count = 0; count < 2; count++) {
            script.submit(A, script.createWrite(GROUP_ID));
            script.runFor(ROUND_TRIP_NANOS);
        }
        Runnable resumeLoop = script.getHardware(C).pause.addHold();
        resumeSyncs.run();
        script.runFor(ROUND_TRIP_NANOS);
        resumeLoop.run();
        script.runFor(ROUND_TRIP_NANOS);

        assertThat(margins).isNotEmpty().allMatch(margin -> margin >= 0);
    }

    /** Commits position 2 at A, B and C, and rolls back {@code sites}, whose votes only A has seen. Returns their restart. */
    private Runnable commitAndRollBack(Integer... sites) {
        Map<Integer, MachineData.Backup> backups =
                Maps.toMap(List.of(sites), site -> getData(site).createBackup());
        Runnable reveal = hideProgress(List.of(sites));
        script.commitWrite(A);
        List<Runnable> restarts = new ArrayList<>();
        backups.forEach((site, backup) -> restarts.add(getData(site).restoreBackup(backup, false)));
        reveal.run();
        return () -> restarts.forEach(Runnable::run);
    }

    private void rollBackWithoutA(MachineData.Backup backup, Runnable reveal) {
        separateMembers(A, C);
        getData(C).restoreBackup(backup, false).run();
        reveal.run();
        awaitRunning(C);
        assertThat(getStatus(C).getMemberId()).isEqualTo(3);
    }

    private Runnable hideProgress(List<Integer> sites) {
        return script.addRule(transmission -> {
            if (sites.contains(transmission.getFrame().getSenderMemberId() - 1)
                    && transmission.getReceiver().getSite() != A) {
                transmission.dropFrame();
            }
        });
    }

    private Runnable withholdEntries(Integer... sites) {
        return script.dropMessages(sent -> List.of(sites).contains(sent.receiverSite())
                && sent.message().getGroupId().equals(GROUP_ID));
    }

    /** Drops the frames between two sites' first members, also those that a third node relays. */
    private Runnable separateMembers(int site, int otherSite) {
        return script.addRule(transmission -> {
            List<Integer> ends = List.of(
                    transmission.getFrame().getSenderMemberId() - 1,
                    transmission.getReceiver().getSite());
            if (ends.containsAll(List.of(site, otherSite))) {
                transmission.dropFrame();
            }
        });
    }

    private void awaitVote(int site) {
        script.runUntil(
                () -> script.sentMessages.stream().anyMatch(sent -> sent.senderSite() == site && sent.isAccepted()));
    }

    private void awaitRunning(int site) {
        script.runUntil(() -> getStatus(site).getState() == NodeState.RUNNING);
    }

    private void assertKeepsWaiting(int site) {
        script.runFor(5 * LEASE_NANOS);
        assertThat(script.submit(site, script.createRead(GROUP_ID))
                        .awaitResponse()
                        .hasError())
                .isTrue();
        assertThat(getStatus(site).getState()).isEqualTo(NodeState.STARTING);
    }

    private void assertNotCommittedByAAndB(PendingResponse write) {
        script.runFor(2 * LEASE_NANOS);
        assertThat(script.describeReplica(GROUP_ID, B).getLastPosition()).isEqualTo(2);
        assertThat(script.describeReplica(GROUP_ID, C).getLastPosition()).isOne();
        assertThat(write.isAnswered()).isFalse();
    }

    private void assertCommitSurvives() {
        script.awaitSettledMembers();
        assertThat(script.readCount(GROUP_ID, C)).isOne();
        script.auditCluster();
    }

    private MachineData getData(int site) {
        return script.getMachine(site).getData();
    }

    private NodeStatus getStatus(int site) {
        return Objects.requireNonNullElse(script.getMachine(site).getStatus(), NodeStatus.getDefaultInstance());
    }
}
