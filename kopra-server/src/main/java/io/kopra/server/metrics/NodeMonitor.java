package io.kopra.server.metrics;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.kopra.api.proto.Divergence;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.Redirect;
import io.kopra.api.proto.ShardMap;
import java.time.Duration;
import java.util.logging.Logger;

/** What the event loop last published about the node, for other threads. It outlives a restart after data loss. */
public final class NodeMonitor {
    private static final Logger LOGGER = Logger.getLogger(NodeMonitor.class.getName());

    /** The event loop publishes every second, so this much silence means that it is stuck. */
    private static final long LIVENESS_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

    private static final long DEAD_LETTER_LOG_INTERVAL_NANOS =
            Duration.ofMinutes(1).toNanos();

    private volatile NodeStatus status = NodeStatus.getDefaultInstance();
    private volatile ShardMap shardMap = ShardMap.getDefaultInstance();
    private volatile Redirect redirect = Redirect.getDefaultInstance();
    private volatile long publishedNanos;
    private volatile boolean isDraining;
    private long loggedDeadLetterCount;
    private long nextDeadLetterLogNanos = System.nanoTime();

    /** The state is unspecified while the node recovers from its disk. */
    public NodeStatus getStatus() {
        return status;
    }

    /** The version is 0 while the node has no shard map. */
    public ShardMap getShardMap() {
        return shardMap;
    }

    public Redirect getRedirect() {
        return redirect;
    }

    /** Returns whether the node serves requests. */
    public boolean isReady() {
        return status.getState() == NodeState.RUNNING && !isDraining && isLive();
    }

    /** Returns false if the process should be restarted. */
    public boolean isLive() {
        return status.getState() == NodeState.NODE_STATE_UNSPECIFIED
                || System.nanoTime() - publishedNanos < LIVENESS_TIMEOUT_NANOS;
    }

    public void publishStatus(NodeStatus newStatus) {
        if (newStatus.getState() != status.getState() && newStatus.getState() != NodeState.NODE_STATE_UNSPECIFIED) {
            LOGGER.info("The node is " + newStatus.getState() + ": memberId=" + newStatus.getMemberId());
        }
        for (Divergence divergence : newStatus.getDivergencesList()) {
            if (!status.getDivergencesList().contains(divergence)) {
                LOGGER.severe("The full replicas of a group differ: "
                        + TextFormat.printer()
                                .emittingSingleLine(true)
                                .printToString(divergence)
                                .strip());
            }
        }
        if (newStatus.getSavedCopyCount() > status.getSavedCopyCount()) {
            LOGGER.severe(
                    "The node has discarded data that may be acknowledged commits; see `kopra fork list`: savedCopyCount="
                            + newStatus.getSavedCopyCount());
        }
        newStatus.getUnscrubbedGroupIdsList().stream()
                .filter(groupId -> !status.getUnscrubbedGroupIdsList().contains(groupId))
                .forEach(groupId -> LOGGER.warning(
                        "The scrubber has skipped a group, because a live full replica sent no checksum: groupId="
                                + TextFormat.escapeBytes(ByteString.copyFromUtf8(groupId))));
        newStatus.getProblemsList().stream()
                .filter(problem -> !status.getProblemsList().contains(problem))
                .forEach(problem -> LOGGER.severe("The node has a problem: " + problem));
        publishedNanos = System.nanoTime();
        status = newStatus;
        logDeadLetters(newStatus);
    }

    private void logDeadLetters(NodeStatus newStatus) {
        long count = newStatus.getDeadLetterCount();
        if (count <= loggedDeadLetterCount) {
            loggedDeadLetterCount = count;
        } else if (publishedNanos - nextDeadLetterLogNanos >= 0) {
            loggedDeadLetterCount = count;
            nextDeadLetterLogNanos = publishedNanos + DEAD_LETTER_LOG_INTERVAL_NANOS;
            LOGGER.warning(
                    "Messages have become dead letters; see `kopra dead-letter list`: deadLetterCount=%d, groupCount=%d"
                            .formatted(count, newStatus.getDeadLetterGroupCount()));
        }
    }

    public void publishShardMap(ShardMap newShardMap) {
        shardMap = newShardMap;
    }

    public void publishRedirect(Redirect newRedirect) {
        redirect = newRedirect;
    }

    public void recordDraining() {
        isDraining = true;
    }
}
