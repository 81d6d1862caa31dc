package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static io.kopra.testkit.simulation.ScriptedCluster.ROUND_TRIP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.ErrorCode;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.SeededRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Forks groups of random placements and lengths, with writes in flight, and with crashes and lost frames during the repair. */
class ForkSimulationTest {
    private static final List<String> GROUP_IDS = ScriptedCluster.listGroupIds(12);

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("kopra.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("kopra.seedCount", 40));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyCommitIsInTheKeptHistoryOrInASavedCopy(long seed) {
        SeededRandom random = new SeededRandom(seed);
        ForkedCluster forked = new ForkedCluster(random.nextBoolean() ? 3 : 5);
        ScriptedCluster script = forked.script;
        forked.awaitsSuspicion = seed % 2 == 0;
        List<Integer> sites = script.cluster.getSettings().topology().listSites();
        // The other groups are created on each side.
        for (String groupId : GROUP_IDS.subList(3, GROUP_IDS.size())) {
            forked.commitPlacement(
                    groupId, A, random.drawElements(sites, sites.size() / 2 + (random.drawChance(0.2) ? 2 : 1)));
        }
        script.runFor(LEASE_NANOS);
        Set<Long> firstIds = new HashSet<>();
        Set<Long> secondIds = new HashSet<>();

        Runnable heal = forked.forkCluster(
                () -> firstIds.addAll(submitWrites(forked, random, forked.firstSites)),
                () -> secondIds.addAll(submitWrites(forked, random, forked.secondSites)));
        Set<Long> forkedIds =
                forked.commits.stream().map(ForkedCluster.Commit::actionId).collect(Collectors.toSet());
        heal.run();
        Runnable endFaults = injectFaults(script, random, sites);
        if (random.nextBoolean()) {
            submitWrites(forked, random, sites);
        }
        script.runFor(5 * LEASE_NANOS);
        endFaults.run();
        script.awaitSettledMembers();
        script.runFor(15 * LEASE_NANOS);

        for (String groupId : GROUP_IDS) {
            List<Long> keptIds = forked.readActionIds(groupId, A);
            List<Long> savedIds = forked.readSavedActionIds(groupId);
            assertThat(sites)
                    .allSatisfy(site -> assertThat(forked.readActionIds(groupId, site))
                            .as("%s at site %d", groupId, site)
                            .isEqualTo(keptIds));
            List<Long> keptForkedIds =
                    keptIds.stream().filter(forkedIds::contains).toList();
            assertThat(List.of(firstIds, secondIds))
                    .as("the side of %s: %s", groupId, keptForkedIds)
                    .anyMatch(ids -> ids.containsAll(keptForkedIds));
            for (ForkedCluster.Commit commit : forked.commits) {
                if (commit.groupId().equals(groupId) && !keptIds.contains(commit.actionId())) {
                    assertThat(savedIds).as("the saved actions of %s", groupId).contains(commit.actionId());
                    assertThat(forked.executeWriteOn(commit)).isEqualTo(ErrorCode.STALE_POSITION);
                }
            }
        }
        script.runUntil(() -> script.cluster.getMachines().stream()
                .map(machine -> Objects.requireNonNull(machine.getStatus()))
                .allMatch(status -> status.getLaggingGroupCount() == 0
                        && status.getDivergencesList().stream()
                                .allMatch(divergence -> divergence.getRepairedSitesCount() > 0)));
    }

    /** Returns the action ids. The last writes are still in flight. */
    private static List<Long> submitWrites(ForkedCluster forked, SeededRandom random, List<Integer> sites) {
        List<Long> actionIds = new ArrayList<>();
        for (int remainingCount = random.nextInt(10, 120); remainingCount > 0; remainingCount--) {
            int site = random.drawChance(0.3) ? C : random.drawElement(sites);
            actionIds.add(forked.submitWrite(random.drawElement(GROUP_IDS), site));
            forked.script.runFor(random.nextLong(ROUND_TRIP_NANOS * Math.min(remainingCount, 20) / 10));
        }
        return actionIds;
    }

    private static Runnable injectFaults(ScriptedCluster script, SeededRandom random, List<Integer> sites) {
        for (int count = random.nextInt(3); count > 0; count--) {
            Machine machine = script.getMachine(random.drawElement(sites));
            script.cluster
                    .getScheduler()
                    .scheduleAfter(
                            random.nextLong(2 * LEASE_NANOS),
                            () -> machine.killProcess().run());
        }
        double lossProbability = random.nextBoolean() ? 0 : 0.1;
        return script.addRule(transmission -> {
            if (random.drawChance(lossProbability)) {
                transmission.dropFrame();
            }
        });
    }
}
