package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Mutations;
import io.kopra.api.Shards;
import io.kopra.api.TimerChanges;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Replacement;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.proto.LogCursor;
import io.kopra.core.proto.LogPage;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.replica.StoreKeys;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.SimulatedClock;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests, timers, messages and copies that must progress during outages, returns and rebuilds. */
class OutageProgressScenarioTest {
    private static final int LARGE_VALUE_BYTES = 300 << 10;
    private static final Timing EARLY_PROMOTION = createTiming(Timing.DEFAULT.leaseDuration(), Duration.ofSeconds(10));

    @Test
    void returnedSiteFiresTheTimerOfAGroupThatWasCreatedInItsOutage() {
        ScriptedCluster script = startCluster(new ScriptedCluster(
                Timing.DEFAULT, new ClusterSettings.Topology(List.of(1, 1, 1), 1 << C, 4), 1 << 20));
        Runnable restart = script.getMachine(B).killProcess();
        script.runFor(3 * LEASE_NANOS);
        // The log stream omits an entry of this size.
        commitAction(script, A, createPut(script, LARGE_VALUE_BYTES));
        Action call = script.testbed.registry().createAction();
        long nowMillis = SimulatedClock.computeTrueWallMillis(script.cluster.getScheduler());
        commitAction(
                script,
                A,
                script.testbed
                        .registry()
                        .createTimerAction(TimerChanges.createSchedule(
                                Key.fromText("timer"),
                                Instant.ofEpochMilli(nowMillis).plusSeconds(30),
                                new Action.Send(List.of(), call, true).encodeMessage())));
        script.runFor(2 * LEASE_NANOS);

        Runnable _ = script.getMachine(A).killProcess();
        script.runFor(2 * LEASE_NANOS);
        restart.run();
        script.runFor(40 * LEASE_NANOS);
        script.commitWrites(B, List.of("other"), 1);

        assertThat(script.testbed.checker().findPosition(GROUP_ID, call.id()))
                .as("the position of the timer's call")
                .isPositive();
    }

    @Test
    void onlySiteWithRowsServesTheGroupWhileItsHomeIsRebuilt() {
        ScriptedCluster script = startThreeSites(Timing.DEFAULT);
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        MoveScript moves = new MoveScript(script);
        Runnable _ = moves.dropRowRequests();
        moves.rebuildVotes(A);
        script.runFor(15 * LEASE_NANOS);

        assertThat(readRepeatedly(script, script.getMachine(B)))
                .as("the reads at the only site with rows")
                .noneMatch(Response::hasError);
        assertThat(script.listServingSites(script.getMachine(B), A)[moves.getShardIndex()])
                .as("the site that serves the rebuilt home's groups")
                .isNotEqualTo(A);
    }

    @Test
    void onlySiteWithRowsCommitsWhileTheHomeIsRebuilt() {
        ScriptedCluster script = startWithRowlessHome();

        script.awaitSuccesses(List.of(script.submit(B, script.createWrite(GROUP_ID))));
    }

    @Test
    void onlySiteWithRowsAppliesAMessageWhileTheHomeIsRebuilt() {
        ScriptedCluster script = startWithRowlessHome();
        ActionRegistry registry = script.testbed.registry();
        Action call = registry.createAction();
        Action send = registry.createAction(new Action.Send(List.of(GROUP_ID), call, true));

        script.awaitSuccesses(List.of(script.submit(B, script.createWrite("sender", send))));
        script.runFor(5 * LEASE_NANOS);

        assertThat(script.testbed.checker().findPosition(GROUP_ID, call.id())).isPositive();
    }

    @Test
    void writeAtACutOffSiteIsRefusedAtOnceByANodeThatDoesNotVote() {
        ScriptedCluster script = startCluster(new ScriptedCluster(Timing.DEFAULT, List.of(2, 2, 2)));
        script.commitWrite(A);
        Runnable _ = script.isolateSites(A);
        script.runFor(2 * LEASE_NANOS);
        List<Response> responses = new ArrayList<>();

        for (Machine machine : script.cluster.getMachines(List.of(A))) {
            assertThat(script.testbed
                            .client()
                            .submitCopy(machine, script.createWrite(GROUP_ID), 5 * LEASE_NANOS, responses::add))
                    .isTrue();
        }
        script.runFor(LEASE_NANOS / 4);

        assertThat(responses)
                .map(response -> response.getError().getCode())
                .containsExactly(ErrorCode.NO_MAJORITY, ErrorCode.NO_MAJORITY);
    }

    /** The stream never ends, so no background repair starts. The light load ends the standby all the same. */
    @Test
    void homeThatHasTakenItsShardsBackDeliversAMessageThatItHasMissed() {
        ScriptedCluster script = ScriptedCluster.startWithDefaultRoundTrips(List.of(1, 1, 1, 1, 1), 4);
        script.createGroups(List.of(GROUP_ID));
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        Runnable heal = script.isolateSites(A);
        script.runFor(3 * LEASE_NANOS);
        Runnable deliver = script.dropMessages(sent -> sent.body().groupId().equals("receiver"));
        Action call = enqueueMessage(script, B);
        assertThat(script.getCounter(B, "resumed_rounds"))
                .as("the ballots that a hand-back fences")
                .isPositive();
        script.runFor(2 * LEASE_NANOS);
        script.addRule(LinkRule.replaceLogPages(LogPage.newBuilder()
                .setNextCursor(LogCursor.newBuilder().setGroupKey(StoreKeys.createShardKey(0)))
                .build()));
        heal.run();
        for (int tick = 0; tick < 30; tick++) {
            script.cluster
                    .getMachines()
                    .forEach(machine -> machine.getHardware().clock.addCpuTime(LEASE_NANOS / 100));
            script.runFor(LEASE_NANOS / 10);
        }
        script.runFor(8 * LEASE_NANOS);
        assertThat(script.listServingSites(script.getMachine(B), A)).containsOnly(A);

        deliver.run();
        script.runFor(8 * LEASE_NANOS);

        assertThat(script.testbed.checker().findPosition("receiver", call.id())).isPositive();
    }

    /** Each page arrives after its query's timeout, however that has grown. */
    @Test
    void streamAppliesLatePages() {
        ScriptedCluster script = ScriptedCluster.startWithGroup();
        Runnable heal = script.isolateSites(C);
        script.runFor(3 * LEASE_NANOS);
        script.commitWrite(A);
        script.runFor(2 * LEASE_NANOS);
        script.addRule(transmission -> {
            if (transmission.getReceiver().getSite() == C
                    && transmission.containsNodeMessage(NodeMessage.KindCase.CATCH_UP)) {
                transmission.delayFrame(9 * LEASE_NANOS / 2);
            }
        });
        script.dropMessages(sent -> sent.receiverSite() == C);

        heal.run();
        script.runFor(15 * LEASE_NANOS);

        assertThat(script.getCounter(C, "streamed_groups")).isOne();
    }

    @Test
    void nodeBypassesItsSitesVoterThatIsCutOffFromTheOtherSites() {
        ScriptedCluster script = startCluster(new ScriptedCluster(Timing.DEFAULT, List.of(2, 2, 2)));
        script.commitWrite(A);
        Machine voter = script.cluster.findVoter(GROUP_ID, A);
        Machine connectedNode = script.cluster.getMachines(List.of(A)).stream()
                .filter(machine -> !machine.equals(voter))
                .findFirst()
                .orElseThrow();
        script.addRule(LinkRule.cutLinks((sender, receiver) ->
                sender.getSite() != receiver.getSite() && (sender.equals(voter) || receiver.equals(voter))));
        script.runFor(5 * LEASE_NANOS);
        script.commitWrite(B);

        assertThat(readRepeatedly(script, connectedNode))
                .as("the reads at the connected node")
                .anyMatch(response -> !response.hasError());
    }

    @Test
    void statusCountsAQueuedMessageWhoseGroupHasNoLeader() {
        ScriptedCluster script = startThreeSites(Timing.DEFAULT);
        script.dropMessages(sent -> sent.body().groupId().equals("receiver"));
        ActionRegistry registry = script.testbed.registry();
        commitAction(
                script, A, registry.createAction(new Action.Send(List.of("receiver"), registry.createAction(), true)));
        script.runFor(2 * LEASE_NANOS);

        List.of(A, C).forEach(site -> script.getMachine(site).killProcess());
        script.runFor(15 * LEASE_NANOS);

        assertThat(script.describeReplica(GROUP_ID, B).getOutboxMessageCount()).isOne();
        assertThat(script.cluster.getMachines())
                .map(Machine::getStatus)
                .as("the statuses that count the sender")
                .anyMatch(status -> status != null
                        && status.getOutboxGroupCount() == 1
                        && status.getOldestMessageAgeMillis()
                                >= Duration.ofNanos(16 * LEASE_NANOS).toMillis());
    }

    /** A large accept waits behind the copy's chunks, so that the next one overtakes it. Here it is lost instead. */
    @Test
    void rowCopyEndsAlthoughItsReceiverMissesSomeAccepts() {
        ScriptedCluster script = startThreeSites(EARLY_PROMOTION);
        IntStream.range(0, 100).forEach(_ -> commitAction(script, A, createPut(script, 30_000)));
        Runnable heal = promoteWitness(script, List.of(GROUP_ID));
        script.cluster.getNetwork().limitBandwidth(200_000);
        heal.run();

        // The copy takes 15 s, and the writes go on for over 60 s.
        for (int round = 0; round < 15; round++) {
            Runnable deliverAccepts = script.dropMessages(sent -> sent.receiverSite() == B && sent.isAccept());
            script.commitWrite(A);
            script.runFor(LEASE_NANOS);
            deliverAccepts.run();
            script.commitWrite(A);
            script.runFor(LEASE_NANOS);
        }

        assertThat(script.sentCopyMessages)
                .anyMatch(sent -> sent.isRowChunk() && sent.receiver().getSite() == B);
        assertThat(script.getCounter(B, "installed_snapshots"))
                .as("the installed copies of the returned site")
                .isPositive();
    }

    /** With a third full site, the entries become stable without the copy's receiver once it lacks 1,024 of them. */
    @Test
    void rowCopyOfABusyGroupEndsAlthoughItsReceiverMissesSomeAccepts() {
        ScriptedCluster script = startThreeSites(Timing.DEFAULT);
        MoveScript moves = new MoveScript(script);
        moves.setFullSites("a", "b", "c");
        IntStream.range(0, 100).forEach(_ -> commitAction(script, A, createPut(script, 30_000)));
        script.cluster.getNetwork().limitBandwidth(200_000);
        Runnable heal = script.isolateSites(B);
        script.runFor(3 * LEASE_NANOS);
        IntStream.range(0, 11).forEach(_ -> script.commitWrites(A, List.of(GROUP_ID), 100));
        script.runFor(LEASE_NANOS);
        heal.run();
        script.runUntil(() -> script.sentCopyMessages.stream()
                .anyMatch(sent -> sent.isRowChunk() && sent.receiver().getSite() == B));
        long skipCount = script.getCounter(B, "skips");

        Runnable deliverAccepts = script.dropMessages(sent -> sent.receiverSite() == B);
        IntStream.range(0, 11).forEach(_ -> script.commitWrites(A, List.of(GROUP_ID), 100));
        script.runFor(LEASE_NANOS);
        assertThat(script.getCounter(B, "installed_snapshots")).isZero();
        deliverAccepts.run();
        script.commitWrite(A);
        script.runUntil(() -> script.getCounter(B, "installed_snapshots") > 0);

        assertThat(script.getCounter(B, "skips")).isEqualTo(skipCount);
    }

    @Test
    void suspectedSiteWithSlowLinksDelaysWritesOnlyOnce() {
        ScriptedCluster script = startThreeSites(Timing.DEFAULT);
        List.of(B, C).forEach(site -> script.cluster.getNetwork().setRoundTrip(A, site, LEASE_NANOS * 9 / 10));
        script.runFor(5 * LEASE_NANOS);
        IntStream.range(0, 50).forEach(_ -> script.commitWrite(B));
        script.runFor(2 * LEASE_NANOS);
        long startNanos = script.getNowNanos();

        IntStream.range(0, 10).forEach(_ -> script.commitWrite(B));

        assertThat(script.getNowNanos() - startNanos)
                .as("the duration of ten writes")
                .isLessThan(2 * LEASE_NANOS);
    }

    /** The leader evicts the idle replicas of so many groups between two writes. */
    @Test
    void witnessIsDemotedInRarelyWrittenGroups() {
        ScriptedCluster script = startThreeSites(EARLY_PROMOTION);
        List<String> groupIds = ScriptedCluster.listGroupIds(50);
        script.awaitSuccesses(groupIds.stream()
                .map(groupId -> script.execute(A, createPlacement(script, groupId)))
                .toList());
        promoteWitness(script, groupIds).run();
        script.runFor(15 * LEASE_NANOS);

        for (int round = 0; round < 5; round++) {
            script.commitWrites(A, groupIds, 1);
            script.runFor(3 * LEASE_NANOS);
        }

        assertThat(groupIds)
                .filteredOn(groupId -> script.describeReplica(groupId, C).getHasRows())
                .as("the groups with rows at the witness")
                .isEmpty();
    }

    @Test
    void restartedNodeReceivesNoEntryThatItHas() {
        int valueBytes = 4_000;
        int writeCount = 50;
        ScriptedCluster script = ScriptedCluster.startWithGroup();
        List<String> groupIds = ScriptedCluster.listGroupIds(writeCount);
        script.createGroups(groupIds);
        // Without E, every possible source of C retains the entries.
        List.of(B, E).forEach(site -> script.getMachine(site).killProcess());
        script.runFor(3 * LEASE_NANOS);
        script.awaitSuccesses(groupIds.stream()
                .map(groupId -> script.execute(A, script.createWrite(groupId, createPut(script, valueBytes))))
                .toList());
        script.runFor(2 * LEASE_NANOS);
        assertThat(groupIds)
                .allMatch(groupId -> script.describeReplica(groupId, C).getCommitPosition()
                        == script.describeReplica(groupId, A).getCommitPosition());
        AtomicLong receivedBytes = new AtomicLong();
        script.addRule(transmission -> receivedBytes.addAndGet(
                transmission.getReceiver().getSite() == C
                                && transmission.containsNodeMessage(NodeMessage.KindCase.CATCH_UP)
                        ? transmission.getFrame().getSerializedSize()
                        : 0));

        for (int restartCount = 0; restartCount < 3; restartCount++) {
            Runnable restart = script.getMachine(C).killProcess();
            script.runFor(2 * LEASE_NANOS);
            restart.run();
            script.runFor(10 * LEASE_NANOS);
        }

        assertThat(receivedBytes.get())
                .as("the bytes that the restarted node receives")
                .isLessThan(writeCount * valueBytes / 2);
    }

    /** An interrupted stream meets the same shards: it starts again at the first, and has finished the early ones. */
    @Test
    void streamReadsSeveralPagesAtOnceAfterManyShardsWithoutEntries() {
        int shardCount = 128;
        ScriptedCluster script = ScriptedCluster.startWithDefaultRoundTrips(List.of(1, 1, 1, 1, 1), shardCount);
        List<String> groupIds = ScriptedCluster.listGroupIds(2_000).stream()
                .filter(groupId -> Shards.computeShard(groupId, shardCount) / 16 == 6)
                .limit(100)
                .toList();
        script.createGroups(groupIds);
        Runnable heal = script.isolateSites(C);
        script.runFor(2 * LEASE_NANOS);
        for (int round = 0; round < 2; round++) {
            script.awaitSuccesses(groupIds.stream()
                    .map(groupId -> script.execute(A, script.createWrite(groupId, createPut(script, 4_000))))
                    .toList());
        }
        script.runFor(2 * LEASE_NANOS);

        heal.run();
        script.runUntil(() -> script.getCounter(C, "streamed_groups") > 0);
        long startNanos = script.getNowNanos();
        script.runUntil(() -> script.getMachine(C).getStatus().getStandbyShardCount() == 0);

        assertThat(script.getCounter(C, "streamed_groups")).isEqualTo(groupIds.size());
        assertThat(script.getNowNanos() - startNanos)
                .as("the duration of the stream")
                .isLessThan(LEASE_NANOS);
    }

    @Test
    void shortStallComparesNoGroupThatALongAbsentSiteHasMissed() {
        ScriptedCluster script = ScriptedCluster.startWithGroup();
        script.getMachine(B).killProcess();
        script.runFor(3 * LEASE_NANOS);
        script.commitWrite(A);
        script.runFor(40 * LEASE_NANOS);
        AtomicLong queryCount = new AtomicLong();
        script.addRule(transmission -> queryCount.addAndGet(transmission.getFrame().getNodeMessagesList().stream()
                .filter(message -> message.getCatchUp().hasPageQuery())
                .count()));

        Runnable resume = script.getHardware(C).pause.addHold();
        script.runFor(LEASE_NANOS / 2);
        script.commitWrite(A);
        script.runFor(LEASE_NANOS / 2);
        resume.run();
        script.runUntil(() -> script.getMachine(C).getStatus().getStandbyShardCount() > 0);
        script.runFor(5 * LEASE_NANOS);

        assertThat(queryCount).as("the page queries").hasValue(0);
        assertThat(script.getMachine(C).getStatus().getStandbyShardCount()).isZero();
        assertThat(script.describeReplica(GROUP_ID, C).getCommitPosition())
                .isEqualTo(script.describeReplica(GROUP_ID, A).getCommitPosition());
    }

    @Test
    void voterListsAtMost33ChangesOfAGroupForEachAbsentSite() {
        ScriptedCluster script = ScriptedCluster.startWithGroup();
        Runnable heal = script.isolateSites(C, E);
        script.runFor(3 * LEASE_NANOS);
        long listedCount = script.getCounter(B, "listed_changes");
        for (int index = 0; index < 200; index++) {
            script.commitWrite(A);
            script.runFor(LEASE_NANOS / 8);
        }

        heal.run();
        script.runFor(15 * LEASE_NANOS);

        assertThat(script.getCounter(B, "listed_changes") - listedCount)
                .as("the changes listed for two absent sites")
                .isLessThanOrEqualTo(2 * 33);
    }

    @Test
    void followerListsABoundedNumberOfChangesAfterAPromotion() {
        ScriptedCluster script = startThreeSites(EARLY_PROMOTION);
        Runnable heal = promoteWitness(script, List.of(GROUP_ID));
        long listedCount = script.getCounter(C, "listed_changes");
        for (int index = 0; index < 100; index++) {
            script.commitWrite(A);
            script.runFor(LEASE_NANOS / 8);
        }

        heal.run();
        script.runFor(15 * LEASE_NANOS);

        assertThat(script.getCounter(C, "listed_changes") - listedCount).isLessThanOrEqualTo(33);
        script.auditCluster();
    }

    @Test
    void restartOfTheLeaderDoesNotRestartThePromotionDelay() {
        ScriptedCluster script = startThreeSites(createTiming(Timing.DEFAULT.leaseDuration(), Duration.ofSeconds(60)));
        Runnable _ = script.isolateSites(B);
        script.runFor(25 * LEASE_NANOS);
        script.getMachine(A).killProcess().run();
        script.runFor(10 * LEASE_NANOS);

        script.commitWrite(A);

        assertThat(script.describeReplica(GROUP_ID, A).getFullSitesList()).contains("c");
    }

    @Test
    void shortOutageCopiesNoRowsOfAGroupThatIsStillPromoted() {
        ScriptedCluster script = startThreeSites(EARLY_PROMOTION);
        promoteWitness(script, List.of(GROUP_ID)).run();
        script.runFor(15 * LEASE_NANOS);
        long copyCount = script.getCounter(B, "installed_snapshots");
        Runnable heal = script.isolateSites(B);
        script.runFor(2 * LEASE_NANOS);
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);

        heal.run();

        script.auditCluster();
        assertThat(script.getCounter(B, "installed_snapshots")).isEqualTo(copyCount);
    }

    @Test
    void homeWithATenTimesLongerLeaseTakesItsShardsBack() {
        ScriptedCluster script = startThreeSites(Timing.DEFAULT);
        Runnable restart = script.getMachine(A).killProcess();
        script.runFor(3 * LEASE_NANOS);
        script.getMachine(A)
                .setTiming(createTiming(Duration.ofNanos(10 * LEASE_NANOS), Timing.DEFAULT.promotionDelay()));

        restart.run();
        script.runFor(100 * LEASE_NANOS);

        assertThat(script.listServingSites(script.getMachine(B), A))
                .as("the sites that serve the restarted home's shards")
                .containsOnly(A);
    }

    @Test
    void standbySiteDoesNotEndAWatchWhoseChangesItRetains() {
        ScriptedCluster script = startThreeSites(Timing.DEFAULT);
        long position = script.commitWrite(A);
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        // A rebuilt node retains no earlier change.
        script.getMachine(A).getData().wipeDisks().run();
        script.awaitSettledMembers();
        assertThat(watchGroup(script, B, position).getChangesList()).isNotEmpty();
        Runnable heal = script.isolateSites(B);
        script.runFor(3 * LEASE_NANOS);
        script.commitWrites(A, ScriptedCluster.listGroupIds(2_000), 1);
        script.addRule(transmission -> transmission.dropNodeMessages(NodeMessage.KindCase.CATCH_UP));
        heal.run();
        script.runFor(LEASE_NANOS);
        assertThat(script.getMachine(B).getStatus().getStandbyShardCount()).isPositive();

        assertThat(watchGroup(script, B, position).getChangesList()).isNotEmpty();
        assertThat(watchGroup(script, C, position).getChangesList()).isNotEmpty();
    }

    @Test
    void secondReplacementIsRefusedAndReplacingTheFailedOneMovesAllShards() {
        ScriptedCluster script = startThreeSites(Timing.DEFAULT);
        int replacedId = script.getMachine(A).getData().getMemberId();
        MoveScript moves = new MoveScript(script);
        Machine failed = moves.replaceNode(A);
        Runnable _ = failed.killProcess();
        script.runFor(5 * LEASE_NANOS);
        Member spare = script.cluster.addMachine(A).createMember();

        Replacement.Builder replacement =
                Replacement.newBuilder().setNewNodeName(spare.getNodeName()).setNewAddress(spare.getAddress());

        RequestError error = script.changeMembership(
                B,
                MembershipChange.newBuilder()
                        .setReplace(replacement.setNodeName(script.getMachine(A).getName())));
        assertThat(error)
                .extracting(RequestError::getMessage)
                .asString()
                .contains("already moving to " + failed.getName());
        script.cluster.markRetiring(failed);
        moves.commitChange(MembershipChange.newBuilder().setReplace(replacement.setNodeName(failed.getName())));
        script.runFor(100 * LEASE_NANOS);

        assertThat(moves.getLatestMap().getShardsList())
                .map(shard -> shard.getMemberIds(A))
                .as("the shards that the replaced node keeps")
                .doesNotContain(replacedId);
    }

    @Test
    void groupThatIsCreatedThroughAnotherSiteGetsItsClientsSiteAsItsHome() {
        ScriptedCluster script = startThreeSites(Timing.DEFAULT);
        Runnable _ = script.isolateSites(A);
        script.runFor(3 * LEASE_NANOS);
        Request.Builder write = script.createWrite("new").toBuilder();
        write.getCommitBuilder().setRedirectingSite("a");

        script.awaitSuccesses(List.of(script.execute(B, write.build())));

        assertThat(script.describeReplica("new", B).getHomeSite())
                .as("the home of the new group")
                .isEqualTo("a");
    }

    private static ScriptedCluster startCluster(ScriptedCluster script) {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        return script;
    }

    /** Returns a running cluster in which {@code GROUP_ID} has the home A and the full sites A and B. */
    private static ScriptedCluster startThreeSites(Timing timing) {
        ScriptedCluster script = startCluster(new ScriptedCluster(timing, List.of(1, 1, 1)));
        script.awaitSuccesses(List.of(script.execute(A, createPlacement(script, GROUP_ID))));
        script.runFor(LEASE_NANOS);
        return script;
    }

    private static ScriptedCluster startWithRowlessHome() {
        ScriptedCluster script = startThreeSites(Timing.DEFAULT);
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        MoveScript moves = new MoveScript(script);
        Runnable _ = moves.dropRowRequests();
        moves.rebuildVotes(A);
        script.runFor(15 * LEASE_NANOS);
        return script;
    }

    /** Returns the action of a message from {@code GROUP_ID} to the group "receiver". */
    private static Action enqueueMessage(ScriptedCluster script, int site) {
        ActionRegistry registry = script.testbed.registry();
        Action call = registry.createAction();
        commitAction(script, site, registry.createAction(new Action.Send(List.of("receiver"), call, true)));
        return call;
    }

    private static Request createPlacement(ScriptedCluster script, String groupId) {
        CommitRequest.Builder commit =
                script.testbed.client().createCommit(script.testbed.registry().allocateId());
        commit.getSetPlacementBuilder().setHomeSite("a").addAllFullSites(List.of("a", "b"));
        return script.createRequest(groupId).setCommit(commit).build();
    }

    private static Timing createTiming(Duration leaseDuration, Duration promotionDelay) {
        Timing timing = Timing.DEFAULT;
        return new Timing(
                leaseDuration,
                timing.maxClockDrift(),
                timing.procedureTimeout(),
                promotionDelay,
                timing.replacementDelay(),
                timing.deduplicationWindow(),
                timing.scrubInterval());
    }

    /** Isolates B until the returned action runs, and writes the groups until C has their rows. */
    private static Runnable promoteWitness(ScriptedCluster script, List<String> groupIds) {
        Runnable heal = script.isolateSites(B);
        for (int round = 0; round < 6; round++) {
            script.runFor(EARLY_PROMOTION.promotionDelay().toNanos() / 2);
            script.commitWrites(A, groupIds, 1);
        }
        assertThat(groupIds)
                .allMatch(groupId -> script.describeReplica(groupId, C).getHasRows());
        return heal;
    }

    /** Returns an action that puts a new row with an incompressible value. */
    private static Action createPut(ScriptedCluster script, int valueBytes) {
        ActionRegistry registry = script.testbed.registry();
        long rowNumber = registry.allocateId();
        byte[] value = new byte[valueBytes];
        new Random(rowNumber).nextBytes(value);
        Mutation put = Mutations.createPut(ByteString.copyFromUtf8("row" + rowNumber), ByteString.copyFrom(value));
        return registry.createAction(null, List.of(put), List.of(), 0, 0);
    }

    private static void commitAction(ScriptedCluster script, int site, Action action) {
        script.awaitSuccesses(List.of(script.execute(site, script.createWrite(GROUP_ID, action))));
    }

    private static Response watchGroup(ScriptedCluster script, int site, long afterPosition) {
        return script.submit(
                        site,
                        script.createRequest(GROUP_ID)
                                .setWatch(script.createWatchAfter(GROUP_ID, afterPosition))
                                .build())
                .awaitResponse();
    }

    /** Sends five current reads to {@code machine} alone, one lease duration apart. */
    private static List<Response> readRepeatedly(ScriptedCluster script, Machine machine) {
        List<Response> responses = new ArrayList<>();
        for (int index = 0; index < 5; index++) {
            assertThat(script.testbed
                            .client()
                            .submitCopy(machine, script.createRead(GROUP_ID), 5 * LEASE_NANOS, responses::add))
                    .isTrue();
            script.runFor(LEASE_NANOS);
        }
        script.runUntil(() -> responses.size() == 5);
        return responses;
    }
}
