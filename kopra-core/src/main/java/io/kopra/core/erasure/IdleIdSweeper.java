package io.kopra.core.erasure;

import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.ResultErasure;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transaction.IdleIds;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Periodically asks the leaders of idle groups to expire their {@link IdleIds}. The next pass repeats what has failed. */
final class IdleIdSweeper {
    /** Shorter than {@link #PASS_INTERVAL}, so that frequent restarts do not prevent every pass. */
    private static final Duration FIRST_PASS_DELAY = Duration.ofMinutes(10);

    private static final Duration PASS_INTERVAL = Duration.ofHours(6);
    /** Each only waits for the end of the deduplication window. */
    private static final int MAX_PENDING_GROUPS = 16_384;

    private final NodeRuntime runtime;
    private final ReplicaCache replicas;
    private final BiConsumer<Call, Consumer<Response>> callSubmitter;
    private final long windowNanos;
    private long nextPassNanos;

    IdleIdSweeper(NodeRuntime runtime, ReplicaCache replicas, BiConsumer<Call, Consumer<Response>> callSubmitter) {
        this.runtime = runtime;
        this.replicas = replicas;
        this.callSubmitter = callSubmitter;
        windowNanos = runtime.settings().timing().deduplicationWindow().toNanos();
        schedulePass(FIRST_PASS_DELAY);
    }

    void runTick() {
        if (runtime.getNowNanos() >= nextPassNanos) {
            nextPassNanos = Long.MAX_VALUE;
            long wallMillis = runtime.environment().clock().getWallMillis();
            new GroupPass(
                            runtime,
                            header -> IdleIds.areExpirable(header.getState(), wallMillis),
                            MAX_PENDING_GROUPS,
                            this::expireAfterWindow,
                            _ -> schedulePass(PASS_INTERVAL))
                    .advancePass();
        }
    }

    private void schedulePass(Duration delay) {
        nextPassNanos = runtime.getNowNanos() + delay.toNanos();
    }

    /** The wait is monotonic, so no wall clock can expire an id within its deduplication window. */
    private void expireAfterWindow(String groupId, Consumer<@Nullable String> onFinished) {
        replicas.withReplica(groupId, replica -> {
            Call.Builder call = Call.newBuilder()
                    .setResultErasure(ResultErasure.newBuilder()
                            .setIdleHistoryId(replica.getState().getHistoryId()));
            call.getRequestBuilder().setGroupId(groupId);
            runtime.timers()
                    .scheduleAfter(windowNanos, () -> callSubmitter.accept(call.build(), _ -> onFinished.accept(null)));
        });
    }
}
