package io.kopra.server;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.GetStatusRequest;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.Redirect;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.client.ClientConfig;
import io.kopra.client.config.Channels;
import io.kopra.client.config.TlsFiles;
import io.kopra.core.environment.MemoryPool;
import io.kopra.core.model.NodeSettings.Capacity;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Frame;
import io.kopra.core.runtime.Intervals;
import io.kopra.server.metrics.RequestMetrics;
import io.kopra.server.peer.FrameReceiver;
import io.kopra.server.peer.PeerDialer;
import io.kopra.server.peer.PeerNetwork;
import io.kopra.server.peer.TrafficCounters;
import io.kopra.server.reactor.IoThreads;
import io.kopra.server.reactor.Priority;
import io.kopra.server.reactor.Reactor;
import io.kopra.server.rpc.AdmissionQueue;
import io.kopra.server.rpc.ConnectionLimits;
import io.kopra.server.rpc.KopraService;
import io.kopra.server.rpc.RequestQueue;
import io.kopra.server.rpc.RpcServer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.assertj.core.api.Assertions;

/** The real event loop, port and services, in front of a protocol that the test scripts. */
public final class StubServer implements AutoCloseable {
    public static final String CLUSTER_ID = "test-cluster";
    public static final long SHARD_MAP_VERSION = 7;

    public final String address;
    public final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
    public final BlockingQueue<Frame> frames = new LinkedBlockingQueue<>();
    public final TrafficCounters traffic = new TrafficCounters();
    public final SimpleMeterRegistry meterRegistry = new SimpleMeterRegistry();
    public final IoThreads ioThreads;
    public final Reactor reactor;
    public final RequestQueue requests;
    public final KopraService kopraService;
    public final PeerNetwork network;
    public final RpcServer rpcServer;

    public volatile ShardMap shardMap = ShardMap.newBuilder()
            .setClusterId(CLUSTER_ID)
            .setVersion(SHARD_MAP_VERSION)
            .build();

    public volatile boolean isRunning = true;
    public volatile Set<String> revokedKeyHashes = Set.of();

    /** By default, responds at once with success. */
    public volatile BiConsumer<Call, Consumer<Response>> callHandler =
            (call, onResponse) -> onResponse.accept(createResponse(call).build());

    public final BlockingQueue<Long> closedConnectionIds = new LinkedBlockingQueue<>();
    public final List<Throwable> failures = new CopyOnWriteArrayList<>();
    public final EventLoopGroup clientThreads = Channels.createEventLoops("test-client", 1);
    private final List<ManagedChannel> channels = new ArrayList<>();

    /** Long by default, so that a pause of the test machine refuses no request. */
    public volatile long maxQueuedNanos = Fixtures.TIMEOUT.toNanos();

    public StubServer(String address, Supplier<SslContext> sslContext) throws IOException {
        this(address, sslContext, new PeerDialer(address, null, Map.of()), false);
    }

    public StubServer(String address, Supplier<SslContext> sslContext, ConnectionLimits limits) throws IOException {
        this(address, sslContext, new PeerDialer(address, null, Map.of()), limits, false);
    }

    public StubServer(String address, Supplier<SslContext> sslContext, PeerDialer dialer, boolean hasLiveThread)
            throws IOException {
        this(address, sslContext, dialer, ConnectionLimits.computeLimits(1 << 30, 1 << 20), hasLiveThread);
    }

    private StubServer(
            String address,
            Supplier<SslContext> sslContext,
            PeerDialer dialer,
            ConnectionLimits limits,
            boolean hasLiveThread)
            throws IOException {
        this.address = address;
        ioThreads = new IoThreads(1, hasLiveThread);
        reactor = new Reactor(Duration.ofMillis(1), failures::add);
        requests = new RequestQueue(
                reactor,
                this::handleCall,
                new RequestMetrics(meterRegistry),
                new AdmissionQueue(reactor, () -> maxQueuedNanos));

        kopraService = new KopraService(
                reactor,
                requests,
                () -> shardMap,
                () -> isRunning,
                Redirect::getDefaultInstance,
                Intervals.fromTiming(Timing.DEFAULT),
                () -> false,
                closedConnectionIds::add);
        AdminGrpc.AdminImplBase admin = new AdminGrpc.AdminImplBase() {
            @Override
            public void getStatus(GetStatusRequest request, StreamObserver<NodeStatus> responses) {
                responses.onNext(
                        NodeStatus.newBuilder().setClusterId(CLUSTER_ID).build());
                responses.onCompleted();
            }
        };
        FrameReceiver receiver = new FrameReceiver(frames::add, () -> CLUSTER_ID);
        network = new PeerNetwork(
                reactor, ioThreads, dialer, receiver, traffic, new MemoryPool(Capacity.computeForHeap(1 << 30)));
        rpcServer = new RpcServer(
                address,
                sslContext,
                ioThreads,
                new RpcServer.Services(kopraService, admin, network, () -> revokedKeyHashes),
                limits);
        reactor.start(() -> Long.MAX_VALUE);
    }

    /** Returns the configuration of a Java client, and gives {@link #shardMap} a shard by which it can route. */
    public ClientConfig prepareClient(TlsFiles files) {
        shardMap = shardMap.toBuilder()
                .addSites(Site.newBuilder().setName("a"))
                .addMembers(Member.newBuilder().setMemberId(1).setAddress(address))
                .addShards(Shard.newBuilder().addMemberIds(1))
                .build();
        return new ClientConfig("a", Map.of("a", List.of(address)), files, Map.of());
    }

    public static Response.Builder createResponse(Call call) {
        return Response.newBuilder().setRequestId(call.getRequest().getRequestId());
    }

    public ManagedChannel openChannel(SslContext sslContext) {
        return openChannel(sslContext, Channels.FLOW_CONTROL_WINDOW_BYTES);
    }

    public ManagedChannel openChannel(SslContext sslContext, int windowBytes) {
        ManagedChannel channel = Channels.createChannelBuilder(address, address, sslContext, clientThreads)
                .flowControlWindow(windowBytes)
                .build();
        channels.add(channel);
        return channel;
    }

    /** Blocks the event loop until the returned latch is counted down. */
    public CountDownLatch blockLoop() throws InterruptedException {
        CountDownLatch blocked = new CountDownLatch(1);
        CountDownLatch released = new CountDownLatch(1);
        reactor.submitEvent(Priority.CONTROL, () -> {
            blocked.countDown();
            var _ = Uninterruptibles.awaitUninterruptibly(released, Fixtures.TIMEOUT);
        });
        blocked.await();
        return released;
    }

    @Override
    public void close() throws InterruptedException {
        channels.forEach(ManagedChannel::shutdownNow);
        reactor.stop();
        network.closeLinks();
        rpcServer.stop();
        ioThreads.close();
        clientThreads.shutdownGracefully(0, 5, TimeUnit.SECONDS).sync();
        Assertions.assertThat(failures).isEmpty();
    }

    private void handleCall(Call call, Consumer<Response> onResponse) {
        calls.add(call);
        callHandler.accept(call, onResponse);
    }
}
