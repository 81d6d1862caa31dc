package io.kopra.core.erasure;

import io.kopra.api.StreamedValue;
import io.kopra.api.UploadKeys;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Scan;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.ValueIndexPhase;
import io.kopra.core.proto.ValueIndexStep;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transaction.RowSpace;
import io.kopra.core.transaction.ValueIndexBuilder;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One pass that completes the value index of each group whose rows this node stores. Until then, a group of data formats 1 to 6,
 * or a restored one, can keep the chunks of a streamed value whose row is deleted. It precedes an {@link ErasureBarrier} pass.
 * It fails if a group retains values, because only the application knows whether it has deleted those.
 */
public final class ValueIndexBarrier {
    private static final int MAX_PENDING_GROUPS = 64;

    /** The pass fails if an unindexed replica commits nothing for this many lease durations. */
    private static final int TIMEOUT_LEASES = 30;

    private static final int MAX_NAMED_GROUPS = 20;

    private final Set<String> retainingGroupIds = new TreeSet<>();
    private final NodeRuntime runtime;
    private final ReplicaCache replicas;
    private final BiConsumer<Call, Consumer<Response>> callSubmitter;

    public ValueIndexBarrier(
            NodeRuntime runtime, ReplicaCache replicas, BiConsumer<Call, Consumer<Response>> callSubmitter) {
        this.runtime = runtime;
        this.replicas = replicas;
        this.callSubmitter = callSubmitter;
    }

    /** {@code onFinished} gets null, or the reason for a failure. */
    public void startPass(Consumer<@Nullable String> onFinished) {
        replicas.storeAllReplicas(new GroupPass(
                runtime,
                _ -> true,
                MAX_PENDING_GROUPS,
                (String groupId, Consumer<@Nullable String> onGroupFinished) ->
                        replicas.withReplica(groupId, replica -> visitGroup(replica, onGroupFinished)),
                failure -> onFinished.accept(failure == null ? describeRetainedValues() : failure))::advancePass);
    }

    private @Nullable String describeRetainedValues() {
        return retainingGroupIds.isEmpty()
                ? null
                : "Groups retain streamed values of 0.5.0 or earlier to which no row refers, such as "
                        + String.join(", ", retainingGroupIds) + "; release those with `kopra group release-values`";
    }

    private void checkRetention(Replica replica, Consumer<@Nullable String> onFinished) {
        if (!replica.hasRows()
                || replica.getState().getValueIndexPhase() != ValueIndexPhase.VALUES_INDEXED
                || retainingGroupIds.size() >= MAX_NAMED_GROUPS) {
            onFinished.accept(null);
            return;
        }
        String groupId = replica.getGroupId();
        checkForRows(replica, StreamedValue.RETENTION_KEYS, retainsValues -> {
            if (retainsValues) {
                retainingGroupIds.add(groupId);
            }
            onFinished.accept(null);
        });
    }

    private void checkForRows(Replica replica, KeyRange userKeys, Consumer<Boolean> onResult) {
        Scan scan = Scan.newBuilder()
                .setRange(RowSpace.getUserSpace(replica.getState()).encodeRange(userKeys))
                .setLimit(1)
                .build();
        replicas.queryRows(replica, rows -> rows.scanRows(scan).getRowsCount() > 0, onResult);
    }

    private void visitGroup(Replica replica, Consumer<@Nullable String> onFinished) {
        if (!lacksIndex(replica)) {
            checkRetention(replica, onFinished);
            return;
        }
        String groupId = replica.getGroupId();
        long position = replica.getCommitPosition();
        checkForRows(replica, UploadKeys.ALL_KEYS, hasValues -> {
            if (hasValues) {
                submitStep(groupId, position, runtime.getNowNanos(), onFinished);
            } else {
                onFinished.accept(null);
            }
        });
    }

    /** The replica has been at {@code position} since {@code progressNanos}. */
    private void submitStep(String groupId, long position, long progressNanos, Consumer<@Nullable String> onFinished) {
        Call.Builder call = Call.newBuilder().setValueIndexStep(ValueIndexStep.getDefaultInstance());
        call.getRequestBuilder().setGroupId(groupId);
        Runnable check = () ->
                replicas.withReplica(groupId, replica -> checkGroup(replica, position, progressNanos, onFinished));
        callSubmitter.accept(
                call.build(),
                _ -> runtime.timers().scheduleAfter(runtime.intervals().getTickNanos(), check));
    }

    private void checkGroup(
            Replica replica, long previousPosition, long progressNanos, Consumer<@Nullable String> onFinished) {
        if (!lacksIndex(replica)) {
            checkRetention(replica, onFinished);
        } else if (replica.getCommitPosition() > previousPosition) {
            submitStep(replica.getGroupId(), replica.getCommitPosition(), runtime.getNowNanos(), onFinished);
        } else if (runtime.getNowNanos() - progressNanos
                < TIMEOUT_LEASES * runtime.intervals().leaseNanos()) {
            submitStep(replica.getGroupId(), previousPosition, progressNanos, onFinished);
        } else {
            onFinished.accept(
                    "Group %s may keep unreferenced chunks of streamed values".formatted(replica.getGroupId()));
        }
    }

    private static boolean lacksIndex(Replica replica) {
        GroupState state = replica.getState();
        return replica.hasRows()
                && (state.getValueIndexPhase() == ValueIndexPhase.VALUES_UNCHECKED
                        || ValueIndexBuilder.isBuilding(state));
    }
}
