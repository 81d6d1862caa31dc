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

import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.SetPlacement;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Frame;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import io.kopra.testkit.simulation.workload.Ledger;
import io.kopra.testkit.simulation.workload.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which a commit could be lost, repeated or starved. */
class CommitScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void resolvesEntryThatReachedSomeVotersBeforeItsLeaderDied(int voterCount) {
        Runnable heal = script.dropMessages(sent -> sent.isAccepted() || sent.receiverSite() >= voterCount);
        PendingResponse write = script.submit(A, script.createWrite(GROUP_ID));
        script.runFor(ROUND_TRIP_NANOS);
        Runnable restart = script.getMachine(A).cutPower();
        heal.run();
        // Without E, the new leader's majority includes B.
        Runnable allowPromises = script.dropMessages(
                sent -> sent.senderSite() == E && sent.message().hasPromise());
        script.runFor(5 * LEASE_NANOS);
        allowPromises.run();

        // No client has touched the group. An entry that a live voter holds is adopted or replaced.
        assertThat(write.isAnswered()).isFalse();
        ReplicaStatus replica = script.describeReplica(GROUP_ID, B);
        assertThat(replica.getCommitPosition())
                .isEqualTo(replica.getLastPosition())
                .isEqualTo(voterCount == 1 ? 1 : 2);
        script.commitWrite(C);
        restart.run();
        script.auditCluster();
        assertThat(script.readCount(GROUP_ID, A)).isEqualTo(voterCount == 1 ? 1 : 2);
    }

    @Test
    void readsEachPositionExactlyWhileTheStoreLags() {
        List<PendingResponse> reads = new ArrayList<>();
        for (int cycle = 0; cycle < 3; cycle++) {
            Runnable resume = script.getHardware(A).hungStore.addHold();
            for (int round = 0; round < 40; round++) {
                for (int index = 0; index < 10; index++) {
                    script.submit(A, script.createWrite(GROUP_ID));
                    reads.add(script.submit(A, script.createRead(GROUP_ID)));
                }
                script.runFor(ROUND_TRIP_NANOS / 4);
            }
            resume.run();
            script.runFor(ROUND_TRIP_NANOS / 4);
        }
        assertThat(script.awaitSuccesses(reads))
                .allMatch(read -> Ledger.decodeCount(read) == read.getPosition() - 1)
                .anyMatch(read -> read.getPosition() > 1_000);
        script.auditCluster();
    }

    @Test
    void movesBusyGroupToSitesWithoutRowsInFewElections() {
        SetPlacement.Builder placement =
                SetPlacement.newBuilder().setHomeSite("d").addAllFullSites(List.of("c", "d", "e"));
        CommitRequest.Builder commit =
                script.testbed.client().createCommit(script.testbed.registry().allocateId());
        List<PendingResponse> writes = new ArrayList<>();
        script.sentMessages.clear();
        writes.add(script.execute(
                A,
                script.createRequest(GROUP_ID)
                        .setCommit(commit.setSetPlacement(placement))
                        .build()));
        for (int index = 0; index < 800; index++) {
            writes.add(script.execute(index % 5, script.createWrite(GROUP_ID)));
            script.runFor(LEASE_NANOS / 400);
        }
        script.awaitSuccesses(writes);
        assertThat(script.sentMessages.stream()
                        .filter(sent -> sent.message().hasPrepare())
                        .map(ScriptedCluster.SentMessage::senderSite))
                .as("Prepares of at most five elections")
                .hasSizeLessThanOrEqualTo(5 * 4)
                .endsWith(D);
        script.auditCluster();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void commitsWhileTwoCandidatesCannotHearEachOther(int earlierWriteCount) {
        // Each count gives the candidates other random delays.
        for (int index = 0; index < earlierWriteCount; index++) {
            script.commitWrite(A);
        }
        script.isolateSites(A);
        Set<Integer> candidateIds = Set.of(
                script.getMachine(B).getData().getMemberId(),
                script.getMachine(C).getData().getMemberId());
        script.addRule(transmission -> {
            Frame frame = transmission.getFrame();
            if (candidateIds.containsAll(List.of(frame.getSenderMemberId(), frame.getReceiverMemberId()))) {
                transmission.dropFrame();
            }
        });
        script.runFor(2 * LEASE_NANOS);

        List<PendingResponse> writes = new ArrayList<>();
        for (int index = 0; index < 1_000; index++) {
            writes.add(script.execute(index % 2 == 0 ? B : C, script.createWrite(GROUP_ID)));
            script.runFor(LEASE_NANOS / 200);
        }

        assertThat(writes.subList(0, 100)).anyMatch(PendingResponse::isAnswered);
        assertThat(script.getCounter(B, "elections")).isLessThan(40);
        script.awaitSuccesses(writes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyLiveFullReplicaLearnsOfAGroupWhoseHighestBallotBelongsToAWitness(boolean isRead) {
        script.addRule(LinkRule.emptyLogPages());
        String groupId = "unknown-to-b";
        Runnable heal = script.isolateSites(B, E);
        script.runFor(LEASE_NANOS);
        script.createGroups(List.of(groupId));
        script.isolateSites(A, C);
        Runnable deliverQueries = script.dropMessages(sent -> sent.message().hasAppliedQuery());
        script.runFor(2 * LEASE_NANOS);
        heal.run();

        // E starts an election, learns from D that it is a witness, and leaves B with a promise and nothing else.
        script.runFor(5 * LEASE_NANOS);
        assertThat(script.describeReplica(groupId, E).getCommitPosition()).isOne();
        assertThat(script.describeReplica(groupId, B).getCommitPosition()).isZero();
        deliverQueries.run();

        script.submit(B, isRead ? script.createRead(groupId) : script.createWrite(groupId));
        script.runFor(LEASE_NANOS);

        script.awaitSuccesses(List.of(script.submit(B, script.createWrite(groupId))));
    }

    @Test
    void burstOfCallsThatNoSiteCanLeadSendsOneQuery() {
        script.addRule(LinkRule.emptyLogPages());
        String groupId = "unknown-to-b";
        Runnable heal = script.isolateSites(B, E);
        script.runFor(LEASE_NANOS);
        script.createGroups(List.of(groupId));
        script.isolateSites(A, C);
        script.dropMessages(sent -> sent.message().hasAppliedQuery());
        script.runFor(2 * LEASE_NANOS);
        heal.run();
        script.runFor(5 * LEASE_NANOS);
        script.sentMessages.clear();

        List<PendingResponse> writes = IntStream.range(0, 50)
                .mapToObj(_ -> script.submit(B, script.createWrite(groupId)))
                .toList();
        script.runFor(LEASE_NANOS / 4);

        assertThat(script.sentMessages)
                .filteredOn(sent -> sent.receiverSite() == B && sent.message().hasAppliedQuery())
                .extracting(ScriptedCluster.SentMessage::senderSite)
                .isNotEmpty()
                .doesNotHaveDuplicates();
        // The witnesses have handed the calls back.
        script.awaitSuccesses(writes);
    }

    @Test
    void refusesWritesWithoutMajorityAndNeverAppliesThem() {
        Runnable heal = script.isolateSites(A, B);
        script.runFor(LEASE_NANOS);
        script.sentMessages.clear();
        assertThat(script.submit(A, script.createWrite(GROUP_ID))
                        .awaitResponse()
                        .getError()
                        .getCode())
                .isEqualTo(ErrorCode.NO_MAJORITY);
        assertThat(script.sentMessages).noneMatch(sent -> sent.isAccept());
        heal.run();
        script.auditCluster();
        assertThat(script.readCount(GROUP_ID, A)).isZero();
    }

    @Test
    void resendThroughAnotherSiteAfterRestartReturnsTheFirstResult() {
        Action action = script.testbed.registry().createAction();
        CommitRequest.Builder commit = script.createWrite(GROUP_ID, action).getCommit().toBuilder()
                .setBasePosition(1)
                .setHistoryId(script.getHistoryId(GROUP_ID, 1));
        Response first = script.submit(
                        A, script.createRequest(GROUP_ID).setCommit(commit).build())
                .awaitResponse();
        script.commitWrites(A, List.of(GROUP_ID), 100);
        script.cluster.getMachines().forEach(machine -> machine.cutPower().run());

        Response second = script.execute(
                        D,
                        script.createRequest(GROUP_ID)
                                .setCommit(commit.setIsResend(true))
                                .build())
                .awaitResponse();
        assertThat(second.hasError()).isFalse();
        assertThat(second.getPosition()).isEqualTo(first.getPosition()).isEqualTo(2);
        assertThat(second.getResult()).isEqualTo(first.getResult());
        script.auditCluster();
    }

    @Test
    void appliesTenThousandWritesOnceWhileRepliesAreLostAndNodesDie() {
        List<String> groupIds = ScriptedCluster.listGroupIds(100);
        script.testbed.client().setLossProbability(0.1);
        List<PendingResponse> writes = new ArrayList<>();
        for (int round = 0; round < 100; round++) {
            for (String groupId : groupIds) {
                writes.add(script.execute(writes.size() % 5, script.createWrite(groupId)));
            }
            if (round % 10 == 0) {
                script.cutPowerAfterSteps(round / 10 % 5, round);
            }
            script.runFor(ROUND_TRIP_NANOS);
        }
        script.awaitSuccesses(writes);
        script.testbed.client().setLossProbability(0);
        script.auditCluster();
        assertThat(groupIds)
                .allSatisfy(groupId -> assertThat(script.readCount(groupId, A)).isEqualTo(100));
    }

    @Test
    void overloadedGroupKeepsItsCommitRateAndServesEverySite() {
        long[] baseCounts = contendOptimistically(1);
        long[] overloadCounts = contendOptimistically(8);
        long totalCount = LongStream.of(overloadCounts).sum();
        assertThat(totalCount).isGreaterThanOrEqualTo(LongStream.of(baseCounts).sum() * 9 / 10);
        assertThat(LongStream.of(overloadCounts).min().orElseThrow()).isGreaterThanOrEqualTo(totalCount / 10);
        script.auditCluster();
    }

    @Test
    void countsTheExpansionOfADecodedCallTowardItsMemoryBound() {
        List<Response> responses = new ArrayList<>();

        for (long requestId : List.of(1_001L, 1_002L)) {
            Call call = Call.newBuilder()
                    .setRequest(script.createRead(GROUP_ID).toBuilder().setRequestId(requestId))
                    .setExpansionBytes(600 << 10)
                    .build();
            script.getMachine(E).submitCall(call, responses::add);
        }

        script.runUntil(() -> responses.size() == 2);
        assertThat(responses.getFirst().getError().getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(responses.getLast().hasError()).isFalse();
    }

    @Test
    void refusesCallsBeyondItsMemoryBoundAtOnce() {
        List<PendingResponse> writes = IntStream.range(0, 10_000)
                .mapToObj(_ -> script.submit(
                        A,
                        script.createWrite(
                                GROUP_ID,
                                script.testbed
                                        .registry()
                                        .createAction(
                                                null,
                                                List.of(Mutations.createDeleteRange(
                                                        Ledger.ROW_PREFIX.getPrefixRange())),
                                                List.of(),
                                                0,
                                                0))))
                .toList();
        script.runFor(1_000_000);
        Map<Boolean, List<PendingResponse>> byAnswered =
                writes.stream().collect(Collectors.partitioningBy(PendingResponse::isAnswered));
        assertThat(byAnswered.get(true))
                .isNotEmpty()
                .allMatch(write -> write.awaitResponse().getError().getCode() == ErrorCode.OVERLOADED);
        assertThat(script.awaitSuccesses(byAnswered.get(false)))
                .hasSize((int) script.readCount(GROUP_ID, A))
                .isNotEmpty();
        script.auditCluster();
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void appliesEachMessageOnceWhateverStepACrashInterrupts(int crashedSite) {
        script.awaitSuccesses(List.of(script.execute(B, script.createWrite("receiver"))));
        int messageCount = 60;
        for (int stepCount = 0; stepCount < messageCount; stepCount++) {
            script.commitWrite(A);
            script.cutPowerAfterSteps(crashedSite, stepCount);
            sendMessage();
            script.runFor(2 * LEASE_NANOS);
        }
        script.auditCluster();
        assertThat(script.readCount("receiver", C)).isEqualTo(1 + messageCount);
    }

    @Test
    void deletingEitherEndOfAQueueNeitherLosesNorRepeatsAMessage() {
        sendMessage();
        deleteGroup(GROUP_ID);
        sendMessage();
        script.auditCluster();
        assertThat(script.readCount("receiver", A)).isEqualTo(2);

        deleteGroup("receiver");
        sendMessage();
        script.auditCluster();
        script.commitWrites(A, List.of("receiver"), 1);
        sendMessage();
        script.auditCluster();
        ReadRequest.Builder read = Ledger.createRead(Consistency.CURRENT)
                .addQueries(Query.newBuilder().setScanDeadLetters(Scan.getDefaultInstance()));
        Response response = script.execute(
                        A, script.createRequest("receiver").setRead(read).build())
                .awaitResponse();
        assertThat(Ledger.decodeCount(response)).isEqualTo(2);
        assertThat(response.getResultsList().getLast().getRowsCount()).isEqualTo(1);
    }

    @Test
    void adminCannotWriteTheSystemGroup() {
        Call write = Call.newBuilder()
                .setRequest(script.createWrite(ShardRecords.SYSTEM_GROUP_ID))
                .setIsPrivileged(true)
                .build();
        List<Response> responses = new ArrayList<>();

        script.getMachine(A).runOnNode(node -> node.submitCall(write, responses::add));
        script.runUntil(() -> !responses.isEmpty());

        assertThat(responses.getFirst().getError().getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED);
    }

    private void sendMessage() {
        ActionRegistry registry = script.testbed.registry();
        Action sender = registry.createAction(new Action.Send(List.of("receiver"), registry.createAction(), true));
        script.awaitSuccesses(List.of(script.execute(A, script.createWrite(GROUP_ID, sender))));
    }

    private void deleteGroup(String groupId) {
        CommitRequest.Builder commit = script.testbed
                .client()
                .createCommit(script.testbed.registry().allocateId())
                .setDeleteGroup(DeleteGroup.getDefaultInstance());
        script.awaitSuccesses(List.of(script.execute(
                A, script.createRequest(groupId).setCommit(commit).build())));
    }

    @Test
    void reservationOfADeadClientEndsAtItsLimit() {
        SimulatedClient client = script.testbed.client();
        Action staleAction = script.testbed.registry().createAction();
        Action action = script.testbed.registry().createAction();
        CommitRequest.Builder staleCommit = client.createCommit(staleAction.id())
                .setWrites(staleAction.encodeWrites(1))
                .setBasePosition(0)
                .setRequestsTurn(true)
                .setReservationMillis(Integer.MAX_VALUE);
        CommitRequest.Builder write =
                client.createCommit(action.id()).setConditionalWrite(action.encodeConditionalWrite());
        List<Response> responses = new ArrayList<>();
        client.executeRequest(
                A,
                script.createRequest(GROUP_ID)
                        .setTimeoutMillis(10_000)
                        .setCommit(staleCommit)
                        .build(),
                10 * LEASE_NANOS,
                _ -> client.executeRequest(
                        A,
                        script.createRequest(GROUP_ID)
                                .setTimeoutMillis(10_000)
                                .setCommit(write)
                                .build(),
                        10 * LEASE_NANOS,
                        responses::add));

        script.runFor(Limits.MAX_RESERVATION.toNanos() - LEASE_NANOS / 4);
        assertThat(responses).isEmpty();
        script.runFor(LEASE_NANOS);
        assertThat(responses).extracting(Response::hasError).containsExactly(false);
    }

    /** Runs read-then-commit loops for 20 s, and returns the commits by site. */
    private long[] contendOptimistically(int clientsPerSite) {
        long[] commitCounts = new long[5];
        long endNanos = script.getNowNanos() + 10 * LEASE_NANOS;
        for (int client = 0; client < 5 * clientsPerSite; client++) {
            attemptCommit(client % 5, 0, endNanos, commitCounts);
        }
        script.runFor(12 * LEASE_NANOS);
        return commitCounts;
    }

    private void attemptCommit(int site, long turnId, long endNanos, long[] commitCounts) {
        SimulatedClient client = script.testbed.client();
        if (script.getNowNanos() >= endNanos) {
            return;
        }
        client.executeRequest(site, script.createRead(GROUP_ID), 2 * LEASE_NANOS, read -> {
            Action action = script.testbed.registry().createAction();
            CommitRequest.Builder commit = client.createCommit(action.id())
                    .setWrites(action.encodeWrites(Ledger.decodeCount(read) + 1))
                    .setBasePosition(read.getPosition())
                    .setHistoryId(read.getHistoryId())
                    .setRequestsTurn(true)
                    .setTurnId(turnId);
            client.executeRequest(
                    site, script.createRequest(GROUP_ID).setCommit(commit).build(), 2 * LEASE_NANOS, response -> {
                        commitCounts[site] += response.hasError() || script.getNowNanos() > endNanos ? 0 : 1;
                        attemptCommit(site, response.getError().getTurnId(), endNanos, commitCounts);
                    });
        });
    }
}
