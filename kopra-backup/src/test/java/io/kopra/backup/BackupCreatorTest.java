package io.kopra.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.GetStatusRequest;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.backup.storage.BackupException;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BackupCreatorTest {
    @Test
    void refusesNodesOfAnEarlierReleaseBeforeItUsesTheRepository() throws IOException {
        Server earlierNode = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new AdminGrpc.AdminImplBase() {
                    @Override
                    public void getStatus(GetStatusRequest request, StreamObserver<NodeStatus> responses) {
                        responses.onNext(
                                NodeStatus.newBuilder().setNodeName("a1").build());
                        responses.onCompleted();
                    }
                })
                .build()
                .start();
        String address = "127.0.0.1:" + earlierNode.getPort();
        ShardMap.Builder shardMap = ShardMap.newBuilder();
        shardMap.addSitesBuilder().setName("a");
        shardMap.addMembersBuilder().setMemberId(1).setAddress(address);
        shardMap.addShardsBuilder().addMemberIds(1);

        try (AdminClient admin =
                new AdminClient(new ClientConfig("a", Map.of("a", List.of(address)), null, Map.of()))) {
            ClusterControl control = new ClusterControl(admin, shardMap.build(), Duration.ofMinutes(1));
            BackupCreator creator = new BackupCreator(control, /* repository= */ null, /* runner= */ null, _ -> {});

            assertThatThrownBy(() -> creator.copyCluster(/* isFull= */ false))
                    .isInstanceOf(BackupException.class)
                    .hasMessageContaining("Node a1 runs release 0.2.0 or earlier");
        } finally {
            earlierNode.shutdownNow();
        }
    }
}
