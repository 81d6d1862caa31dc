package io.kopra.core.paxos;

import io.kopra.core.replica.Replica;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Collects the visits to proposals that no client waits for, and makes them together, at most once in an interval. Their
 * code is then loaded once, and their cache misses overlap (journal/proposal-batches.md). An idle node delays none.
 */
final class DeferredVisits {
    /** About as many groups as have their misses in flight at once, a few times over. */
    private static final int PREFETCHED_PROPOSALS = 32;

    private record Visit(ProposalBatch batch, long indexes, LongConsumer action) {
        long getOpenIndexes() {
            return indexes & batch.getOpenIndexes();
        }
    }

    private final NodeRuntime runtime;
    private final long intervalNanos;
    private List<Visit> visits = new ArrayList<>();
    private long nextRunNanos;

    DeferredVisits(NodeRuntime runtime, long intervalNanos) {
        this.runtime = runtime;
        this.intervalNanos = intervalNanos;
    }

    /** Passes those of {@code indexes} that are then still open to {@code action}, within the interval. */
    void addVisit(ProposalBatch batch, long indexes, LongConsumer action) {
        if (visits.isEmpty()) {
            runtime.timers().scheduleAt(nextRunNanos, this::runVisits);
        }
        visits.add(new Visit(batch, indexes, action));
    }

    private void runVisits() {
        nextRunNanos = runtime.getNowNanos() + intervalNanos;
        List<Visit> dueVisits = visits;
        visits = new ArrayList<>();
        List<Replica> replicas = new ArrayList<>();
        for (int start = 0, end = 0; start < dueVisits.size(); start = end) {
            replicas.clear();
            for (; end < dueVisits.size() && replicas.size() < PREFETCHED_PROPOSALS; end++) {
                Visit visit = dueVisits.get(end);
                visit.batch().collectReplicas(visit.getOpenIndexes(), replicas);
            }
            Replica.prefetchReplicas(replicas);
            for (Visit visit : dueVisits.subList(start, end)) {
                visit.action().accept(visit.getOpenIndexes());
            }
        }
    }
}
