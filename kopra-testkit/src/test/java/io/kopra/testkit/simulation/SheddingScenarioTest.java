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

import io.kopra.api.proto.Request;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which the home is slow or has restarted, while its groups are in use. */
class SheddingScenarioTest {
    private static final int SUCCESSOR = C;
    private static final int SHARD_COUNT = 4;
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long SLOW_SYNC_NANOS = Duration.ofMillis(300).toNanos();

    private final ScriptedCluster script = ScriptedCluster.startWithGroup();
    private final List<String> groupIds = ScriptedCluster.listGroupIds(20);
    private final List<PendingResponse> responses = new ArrayList<>();

    @BeforeEach
    void outlastStartUp() {
        script.createGroups(groupIds);
        script.runFor(30 * LEASE_NANOS);
    }

    @AfterEach
    void auditCluster() {
        script.awaitSuccesses(responses);
        script.auditCluster();
    }

    @Test
    void successorServesTheGroupsOfAHomeWithASlowDiskUntilItHasRecovered() {
        Runnable restoreSpeed = script.getHardware(A).slowSync.addDelay(SLOW_SYNC_NANOS);
        writeFor(8);

        assertThat(countShedShards(A)).isEqualTo(SHARD_COUNT);
        assertThat(script.commitWrites(SUCCESSOR, List.of(GROUP_ID), 1)).isLessThan(ROUND_TRIP_NANOS * 5 / 4);
        long localReadCount = script.getCounter(SUCCESSOR, "local_reads");
        script.submit(SUCCESSOR, script.createRead(GROUP_ID)).awaitResponse();
        assertThat(script.getCounter(SUCCESSOR, "local_reads")).isEqualTo(localReadCount + 1);

        restoreSpeed.run();
        writeFor(15);
        assertThat(countShedShards(A)).as("during the backoff").isEqualTo(SHARD_COUNT);
        writeFor(9);
        assertThat(script.describeReplica(groupIds.getFirst(), A).getIsLeader()).isTrue();
        assertThat(listSheddingCounts()).containsExactly(1L, 0L, 0L, 0L, 0L);
    }

    @Test
    void onlyTheNodeWhoseFramesAreRetransmittedSheds() {
        Runnable restoreLinks = delaySomeFramesFrom(A);
        writeFor(8);

        assertThat(listSheddingCounts()).containsExactly(1L, 0L, 0L, 0L, 0L);
        restoreLinks.run();
    }

    @Test
    void nodeThatIsSlowOnlyUnderItsLoadWaitsLongerEachTime() {
        for (int step = 0; step < 900; step++) {
            if (countShedShards(A) < SHARD_COUNT) {
                delayRequests(A);
            }
            script.submit(SUCCESSOR, script.createRead(GROUP_ID));
            script.runFor(SECOND_NANOS / 10);
        }

        assertThat(script.getCounter(A, "sheddings")).isEqualTo(2);
    }

    @Test
    void noNodeShedsWhileAllAreSlow() {
        for (int step = 0; step < 100; step++) {
            List.of(A, B, C, D, E).forEach(this::delayRequests);
            script.runFor(SECOND_NANOS / 10);
        }

        assertThat(listSheddingCounts()).containsOnly(0L);
    }

    @Test
    void nodeThatIsSlowJustAfterItsLoadRoseShedsNothing() {
        for (int step = 0; step < 50; step++) {
            script.getMachine(SUCCESSOR).runOnNode(node -> node.recordRequestDelay(SECOND_NANOS / 20));
            readFor(SECOND_NANOS / 10);
        }

        assertThat(listSheddingCounts()).containsOnly(0L);
    }

    @Test
    void groupInWhichTheSlowNodeHasWonAnElectionStillMoves() {
        Runnable restoreSpeed = script.getHardware(A).slowSync.addDelay(SLOW_SYNC_NANOS);
        // The successor is then behind, so it passes the group's writes back to the slow node.
        Runnable restoreEntries = script.dropMessages(message -> message.receiverSite() == SUCCESSOR
                && message.message().getGroupId().equals(GROUP_ID));
        for (int second = 0; second < 6; second++) {
            responses.add(script.execute(SUCCESSOR, script.createWrite(GROUP_ID)));
            writeFor(1);
        }
        restoreEntries.run();
        writeFor(2);

        script.commitWrite(SUCCESSOR);

        assertThat(script.describeReplica(GROUP_ID, SUCCESSOR).getIsLeader()).isTrue();
        restoreSpeed.run();
    }

    @Test
    void onePauseShedsNothing() {
        Runnable resumeNode = script.getHardware(A).pause.addHold();
        writeFor(1);
        resumeNode.run();
        writeFor(6);

        assertThat(listSheddingCounts()).containsOnly(0L);
    }

    /** Each pause is too short for a suspicion. Above 700 ms, no peer is responsive at the tick that follows it. */
    @ParameterizedTest
    @ValueSource(ints = {500, 900, 1_200})
    void nodeThatPausesRepeatedlySheds(int pauseMillis) {
        for (int pauseIndex = 0; pauseIndex < 16; pauseIndex++) {
            Runnable resumeNode = script.getHardware(A).pause.addHold();
            responses.add(script.execute(SUCCESSOR, script.createWrite(groupIds.get(pauseIndex))));
            script.runFor(Duration.ofMillis(pauseMillis).toNanos());
            resumeNode.run();
            script.runFor(SECOND_NANOS / 20);
        }
        assertThat(listSheddingCounts()).containsExactly(1L, 0L, 0L, 0L, 0L);

        Runnable resumeNode = script.getHardware(A).pause.addHold();
        assertThat(script.commitWrites(SUCCESSOR, List.of(GROUP_ID), 1))
                .isLessThan(Duration.ofMillis(pauseMillis).toNanos());
        resumeNode.run();
    }

    @Test
    void slowNodeServesAgainWhenTheOthersAreNoMajority() {
        Runnable restoreSpeed = script.getHardware(A).slowSync.addDelay(SLOW_SYNC_NANOS);
        writeFor(6);
        assertThat(countShedShards(A)).isEqualTo(SHARD_COUNT);

        Runnable healLinks = script.isolateSites(D, E);
        writeFor(2);

        assertThat(countShedShards(A)).isZero();
        healLinks.run();
        restoreSpeed.run();
    }

    @Test
    void slowSuccessorPassesItsLoadOnAndNotBackToTheSlowNode() {
        Runnable restoreSpeed = script.getHardware(A).slowSync.addDelay(SLOW_SYNC_NANOS);
        writeFor(6);
        Runnable restoreSuccessor = script.getHardware(SUCCESSOR).slowSync.addDelay(SLOW_SYNC_NANOS);
        writeFor(8);

        assertThat(countShedShards(A)).isEqualTo(SHARD_COUNT);
        assertThat(listSheddingCounts()).containsExactly(1L, 0L, 1L, 0L, 0L);
        assertThat(script.listServingSites(script.getMachine(A), A)).containsOnly(D);
        restoreSuccessor.run();
        restoreSpeed.run();
    }

    /** A cold node can stall for so long in its first iteration that it suspects every peer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedNodeTakesItsShardsBackOneByOneFromABusySuccessor(boolean stallsAtStart) {
        Runnable restartNode = script.getMachine(A).cutPower();
        script.runFor(2 * LEASE_NANOS);
        readFor(2 * SECOND_NANOS);
        restartNode.run();
        while (countShedShards(A) == 0) {
            readFor(SECOND_NANOS / 100);
        }
        if (stallsAtStart) {
            Runnable resumeNode = script.getHardware(A).pause.addHold();
            readFor(LEASE_NANOS * 3 / 4);
            resumeNode.run();
        }

        List<Integer> shedCounts = new ArrayList<>();
        for (int step = 0; step < 50; step++) {
            readFor(SECOND_NANOS / 10);
            shedCounts.add(countShedShards(A));
        }

        assertThat(shedCounts.stream().dropWhile(count -> count == 0).distinct())
                .containsExactly(4, 3, 2, 1, 0);
        script.commitWrite(A);
        assertThat(script.describeReplica(GROUP_ID, A).getIsLeader()).isTrue();
    }

    /** The Java client fails requests with OVERLOADED after half of their timeout, which is 5 s by default. */
    @Test
    void restartedNodeThatIsSlowUnderItsLoadKeepsSomeShardsShed() {
        Runnable restartNode = script.getMachine(A).cutPower();
        script.runFor(2 * LEASE_NANOS);
        restartNode.run();
        while (countShedShards(A) == 0) {
            script.runFor(SECOND_NANOS / 100);
        }

        int lateStepCount = 0;
        for (int step = 0; step < 150; step++) {
            if (countShedShards(A) == 0) {
                delayRequests(A);
                lateStepCount++;
            }
            IntStream.range(0, 20).forEach(_ -> script.submit(SUCCESSOR, script.createRead(GROUP_ID)));
            script.runFor(SECOND_NANOS / 10);
        }

        assertThat(lateStepCount)
                .as("the steps in which the late node shed no shard")
                .isLessThan(50);
    }

    @Test
    void overloadedRestartedNodeShedsToPeersThatAreSlowButKeepUp() {
        Runnable restartNode = script.getMachine(A).cutPower();
        script.runFor(2 * LEASE_NANOS);
        restartNode.run();
        script.runFor(3 * LEASE_NANOS);

        List<Integer> shedCounts = new ArrayList<>();
        for (int step = 0; step < 150; step++) {
            delayRequests(A);
            for (int site : List.of(B, C, D, E)) {
                script.getMachine(site).runOnNode(node -> node.recordRequestDelay(SECOND_NANOS / 20));
            }
            script.submit(SUCCESSOR, script.createRead(GROUP_ID));
            script.runFor(SECOND_NANOS / 10);
            shedCounts.add(countShedShards(A));
        }

        assertThat(shedCounts.subList(40, 150)).containsOnly(SHARD_COUNT);
        assertThat(listSheddingCounts()).containsExactly(1L, 0L, 0L, 0L, 0L);
    }

    @Test
    void restartedNodeThatIsSlowButKeepsUpShedsNothingWhileItWarmsUp() {
        Runnable restartNode = script.getMachine(A).cutPower();
        script.runFor(2 * LEASE_NANOS);
        restartNode.run();
        script.runFor(3 * LEASE_NANOS);

        for (int step = 0; step < 150; step++) {
            script.getMachine(A).runOnNode(node -> node.recordRequestDelay(SECOND_NANOS / 20));
            script.submit(SUCCESSOR, script.createRead(GROUP_ID));
            script.runFor(SECOND_NANOS / 10);
        }

        assertThat(script.getMachine(A).getStatus().getShedShardCount()).isZero();
        assertThat(listSheddingCounts()).containsOnly(0L);
    }

    @Test
    void redirectedCommitCreatesItsGroupAtTheClientsSite() {
        Request.Builder write = script.createWrite("new").toBuilder();
        write.getCommitBuilder().setRedirectingSite("a");

        script.awaitSuccesses(List.of(script.execute(SUCCESSOR, write.build())));

        assertThat(script.describeReplica("new", SUCCESSOR).getHomeSite()).isEqualTo("a");
    }

    @Test
    void restartedClusterShedsNothing() {
        script.cluster.getMachines().stream()
                .map(machine -> machine.cutPower())
                .toList()
                .forEach(Runnable::run);
        script.commitWrite(A);
        readFor(SECOND_NANOS / 2);

        assertThat(IntStream.rangeClosed(A, E).map(this::countShedShards)).containsOnly(0);
    }

    /** Writes to each group once a second, through the successor's site. */
    private void writeFor(int seconds) {
        for (int index = 0; index < seconds * groupIds.size(); index++) {
            responses.add(script.execute(SUCCESSOR, script.createWrite(groupIds.get(index % groupIds.size()))));
            script.runFor(SECOND_NANOS / groupIds.size());
        }
    }

    /** Sends the successor 2,000 reads a second. */
    private void readFor(long durationNanos) {
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += SECOND_NANOS / 100) {
            IntStream.range(0, 20).forEach(_ -> script.submit(SUCCESSOR, script.createRead(GROUP_ID)));
            script.runFor(SECOND_NANOS / 100);
        }
    }

    private void delayRequests(int site) {
        script.getMachine(site).runOnNode(node -> node.recordRequestDelay(SECOND_NANOS / 10));
    }

    private Runnable delaySomeFramesFrom(int site) {
        Random random = new Random(1);
        return script.addRule(transmission -> {
            if (transmission.getSender().getSite() == site && random.nextInt(10) < 7) {
                transmission.delayFrame(random.nextLong(ROUND_TRIP_NANOS / 2, ROUND_TRIP_NANOS));
            }
        });
    }

    private int countShedShards(int site) {
        var status = script.getMachine(site).getStatus();
        return status == null ? 0 : status.getShedShardCount();
    }

    private List<Long> listSheddingCounts() {
        return IntStream.rangeClosed(A, E)
                .mapToObj(site -> script.getCounter(site, "sheddings"))
                .toList();
    }
}
