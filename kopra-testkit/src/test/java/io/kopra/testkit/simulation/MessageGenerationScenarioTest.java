package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.Key;
import io.kopra.api.TimerChanges;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Request;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import io.kopra.testkit.simulation.cluster.SimulatedClock;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each site has two nodes. Those of the sender and the system shard lose commits whose messages the receiver has applied. */
class MessageGenerationScenarioTest {
    private static final long DAY_MILLIS = 86_400_000;

    private static final int LOST_MESSAGE_COUNT = 8;

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 86400000", "3, 0", "3, 86400000"})
    void appliesMessagesThatWereSentWhileTheReceiverWasDown(int siteCount, long clockErrorMillis) {
        Scenario scenario = new Scenario(siteCount);
        List<Runnable> receiverRestarts = scenario.rollBackSender(clockErrorMillis);
        scenario.sendMessages(A, 5);

        receiverRestarts.forEach(Runnable::run);

        assertThat(scenario.awaitAppliedCount()).isEqualTo(LOST_MESSAGE_COUNT + 5);
    }

    /** The receiver's nodes keep the lost map, whose version is a day ahead and whose generation the lost messages have. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesMessagesAfterTheLostMapHasReturned(boolean adoptsMapAtStart) {
        Scenario scenario = new Scenario(3);
        List<Runnable> receiverRestarts = scenario.rollBackSender(DAY_MILLIS);
        if (adoptsMapAtStart) {
            scenario.senders.stream().map(Machine::killProcess).toList().forEach(Runnable::run);
        }
        receiverRestarts.forEach(Runnable::run);
        scenario.script.runFor(20 * LEASE_NANOS);

        scenario.sendMessages(A, 2);

        assertThat(scenario.awaitAppliedCount()).isEqualTo(LOST_MESSAGE_COUNT + 2);
    }

    /** The surviving leader has evaluated the entry under the generation, and at a position, of the lost messages. */
    @Test
    void appliesTheMessageOfAnUndecidedEntryThatARecoveryCommits() {
        Scenario scenario = new Scenario(3);
        ScriptedCluster script = scenario.script;
        Machine survivor = scenario.senders.getFirst();
        int survivorIndex = script.cluster.getMachines().indexOf(survivor);
        Runnable heal = script.addRule(LinkRule.isolateMachines(List.of(survivor)));
        Request undecidedWrite = scenario.createSend();
        script.submit(survivorIndex, undecidedWrite);
        script.runFor(5 * LEASE_NANOS);
        for (int index = 0; index < LOST_MESSAGE_COUNT; index++) {
            scenario.senders
                    .subList(1, 3)
                    .forEach(machine -> machine.killProcess().run());
            scenario.sendMessages(B, 1);
        }
        MembershipChange.Builder recovery = MembershipChange.newBuilder();
        for (Machine lost : scenario.senders.subList(1, 3)) {
            recovery.getDeclareLostBuilder().addMemberIds(lost.getData().getMemberId());
            lost.getData().wipeDisks().run();
        }
        heal.run();
        script.runFor(5 * LEASE_NANOS);

        assertThat(script.changeMembership(survivorIndex, recovery)).isNull();
        script.awaitSettledMembers();
        script.awaitSuccesses(List.of(script.execute(A, undecidedWrite)));

        assertThat(scenario.awaitAppliedCount()).isEqualTo(LOST_MESSAGE_COUNT + 1);
    }

    @Test
    void appliesPendingMessagesOfSeveralGenerationsOnce() {
        Scenario scenario = new Scenario(3);
        Runnable deliverResponses = scenario.script.addRule(transmission -> {
            if (transmission.getFrame().getNodeMessagesList().stream()
                            .anyMatch(message -> message.hasForwardedResponse())
                    && !scenario.senders.contains(transmission.getSender())) {
                transmission.dropFrame();
            }
        });
        for (int generationCount = 0; generationCount < 3; generationCount++) {
            scenario.sendMessages(A, 2);
            scenario.rebootSenders();
        }

        deliverResponses.run();

        assertThat(scenario.awaitAppliedCount()).isEqualTo(6);
    }

    /** The timer is in the sender's backup, and fires before its rollback. */
    @Test
    @KnownBug(name = "recovery_loses_or_repeats_messages", failure = "the applied messages after the rollback")
    void appliesTheMessageOfATimerOnceAlthoughItsFiringIsLost() {
        Scenario scenario = new Scenario(3);
        ScriptedCluster script = scenario.script;
        ActionRegistry registry = script.testbed.registry();
        Instant now = Instant.ofEpochMilli(SimulatedClock.computeTrueWallMillis(script.cluster.getScheduler()));
        Action schedule = registry.createTimerAction(TimerChanges.createSchedule(
                Key.fromText("timer"),
                now.plusNanos(15 * LEASE_NANOS),
                new Action.Send(List.of(scenario.receiverId), registry.createAction(), true).encodeMessage()));
        script.awaitSuccesses(List.of(script.execute(A, script.createWrite(scenario.senderId, schedule))));

        scenario.rollBackSender(0).forEach(Runnable::run);

        long appliedCount = scenario.awaitAppliedCount();
        assertThat(appliedCount).isGreaterThan(LOST_MESSAGE_COUNT);
        assertThat(appliedCount).as("the applied messages after the rollback").isEqualTo(LOST_MESSAGE_COUNT + 1);
    }

    private static final class Scenario {
        final ScriptedCluster script;
        final List<Machine> senders;
        final String senderId;
        final String receiverId;

        Scenario(int siteCount) {
            script = new ScriptedCluster(Timing.DEFAULT, Collections.nCopies(siteCount, 2));
            script.cluster.startNodes();
            script.runFor(LEASE_NANOS);
            senders = IntStream.range(0, siteCount)
                    .mapToObj(site -> script.cluster.findVoter(ShardRecords.SYSTEM_GROUP_ID, site))
                    .toList();
            senderId = findGroupId(true);
            receiverId = findGroupId(false);
            script.commitWrites(A, List.of(senderId), 1);
            script.runFor(LEASE_NANOS);
        }

        /** Returns the actions that start the receiver's nodes, which are stopped before the rollback. */
        List<Runnable> rollBackSender(long clockErrorMillis) {
            List<Runnable> restarts = senders.stream().map(Machine::killProcess).toList();
            List<MachineData.Backup> backups = senders.stream()
                    .map(machine -> machine.getData().createBackup())
                    .toList();
            restarts.forEach(Runnable::run);
            script.runFor(5 * LEASE_NANOS);
            senders.getFirst().getHardware().clock.stepWallClock(clockErrorMillis);
            rebootSenders();
            senders.getFirst().getHardware().clock.stepWallClock(-clockErrorMillis);
            for (int index = 0; index < LOST_MESSAGE_COUNT; index++) {
                senders.getFirst().killProcess().run();
                sendMessages(A, 1);
            }
            List<Runnable> receiverRestarts = script.cluster.getMachines().stream()
                    .filter(machine -> !senders.contains(machine))
                    .map(Machine::killProcess)
                    .toList();
            IntStream.range(0, senders.size())
                    .mapToObj(index -> senders.get(index).getData().restoreBackup(backups.get(index), false))
                    .toList()
                    .forEach(Runnable::run);
            script.runFor(10 * LEASE_NANOS);
            return receiverRestarts;
        }

        void rebootSenders() {
            senders.stream().map(Machine::cutPower).toList().forEach(Runnable::run);
            script.runUntil(() -> senders.stream().allMatch(Machine::hasSyncWatermark));
            script.runFor(5 * LEASE_NANOS);
        }

        Request createSend() {
            ActionRegistry registry = script.testbed.registry();
            Action.Send send = new Action.Send(List.of(receiverId), registry.createAction(), true);
            return script.createWrite(senderId, registry.createAction(send));
        }

        void sendMessages(int site, int messageCount) {
            for (int index = 0; index < messageCount; index++) {
                script.awaitSuccesses(List.of(script.execute(site, createSend())));
                script.runFor(3 * LEASE_NANOS);
            }
        }

        long awaitAppliedCount() {
            script.runFor(60 * LEASE_NANOS);
            return script.readCount(receiverId, A);
        }

        private String findGroupId(boolean isOnSenders) {
            return ScriptedCluster.listGroupIds(100).stream()
                    .filter(groupId -> senders.contains(script.cluster.findVoter(groupId, A)) == isOnSenders)
                    .findFirst()
                    .orElseThrow();
        }
    }
}
