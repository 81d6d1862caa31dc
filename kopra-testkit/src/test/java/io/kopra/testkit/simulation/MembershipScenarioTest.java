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

import com.google.protobuf.ByteString;
import io.kopra.api.Shards;
import io.kopra.api.proto.Divergence;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.Replacement;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.SavedCopy;
import io.kopra.api.proto.WatchRequest;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.transaction.RowSpace;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.MapEncoding;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.workload.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which shards move between nodes. */
class MembershipScenarioTest {
    private ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void homeThatLacksTheProceduresLeadsOnlyOnceItHasThem() {
        for (boolean hasProcedures : List.of(false, true)) {
            script.getMachine(A).setHasProcedures(hasProcedures);
            script.getMachine(A).killProcess().run();
            script.runUntil(
                    () -> Objects.requireNonNullElse(script.getMachine(A).getStatus(), NodeStatus.getDefaultInstance())
                                    .getState()
                            == NodeState.RUNNING);

            for (int count = 0; count < 3; count++) {
                script.commitWrite(A);
                script.runFor(LEASE_NANOS);
            }

            assertThat(script.describeReplica(GROUP_ID, A).getIsLeader()).isEqualTo(hasProcedures);
        }
        script.auditCluster();
    }

    @Test
    void movingSystemShardRegainsItsMajorityUnaidedAfterDisksAreLost() {
        script.commitWrite(A);
        Member spare = startMoveOfSystemShard();

        List.of(B, C)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());

        script.awaitSettledMembers();
        assertThat(script.cluster.getMachine(spare).sumCounters()).containsEntry("map_fallbacks", 1L);
        assertThat(script.readCount(GROUP_ID, B)).isOne();
        script.auditCluster();
    }

    @Test
    void plannedMoveOfTheLeaderAndReaderWaitsForNoLease() {
        replaceNode(A);
        long slowestNanos = 0;
        while (!ShardMaps.isConverged(script.cluster.getMembership().getLatestMap())) {
            slowestNanos = Math.max(slowestNanos, script.commitWrites(B, List.of(GROUP_ID), 1));
        }
        assertThat(slowestNanos).isLessThan(LEASE_NANOS / 2);
        script.awaitSettledMembers();
        assertThat(script.getMachine(A).getData().getMemberId()).isZero();
        script.auditCluster();
    }

    @Test
    void newMemberLeadsTheGroupsOfTheFormerOneWithoutAnElection() {
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        replaceNode(A);
        script.awaitSettledMembers();
        script.runFor(2 * LEASE_NANOS);
        Runnable deliverPrepares = script.dropMessages(sent -> sent.message().hasPrepare());

        script.commitWrite(A);

        deliverPrepares.run();
        script.auditCluster();
    }

    @Test
    void moveKeepsHalfAcceptedPositionsAndUndeliveredMessagesAndRefusesTheOldLeader() {
        String receiverId = "receiver";
        script.createGroups(List.of(receiverId));
        Runnable deliverMessages =
                script.dropMessages(sent -> sent.message().getGroupId().equals(receiverId));
        Action message = script.testbed.registry().createAction();
        Action send = script.testbed
                .registry()
                .createAction(null, List.of(), List.of(new Action.Send(List.of(receiverId), message, true)), 0, 0);
        script.awaitSuccesses(List.of(script.execute(A, script.createWrite(GROUP_ID, send))));

        // The next position reaches A and B only. Then A stops, and its shards move without it.
        Runnable deliverAccepts = script.dropMessages(sent -> sent.senderSite() == A && sent.receiverSite() > B);
        script.submit(A, script.createWrite(GROUP_ID));
        script.runFor(ROUND_TRIP_NANOS);
        Machine oldLeader = script.getMachine(A);
        Runnable resume = oldLeader.getHardware().pause.addHold();
        Runnable reconnect = script.addRule(LinkRule.cutLinks((_, receiver) -> receiver.equals(oldLeader)));
        deliverAccepts.run();
        replaceNode(A);
        script.runUntil(
                () -> ShardMaps.isConverged(script.cluster.getMembership().getLatestMap()));
        deliverMessages.run();
        long position = script.commitWrite(A);

        // The old leader wakes with the old map and a queued write, and can send but not receive.
        ScriptedCluster.PendingResponse write = script.submit(A, script.createWrite(GROUP_ID));
        ScriptedCluster.PendingResponse read = script.submit(A, script.createRead(GROUP_ID));
        resume.run();
        assertThat(write.awaitResponse().hasError()).isTrue();
        assertThat(read.awaitResponse().hasError()).isTrue();
        assertThat(script.testbed.checker().getChosenPosition(GROUP_ID)).isBetween(position, position + 1);
        reconnect.run();
        script.runUntil(() -> oldLeader.getData().getMemberId() == 0);

        script.auditCluster();
        assertThat(script.readCount(receiverId, A)).isEqualTo(1);
    }

    @Test
    void replacedMemberKeepsItsDataUntilTheMapThatRemovesItHasLeftTheNode() {
        Machine controller = script.cluster.addMachine(A);
        var spare = controller.createMember();
        script.cluster.markRetiring(script.getMachine(A));
        MembershipChange.Builder change = MembershipChange.newBuilder();
        change.getReplaceBuilder()
                .setNodeName("a1")
                .setNewNodeName(spare.getNodeName())
                .setNewAddress(spare.getAddress());
        assertThat(script.changeMembership(A, change)).isNull();
        script.sentMessages.clear();
        script.runUntil(() -> script.sentMessages.stream()
                .flatMap(sent -> sent.body() instanceof Accept accept ? accept.entries().stream() : Stream.empty())
                .flatMap(entry ->
                        StoredMessages.parseMessage(Effects.parser(), entry.getEffects()).getMutationsList().stream())
                .map(mutation ->
                        MapEncoding.decompressMap(mutation.getPut().getValue()).toStringUtf8())
                .anyMatch(value -> value.contains("b1:1") && !value.contains("a1:1")));
        Runnable _ = controller.cutPower();

        // Any change first reads the map, which the controller has proposed and no node has adopted.
        script.getMachine(A).changeMembership(change.build(), _ -> {});
        script.runUntil(() -> script.getMachine(A).getData().getMemberId() != 1);

        assertThat(script.cluster.getMembership().getLatestMap().getMembersList())
                .noneMatch(member -> member.getMemberId() == 1);
    }

    @Test
    void newMemberListsACopiedCommitToAReaderThatMissedIt() {
        script.addRule(LinkRule.emptyLogPages());
        script.makeReader(GROUP_ID, B);
        Runnable heal = script.isolateSites(B, E);
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        // E returns for the move, but hears nothing of the commit.
        Runnable deliverMessages =
                script.dropMessages(sent -> sent.message().getGroupId().equals(GROUP_ID));
        heal.run();
        Runnable reconnectReader = script.isolateSites(B);
        wipeAndRebuild(D);

        Runnable reconnectHolders = script.isolateSites(A, C);
        // A backlog does not precede a grant, so the mark must not depend on it.
        Runnable deliverBacklogs =
                script.addRule(transmission -> transmission.dropNodeMessages(NodeMessage.KindCase.BACKLOG_PAGE));
        reconnectReader.run();
        script.runFor(2 * LEASE_NANOS);
        assertThat(script.describeReplica(GROUP_ID, B).getMarkedPosition()).isPositive();
        deliverBacklogs.run();
        deliverMessages.run();
        assertThat(script.readCount(GROUP_ID, B)).isEqualTo(1);
        reconnectHolders.run();
        script.auditCluster();
    }

    @Test
    void newMemberCopiesATailThatOnlyItsLeaderKnowsToBeCommitted() {
        Runnable deliverMessages =
                script.dropMessages(sent -> sent.message().getGroupId().equals(GROUP_ID)
                        && (sent.receiverSite() >= D
                                || !(sent.isAccepted()
                                        || (sent.body() instanceof Accept accept
                                                && !accept.entries().isEmpty()))));
        script.commitWrite(A);
        script.getMachine(A).cutPower();
        wipeAndRebuild(C);
        script.getMachine(B).cutPower();
        deliverMessages.run();
        assertThat(script.readCount(GROUP_ID, C)).isEqualTo(1);
    }

    @Test
    void newMemberCopiesAPromiseForAGroupWithNoEntry() {
        String groupId = "promised";
        script.dropMessages(sent ->
                sent.message().getGroupId().equals(groupId) && !sent.message().hasPrepare());
        script.submit(B, script.createWrite(groupId));
        script.runFor(ROUND_TRIP_NANOS);
        script.getMachine(B).cutPower();
        wipeAndRebuild(C);
        assertThat(script.describeReplica(groupId, C).getLeaderSite()).isEqualTo("b");
    }

    @Test
    void listingStillCountsTowardACopysMajorityAfterItsSiteHasChangedItsMember() {
        Runnable deliverMajorityListings = dropCopyReplies(C, List.of(A, B));
        dropCopyReplies(C, List.of(D));
        script.getMachine(C).getData().wipeDisks().run();
        script.runUntil(() -> isJoining(0));
        script.runFor(LEASE_NANOS);

        // C has the listings of E alone. E then loses its disk, and its next member never answers C.
        dropCopyReplies(C, List.of(E));
        int listedMemberId = script.getMachine(E).getData().getMemberId();
        script.getMachine(E).getData().wipeDisks().run();
        script.runUntil(() -> script.cluster.getMembership().getLatestMap().getShardsList().stream()
                .allMatch(shard -> shard.getMemberIds(E) != listedMemberId));
        script.runFor(LEASE_NANOS);
        assertThat(script.getCounter(C, "copied_shards")).isZero();
        deliverMajorityListings.run();

        script.awaitSettledMembers();
        assertThat(script.getCounter(C, "copied_shards")).isEqualTo(4);
        script.auditCluster();
    }

    @Test
    void newMemberWaitsOneLeaseDurationAfterItsCopy() {
        script.getMachine(C).getData().wipeDisks().run();
        script.runUntil(() -> script.getCounter(C, "copied_groups") > 0);
        script.runFor(LEASE_NANOS - ROUND_TRIP_NANOS);
        assertThat(script.getCounter(C, "copied_shards")).isZero();
    }

    @Test
    void commitWaitsForTheLeaseOfAReplacedReaderThatHasNotHeardOfIt() {
        script.makeReader(GROUP_ID, B);
        replaceNode(B);
        // The old reader hears nothing from the first map that takes its shard on.
        int shard = Shards.computeShard(GROUP_ID, 4);
        Machine oldReader = script.getMachine(B);
        script.addRule(LinkRule.cutLinks((_, receiver) -> receiver.equals(oldReader) && isJoining(shard)));
        script.runUntil(() -> isJoining(shard));
        script.runFor(2 * ROUND_TRIP_NANOS);
        script.commitWrite(A);
        // The safety checks fail on a stale answer.
        assertThat(script.submit(B, script.createRead(GROUP_ID)).awaitResponse().hasError())
                .isTrue();
    }

    @Test
    void waitingWatchEndsWhenItsNodeLosesTheShard() {
        long position = script.commitWrite(A);
        replaceNode(A);

        Response response = Response.newBuilder().setPosition(position).build();
        for (int pollCount = 0; pollCount < 5 && !response.hasError(); pollCount++) {
            WatchRequest.Builder watch = script.createWatchAfter(GROUP_ID, response.getPosition());
            response = script.submit(
                            A, script.createRequest(GROUP_ID).setWatch(watch).build())
                    .awaitResponse();
        }
        assertThat(response.getError().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void shardsLeaveADrainedNodeAndReturnWithoutItsOldLeadership() {
        script.commitWrite(A);
        Machine added = script.cluster.addMachine(A);
        commitChange(MembershipChange.newBuilder().setAdd(added.createMember()));
        script.awaitSettledMembers();
        commitChange(MembershipChange.newBuilder().setDrain("a1"));
        script.awaitSettledMembers();
        assertThat(script.getCounter(A, "dropped_shards")).isEqualTo(4);

        script.cluster.markRetiring(added);
        commitChange(MembershipChange.newBuilder().setAdd(script.getMachine(A).createMember()));
        commitChange(MembershipChange.newBuilder().setDecommission(added.getName()));
        script.awaitSettledMembers();
        long electionCount = script.getCounter(A, "elections");
        script.commitWrite(A);
        assertThat(script.getCounter(A, "elections")).isEqualTo(electionCount + 1);
        script.auditCluster();
    }

    @Test
    void acknowledgedChangeTakesEffectAlthoughItsNodeLosesPowerBeforeItSavesTheMap() {
        Machine added = script.cluster.addMachine(A);
        Machine issuer = script.getMachine(E);
        Runnable deliverMaps = script.addRule(transmission -> {
            if (transmission.getFrame().getShardMapVersion() > 1) {
                transmission.dropFrame();
            }
        });
        List<Runnable> heals = new ArrayList<>();
        issuer.changeMembership(
                MembershipChange.newBuilder().setAdd(added.createMember()).build(), error -> {
                    assertThat(error).isNull();
                    heals.add(issuer.getHardware().pause.addHold());
                    heals.add(deliverMaps);
                });
        script.runUntil(() -> !heals.isEmpty());
        heals.add(issuer.cutPower());
        heals.forEach(Runnable::run);

        script.runUntil(() -> script.getMachine(B).getStatus().getShardMapVersion() > 1);
        script.awaitSettledMembers();
        script.auditCluster();
    }

    @Test
    void deadNodeIsReplacedAfterTheDelayAndGetsShardsBackWhenItReturns() {
        Timing timing = Timing.DEFAULT;
        Duration delay = timing.leaseDuration().multipliedBy(30);
        script = ScriptedCluster.startWithGroup(ScriptedCluster.createTiming(delay, timing.scrubInterval()));
        commitChange(MembershipChange.newBuilder()
                .setAdd(script.cluster.addMachine(C).createMember()));
        script.awaitSettledMembers();
        long version = script.cluster.getMembership().getLatestMap().getVersion();

        Runnable restart = script.getMachine(C).cutPower();
        script.runFor(delay.toNanos() - LEASE_NANOS);
        assertThat(script.cluster.getMembership().getLatestMap().getVersion()).isEqualTo(version);
        script.runFor(delay.toNanos());
        assertThat(script.cluster.getMembership().getLatestMap().getShardsList())
                .allMatch(shard -> shard.getMemberIds(C) != 3 && shard.getJoinsCount() == 0);

        script.commitWrite(A);
        restart.run();
        script.awaitSettledMembers();
        assertThat(script.getMachine(C).getStatus().getShardCount()).isEqualTo(2);
        script.auditCluster();
    }

    @ParameterizedTest
    @ValueSource(ints = {A, C})
    void scrubberNamesAndRepairsABusyGroupWithAnAlteredRow(int site) {
        Duration interval = Timing.DEFAULT.leaseDuration().multipliedBy(5);
        script = ScriptedCluster.startWithGroup(
                ScriptedCluster.createTiming(Timing.DEFAULT.replacementDelay(), interval));
        ByteString groupKey = StoreKeys.createGroupKey(Shards.computeShard(GROUP_ID, 4), GROUP_ID);
        ByteString alteredKey = groupKey.concat(RowSpace.USER.encodeKey(ByteString.copyFromUtf8("altered")));
        script.getHardware(site).store.putRow(alteredKey, ByteString.EMPTY);
        script.testbed.checker().recordAlteredRows(script.getMachine(site), GROUP_ID);

        long endNanos = script.getNowNanos() + 3 * interval.toNanos();
        while (script.getNowNanos() < endNanos) {
            script.execute(A, script.createWrite(GROUP_ID));
            script.runFor(ROUND_TRIP_NANOS / 3);
        }
        assertThat(script.getMachine(A).getStatus().getDivergencesList())
                .singleElement()
                .matches(divergence -> divergence.getGroupId().equals(GROUP_ID))
                .extracting(Divergence::getRepairedSitesList)
                .isEqualTo(List.of(ClusterSettings.Topology.formatSiteName(site)));
        assertThat(script.getCounter(site, "installed_snapshots")).isEqualTo(1);
        assertThat(script.getMachine(site).getStatus().getSavedCopiesList())
                .singleElement()
                .extracting(SavedCopy::getCause, SavedCopy::getHasAllRows)
                .containsExactly(SavedCopy.Cause.DIFFERENT_ROWS, true);
        script.auditCluster();
    }

    private Runnable dropCopyReplies(int receiverSite, List<Integer> senderSites) {
        return script.addRule(transmission -> {
            if (transmission.getReceiver().getSite() == receiverSite
                    && senderSites.contains(transmission.getSender().getSite())
                    && transmission.getFrame().getNodeMessagesList().stream()
                            .anyMatch(message -> message.getMembership().hasCopyReply())) {
                transmission.dropNodeMessages(NodeMessage.KindCase.MEMBERSHIP);
            }
        });
    }

    private boolean isJoining(int shard) {
        return script.cluster.getMembership().getLatestMap().getShards(shard).getJoinsCount() > 0;
    }

    /** Unlike {@code awaitSettledMembers}, this does not need every node to be reachable. */
    private void wipeAndRebuild(int site) {
        script.getMachine(site).getData().wipeDisks().run();
        script.runUntil(() -> isJoining(0));
        script.runUntil(
                () -> ShardMaps.isConverged(script.cluster.getMembership().getLatestMap()));
        script.runFor(LEASE_NANOS);
    }

    private void replaceNode(int site) {
        Member spare = script.cluster.addMachine(site).createMember();
        script.cluster.markRetiring(script.getMachine(site));
        commitChange(MembershipChange.newBuilder()
                .setReplace(Replacement.newBuilder()
                        .setNodeName(script.getMachine(site).getName())
                        .setNewNodeName(spare.getNodeName())
                        .setNewAddress(spare.getAddress())));
    }

    /** Retries as the command line does, because the controller's own changes compete with this one. */
    private void commitChange(MembershipChange.Builder change) {
        for (int attempt = 0; attempt < 10 && script.changeMembership(E, change) != null; attempt++) {
            script.runFor(LEASE_NANOS / 2);
        }
        script.runFor(ROUND_TRIP_NANOS);
    }

    /** Otherwise two maps would have one version. */
    @Test
    void fallbackBuildsOnACommittedMapThatOnlyUnreachableVotersHaveAdopted() {
        // With more shards, the controller would commit maps for their learners meanwhile.
        script = ScriptedCluster.startWithShards(1);
        Machine spare = script.cluster.getMachine(startMoveOfSystemShard());
        script.runFor(LEASE_NANOS / 4);
        long version = script.cluster.getMembership().getLatestMap().getVersion();
        Runnable heal = script.addRule(transmission -> {
            if (transmission.getFrame().getShardMapVersion() > version
                    && List.of(B, C).contains(transmission.getSender().getSite())
                            != List.of(B, C).contains(transmission.getReceiver().getSite())) {
                transmission.dropFrame();
            }
        });
        assertThat(script.changeMembership(B, MembershipChange.newBuilder().setDeclareRollback(true)))
                .isNull();

        script.runUntil(() -> spare.sumCounters().getOrDefault("map_fallbacks", 0L) > 0);
        script.runFor(LEASE_NANOS / 10);

        assertThat(script.cluster.getMembership().getLatestMap().getVersion()).isEqualTo(version + 2);
        heal.run();
        script.awaitSettledMembers();
    }

    /** Returns the node that replaces A. */
    private Member startMoveOfSystemShard() {
        script.cluster.markRetiring(script.getMachine(A));
        Member spare = script.cluster.addMachine(A).createMember();
        assertThat(script.changeMembership(
                        B,
                        MembershipChange.newBuilder()
                                .setReplace(Replacement.newBuilder()
                                        .setNodeName("a1")
                                        .setNewNodeName(spare.getNodeName())
                                        .setNewAddress(spare.getAddress()))))
                .isNull();
        script.runUntil(
                () -> ShardRecords.getSystemShard(script.cluster.getMembership().getLatestMap())
                                .getJoinsCount()
                        > 0);
        return spare;
    }
}
