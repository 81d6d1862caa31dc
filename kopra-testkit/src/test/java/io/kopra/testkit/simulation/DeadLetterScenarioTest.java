package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.PrepareErasureRequest;
import io.kopra.api.proto.SetPlacement;
import io.kopra.core.erasure.ErasureSweeper;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.SupportedVersions;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeadLetterScenarioTest {
    private static final CommitRequest DELETION = CommitRequest.newBuilder()
            .setDeleteGroup(DeleteGroup.getDefaultInstance())
            .build();

    private ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void eachDeadLetterIsCountedOnceAfterARestartARebuildAndAMove() {
        List<String> receiverIds = ScriptedCluster.listGroupIds(3);
        createDeadLetters(receiverIds);
        assertThat(listCountsBySite()).containsExactly(3L, 0L, 0L, 0L, 0L);

        // These writes push the receivers out of the part of the WAL that a restart replays.
        IntStream.range(0, 10).forEach(_ -> script.commitWrites(A, List.of(GROUP_ID), 100));
        script.runFor(2 * LEASE_NANOS);
        script.getMachine(A).killProcess().run();
        assertThat(listCountsBySite()).containsExactly(3L, 0L, 0L, 0L, 0L);

        script.getMachine(A).getData().wipeDisks().run();
        script.awaitSettledMembers();
        assertThat(listCountsBySite()).containsExactly(3L, 0L, 0L, 0L, 0L);

        commitToGroups(
                receiverIds.subList(0, 1),
                CommitRequest.newBuilder()
                        .setSetPlacement(SetPlacement.newBuilder().setHomeSite("b"))
                        .build());
        commitToGroups(receiverIds.subList(1, 2), DELETION);
        assertThat(listCountsBySite()).containsExactly(1L, 1L, 0L, 0L, 0L);
    }

    @Test
    void deadLettersAreCountedByTheVoterAndThenByItsSuccessor() {
        createDeadLetters(ScriptedCluster.listGroupIds(3));
        MoveScript moves = new MoveScript(script);
        Runnable deliverRows = moves.dropRowRequests();
        Machine successor = moves.replaceNode(A);
        script.runFor(10 * LEASE_NANOS);
        assertThat(successor.getStatus().getDeadLetterCount()).isZero();

        deliverRows.run();
        script.awaitSettledMembers();

        assertThat(successor.getStatus().getDeadLetterCount()).isEqualTo(3);
    }

    @Test
    void deadLettersAreCountedAgainWhenAMoveReturnsToItsFormerVoter() {
        createDeadLetters(ScriptedCluster.listGroupIds(30));
        Machine formerVoter = script.getMachine(A);
        formerVoter.killProcess().run();
        assertThat(listCountsBySite().getFirst()).isEqualTo(30);
        MoveScript moves = new MoveScript(script);
        Machine successor = script.cluster.addMachine(A);
        Runnable allowJoins = moves.holdJoins();
        moves.commitChange(MembershipChange.newBuilder().setAdd(successor.createMember()));
        moves.commitChange(MembershipChange.newBuilder().setDrain(formerVoter.getName()));
        script.runUntil(() -> formerVoter.getStatus().getDeadLetterCount() < 30);
        script.runFor(LEASE_NANOS);

        moves.commitChange(MembershipChange.newBuilder().setAdd(formerVoter.createMember()));
        allowJoins.run();
        script.awaitSettledMembers();

        assertThat(listCountsBySite().stream().mapToLong(Long::longValue).sum()).isEqualTo(30);
    }

    @Test
    void groupsPastTheLimitAreCountedOnceOthersAreResolved() {
        List<String> receiverIds = ScriptedCluster.listGroupIds(200);
        createDeadLetters(receiverIds.subList(0, 150));
        createDeadLetters(receiverIds.subList(150, 200));
        assertThat(listCountsBySite().getFirst()).isEqualTo(125);

        commitToGroups(receiverIds.subList(0, 150), DELETION);

        assertThat(listCountsBySite().getFirst()).isEqualTo(50);
    }

    @Test
    void powerLossAtEachAttemptMakesNoDeadLetter() {
        String receiverId = "receiver";
        script.createGroups(List.of(receiverId));
        long initialCount = script.readCount(receiverId, A);
        script.runFor(LEASE_NANOS);
        Deque<Integer> proposingSites = new ArrayDeque<>();
        Runnable stopDropping = script.dropMessages(sent ->
                sent.isAccept() && sent.body().groupId().equals(receiverId) && proposingSites.add(sent.senderSite()));
        ActionRegistry registry = script.testbed.registry();
        Action sender = registry.createAction(new Action.Send(List.of(receiverId), registry.createAction(), true));
        script.submit(A, script.createWrite(GROUP_ID, sender));

        for (int attemptCount = 0; attemptCount < 10; attemptCount++) {
            script.runUntil(() -> !proposingSites.isEmpty());
            script.getMachine(proposingSites.getLast()).cutPower().run();
            proposingSites.clear();
        }
        stopDropping.run();
        script.runFor(5 * LEASE_NANOS);

        assertThat(listCountsBySite()).containsOnly(0L);
        assertThat(script.readCount(receiverId, A)).isEqualTo(initialCount + 1);
    }

    @Test
    void deletedGroupKeepsADeadLetterOnlyUntilItsSenderIsDeleted() {
        createDeadLetters(List.of("receiver"));
        assertThat(eraseResults()).isEmpty();
        assertThat(listCountsBySite().getFirst()).isEqualTo(1);

        commitToGroups(List.of(GROUP_ID), DELETION);
        script.runFor(ErasureSweeper.SWEEP_INTERVAL.toNanos());

        assertThat(listCountsBySite()).containsOnly(0L);
        script.auditCluster();
    }

    @Test
    void erasureFailsWhileALiveGroupKeepsADeadLetterOfADeletedSender() {
        List<String> receiverIds = List.of("receiver");
        createDeadLetters(receiverIds);
        script.commitWrites(A, receiverIds, 1);
        assertThat(eraseResults()).isEmpty();

        commitToGroups(List.of(GROUP_ID), DELETION);

        assertThat(eraseResults()).get().asString().contains("dead letters", "receiver");
        assertThat(listCountsBySite().getFirst()).isEqualTo(1);
    }

    @Test
    void erasureFindsALetterOfClusterVersion2WhoseSenderWasWrittenAgain() {
        script = ScriptedCluster.startWithBuild(new SupportedVersions(ClusterVersions.RELEASE_0_7 - 1));
        createDeadLetters(List.of("receiver"));
        assertThat(listCountsBySite().getFirst()).isOne();
        commitToGroups(List.of(GROUP_ID), DELETION);
        script.commitWrite(A);

        assertThat(eraseResults()).get().asString().contains("dead letters", "receiver");
        assertThat(listCountsBySite().getFirst()).isOne();
    }

    @Test
    void secondCheckFindsALetterThatAroseAfterTheVisitOfItsReceiver() {
        List<String> receiverIds = List.of("receiver");
        assertThat(eraseResults()).isEmpty();
        createDeadLetters(receiverIds);
        script.commitWrites(A, receiverIds, 1);
        commitToGroups(List.of(GROUP_ID), DELETION);

        List<Optional<String>> failures =
                startErasure(PrepareErasureRequest.newBuilder().setChecksDeadLetters(true));
        script.runUntil(() -> !failures.isEmpty());

        assertThat(failures.getFirst()).get().asString().contains("dead letters", "receiver");
    }

    @Test
    void erasureDiscardsOnlyTheLettersFromBeforeTheDeletionOfASenderThatWasWrittenAgain() {
        createDeadLetters(List.of("receiver"));
        commitToGroups(List.of(GROUP_ID), DELETION);
        sendMessages(List.of("receiver"));
        assertThat(listCountsBySite().getFirst()).isEqualTo(2);

        assertThat(eraseResults()).isEmpty();

        assertThat(listCountsBySite().getFirst()).isEqualTo(1);
        script.auditCluster();
    }

    @Test
    void erasureFailsWhileADeletedGroupHasAnUndeliveredMessage() {
        script.createGroups(List.of("receiver"));
        Runnable deliver = script.dropMessages(
                sent -> sent.isAccept() && sent.body().groupId().equals("receiver"));
        sendMessages(List.of("receiver"));
        commitToGroups(List.of(GROUP_ID), DELETION);
        List<Optional<String>> failures = startErasure();
        script.runFor(3 * LEASE_NANOS);
        deliver.run();

        script.runUntil(() -> !failures.isEmpty());

        assertThat(failures.getFirst()).get().asString().contains("undelivered messages", GROUP_ID);
        assertThat(eraseResults()).isEmpty();
    }

    /** Returns the reason for a failure. */
    private Optional<String> eraseResults() {
        List<Optional<String>> failures = startErasure();
        script.runUntil(() -> !failures.isEmpty());
        return failures.getFirst();
    }

    private List<Optional<String>> startErasure() {
        return startErasure(PrepareErasureRequest.newBuilder().setErasesResults(true));
    }

    private List<Optional<String>> startErasure(PrepareErasureRequest.Builder request) {
        List<Optional<String>> failures = new ArrayList<>();
        script.getMachine(A)
                .runOnNode(node ->
                        node.prepareErasure(request.build(), failure -> failures.add(Optional.ofNullable(failure))));
        return failures;
    }

    private void createDeadLetters(List<String> receiverIds) {
        commitToGroups(receiverIds, DELETION);
        sendMessages(receiverIds);
    }

    private void sendMessages(List<String> receiverIds) {
        ActionRegistry registry = script.testbed.registry();
        Action sender = registry.createAction(new Action.Send(receiverIds, registry.createAction(), true));
        script.awaitSuccesses(List.of(script.execute(A, script.createWrite(GROUP_ID, sender))));
        script.runFor(2 * LEASE_NANOS);
    }

    private void commitToGroups(List<String> groupIds, CommitRequest action) {
        script.awaitSuccesses(groupIds.stream()
                .map(groupId -> script.createRequest(groupId)
                        .setCommit(script.testbed
                                .client()
                                .createCommit(script.testbed.registry().allocateId())
                                .mergeFrom(action)))
                .map(request -> script.execute(A, request.build()))
                .toList());
    }

    private List<Long> listCountsBySite() {
        script.runFor(2 * LEASE_NANOS);
        return script.cluster.getMachines().stream()
                .map(machine -> machine.getStatus().getDeadLetterCount())
                .toList();
    }
}
