package io.kopra.cli.upgrade;

import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.DescribeReplicaRequest;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.junit.TestPorts;
import io.kopra.server.NodeServer;
import io.kopra.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Three nodes in this JVM: full replicas at sites a and b, and a witness at c. Their addresses are part of the stored
 * data, so they are fixed names, which are dialed at free loopback ports.
 */
final class FixtureCluster implements AutoCloseable {
    static final List<String> SITES = List.of("a", "b", "c");
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Path directory;
    private final Map<String, String> dialAddresses = new HashMap<>();
    private final Map<String, NodeServer> serversBySite = new HashMap<>();
    private final AdminClient admin;

    /** The data directory of site a is {@code directory/a}. */
    FixtureCluster(Path directory) throws IOException {
        this.directory = directory;
        for (String site : SITES) {
            dialAddresses.put(getAddress(site), TestPorts.reserveAddress());
        }
        admin = new AdminClient(createClientConfig("a"));
    }

    void startNodes(String... sites) throws IOException {
        Timing defaults = Timing.DEFAULT;
        for (String site : sites) {
            NodeConfig config = NodeConfig.newBuilder(site + 1, getAddress(site), directory.resolve(site))
                    .setListenAddress(Objects.requireNonNull(dialAddresses.get(getAddress(site))))
                    .setDialAddresses(dialAddresses)
                    .setStorageMemoryBytes(16 << 20)
                    .setDiskReserveBytes(0)
                    .setTiming(new Timing(
                            defaults.leaseDuration(),
                            defaults.maxClockDrift(),
                            TIMEOUT,
                            defaults.promotionDelay(),
                            defaults.replacementDelay(),
                            defaults.deduplicationWindow(),
                            defaults.scrubInterval()))
                    .build();
            serversBySite.put(site, NodeServer.start(config));
        }
    }

    /** Unpacked data has no sync watermark, so its nodes would wait for every other site. */
    void forceStartNodes(String... sites) throws IOException {
        startNodes(sites);
        MembershipChange change =
                MembershipChange.newBuilder().setForceStart(true).build();
        for (String site : sites) {
            admin.callMethod(getAddress(site), AdminGrpc.getChangeMembershipMethod(), change, TIMEOUT)
                    .join();
        }
    }

    void stopNodes(String... sites) throws IOException {
        for (String site : sites) {
            Objects.requireNonNull(serversBySite.remove(site)).close();
        }
    }

    void initializeNodes() {
        ShardMap shardMap = ShardMaps.createShardMap(
                "fixture",
                SITES.stream()
                        .map(site -> Site.newBuilder()
                                .setName(site)
                                .setIsWitnessOnly(site.equals("c"))
                                .build())
                        .toList(),
                SITES.stream()
                        .map(site -> Member.newBuilder()
                                .setNodeName(site + 1)
                                .setSite(SITES.indexOf(site))
                                .setAddress(getAddress(site))
                                .build())
                        .toList(),
                8);
        SITES.forEach(site ->
                admin.initializeNode(getAddress(site), shardMap, TIMEOUT).join());
    }

    KopraClient openClient(String site) {
        return new KopraClient(createClientConfig(site));
    }

    ReplicaStatus describeReplica(String site, String groupId) {
        return admin.describeReplica(
                        getAddress(site),
                        DescribeReplicaRequest.newBuilder().setGroupId(groupId).build(),
                        TIMEOUT)
                .join();
    }

    /** The test's timeout bounds the wait. */
    void waitUntil(String site, String groupId, Predicate<ReplicaStatus> condition) throws InterruptedException {
        while (admin.getStatus(getAddress(site), TIMEOUT).join().getState() != NodeState.RUNNING
                || !condition.test(describeReplica(site, groupId))) {
            Thread.sleep(20);
        }
    }

    @Override
    public void close() throws IOException {
        admin.close();
        stopNodes(serversBySite.keySet().toArray(String[]::new));
    }

    private ClientConfig createClientConfig(String site) {
        return new ClientConfig(site, Map.of(site, List.of(getAddress(site))), null, Map.of(site, dialAddresses));
    }

    private static String getAddress(String site) {
        return site + "1.invalid:7400";
    }
}
