package io.kopra.core;

import io.kopra.api.KopraException;
import io.kopra.api.Procedure;
import io.kopra.api.RequestValidator;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListGroupsResponse;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.environment.Environment;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.NodeRecord;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.RecoveredState;
import io.kopra.core.replica.Recovery;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transaction.Authorities;
import io.kopra.core.transaction.Evaluator;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The protocol of one node. One thread, the event loop, calls every method; after each run of events it calls {@link
 * #finishIteration}.
 */
public final class Node {
    /** The version of the peer protocol. */
    public static final int FORMAT_VERSION = 1;

    private final NodeRuntime runtime;
    private final Evaluator evaluator;
    private final BatchWriter batches;
    /** Null once the node runs. */
    private @Nullable RecoveredState recovered;
    /** The map that the node starts with; null while it is empty. */
    private @Nullable ShardMap startingShardMap;

    private @Nullable RunningNode running;

    /**
     * Recovers from storage, and blocks until that is done.
     *
     * @throws IllegalStateException if the storage belongs to another node
     */
    public Node(NodeSettings settings, Environment environment, Map<String, Procedure> procedures) {
        runtime = new NodeRuntime(settings, environment);
        evaluator = new Evaluator(settings.timing(), procedures);
        RecoveredState state = Recovery.recoverState(environment.storage());
        recovered = state;
        batches = new BatchWriter(runtime, state.lastSequence(), state.redoSequence());
        NodeRecord nodeRecord = state.nodeRecord();
        if (nodeRecord != null) {
            if (!nodeRecord.getNodeName().equals(settings.nodeName())) {
                throw new IllegalStateException("The data directory belongs to node %s of cluster %s, not to node %s"
                        .formatted(nodeRecord.getNodeName(), nodeRecord.getClusterId(), settings.nodeName()));
            }
            startIncarnation(nodeRecord, Objects.requireNonNull(state.shardMap()), () -> {});
        }
    }

    /**
     * Gives an empty node its first shard map, and runs {@code onDurable} when it is saved.
     *
     * @throws IllegalStateException if the node is not empty, or the map does not name it
     */
    public void initialize(ShardMap shardMap, Runnable onDurable) {
        String nodeName = runtime.settings().nodeName();
        if (startingShardMap != null) {
            throw new IllegalStateException(
                    "Node %s already belongs to cluster %s".formatted(nodeName, startingShardMap.getClusterId()));
        }
        Member member = shardMap.getMembersList().stream()
                .filter(candidate -> candidate.getNodeName().equals(nodeName))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("The shard map has no node named " + nodeName));
        batches.saveShardMap(shardMap);
        NodeRecord nodeRecord = NodeRecord.newBuilder()
                .setClusterId(shardMap.getClusterId())
                .setNodeName(nodeName)
                .setMemberId(member.getMemberId())
                .setSite(member.getSite())
                .setShardCount(shardMap.getShardsCount())
                .build();
        startIncarnation(nodeRecord, shardMap, onDurable);
    }

    /** Makes the next incarnation durable, and only then takes part in the protocol. */
    private void startIncarnation(NodeRecord previous, ShardMap shardMap, Runnable onRunning) {
        startingShardMap = shardMap;
        NodeRecord nodeRecord = previous.toBuilder()
                .setIncarnation(previous.getIncarnation() + 1)
                .setMaxLeaseNanos(Math.max(
                        previous.getMaxLeaseNanos(), runtime.intervals().leaseNanos()))
                .build();
        batches.saveNodeRecord(nodeRecord);
        batches.runAfterSync(() -> {
            running = new RunningNode(
                    runtime, batches, nodeRecord, shardMap, Objects.requireNonNull(recovered), evaluator);
            recovered = null;
            onRunning.run();
        });
    }

    public void receiveFrame(Frame frame) {
        if (running != null) {
            running.receiveFrame(frame);
        }
    }

    /** Validates and executes {@code call}. Responds exactly once, with its request id, at most a tick after its timeout. */
    public void submitCall(Call call, Consumer<Response> onResponse) {
        Request request = call.getRequest();
        RunningNode target;
        try {
            RequestValidator.validateRequest(request);
            Authorities.checkAccess(Authorities.getAuthority(call), request.getGroupId());
            target = getRunningNode();
        } catch (KopraException e) {
            onResponse.accept(Response.newBuilder()
                    .setRequestId(request.getRequestId())
                    .setError(e.getError())
                    .build());
            return;
        }
        target.getRoles().submitCall(call, onResponse);
    }

    /** Fires due timers and flushes frames and the WAL batch. Returns the monotonic time of the next due work. */
    public long finishIteration() {
        runtime.timers().fireDueTimers();
        long dueNanos = Long.MAX_VALUE;
        if (running != null) {
            dueNanos = running.finishIteration();
        } else if (batches.getDueNanos() != Long.MAX_VALUE) {
            batches.submitBatch(0);
        }
        return Math.min(dueNanos, runtime.timers().getNextDeadlineNanos());
    }

    /** Returns the cached shard map, or null if the node is empty. */
    public @Nullable ShardMap getShardMap() {
        return running == null ? startingShardMap : running.getShardMap();
    }

    /** Returns the status, without the CPU time. */
    public NodeStatus getStatus() {
        NodeStatus.Builder status = NodeStatus.newBuilder()
                .setNodeName(runtime.settings().nodeName())
                .setState(getState())
                .setIsDiskFull(runtime.environment().storage().isDiskFull())
                .putAllCounters(runtime.events().getCountsByName());
        ShardMap shardMap = getShardMap();
        if (shardMap != null) {
            status.setClusterId(shardMap.getClusterId()).setShardMapVersion(shardMap.getVersion());
        }
        if (running != null) {
            new Inspector(running.getRoles()).fillStatus(status);
        }
        return status.build();
    }

    private NodeState getState() {
        if (running != null) {
            return NodeState.RUNNING;
        }
        return startingShardMap == null ? NodeState.EMPTY : NodeState.STARTING;
    }

    /** Describes the local replica. Throws {@link KopraException} if the node is not running or the id is invalid. */
    public void describeReplica(String groupId, boolean includesChecksum, Consumer<ReplicaStatus> onStatus) {
        RequestValidator.validateGroupId(groupId);
        new Inspector(getRunningNode().getRoles()).describeReplica(groupId, includesChecksum, onStatus);
    }

    /** Lists one page of the local groups. Throws {@link KopraException} if the node is not running. */
    public void listGroups(ListGroupsRequest request, Consumer<ListGroupsResponse> onPage) {
        new Inspector(getRunningNode().getRoles()).listGroups(request, onPage);
    }

    private RunningNode getRunningNode() {
        if (running == null) {
            throw new KopraException(
                    ErrorCode.UNAVAILABLE,
                    "Node %s is in state %s".formatted(runtime.settings().nodeName(), getState()));
        }
        return running;
    }
}
