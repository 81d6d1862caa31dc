package io.kopra.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListGroupsResponse;
import io.kopra.api.proto.ListedGroup;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.backup.ClusterControl;
import io.kopra.backup.PartitionLister;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.core.membership.ShardMaps;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class GroupListerTest {
    @Test
    void listsAShardThatHasMovedSinceTheFirstMap() throws IOException {
        Server presentVoter = startServer(new AdminGrpc.AdminImplBase() {
            @Override
            public void listGroups(ListGroupsRequest request, StreamObserver<ListGroupsResponse> responses) {
                sendResponse(
                        responses,
                        ListGroupsResponse.newBuilder()
                                .addGroups(ListedGroup.newBuilder().setGroupId("moved"))
                                .build());
            }
        });
        Server formerVoter = startServer(new AdminGrpc.AdminImplBase() {
            @Override
            public void listGroups(ListGroupsRequest request, StreamObserver<ListGroupsResponse> responses) {
                if (request.hasShards()) {
                    responses.onError(Status.UNAVAILABLE.asException());
                } else {
                    sendResponse(responses, ListGroupsResponse.getDefaultInstance());
                }
            }

            @Override
            public void changeMembership(MembershipChange change, StreamObserver<ShardMap> responses) {
                sendResponse(responses, createMap(presentVoter));
            }
        });
        try (AdminClient admin = new AdminClient(
                new ClientConfig("a", Map.of("a", List.of(formatAddress(formerVoter))), null, Map.of()))) {
            GroupLister lister = new GroupLister(
                    new PartitionLister(new ClusterControl(admin, createMap(formerVoter), Duration.ofMinutes(1))));

            assertThat(lister.listDeadLetterGroupIds()).toIterable().containsExactly("moved");
        } finally {
            formerVoter.shutdownNow();
            presentVoter.shutdownNow();
        }
    }

    private static Server startServer(AdminGrpc.AdminImplBase service) throws IOException {
        return NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(service)
                .build()
                .start();
    }

    private static <T> void sendResponse(StreamObserver<T> responses, T response) {
        responses.onNext(response);
        responses.onCompleted();
    }

    private static ShardMap createMap(Server voter) {
        Member member = Member.newBuilder()
                .setNodeName("a1")
                .setAddress(formatAddress(voter))
                .build();
        return ShardMaps.createShardMap(
                "cluster", List.of(Site.newBuilder().setName("a").build()), List.of(member), 1);
    }

    private static String formatAddress(Server server) {
        return "127.0.0.1:" + server.getPort();
    }
}
