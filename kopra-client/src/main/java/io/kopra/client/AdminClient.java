package io.kopra.client;

import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import io.kopra.api.KopraException;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.DescribeReplicaRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.GetShardMapRequest;
import io.kopra.api.proto.GetStatusRequest;
import io.kopra.api.proto.InitializeResponse;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListGroupsResponse;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.client.transport.FramedStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls single nodes by address. Each call is one attempt, whose future fails with {@link KopraException}. Thread-safe;
 * futures complete on the client's event loops, so callbacks must not block.
 */
public final class AdminClient implements AutoCloseable {
    /** The answer of one node: exactly one of {@code value} and {@code failure} is null. */
    public record NodeResult<T>(
            Member member, @Nullable T value, @Nullable String failure) {}

    /** A call's timeout must measure its node, and not the TLS handshakes that are queued before it in this process. */
    private static final int MAX_CONCURRENT_CALLS = 256;

    private static final int MAX_THREADS = 8;
    private static final int FIRST_SEEDS_PER_SITE = 2;

    private final ClientConfig config;
    private final ChannelFactory channelFactory;
    private final Map<String, NodeChannel> channelsByAddress = new HashMap<>();
    private final ExpectedCluster expectedCluster = new ExpectedCluster();

    public AdminClient(ClientConfig config) {
        this.config = config;
        this.channelFactory = new ChannelFactory(
                config, "kopra-admin", Math.min(Runtime.getRuntime().availableProcessors(), MAX_THREADS));
    }

    /**
     * Makes each later call to a node of another cluster fail with {@code UNAVAILABLE}. It has no effect once the client
     * has a cluster, which is also that of the first map from the seeds.
     */
    public void requireCluster(String clusterId) {
        expectedCluster.setClusterId(clusterId);
    }

    /**
     * Asks a few seeds of each site, or all if those fail, and returns the first answer of a running node, or
     * else of any. A node that is cut off may have an old version.
     */
    public CompletableFuture<ShardMap> fetchShardMap(Duration timeout) {
        List<String> firstSeeds = listSeeds(FIRST_SEEDS_PER_SITE);
        List<String> allSeeds = listSeeds(Integer.MAX_VALUE);
        if (firstSeeds.size() == allSeeds.size()) {
            return fetchFirstShardMap(allSeeds, timeout);
        }
        Duration halfTimeout = timeout.dividedBy(2);
        return fetchFirstShardMap(firstSeeds, halfTimeout)
                .exceptionallyCompose(failure -> fetchFirstShardMap(allSeeds, halfTimeout));
    }

    private List<String> listSeeds(int maxPerSite) {
        return config.seeds().values().stream()
                .flatMap(seeds -> seeds.stream().limit(maxPerSite))
                .toList();
    }

    private CompletableFuture<ShardMap> fetchFirstShardMap(List<String> addresses, Duration timeout) {
        CompletableFuture<ShardMap> firstAnswer = new CompletableFuture<>();
        CompletableFuture<ShardMap> anyAnswer = new CompletableFuture<>();
        GetShardMapRequest request =
                GetShardMapRequest.newBuilder().setRequiresRunningNode(true).build();
        List<CompletableFuture<?>> calls = new ArrayList<>();
        for (String address : addresses) {
            calls.add(fetchFromAnyMember(address, timeout).thenAccept(anyAnswer::complete));
            calls.add(callMethod(address, KopraGrpc.getGetShardMapMethod(), request, timeout)
                    .thenAccept(firstAnswer::complete));
        }
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)).exceptionally(failure -> {
            if (anyAnswer.isDone()) {
                firstAnswer.complete(anyAnswer.join());
            } else {
                firstAnswer.completeExceptionally(unwrapFailure(failure));
            }
            return null;
        });
        return firstAnswer.thenApply(shardMap -> {
            requireCluster(shardMap.getClusterId());
            return shardMap;
        });
    }

    /** The first member of a node may be empty while the others have the map. If none has, the failure is that of the first. */
    private CompletableFuture<ShardMap> fetchFromAnyMember(String address, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Supplier<Duration> remainingTime = () -> Duration.ofNanos(deadlineNanos - System.nanoTime());
        return fetchShardMap(address, timeout).exceptionallyCompose(failure -> {
            CompletableFuture<ShardMap> answer = new CompletableFuture<>();
            var unused = getStatus(address, remainingTime.get())
                    .thenCompose(status -> CompletableFuture.allOf(status.getSiblingAddressesList().stream()
                            .map(sibling ->
                                    fetchShardMap(sibling, remainingTime.get()).thenAccept(answer::complete))
                            .toArray(CompletableFuture<?>[]::new)))
                    .whenComplete((unusedResult, unusedFailure) -> answer.completeExceptionally(failure));
            return answer;
        });
    }

    public CompletableFuture<ShardMap> fetchShardMap(String address, Duration timeout) {
        return callMethod(address, KopraGrpc.getGetShardMapMethod(), GetShardMapRequest.getDefaultInstance(), timeout);
    }

    public CompletableFuture<InitializeResponse> initializeNode(String address, ShardMap shardMap, Duration timeout) {
        return callMethod(address, AdminGrpc.getInitializeMethod(), shardMap, timeout);
    }

    public CompletableFuture<NodeStatus> getStatus(String address, Duration timeout) {
        return callMethod(address, AdminGrpc.getGetStatusMethod(), GetStatusRequest.getDefaultInstance(), timeout);
    }

    public CompletableFuture<ReplicaStatus> describeReplica(
            String address, DescribeReplicaRequest request, Duration timeout) {
        return callMethod(address, AdminGrpc.getDescribeReplicaMethod(), request, timeout);
    }

    public CompletableFuture<ListGroupsResponse> listGroups(
            String address, ListGroupsRequest request, Duration timeout) {
        return callMethod(address, AdminGrpc.getListGroupsMethod(), request, timeout);
    }

    /** Asks every member of {@code shardMap} in parallel, and waits for all answers or failures. */
    public List<NodeResult<NodeStatus>> getStatuses(ShardMap shardMap, Duration timeout) {
        return callMembers(shardMap.getMembersList(), address -> getStatus(address, timeout));
    }

    /** Starts {@code call} with the address of each member, and waits for all results, which keep the members' order. */
    public <T> List<NodeResult<T>> callMembers(List<Member> members, Function<String, CompletableFuture<T>> call) {
        Semaphore permits = new Semaphore(MAX_CONCURRENT_CALLS);
        List<CompletableFuture<NodeResult<T>>> results = new ArrayList<>();
        for (Member member : members) {
            permits.acquireUninterruptibly();
            results.add(call.apply(member.getAddress()).handle((value, failure) -> {
                permits.release();
                return new NodeResult<T>(
                        member,
                        value,
                        failure == null
                                ? null
                                : String.valueOf(unwrapFailure(failure).getMessage()));
            }));
        }
        return results.stream().map(CompletableFuture::join).toList();
    }

    /** Calls any unary method. */
    public <Q, R> CompletableFuture<R> callMethod(
            String address, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        CompletableFuture<R> result = new CompletableFuture<>();
        CallOptions options = CallOptions.DEFAULT
                .withDeadlineAfter(timeout.toNanos(), TimeUnit.NANOSECONDS)
                .withCallCredentials(channelFactory.getRevokedKeys());
        NodeChannel channel = getChannel(address);
        StreamObserver<R> observer = new StreamObserver<>() {
            @Override
            public void onNext(R response) {
                KopraException mismatch = expectedCluster.findMismatch(channelFactory.describeNode(address), response);
                if (mismatch != null) {
                    result.completeExceptionally(mismatch);
                    return;
                }
                if (response instanceof ShardMap shardMap) {
                    channelFactory.getRevokedKeys().adoptShardMap(shardMap);
                }
                result.complete(response);
            }

            @Override
            public void onError(Throwable failure) {
                Status status = Status.fromThrowable(failure);
                if (status.getCode() == Status.Code.UNAUTHENTICATED
                        || (status.getCode() == Status.Code.UNAVAILABLE && status.getCause() != null)) {
                    discardChannel(address, channel);
                }
                result.completeExceptionally(Objects.requireNonNullElseGet(
                        expectedCluster.findMismatch(channelFactory.describeNode(address), failure),
                        () -> convertStatus(address, status)));
            }

            @Override
            public void onCompleted() {}
        };
        var unused = channel.awaitChannel(timeout)
                .thenAccept(chosen -> ClientCalls.asyncUnaryCall(
                        expectedCluster.addHeader(chosen).newCall(method, options), request, observer))
                .exceptionally(failure -> {
                    observer.onError(
                            unwrapFailure(failure) instanceof TimeoutException
                                    ? Status.DEADLINE_EXCEEDED.asException()
                                    : failure);
                    return null;
                });
        return result;
    }

    @Override
    public synchronized void close() {
        channelsByAddress.values().forEach(NodeChannel::shutdownNow);
        channelFactory.stopEventLoop();
    }

    /** Replaces a failed channel, which would otherwise refuse calls during gRPC's reconnect backoff. */
    private synchronized NodeChannel getChannel(String address) {
        NodeChannel channel = channelsByAddress.get(address);
        if (channel != null && !channel.hasFailed()) {
            return channel;
        }
        if (channel != null) {
            channel.shutdown();
        }
        channel = channelFactory.openChannel(address);
        channelsByAddress.put(address, channel);
        return channel;
    }

    /** The channel's certificate may have expired, and the next channel uses the renewed files. */
    private synchronized void discardChannel(String address, NodeChannel channel) {
        channelsByAddress.remove(address, channel);
        channel.shutdown();
    }

    private KopraException convertStatus(String address, Status status) {
        ErrorCode code = switch (status.getCode()) {
            case PERMISSION_DENIED, UNAUTHENTICATED -> ErrorCode.PERMISSION_DENIED;
            case INVALID_ARGUMENT, FAILED_PRECONDITION, ALREADY_EXISTS -> ErrorCode.INVALID_REQUEST;
            default -> ErrorCode.UNAVAILABLE;
        };
        return new KopraException(code, channelFactory.describeNode(address) + ": " + describeStatus(status));
    }

    private static Throwable unwrapFailure(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    private static String describeStatus(Status status) {
        if (status.getCode() == Status.Code.DEADLINE_EXCEEDED) {
            return "no answer within the timeout";
        }
        return status.getCause() == null
                ? Objects.requireNonNullElse(status.getDescription(), "the call ended with " + status.getCode())
                : FramedStream.describeFailure(status.getCause());
    }
}
