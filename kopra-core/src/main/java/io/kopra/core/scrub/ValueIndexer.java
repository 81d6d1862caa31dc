package io.kopra.core.scrub;

import io.kopra.api.UploadKeys;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Scan;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.ValueIndexPhase;
import io.kopra.core.proto.ValueIndexStep;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transaction.RowSpace;
import io.kopra.core.transaction.ValueIndexBuilder;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Submits the steps of {@link ValueIndexBuilder} for the groups that this node leads, until their indexes are complete. */
public final class ValueIndexer {
    /** Bounds the load after an upgrade or a restore of all groups. */
    private static final int MAX_STEPS_IN_FLIGHT = 4;

    /** A further group waits for its next change, or for the scrubber. */
    private static final int MAX_GROUPS = 100_000;

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final ReplicaCache replicas;
    private final BiConsumer<Call, Consumer<Response>> callSubmitter;

    /** The groups in {@link #waitingGroupIds}, and those with a step in flight. */
    private final Set<String> groupIds = new HashSet<>();

    private final ArrayDeque<String> waitingGroupIds = new ArrayDeque<>();

    public ValueIndexer(
            NodeRuntime runtime,
            LocalVoter localVoter,
            ReplicaCache replicas,
            BiConsumer<Call, Consumer<Response>> callSubmitter) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.replicas = replicas;
        this.callSubmitter = callSubmitter;
    }

    public void advanceIndex(Replica replica) {
        if (ValueIndexBuilder.isBuilding(replica.getState())
                && localVoter.isLeading(replica)
                && groupIds.size() < MAX_GROUPS
                && groupIds.add(replica.getGroupId())) {
            waitingGroupIds.add(replica.getGroupId());
            runtime.timers().scheduleAfter(0, this::submitWaitingSteps);
        }
    }

    /** Submits one step if the group needs any, after which its leader continues. The scrubber calls this for idle groups. */
    void startIndex(Replica replica) {
        GroupState state = replica.getState();
        String groupId = replica.getGroupId();
        if (ValueIndexBuilder.isBuilding(state)) {
            submitStep(groupId, _ -> {});
        } else if (state.getValueIndexPhase() == ValueIndexPhase.VALUES_UNCHECKED) {
            Scan scan = Scan.newBuilder()
                    .setRange(RowSpace.getUserSpace(state).encodeRange(UploadKeys.ALL_KEYS))
                    .setLimit(1)
                    .build();
            replicas.queryRows(replica, rows -> rows.scanRows(scan).getRowsCount() > 0, hasValues -> {
                if (hasValues) {
                    submitStep(groupId, _ -> {});
                }
            });
        }
    }

    private void submitWaitingSteps() {
        while (!waitingGroupIds.isEmpty() && groupIds.size() - waitingGroupIds.size() < MAX_STEPS_IN_FLIGHT) {
            String groupId = waitingGroupIds.remove();
            submitStep(groupId, response -> {
                long delayNanos = response.hasError() ? runtime.intervals().getTickNanos() : 0;
                runtime.timers().scheduleAfter(delayNanos, () -> finishStep(groupId));
            });
        }
    }

    private void finishStep(String groupId) {
        groupIds.remove(groupId);
        replicas.withReplica(groupId, this::advanceIndex);
        submitWaitingSteps();
    }

    private void submitStep(String groupId, Consumer<Response> onResponse) {
        Call.Builder call = Call.newBuilder().setValueIndexStep(ValueIndexStep.getDefaultInstance());
        call.getRequestBuilder().setGroupId(groupId);
        callSubmitter.accept(call.build(), onResponse);
    }
}
