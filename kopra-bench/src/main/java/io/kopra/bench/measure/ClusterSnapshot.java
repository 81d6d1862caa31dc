package io.kopra.bench.measure;

import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.PeerStatus;
import java.util.List;

/**
 * The statuses of the nodes that answered one poll.
 *
 * @param pollNanos when the poll began
 */
public record ClusterSnapshot(long pollNanos, List<NodeStatus> statuses, double serverCores) {
    /** Returns whether most of the other sites' reports about the site's nodes say that they are suspected. */
    public boolean isDark(String siteName) {
        int suspicionBalance = 0;
        for (NodeStatus status : statuses) {
            for (PeerStatus peer : status.getPeersList()) {
                if (peer.getSiteName().equals(siteName) && !status.getSiteName().equals(siteName)) {
                    suspicionBalance += peer.getIsSuspected() ? 1 : -1;
                }
            }
        }
        return suspicionBalance > 0;
    }

    public long countLaggingGroups() {
        return statuses.stream().mapToLong(NodeStatus::getLaggingGroupCount).sum();
    }

    public double findOldestMessageAgeSeconds() {
        return statuses.stream()
                        .mapToLong(NodeStatus::getOldestMessageAgeMillis)
                        .max()
                        .orElse(0)
                / 1e3;
    }

    List<NodeStatus> getSiteStatuses(String siteName) {
        return statuses.stream()
                .filter(status -> status.getSiteName().equals(siteName))
                .toList();
    }

    /** Returns whether a node has processed all its peers' change lists, so that its lagging count is complete. */
    static boolean knowsLaggingGroups(NodeStatus status) {
        return status.getState() == NodeState.RUNNING
                && status.getJoiningShardCount() == 0
                && status.getPeersList().stream()
                        .allMatch(
                                peer -> peer.getHasGrant() || peer.getSiteName().equals(status.getSiteName()));
    }
}
