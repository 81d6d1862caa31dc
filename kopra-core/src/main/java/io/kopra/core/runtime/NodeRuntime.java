package io.kopra.core.runtime;

import io.kopra.core.environment.Environment;
import io.kopra.core.environment.MemoryAccount;
import io.kopra.core.environment.MemoryUse;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.model.NodeSettings;
import java.util.function.Consumer;
import java.util.function.Function;

/** The settings and resources of a node, which exist before it knows its cluster. */
public record NodeRuntime(
        NodeSettings settings,
        Environment environment,
        Intervals intervals,
        Timers timers,
        EventCounts events,
        StageHistograms stages,
        RequestIds requestIds,
        ClusterVersionGate clusterVersion) {
    public NodeRuntime(NodeSettings settings, Environment environment) {
        this(
                settings,
                environment,
                Intervals.fromTiming(settings.timing()),
                new Timers(environment.clock()),
                new EventCounts(),
                new StageHistograms(),
                new RequestIds(environment.random()),
                new ClusterVersionGate(settings.supportedVersions(), environment.storage()));
    }

    public long getNowNanos() {
        return environment.clock().getMonotonicNanos();
    }

    public MemoryAccount getAccount(MemoryUse use) {
        return environment.memory().getAccount(use);
    }

    public boolean isDiskFull() {
        return environment.storage().isDiskFull();
    }

    public void countEvent(EventCounts.Event event) {
        events.countEvent(event);
    }

    /** Runs {@code query} on a worker, against a view of the store that is taken now. */
    public <T> void queryStore(Function<StoreSnapshot, T> query, Consumer<T> onResult) {
        StoreSnapshot snapshot = environment.storage().acquireSnapshot();
        environment
                .workers()
                .submitJob(
                        () -> {
                            try (snapshot) {
                                return query.apply(snapshot);
                            }
                        },
                        onResult);
    }
}
