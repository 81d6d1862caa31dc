package io.kopra.bench.measure;

import io.kopra.api.Shards;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The share in budget in each 10 s after a heal, if the site counts as dark in each shard until that has left its standby.
 * Every other figure counts the site as live from the heal on. Thread-safe.
 */
public final class ReturnPeriods {
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final class Period {
        long transactionCount;
        long withinBudgetCount;
        long writeCount;
        long writeWithinBudgetCount;
    }

    private final int site;
    private final ShardMap shardMap;
    private final RoundTrips roundTrips;
    private final Topology outageTopology;
    private final Map<Integer, Integer> firstStandbyShardsByMemberId = new ConcurrentHashMap<>();
    private final List<Period> periods = new ArrayList<>();

    public ReturnPeriods(int site, ShardMap shardMap, RoundTrips roundTrips) {
        this.site = site;
        this.shardMap = shardMap;
        this.roundTrips = roundTrips;
        outageTopology = new Topology(roundTrips, 1 << site);
    }

    /** Takes a status that a node of the site has reported since the heal. Until then, all its shards are on standby. */
    void recordStatus(NodeStatus status) {
        firstStandbyShardsByMemberId.put(
                status.getMemberId(), shardMap.getShardsCount() - status.getStandbyShardCount());
    }

    void recordTransaction(Arrival arrival, long nanosSinceHeal, boolean hasSucceeded, long latencyMicros) {
        boolean isWithinBudget = hasSucceeded && latencyMicros <= computeBudgetMicros(arrival);
        int index = (int) (nanosSinceHeal / PERIOD_NANOS);
        synchronized (periods) {
            while (periods.size() <= index) {
                periods.add(new Period());
            }
            periods.get(index).transactionCount++;
            periods.get(index).withinBudgetCount += isWithinBudget ? 1 : 0;
            if (arrival.budgetClass() == BudgetClass.WRITE) {
                periods.get(index).writeCount++;
                periods.get(index).writeWithinBudgetCount += isWithinBudget ? 1 : 0;
            }
        }
    }

    private long computeBudgetMicros(Arrival arrival) {
        int shard = Shards.computeShard(arrival.groupId(), shardMap.getShardsCount());
        if (shard
                < firstStandbyShardsByMemberId.getOrDefault(
                        shardMap.getShards(shard).getMemberIds(site), 0)) {
            return arrival.budgetMicros();
        }
        // The site's users are back, and their requests cross to the successor.
        int servingSite = outageTopology.getSuccessor(arrival.clientSite());
        return roundTrips.getMicros(arrival.clientSite(), servingSite)
                + outageTopology.computeBudgetMicros(arrival.budgetClass(), servingSite, arrival.homeSite());
    }

    List<Double> listWriteWithinBudgetFractions() {
        synchronized (periods) {
            return periods.stream()
                    .map(period -> (double) period.writeWithinBudgetCount / Math.max(1, period.writeCount))
                    .toList();
        }
    }

    List<Double> listWithinBudgetFractions() {
        synchronized (periods) {
            return periods.stream()
                    .map(period -> (double) period.withinBudgetCount / Math.max(1, period.transactionCount))
                    .toList();
        }
    }
}
