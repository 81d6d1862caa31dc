package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static io.kopra.testkit.simulation.ScriptedCluster.ROUND_TRIP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.Shards;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Replacement;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.model.MapConflicts;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.MemberReport;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** The steps and questions of scenarios in which the shard of {@code GROUP_ID} moves or is rebuilt. */
record MoveScript(ScriptedCluster script) {
    /** Returns the machine that replaces the first one of {@code site}. */
    Machine replaceNode(int site) {
        Machine spare = script.cluster.addMachine(site);
        script.cluster.markRetiring(script.getMachine(site));
        commitChange(MembershipChange.newBuilder()
                .setReplace(Replacement.newBuilder()
                        .setNodeName(script.getMachine(site).getName())
                        .setNewNodeName(spare.getName())
                        .setNewAddress(spare.createMember().getAddress())));
        return spare;
    }

    /** Retries as the command line does, because the controller's own changes compete with this one. */
    void commitChange(MembershipChange.Builder change) {
        for (int attempt = 0; script.changeMembership(getOperatorSite(), change) != null; attempt++) {
            assertThat(attempt).isLessThan(10);
            script.runFor(LEASE_NANOS / 2);
        }
    }

    /** Runs {@code kopra node select-map} with the map of {@code holder}, once a node reports a conflict. */
    void selectMap(Machine holder) {
        script.runUntil(() -> script.cluster.getMachines().stream()
                .map(Machine::getStatus)
                .anyMatch(status -> status != null && status.getConflictingMapAddressesCount() > 0));
        MembershipChange change = MembershipChange.newBuilder()
                .setSelectMap(Objects.requireNonNull(holder.getShardMap()))
                .build();
        for (Machine machine : script.cluster.getMachines()) {
            ShardMap ownMap = machine.getShardMap();
            if (ownMap != null && MapConflicts.haveConflict(ownMap, change.getSelectMap())) {
                machine.getData().allowLossReport();
            }
            machine.changeMembership(change, _ -> {});
        }
    }

    private int getOperatorSite() {
        return getLatestMap().getSitesCount() > E ? E : B;
    }

    /** Wipes the disk of {@code site}, and waits until its next member votes. */
    void rebuildVotes(int site) {
        int lostId = script.getMachine(site).getData().getMemberId();
        script.getMachine(site).getData().wipeDisks().run();
        script.runUntil(() -> ShardRecords.getVoterId(getShard(), site) > lostId);
        script.runFor(LEASE_NANOS);
    }

    void awaitVoter(Machine machine) {
        script.runUntil(() -> isVoter(machine));
        script.runFor(ROUND_TRIP_NANOS);
    }

    boolean isVoter(Machine machine) {
        return ShardRecords.countVoters(
                        getShard(), memberId -> memberId == machine.getData().getMemberId())
                > 0;
    }

    /** Keeps every learner one until the returned action runs. */
    Runnable holdCutovers() {
        return editReports(MemberReport.Builder::clearLearnedShards);
    }

    /** Keeps every joining member from becoming a voter until the returned action runs. */
    Runnable holdJoins() {
        return editReports(MemberReport.Builder::clearCopiedJoinEpochs);
    }

    /** Keeps every backfill in the map until the returned action runs. */
    Runnable holdBackfills() {
        return editReports(MemberReport.Builder::clearBackfilledJoinEpochs);
    }

    /** Starts the cutover of {@code shard} with an empty learner. A report can be outdated, so no join relies on it. */
    void skipLearner(int shard) {
        script.dropCopyMessages(
                sent -> sent.request().hasPullCommits() && sent.request().getShard() == shard);
        editReports(report -> report.addLearnedShards(shard));
    }

    private Runnable editReports(Consumer<MemberReport.Builder> editor) {
        return script.addRule(transmission -> {
            Frame.Builder frame = transmission.getFrame().toBuilder();
            frame.getNodeMessagesBuilderList().stream()
                    .filter(message -> message.getMembership().hasMemberReport())
                    .forEach(message ->
                            editor.accept(message.getMembershipBuilder().getMemberReportBuilder()));
            transmission.replaceFrame(frame.build());
        });
    }

    /** Waits until the shard has a learner, and that has had time for several passes. */
    void awaitPasses() {
        script.runUntil(() -> getShard().getLearnerIdsCount() > 0);
        script.runFor(6 * LEASE_NANOS);
    }

    Runnable dropRowRequests() {
        return script.dropCopyMessages(ScriptedCluster.SentCopyMessage::isRowRequest);
    }

    /** The first site becomes the home. */
    void setFullSites(String... sites) {
        CommitRequest.Builder commit =
                script.testbed.client().createCommit(script.testbed.registry().allocateId());
        commit.getSetPlacementBuilder().setHomeSite(sites[0]).addAllFullSites(List.of(sites));
        script.awaitSuccesses(List.of(script.execute(
                A, script.createRequest(GROUP_ID).setCommit(commit).build())));
    }

    ShardMap getLatestMap() {
        return script.cluster.getMembership().getLatestMap();
    }

    int getShardIndex() {
        return Shards.computeShard(GROUP_ID, getLatestMap().getShardsCount());
    }

    Shard getShard() {
        return getLatestMap().getShards(getShardIndex());
    }

    void auditCluster() {
        script.awaitSettledMembers();
        script.auditCluster();
    }
}
