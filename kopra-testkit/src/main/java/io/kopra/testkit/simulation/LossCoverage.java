package io.kopra.testkit.simulation;

import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.PermittedLoss;
import io.kopra.testkit.simulation.cluster.WipeCause;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Counts what the faults of one run have caused, as opposed to what was scheduled. */
final class LossCoverage implements ClusterObserver {
    private final Map<String, Long> counts = new TreeMap<>();

    @Override
    public void onLossPermitted(PermittedLoss loss) {
        counts.put("runs_with_" + loss.cause().name().toLowerCase(Locale.ROOT), 1L);
    }

    @Override
    public void onResetCommitted(int shard) {
        counts.put("runs_with_committed_recovery", 1L);
    }

    @Override
    public void onDisksWiped(Machine machine, WipeCause cause) {
        counts.merge("disks_emptied_by_" + cause.name().toLowerCase(Locale.ROOT), 1L, Long::sum);
    }

    Map<String, Long> getCounts() {
        return counts;
    }
}
