package io.kopra.cli.cluster;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.PeerStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.admin.ClusterInitializer;
import io.kopra.cli.admin.ShardMapReader;
import io.kopra.cli.framework.CommandException;
import io.kopra.client.AdminClient;
import io.kopra.client.AdminClient.NodeResult;
import io.kopra.client.ClientConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Takes started processes to a cluster that serves requests. It calls the nodes directly, not through the proxy. */
final class ClusterStartup implements AutoCloseable {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final ClusterDirectory directory;
    private final ClusterState state;
    private final ClientConfig config;
    private final AdminClient admin;
    private final Duration timeout;
    private final long deadlineNanos;

    ClusterStartup(ClusterDirectory directory, ClusterState state, Duration timeout) throws IOException {
        this.directory = directory;
        this.state = state;
        this.timeout = timeout;
        deadlineNanos = System.nanoTime() + timeout.toNanos();
        config = directory.createDirectClientConfig(state);
        admin = new AdminClient(config);
    }

    void awaitAnswers(List<LocalNode> nodes) throws IOException, InterruptedException {
        List<Member> members = nodes.stream()
                .map(node -> Member.newBuilder()
                        .setNodeName(node.name())
                        .setAddress(state.getAddress(node))
                        .build())
                .toList();
        while (!checkMembers(members, _ -> Optional.empty())) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Does nothing to a cluster that has data. */
    void initializeCluster() throws IOException, InterruptedException {
        Topology topology = state.topology();
        var layout = new ClusterInitializer.Layout(config.seeds(), topology.witnessOnlySites(), topology.shardCount());
        new ClusterInitializer(admin, layout, directory.getRunFile("init.json"), CALL_TIMEOUT).initializeCluster();
    }

    /** Waits until every member of the shard map is running, and holds grants from all its peers. */
    void awaitReady() throws IOException, InterruptedException {
        while (true) {
            ShardMap shardMap = ShardMapReader.fetchShardMap(admin, timeout);
            if (checkMembers(shardMap.getMembersList(), ClusterStartup::findNotReadyReason)) {
                return;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static Optional<String> findNotReadyReason(NodeStatus status) {
        if (status.getState() != NodeState.RUNNING) {
            return Optional.of("is %s: %s".formatted(status.getState(), status.getWaitingReason()));
        }
        return status.getPeersList().stream()
                .filter(peer -> !peer.getHasGrant())
                .map(PeerStatus::getNodeName)
                .map(peerName -> "has no grant from " + peerName)
                .findFirst();
    }

    /** Returns whether all members answer without an notReadyReason. Throws if one has exited, or at the deadline. */
    private boolean checkMembers(List<Member> members, Function<NodeStatus, Optional<String>> findNotReadyReason)
            throws IOException {
        StringBuilder notReadyReasons = new StringBuilder();
        for (NodeResult<NodeStatus> result :
                admin.callMembers(members, address -> admin.getStatus(address, CALL_TIMEOUT))) {
            String name = result.member().getNodeName();
            NodeStatus status = result.value();
            if (status == null) {
                directory.getProcess(name).requireAlive();
                notReadyReasons.append("%n%s does not answer: %s".formatted(name, result.failure()));
            } else {
                findNotReadyReason
                        .apply(status)
                        .ifPresent(text -> notReadyReasons.append("%n%s %s".formatted(name, text)));
            }
        }
        if (!notReadyReasons.isEmpty() && System.nanoTime() - deadlineNanos > 0) {
            throw new CommandException(
                    "TIMEOUT",
                    "The cluster in %s is not ready after %d s:%s"
                            .formatted(directory.root(), timeout.toSeconds(), notReadyReasons));
        }
        return notReadyReasons.isEmpty();
    }

    @Override
    public void close() {
        admin.close();
    }
}
