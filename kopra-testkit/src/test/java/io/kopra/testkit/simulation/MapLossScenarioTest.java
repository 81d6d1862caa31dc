package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.wire.Committed;
import io.kopra.testkit.simulation.cluster.MachineData;
import io.kopra.testkit.simulation.cluster.Transmission;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A further voter fails when a rebuilt member has copied the system shard, and no survivor has a map in which it votes. */
class MapLossScenarioTest {
    private final Set<Integer> proposerSites = new HashSet<>();
    private ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void rebuiltMemberVotesAfterTheControllerLosesItsDisk() {
        script.getMachine(E).getData().wipeDisks();
        script.getMachine(D).getData().wipeDisks().run();
        script.runUntil(() -> getLatestMap().getVersion() > 1);
        script.runFor(LEASE_NANOS / 2);
        long joinVersion = getLatestMap().getVersion();
        script.dropMessages(sent -> sent.senderSite() == A && sent.body() instanceof Committed);
        script.addRule(transmission -> {
            if (transmission.getSender().getSite() == A
                    && transmission.getFrame().getShardMapVersion() > joinVersion) {
                transmission.dropFrame();
            }
        });
        script.runUntil(() -> getLatestMap().getShardsList().stream().allMatch(shard -> shard.getJoinsCount() == 0));

        script.getMachine(A).getData().wipeDisks();
        script.runFor(10 * LEASE_NANOS);

        assertThat(script.submit(B, script.createRead(GROUP_ID)).awaitResponse().hasError())
                .as("the read has failed")
                .isFalse();
    }

    @Test
    void rebuiltMemberAndOneVoterOfThreeKeepTheCommits() {
        startThreeSitesWithCopiedMember();

        script.getMachine(A).getData().wipeDisks().run();

        script.awaitSettledMembers();
        assertThat(script.readCount(GROUP_ID, C)).isOne();
        script.auditCluster();
    }

    @Test
    void memberWithAnIncompleteCopyDoesNotVoteButInheritsTheSourcesPromises() {
        dropMembershipMessages((_, message) -> message.getMemberReport().getCopiedJoinEpochsCount() > 0);
        // E lists B alone. D finishes its copy, and then obtains only B's promise.
        dropMembershipMessages((transmission, message) -> message.hasCopyReply()
                && transmission.getReceiver().getSite() == E
                && transmission.getSender().getSite() != B);
        List.of(D, E)
                .forEach(site -> script.getMachine(site).getData().wipeDisks().run());
        script.runUntil(() -> script.getCounter(D, "copied_shards") == 4);
        long version = getLatestMap().getVersion();
        Runnable deliverRequests = dropFallbackRequests(B);
        script.getMachine(A).killProcess();
        script.runUntil(() -> proposerSites.contains(B));

        script.getMachine(E).killProcess().run();
        script.runFor(10 * LEASE_NANOS);
        assertThat(proposerSites).contains(E);

        // The votes of B and C would be a majority with that of E.
        dropMembershipMessages((transmission, message) ->
                message.hasFallbackRequest() && transmission.getSender().getSite() == D);
        deliverRequests.run();
        script.runFor(20 * LEASE_NANOS);
        assertThat(getLatestMap().getVersion()).isEqualTo(version);
    }

    @Test
    void resyncFetchesThePromiseOfARebuiltMember() {
        startThreeSitesWithCopiedMember();
        dropFallbackRequests(C);
        Runnable heal = script.isolateSites(A);
        script.runUntil(() -> proposerSites.contains(C));
        heal.run();
        script.runFor(5 * LEASE_NANOS);
        assertThat(proposerSites).containsExactly(C);

        script.getMachine(B).cutPower().run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(proposerSites).contains(B);
    }

    @Test
    void resyncDoesNotWaitForARebuiltMemberThatIsStillStarting() {
        startThreeSitesWithCopiedMember();
        Runnable deliverRequests = dropFallbackRequests(C);
        Runnable heal = script.isolateSites(A);
        script.runUntil(() -> proposerSites.contains(C));
        script.runFor(LEASE_NANOS / 2);
        heal.run();
        script.addRule(transmission -> {
            if (transmission.getSender().getSite() == A
                    && transmission.getReceiver().getSite() == C) {
                transmission.dropFrame();
            }
        });

        List.of(B, C).forEach(site -> script.getMachine(site).cutPower().run());
        script.runFor(10 * LEASE_NANOS);

        assertThat(List.of(B, C)).map(this::getState).containsExactly(NodeState.RUNNING, NodeState.STARTING);
        assertThat(proposerSites).as("the sites that have the promise").contains(B);
        deliverRequests.run();
        script.runFor(10 * LEASE_NANOS);
        assertThat(script.readCount(GROUP_ID, B)).isOne();
    }

    /** B's vote decides C's map. If B forgot it, A and B would commit another map with that version. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void voteForAFallbackMapSurvivesARollbackBeforeItsPublication(boolean isVoteDelayed) {
        startThreeSitesWithCopiedMember();
        MachineData.Backup backup = script.getMachine(B).getData().createBackup();
        Runnable heal = script.isolateSites(A);
        AtomicBoolean hasVoted = new AtomicBoolean();
        Runnable deliverMaps = script.addRule(transmission -> {
            boolean isFromC = transmission.getSender().getSite() == C;
            if (isFromC && transmission.getFrame().getShardMapVersion() > 2) {
                transmission.dropFrame();
            } else if (transmission.getFrame().getNodeMessagesList().stream()
                            .anyMatch(message -> message.getMembership()
                                    .getFallbackReply()
                                    .getState()
                                    .hasAcceptedMap())
                    && !hasVoted.getAndSet(true)
                    && isVoteDelayed) {
                transmission.delayFrame(LEASE_NANOS / 2);
            }
        });
        // The peers' records of B's progress would reveal the rollback.
        Runnable revealProgress = script.addRule(transmission -> {
            if (transmission.getSender().getSite() == B) {
                transmission.replaceFrame(transmission.getFrame().toBuilder()
                        .clearSyncedSequence()
                        .build());
            }
        });
        script.runUntil(hasVoted::get);

        script.getMachine(B).getData().restoreBackup(backup, false).run();
        revealProgress.run();
        heal.run();
        Member addedMember = script.cluster.addMachine(A).createMember();
        for (int attempt = 0; attempt < 20; attempt++) {
            script.getMachine(A)
                    .changeMembership(
                            MembershipChange.newBuilder().setAdd(addedMember).build(), _ -> {});
            script.runFor(LEASE_NANOS / 2);
        }
        deliverMaps.run();

        script.awaitSettledMembers();
        assertThat(script.cluster.getMembership().listMaps().get(2).getShardsList())
                .as("the shards of version 3")
                .anyMatch(shard -> ShardRecords.getVoterId(shard, C) == 4);
        assertThat(script.readCount(GROUP_ID, B)).isOne();
    }

    private NodeState getState(int site) {
        return Objects.requireNonNull(script.getMachine(site).getStatus()).getState();
    }

    /** The controller does not learn of the copy of C's first new member until a fallback has changed the map. */
    private void startThreeSitesWithCopiedMember() {
        script = new ScriptedCluster(Timing.DEFAULT, List.of(1, 1, 1));
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        script.createGroups(List.of(GROUP_ID));
        script.commitWrite(A);
        dropMembershipMessages(
                (transmission, message) -> transmission.getFrame().getShardMapVersion() == 2
                        && message.getMemberReport().getCopiedJoinEpochsCount() > 0);
        script.getMachine(C).getData().wipeDisks().run();
        script.runUntil(() -> script.getCounter(C, "copied_shards") == 4);
        assertThat(getLatestMap().getVersion()).isEqualTo(2);
    }

    /** Records the senders in {@link #proposerSites}, and delivers requests only to {@code reachableSite}. */
    private Runnable dropFallbackRequests(int reachableSite) {
        return dropMembershipMessages((transmission, message) -> {
            if (message.hasFallbackRequest()) {
                proposerSites.add(transmission.getSender().getSite());
            }
            return message.hasFallbackRequest() && transmission.getReceiver().getSite() != reachableSite;
        });
    }

    private Runnable dropMembershipMessages(BiPredicate<Transmission, MembershipMessage> isDropped) {
        return script.addRule(transmission -> {
            List<NodeMessage> keptMessages = transmission.getFrame().getNodeMessagesList().stream()
                    .filter(message -> !isDropped.test(transmission, message.getMembership()))
                    .toList();
            transmission.replaceFrame(transmission.getFrame().toBuilder()
                    .clearNodeMessages()
                    .addAllNodeMessages(keptMessages)
                    .build());
        });
    }

    private ShardMap getLatestMap() {
        return script.cluster.getMembership().getLatestMap();
    }
}
