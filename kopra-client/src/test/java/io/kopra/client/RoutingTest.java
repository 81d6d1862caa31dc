package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.kopra.api.Key;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.TimerChanges;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.GetShardMapRequest;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Redirect;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Writes;
import io.kopra.client.CommitOutcome.Committed;
import io.kopra.client.CommitOutcome.Refused;
import io.kopra.client.CommitOutcome.Unknown;
import io.kopra.junit.KnownBug;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class RoutingTest extends FakeClusterFixture {
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(400);

    @Test
    void followsTheShardMapAndSkipsAJoiningMember() throws IOException {
        FakeNode replacement = new FakeNode();
        replacement.handler = group::executeRequest;
        nodes.add(replacement);
        List<FakeNode> voters = List.of(replacement, nodes.get(1), nodes.get(2));
        waitUntilRoutedTo(home);
        assertThat(nodes.get(1).batchCount).hasValue(0);

        publishShardMap(1, voters, 0b101);
        waitUntilRoutedTo(nodes.get(1));
        assertThat(replacement.batchCount).hasValue(0);

        publishShardMap(2, voters, 0);
        waitUntilRoutedTo(replacement);
    }

    @Test
    void sendsNoTimerChangeToANodeThatWouldIgnoreIt() {
        Writes.Builder writes = Writes.newBuilder();
        writes.addMessagesBuilder()
                .addReceiverGroupIds("receiver")
                .getConditionalWriteBuilder()
                .addStepsBuilder()
                .setTimerChange(TimerChanges.createCancel(Key.fromText("timer")));

        assertThat(client.commitWrites("group", writes.build(), Duration.ofSeconds(10)))
                .isInstanceOfSatisfying(
                        Refused.class,
                        refusal -> assertThat(refusal.error().getMessage()).contains("has no timers"));
        assertThat(nodes).allSatisfy(node -> assertThat(node.requests).noneMatch(Request::hasCommit));
    }

    @Test
    void resendOfATimerChangePassesANodeThatWouldIgnoreIt() {
        nodes.get(2).highestClusterVersion = 2;
        CommitRequest.Builder commit = CommitRequest.newBuilder()
                .setTransactionId(TransactionId.fromName("payment").bytes())
                .setWrites(Writes.newBuilder().addTimerChanges(TimerChanges.createCancel(Key.fromText("timer"))));

        assertThat(client.executeCommit("group", commit.build(), Duration.ofMinutes(1)))
                .isInstanceOf(CommitOutcome.Committed.class);
        assertThat(home.requests).noneMatch(Request::hasCommit);
    }

    @Test
    void transactionWithoutWritesIsResolvedAsCommitted() {
        TransactionId id = client.runTransaction("group", Duration.ofMinutes(1), transaction -> {})
                .requireCommitted()
                .transactionId();

        assertThat(client.resolveCommit("group", id, Duration.ofMinutes(1)))
                .isInstanceOf(CommitOutcome.Committed.class);
    }

    @Test
    void usesAJoiningMemberWhenNoVoterIsReachable() {
        publishShardMap(1, nodes, 0b101);
        waitUntilRoutedTo(nodes.get(1));

        nodes.get(1).close();
        nodes.get(2).close();
        waitUntilRoutedTo(home);
    }

    @Test
    void namesItsFirstClusterAlsoToTheNodesOfAnother() {
        publishShardMap(1, nodes, 0);
        home.shardMap = home.shardMap.toBuilder().setClusterId("first").build();
        waitUntil(() -> {
            waitUntilRoutedTo(home);
            return home.clusterIds.contains("first");
        });

        home.shardMap =
                home.shardMap.toBuilder().setClusterId("second").setVersion(2).build();
        waitUntilRoutedTo(home);
        home.clusterIds.clear();
        waitUntilRoutedTo(home);

        assertThat(home.clusterIds).contains("first").doesNotContain("second");
    }

    @Test
    void resendsPastASilentNodeAndReturnsHome() {
        waitUntilRoutedTo(home);
        home.isSilent = true;
        assertThat(commitEmptyWrite(TIMEOUT).requireCommitted().position()).isEqualTo(1);
        assertThat(group.getPosition()).isEqualTo(1);

        home.isSilent = false;
        waitUntilRoutedTo(home);
    }

    @Test
    void doesNotResendWhileALiveNodeHoldsTheRequest() {
        home.handler = request -> null;
        assertThat(commitEmptyWrite(Duration.ofMillis(1_500))).isInstanceOf(Unknown.class);
        assertThat(home.requests).hasSize(1);
        assertThat(nodes.get(1).requests).isEmpty();
    }

    @Test
    void sendsAnUnflaggedCopyAfterAConnectionThatNeverOpened() throws IOException {
        try (ServerSocket pausedNode = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
                KopraClient redirected = new KopraClient(new ClientConfig(
                        "a",
                        config.seeds(),
                        null,
                        Map.of("a", Map.of(home.getAddress(), "127.0.0.1:" + pausedNode.getLocalPort()))))) {
            assertThat(redirected.commitWrites(GROUP, Writes.getDefaultInstance(), TIMEOUT))
                    .isInstanceOf(Committed.class);
            assertThat(nodes.get(1).requests.remove().getCommit().getIsResend()).isFalse();
        }
    }

    @Test
    void refusesWithNoMajorityWhenOtherSitesAreDead() {
        waitUntilRoutedTo(home);
        home.handler = request -> createError(ErrorCode.NO_MAJORITY);
        nodes.get(1).close();
        nodes.get(2).close();
        home.requests.clear();

        Refused refused = (Refused) commitEmptyWrite(SHORT_TIMEOUT);
        assertThat(refused.error().getCode()).isEqualTo(ErrorCode.NO_MAJORITY);
        assertThat(home.requests).allMatch(request -> request.getTimeoutMillis() >= SHORT_TIMEOUT.toMillis());
    }

    @Test
    void refusesWithNoMajorityWhenIdleConnectionsToOtherSitesAreCut() throws InterruptedException {
        home.handler = request -> createError(ErrorCode.NO_MAJORITY);
        commitEmptyWrite(TIMEOUT).requireCommitted();
        nodes.subList(1, 3).forEach(node -> node.isSilent = true);
        Thread.sleep(500); // Longer than a connection counts as recently heard.

        Refused refused = (Refused) commitEmptyWrite(Duration.ofSeconds(2));
        assertThat(refused.error().getCode()).isEqualTo(ErrorCode.NO_MAJORITY);
        assertThat(group.getPosition()).isEqualTo(1);
    }

    @Test
    void namesTheNodeWhenNoneIsReachable() {
        nodes.forEach(FakeNode::close);
        assertThatThrownBy(() -> client.getValue(GROUP, KEY, ReadMode.CURRENT, Duration.ofSeconds(1)))
                .hasMessageContaining("UNAVAILABLE: Node 127.0.0.1:")
                .hasMessageContaining("Connection refused");
        assertThat(commitEmptyWrite(SHORT_TIMEOUT)).isInstanceOf(Refused.class);
    }

    @Test
    void snapshotReadAtAnotherSiteRequiresTheKnownPosition() {
        commitEmptyWrite(TIMEOUT).requireCommitted();
        home.handler = request -> createError(ErrorCode.UNAVAILABLE);
        client.getValue(GROUP, KEY, ReadMode.SNAPSHOT, TIMEOUT);

        Request request = nodes.get(1).requests.remove();
        assertThat(request.getRead().getConsistency()).isEqualTo(Consistency.AT_LEAST);
        assertThat(request.getRead().getPosition()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 7})
    void snapshotReadsRecoverFromAPositionThatARollbackHasLost(long restoredPosition) {
        ReadRequest read =
                ReadRequest.newBuilder().setConsistency(Consistency.SNAPSHOT).build();
        home.handler = request -> Response.newBuilder().setPosition(1_000).build();
        client.executeRead(GROUP, read, TIMEOUT);
        home.handler =
                request -> Response.newBuilder().setPosition(restoredPosition).build();

        client.executeRead(GROUP, read, TIMEOUT);
        home.requests.clear();
        client.executeRead(GROUP, read, TIMEOUT);

        assertThat(home.requests)
                .extracting(request -> request.getRead().getPosition())
                .containsExactly(restoredPosition);
    }

    @Test
    void snapshotReadDoesNotRequireThePositionThatAnIdleWatchRepeats() {
        home.handler = request -> Response.newBuilder()
                .setPosition(request.getWatch().getAfterPosition())
                .build();
        client.pollChanges(GROUP, 1_000, /* historyId= */ -1, TIMEOUT);
        home.requests.clear();
        client.executeRead(
                GROUP,
                ReadRequest.newBuilder().setConsistency(Consistency.SNAPSHOT).build(),
                TIMEOUT);
        assertThat(home.requests.remove().getRead().getConsistency()).isEqualTo(Consistency.SNAPSHOT);
    }

    @Test
    void refusesEmptyTransactionWhosePositionCannotBeRead() {
        setHandlers(request -> createError(ErrorCode.NO_MAJORITY));
        assertThat(client.runTransaction(GROUP, SHORT_TIMEOUT, transaction -> {}))
                .isInstanceOf(Refused.class);
    }

    @Test
    void batchesConcurrentRequestsBesideTheLargestTransaction() {
        Mutation put = Mutations.createPut(ByteString.EMPTY, ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]));
        Writes largest = Writes.newBuilder()
                .addAllMutations(Collections.nCopies(16, put))
                .build();
        List<CompletableFuture<CommitOutcome>> outcomes = Stream.concat(
                        Stream.of(largest), Collections.nCopies(10_000, Writes.getDefaultInstance()).stream())
                .map(writes -> client.getAsyncClient().commitWrites(GROUP, writes, TIMEOUT))
                .toList();

        assertThat(outcomes.stream()
                        .map(outcome -> outcome.join().requireCommitted().position())
                        .distinct())
                .hasSize(10_001);
        assertThat(home.batchCount).hasValueLessThan(2_000);
    }

    @Test
    void refusesPastTheInFlightLimitAndEndsCallsOnClose() {
        home.handler = request -> null;
        AsyncKopraClient limited = new AsyncKopraClient(config, new ClientOptions(Duration.ZERO, 1, 1 << 20));
        CompletableFuture<CommitOutcome> first = limited.deleteGroup(GROUP, TIMEOUT);
        Refused second = (Refused) limited.deleteGroup(GROUP, TIMEOUT).getNow(null);
        assertThat(second.error().getCode()).isEqualTo(ErrorCode.OVERLOADED);

        waitUntil(() -> !home.requests.isEmpty());
        limited.close();
        assertThat(first.join()).isInstanceOf(Unknown.class);
        assertThat(limited.deleteGroup(GROUP, TIMEOUT).join()).isInstanceOf(Refused.class);
    }

    @Test
    void adminClientReportsEachMember() throws IOException {
        Server server = startGrpcServer();
        String grpcAddress = "127.0.0.1:" + server.getPort();
        publishShardMap(3, nodes, 0);
        ShardMap.Builder shardMap = home.shardMap.toBuilder();
        shardMap.getMembersBuilderList().subList(1, 3).forEach(member -> member.setAddress(grpcAddress));
        home.shardMap = shardMap.build();
        home.close();

        try (AdminClient admin = new AdminClient(new ClientConfig(
                "a", Map.of("a", List.of(home.getAddress()), "b", List.of(grpcAddress)), null, Map.of()))) {
            assertThat(admin.callMembers(
                            admin.fetchShardMap(TIMEOUT).join().getMembersList(),
                            address -> admin.fetchShardMap(address, TIMEOUT)))
                    .extracting(result -> result.failure() == null)
                    .containsExactly(false, true, true);
        } finally {
            server.shutdownNow();
        }
    }

    @Test
    void namesANodeThatServesOnlyGrpc() throws IOException {
        Server server = startGrpcServer();
        try (KopraClient newClient = new KopraClient(
                new ClientConfig("a", Map.of("a", List.of("127.0.0.1:" + server.getPort())), null, Map.of()))) {
            waitUntil(() -> newClient.deleteGroup(GROUP, SHORT_TIMEOUT) instanceof Refused refused
                    && refused.error().getMessage().contains("an older release of Kopra"));
        } finally {
            server.shutdownNow();
        }
    }

    @Test
    void snapshotReadRequiresThePositionOfARefusal() {
        long position = 0;
        for (ErrorCode code :
                List.of(ErrorCode.CONDITION_FAILED, ErrorCode.PROCEDURE_FAILED, ErrorCode.STALE_POSITION)) {
            Response refusal =
                    createError(code).toBuilder().setPosition(++position).build();
            home.handler = request -> request.hasCommit() ? refusal : Response.getDefaultInstance();
            commitEmptyWrite(TIMEOUT);
            home.requests.clear();
            client.executeRead(
                    GROUP,
                    ReadRequest.newBuilder()
                            .setConsistency(Consistency.SNAPSHOT)
                            .build(),
                    TIMEOUT);

            assertThat(home.requests.remove().getRead())
                    .returns(Consistency.AT_LEAST, ReadRequest::getConsistency)
                    .returns(position, ReadRequest::getPosition);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsToItsSeedsWhenEveryNodeOfARouteHasBeenRemoved(boolean areStopped) {
        List<FakeNode> oldVoters = List.of(new FakeNode(), new FakeNode(), new FakeNode());
        nodes.addAll(oldVoters);
        setHandlers(group::executeRequest);
        publishShardMap(1, oldVoters, 0);
        waitUntilRoutedTo(oldVoters.get(0));

        publishShardMap(2, nodes.subList(0, 3), 0);
        for (FakeNode node : oldVoters) {
            node.shardMap = ShardMap.getDefaultInstance();
            node.handler = request -> createError(ErrorCode.UNAVAILABLE);
            if (areStopped) {
                node.close();
            }
        }

        assertThat(commitEmptyWrite(TIMEOUT).requireCommitted().position()).isEqualTo(1);
    }

    @Test
    void leavesADeadConnectionForLargeRequests() {
        home.dropsNextBulkStream.set(true);
        Writes writes = Writes.newBuilder()
                .addMutations(Mutations.createPut(KEY.bytes(), ByteString.copyFrom(new byte[512 << 10])))
                .build();

        assertThat(client.commitWrites(GROUP, writes, TIMEOUT)
                        .requireCommitted()
                        .position())
                .isEqualTo(1);
        assertThat(home.dropsNextBulkStream).isFalse();
    }

    @Test
    void datesLaterIdsByTheTimeThatAGroupHasSuggested() {
        long floorMillis = System.currentTimeMillis() + Duration.ofHours(1).toMillis();
        Response.Builder refusal = createError(ErrorCode.TRANSACTION_ID_TOO_OLD).toBuilder();
        refusal.getErrorBuilder().setMinTransactionTimeMillis(floorMillis);
        setHandlers(request ->
                new TransactionId(request.getCommit().getTransactionId()).getCreationTimeMillis() < floorMillis
                        ? refusal.build()
                        : group.executeRequest(request));
        commitEmptyWrite(TIMEOUT).requireCommitted();

        home.handler = request -> FakeNode.BREAK_STREAM;

        assertThat(commitEmptyWrite(TIMEOUT).requireCommitted().position()).isEqualTo(2);
    }

    @Test
    void failsForAnotherClusterOnlyIfEveryNodeBelongsToOne() {
        Response.Builder denial = createError(ErrorCode.PERMISSION_DENIED).toBuilder();
        denial.getErrorBuilder().setIsFromOtherCluster(true);
        home.handler = request -> denial.build();
        assertThat(commitEmptyWrite(TIMEOUT)).isInstanceOf(Committed.class);

        setHandlers(request -> denial.build());
        assertThat(commitEmptyWrite(Duration.ofHours(1)))
                .isInstanceOfSatisfying(
                        Refused.class,
                        refused -> assertThat(refused.error().getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED));
    }

    @Test
    @KnownBug(name = "other_cluster_at_seed_denies_clients", failure = "the commits at the other cluster")
    void newClientIgnoresTheOnlySeedOfAnotherCluster() {
        publishShardMap(1, nodes, 0);
        nodes.forEach(node -> node.shardMap = node.shardMap.toBuilder()
                .setClusterId(node.equals(home) ? "other" : "own")
                .build());
        FakeGroup otherGroup = new FakeGroup();
        List<Request> executedRequests = new CopyOnWriteArrayList<>();
        home.handler = request -> {
            // A node refuses a batch that names another cluster.
            if (Iterables.getLast(home.clusterIds).equals("own")) {
                Response.Builder refusal = createError(ErrorCode.PERMISSION_DENIED).toBuilder();
                refusal.getErrorBuilder().setIsFromOtherCluster(true);
                return refusal.build();
            }
            executedRequests.add(request);
            return otherGroup.executeRequest(request);
        };
        client.close();
        client = new KopraClient(config);

        assertThat(commitEmptyWrite(TIMEOUT)).isInstanceOf(Committed.class);

        assertThat(executedRequests).as("the commits at the other cluster").noneMatch(Request::hasCommit);
    }

    @Test
    void usesTheOtherMembersOfAnEmptySeed() {
        home.handler = request -> createError(ErrorCode.UNAVAILABLE);
        home.redirect = Redirect.newBuilder()
                .addSiblingAddresses(nodes.get(1).getAddress())
                .build();
        client.close();
        client = new KopraClient(new ClientConfig("a", Map.of("a", List.of(home.getAddress())), null, Map.of()));

        assertThat(commitEmptyWrite(TIMEOUT)).isInstanceOf(Committed.class);
    }

    private Server startGrpcServer() throws IOException {
        return NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new KopraGrpc.KopraImplBase() {
                    @Override
                    public void getShardMap(GetShardMapRequest request, StreamObserver<ShardMap> responses) {
                        responses.onNext(home.shardMap);
                        responses.onCompleted();
                    }
                })
                .build()
                .start();
    }
}
