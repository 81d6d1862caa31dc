package io.kopra.core;

import io.kopra.api.Procedure;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListGroupsResponse;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.environment.Environment;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Frame;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The protocol of one node. One thread, the event loop, calls every method; after each run of events it calls {@link
 * #finishIteration}.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Node {
    /** The version of the peer protocol. */
    public static final int FORMAT_VERSION = 1;

    /** Recovers from storage, and blocks until that is done. */
    public Node(NodeSettings settings, Environment environment, Map<String, Procedure> procedures) {}

    /**
     * Gives an empty node its first shard map, and runs {@code onDurable} when it is saved.
     *
     * @throws IllegalStateException if the node is not empty, or the map does not name it
     */
    public void initialize(ShardMap shardMap, Runnable onDurable) {
        throw new UnsupportedOperationException();
    }

    public void receiveFrame(Frame frame) {
        throw new UnsupportedOperationException();
    }

    /** Validates and executes {@code call}. Responds exactly once, by the request's timeout, with its request id. */
    public void submitCall(Call call, Consumer<Response> onResponse) {
        throw new UnsupportedOperationException();
    }

    /** Fires due timers and flushes frames and the WAL batch. Returns the monotonic time of the next due work. */
    public long finishIteration() {
        throw new UnsupportedOperationException();
    }

    /** Returns the cached shard map, or null if the node is empty. */
    public @Nullable ShardMap getShardMap() {
        throw new UnsupportedOperationException();
    }

    /** Returns the status, without the CPU time. */
    public NodeStatus getStatus() {
        throw new UnsupportedOperationException();
    }

    public void describeReplica(String groupId, boolean includesChecksum, Consumer<ReplicaStatus> onStatus) {
        throw new UnsupportedOperationException();
    }

    public void listGroups(ListGroupsRequest request, Consumer<ListGroupsResponse> onPage) {
        throw new UnsupportedOperationException();
    }
}
