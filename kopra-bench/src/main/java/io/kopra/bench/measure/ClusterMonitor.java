package io.kopra.bench.measure;

import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.GetStatusRequest;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.client.AdminClient;
import io.kopra.client.AdminClient.NodeResult;
import io.kopra.client.ClientConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Polls the status of every node, each from its own site so that a partition does not hide it. */
public final class ClusterMonitor implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(900);

    private final Map<String, AdminClient> clientsBySite;
    private final CpuMeter cpuMeter = new CpuMeter();
    private final ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("bench-monitor").daemon().factory());
    private ShardMap shardMap = ShardMap.getDefaultInstance();
    private volatile ClusterSnapshot snapshot = new ClusterSnapshot(0, List.of(), 0);

    public ClusterMonitor(ClientConfig config) {
        clientsBySite = config.seeds().keySet().stream()
                .collect(Collectors.toMap(Function.identity(), site -> new AdminClient(config.withSite(site))));
    }

    /** Fetches the shard map and the first statuses. */
    public synchronized ShardMap connectToCluster() throws IOException {
        try {
            shardMap = getAnyClient().fetchShardMap(CONNECT_TIMEOUT).join();
        } catch (CompletionException exception) {
            throw new IOException("No node returned the shard map: " + exception.getCause(), exception);
        }
        for (var site : shardMap.getSitesList()) {
            if (!clientsBySite.containsKey(site.getName())) {
                throw new IOException("The configuration has no seeds for site " + site.getName());
            }
        }
        List<NodeResult<NodeStatus>> results = pollNodes(CONNECT_TIMEOUT);
        if (snapshot.statuses().isEmpty()) {
            throw new IOException(
                    "No node returned its status: " + results.getFirst().failure());
        }
        return shardMap;
    }

    /** Polls now, and then once a second. */
    public void startPolling() {
        var _ = poller.scheduleAtFixedRate(this::pollNow, 0, 1, TimeUnit.SECONDS);
    }

    public synchronized void pollNow() {
        pollNodes(POLL_TIMEOUT);
    }

    /** Returns the heap of a node after a full garbage collection, or null if the node does not answer. */
    public @Nullable Long measureLiveHeapBytes(Member member) {
        GetStatusRequest request =
                GetStatusRequest.newBuilder().setCollectsGarbage(true).build();
        return getAnyClient()
                .callMethod(member.getAddress(), AdminGrpc.getGetStatusMethod(), request, CONNECT_TIMEOUT)
                .exceptionally(_ -> NodeStatus.getDefaultInstance())
                .join()
                .getCountersMap()
                .get("heap_after_gc_bytes");
    }

    public ClusterSnapshot getSnapshot() {
        return snapshot;
    }

    public CpuMeter getCpuMeter() {
        return cpuMeter;
    }

    @Override
    public void close() {
        poller.close();
        clientsBySite.values().forEach(AdminClient::close);
    }

    private List<NodeResult<NodeStatus>> pollNodes(Duration timeout) {
        long pollNanos = System.nanoTime();
        Map<String, AdminClient> clientsByAddress = new HashMap<>();
        for (Member member : shardMap.getMembersList()) {
            cpuMeter.expectNode(member.getNodeName());
            clientsByAddress.put(
                    member.getAddress(),
                    clientsBySite.get(shardMap.getSites(member.getSite()).getName()));
        }
        AdminClient anyClient = getAnyClient();
        List<NodeResult<NodeStatus>> results = anyClient.callMembers(
                shardMap.getMembersList(),
                address -> clientsByAddress.getOrDefault(address, anyClient).getStatus(address, timeout));
        List<NodeStatus> statuses = new ArrayList<>();
        double serverCores = 0;
        for (NodeResult<NodeStatus> result : results) {
            NodeStatus status = result.value();
            if (status != null) {
                statuses.add(status);
                serverCores += cpuMeter.addSample(status, pollNanos);
                if (status.getShardMapVersion() > shardMap.getVersion()) {
                    // Nodes that join during the run use CPU too.
                    shardMap = anyClient
                            .fetchShardMap(result.member().getAddress(), POLL_TIMEOUT)
                            .exceptionally(_ -> shardMap)
                            .join();
                }
            }
        }
        snapshot = new ClusterSnapshot(pollNanos, statuses, serverCores);
        return results;
    }

    private AdminClient getAnyClient() {
        return clientsBySite.values().iterator().next();
    }
}
