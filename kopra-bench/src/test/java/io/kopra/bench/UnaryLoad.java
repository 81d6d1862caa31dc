package io.kopra.bench;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.kopra.api.Mutations;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.client.ClientConfig;
import io.kopra.client.config.Channels;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Sends unary gRPC calls to the first seed of the client's site, in an open loop with no retries, and prints the outcomes of
 * each second. One call in five commits 1 KiB, and the others are current reads. Arguments: the client configuration, the
 * number of connections, and a rate and a number of seconds for each phase.
 */
public final class UnaryLoad implements StreamObserver<Response> {
    private static final int GROUP_COUNT = 10_000;
    private static final int THREAD_COUNT = 6;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
    private static final ByteString KEY = ByteString.copyFromUtf8("key");
    private static final ByteString VALUE = ByteString.copyFrom(new byte[1 << 10]);

    private final Map<String, AtomicLong> outcomeCounts = new ConcurrentHashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<ManagedChannel> channels;

    private UnaryLoad(ClientConfig config, int connectionCount) {
        String address = config.seeds().get(config.site()).getFirst();
        EventLoopGroup eventLoops = Channels.createEventLoops("unary", THREAD_COUNT);
        SslContext sslContext = config.tls() == null ? null : config.tls().createClientContext();
        channels = Stream.generate(() -> Channels.createChannelBuilder(
                                address, config.getDialAddress(address), sslContext, eventLoops)
                        .build())
                .limit(connectionCount)
                .toList();
    }

    public static void main(String[] arguments) {
        UnaryLoad load = new UnaryLoad(ClientConfig.loadFile(Path.of(arguments[0])), Integer.parseInt(arguments[1]));
        for (int index = 2; index < arguments.length; index += 2) {
            for (int second = 0; second < Integer.parseInt(arguments[index + 1]); second++) {
                load.runSecond(Integer.parseInt(arguments[index]));
            }
        }
    }

    private void runSecond(int rate) {
        long startNanos = System.nanoTime();
        int sentCount = 0;
        for (long elapsedNanos; (elapsedNanos = System.nanoTime() - startNanos) < SECOND_NANOS; ) {
            if (sentCount * SECOND_NANOS < rate * elapsedNanos) {
                sendCall();
                sentCount++;
            } else {
                LockSupport.parkNanos(SECOND_NANOS / rate);
            }
        }
        Map<String, Long> counts = new TreeMap<>();
        outcomeCounts.forEach((outcome, count) -> counts.put(outcome, count.getAndSet(0)));
        System.out.println("sent=" + sentCount + " " + counts);
    }

    private void sendCall() {
        Request.Builder request = Request.newBuilder().setGroupId("unary/" + random.nextInt(GROUP_COUNT));
        if (random.nextInt(5) == 0) {
            request.getCommitBuilder()
                    .setTransactionId(
                            TransactionId.generateId(System.currentTimeMillis()).bytes())
                    .getWritesBuilder()
                    .addMutations(Mutations.createPut(KEY, VALUE));
        } else {
            request.getReadBuilder().addQueriesBuilder().setGet(KEY);
        }
        KopraGrpc.newStub(channels.get(random.nextInt(channels.size())))
                .withDeadlineAfter(TIMEOUT)
                .execute(request.setSentNanos(System.nanoTime()).build(), this);
    }

    @Override
    public void onNext(Response response) {
        countOutcome(response.hasError() ? response.getError().getCode().name() : "OK");
    }

    @Override
    public void onError(Throwable failure) {
        countOutcome("gRPC " + Status.fromThrowable(failure).getCode());
    }

    @Override
    public void onCompleted() {}

    private void countOutcome(String outcome) {
        outcomeCounts.computeIfAbsent(outcome, _ -> new AtomicLong()).incrementAndGet();
    }
}
