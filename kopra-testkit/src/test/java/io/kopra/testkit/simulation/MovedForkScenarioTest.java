package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.SavedCopy;
import io.kopra.core.model.ShardRecords;
import io.kopra.testkit.simulation.cluster.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Forks that a move or a rebuild finds, and that no message between two voters shows. */
class MovedForkScenarioTest {
    private final ForkedCluster forked = new ForkedCluster(3);
    private final ScriptedCluster script = forked.script;
    private final MoveScript moves = new MoveScript(script);

    /** The second side is absent, shorter, as long or longer. */
    @ParameterizedTest
    @CsvSource({"A, 2, 0", "A, 2, 1", "A, 1, 1", "A, 1, 3", "B, 1, 3"})
    void formerVoterSavesTheSideThatOnlyItHolds(char fullSite, int firstCount, int secondCount) {
        Runnable heal = forkGroup(List.of(fullSite - 'A', C), firstCount, secondCount);

        moveShardsFromA();
        heal.run();
        script.awaitSettledMembers();

        assertThat(forked.listCopies(script.getMachine(A)))
                .extracting(SavedCopy::getCause)
                .containsExactly(SavedCopy.Cause.FORK);
        assertThat(forked.readSavedActionIds(GROUP_ID))
                .containsAll(forked.commits.stream()
                        .limit(firstCount)
                        .map(ForkedCluster.Commit::actionId)
                        .toList());
    }

    @Test
    void formerVoterSavesNothingAfterAnOrdinaryOutage() {
        forked.commitPlacement(GROUP_ID, A, List.of(A, C));
        Runnable restart = script.getMachine(B).killProcess();
        script.runFor(2 * LEASE_NANOS);
        commitWrites(A, 2);
        Runnable heal = script.isolateSites(A);
        restart.run();
        script.runFor(3 * LEASE_NANOS);
        commitWrites(C, 2);

        moveShardsFromA();
        heal.run();
        moves.auditCluster();

        assertThat(forked.listReportedCopies()).isEmpty();
    }

    /** Nothing but the rebuilt voter's own probe starts a comparison. */
    @Test
    void rebuiltVoterReportsAForkBetweenItsSources() {
        Runnable heal = forkGroup(List.of(A, B, C), 1, 1);
        Runnable healGroup = script.dropMessages(sent -> sent.body().groupId().equals(GROUP_ID));
        script.dropMessages(sent -> sent.body().groupId().equals(GROUP_ID)
                && !sent.message().hasFork()
                && forked.listReportedCopies().isEmpty());
        int lostId = script.getMachine(C).getData().getMemberId();
        heal.run();
        script.runUntil(() -> moves.getShard().getMemberIds(C) != lostId);
        healGroup.run();

        script.runUntil(() -> ShardRecords.getVoterId(moves.getShard(), C) > lostId);
        script.runFor(3 * LEASE_NANOS);

        assertThat(script.sentMessages)
                .anyMatch(sent ->
                        sent.senderSite() == C && sent.message().getFork().getIsProbe());
        forked.assertLostCommitsAreSaved(GROUP_ID);
    }

    private Runnable forkGroup(List<Integer> fullSites, int firstCount, int secondCount) {
        forked.commitPlacement(GROUP_ID, C, fullSites);
        script.runFor(LEASE_NANOS);
        return forked.forkCluster(() -> commitWrites(A, firstCount), () -> commitWrites(B, secondCount));
    }

    /** The first node of A is cut off meanwhile. */
    private void moveShardsFromA() {
        Machine spare = script.cluster.addMachine(A);
        assertThat(script.changeMembership(B, MembershipChange.newBuilder().setAdd(spare.createMember())))
                .isNull();
        script.runUntil(() -> moves.getLatestMap().getMembersList().getLast().getShardCount() > 0);
        MembershipChange.Builder drain =
                MembershipChange.newBuilder().setDrain(script.getMachine(A).getName());
        script.runFor(LEASE_NANOS);
        for (int attempt = 0; script.changeMembership(B, drain) != null; attempt++) {
            assertThat(attempt).isLessThan(10);
        }
        script.runUntil(() ->
                moves.getLatestMap().getShardsList().stream().noneMatch(shard -> ShardRecords.isKeptBy(shard, A, 1)));
    }

    private void commitWrites(int site, int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            forked.commitWrite(GROUP_ID, site);
        }
        script.runFor(LEASE_NANOS);
    }
}
