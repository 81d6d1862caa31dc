package io.kopra.testkit.simulation.workload;

import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Mutations;
import io.kopra.api.TimerChanges;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.TimerChange;
import io.kopra.core.model.ClusterVersions;
import io.kopra.testkit.simulation.cluster.SeededRandom;
import io.kopra.testkit.simulation.cluster.SimulatedClock;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Draws random actions. */
final class ActionGenerator {
    private static final int SCRATCH_ROW_COUNT = 8;
    private static final int MAX_CHAIN_LENGTH = 3;
    private static final int TIMER_KEY_COUNT = 4;

    private final ActionRegistry registry;
    private final SeededRandom random;
    private final List<String> groupIds;
    private final SimulatedCluster cluster;
    private final long procedureTimeoutNanos;
    private final double timerProbability;
    private final double sendProbability;
    private final double slowProbability;
    private final int maxPaddingBytes;

    ActionGenerator(ActionRegistry registry, SeededRandom random, List<String> groupIds, SimulatedCluster cluster) {
        this.registry = registry;
        this.random = random;
        this.groupIds = groupIds;
        this.cluster = cluster;
        this.procedureTimeoutNanos =
                cluster.getSettings().timing().procedureTimeout().toNanos();
        this.timerProbability = random.drawElement(List.of(0.0, 0.0, 0.03, 0.2));
        this.sendProbability = random.drawElement(List.of(0.0, 0.05, 0.2));
        this.slowProbability = random.drawElement(List.of(0.0, 0.0, 0.02));
        this.maxPaddingBytes = random.drawElement(List.of(2, 100, 6_000));
    }

    /** Returns an action that may delete ledger rows below {@code knownCount}. */
    Action drawAction(long knownCount, boolean mayHaveGuard) {
        return drawAction(knownCount, mayHaveGuard, MAX_CHAIN_LENGTH);
    }

    private Action drawAction(long knownCount, boolean mayHaveGuard, int chainLength) {
        List<Mutation> mutations = new ArrayList<>();
        while (random.drawChance(0.4)) {
            mutations.add(drawMutation(knownCount));
        }
        List<Action.Send> sends = new ArrayList<>();
        double probability = chainLength == MAX_CHAIN_LENGTH ? sendProbability : 0.3;
        for (; chainLength > 0 && random.drawChance(probability); probability = 0.3) {
            sends.add(drawSend(chainLength - 1));
        }
        List<TimerChange> timerChanges = new ArrayList<>();
        // Before the finalization of an upgrade, a message that schedules a timer would become a dead letter.
        int minChainLength = cluster.getInitialBuild().highest() < ClusterVersions.TIMERS ? MAX_CHAIN_LENGTH : 1;
        for (probability = timerProbability;
                chainLength >= minChainLength && random.drawChance(probability);
                probability = 0.3) {
            timerChanges.add(drawTimerChange(chainLength - 1));
        }
        return registry.registerAction(new Action(
                registry.allocateId(),
                mayHaveGuard && random.drawChance(0.2) ? drawScratchKey() : null,
                mutations,
                sends,
                timerChanges,
                (int) random.drawLogUniform(1, maxPaddingBytes),
                random.drawChance(slowProbability) ? random.nextLong(2 * procedureTimeoutNanos) : 0));
    }

    boolean usesTimers() {
        return timerProbability > 0;
    }

    Key drawTimerKey() {
        return Key.fromElements(random.nextLong(TIMER_KEY_COUNT));
    }

    /** Most timers are due within the run. Many share a due time, and some are in the past or a day ahead. */
    private TimerChange drawTimerChange(int chainLength) {
        if (random.drawChance(0.3)) {
            return random.drawChance(0.9)
                    ? TimerChanges.createCancel(drawTimerKey())
                    : TimerChanges.createResume(drawTimerKey());
        }
        long leaseMillis = cluster.getSettings().timing().leaseDuration().toMillis();
        long nowMillis = SimulatedClock.computeTrueWallMillis(cluster.getScheduler());
        long dueMillis = switch (random.nextInt(8)) {
            case 0 -> nowMillis - random.nextLong(leaseMillis);
            case 1 -> nowMillis + Duration.ofDays(1).toMillis();
            case 2, 3 -> Math.ceilDiv(nowMillis, 2 * leaseMillis) * 2 * leaseMillis;
            default -> nowMillis + random.drawLogUniform(1, 15 * leaseMillis);
        };
        QueueMessage message = drawSend(chainLength).encodeMessage();
        return TimerChanges.createSchedule(
                drawTimerKey(),
                Instant.ofEpochMilli(dueMillis),
                random.nextBoolean()
                        ? message
                        : message.toBuilder().clearReceiverGroupIds().build());
    }

    /** A message with several receivers ends its chain, so that each group receives an action at most once. */
    private Action.Send drawSend(int chainLength) {
        int receiverCount = random.drawChance(0.2) ? random.nextInt(1, Math.min(groupIds.size(), 5) + 1) : 1;
        Action action = drawAction(0, true, receiverCount == 1 ? chainLength : 0);
        return new Action.Send(random.drawElements(groupIds, receiverCount), action, random.nextBoolean());
    }

    private Mutation drawMutation(long knownCount) {
        ByteString key = drawScratchKey().bytes();
        return switch (random.nextInt(8)) {
            case 0 -> Mutations.createDeleteRange(KeyRanges.createRange(key, ByteString.EMPTY));
            case 1 ->
                Mutations.createDeleteRange(KeyRanges.createRange(
                        Ledger.createRowKey(0), Ledger.createRowKey(Math.max(1, knownCount - 5))));
            case 2, 3 -> Mutations.createDelete(key);
            default -> Mutations.createPut(key, Counters.encodeCounter(random.nextLong()));
        };
    }

    private Key drawScratchKey() {
        return Ledger.SCRATCH_PREFIX.appendElements(random.nextLong(SCRATCH_ROW_COUNT));
    }
}
