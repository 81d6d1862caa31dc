package io.kopra.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.GetShardMapRequest;
import io.kopra.api.proto.GetStatusRequest;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.core.membership.ShardMaps;
import io.kopra.junit.TestPorts;
import io.kopra.server.NodeServer;
import io.kopra.server.config.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node has no shard map while it is empty, restarts, or gives up its disk. */
class NodeWithoutMapTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final List<Server> servers = new ArrayList<>();

    @AfterEach
    void stopServers() {
        servers.forEach(Server::shutdownNow);
    }

    @Test
    void nodeAcknowledgesASelectionAndANotification(@TempDir Path directory) throws Exception {
        String address = TestPorts.reserveAddress();
        NodeConfig config = NodeConfig.newBuilder("a1", address, directory)
                .setStorageMemoryBytes(16 << 20)
                .setDiskReserveBytes(0)
                .build();
        try (NodeServer _ = NodeServer.start(config);
                AdminClient admin = createClient(address)) {
            for (MembershipChange.Builder change : List.of(
                    MembershipChange.newBuilder().setSelectMap(createMap(address)),
                    MembershipChange.newBuilder()
                            .setDeclareLost(LostMembers.newBuilder().setIsNotification(true)))) {
                assertThat(admin.callMethod(address, AdminGrpc.getChangeMembershipMethod(), change.build(), TIMEOUT)
                                .join())
                        .isEqualTo(ShardMap.getDefaultInstance());
            }
        }
    }

    @Test
    void commandsPassOverANodeThatReportsAMapAndReturnsNone() throws Exception {
        ShardMap shardMap = createMap(startServer(null));
        try (AdminClient admin = createClient(startServer(shardMap))) {
            MembershipAdmin membership = new MembershipAdmin(admin, TIMEOUT);

            assertThat(membership.fetchView().shardMap()).isEqualTo(shardMap);
            assertThat(membership.listConflictingAddresses(shardMap)).isEmpty();
        }
    }

    private String startServer(ShardMap shardMap) throws IOException {
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new AdminGrpc.AdminImplBase() {
                    @Override
                    public void getStatus(GetStatusRequest request, StreamObserver<NodeStatus> responses) {
                        responses.onNext(NodeStatus.newBuilder()
                                .setClusterId("cluster")
                                .setState(NodeState.STARTING)
                                .setShardMapVersion(9)
                                .build());
                        responses.onCompleted();
                    }
                })
                .addService(new KopraGrpc.KopraImplBase() {
                    @Override
                    public void getShardMap(GetShardMapRequest request, StreamObserver<ShardMap> responses) {
                        if (shardMap == null) {
                            responses.onError(Status.UNAVAILABLE.asException());
                        } else {
                            responses.onNext(shardMap);
                            responses.onCompleted();
                        }
                    }
                })
                .build()
                .start();
        servers.add(server);
        return "127.0.0.1:" + server.getPort();
    }

    private static ShardMap createMap(String address) {
        Member member =
                Member.newBuilder().setNodeName("a1").setAddress(address).build();
        return ShardMaps.createShardMap(
                "cluster", List.of(Site.newBuilder().setName("a").build()), List.of(member), 8);
    }

    private static AdminClient createClient(String seed) {
        return new AdminClient(new ClientConfig("a", Map.of("a", List.of(seed)), null, Map.of()));
    }
}
