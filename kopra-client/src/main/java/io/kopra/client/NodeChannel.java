package io.kopra.client;

import com.google.common.net.HostAndPort;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.kopra.client.config.Addresses;
import io.kopra.client.transport.HostResolver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * The gRPC channel to one node. If its host has several IP addresses, it is the first of their channels to become ready:
 * gRPC itself would wait for a silent address. Thread-safe.
 */
final class NodeChannel {
    /** After this time without a ready channel, the host is resolved again. */
    private static final long MAX_CONNECT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final CompletableFuture<ManagedChannel> choice = new CompletableFuture<>();
    private final List<ManagedChannel> candidates = new CopyOnWriteArrayList<>();
    private final long startNanos = System.nanoTime();

    private NodeChannel() {}

    /** {@code channelFactory} gets an address to connect to, on any thread. */
    static NodeChannel openChannel(String dialAddress, Function<String, ManagedChannel> channelFactory) {
        NodeChannel channel = new NodeChannel();
        InetSocketAddress target = Addresses.parseAddress(dialAddress);
        var unused = HostResolver.getResolver(target)
                .resolveHost()
                .thenAccept(addresses -> channel.connectCandidates(
                        addresses.size() <= 1
                                ? List.of(channelFactory.apply(dialAddress))
                                : addresses.stream()
                                        .map(InetAddress::getHostAddress)
                                        .map(host -> HostAndPort.fromParts(host, target.getPort())
                                                .toString())
                                        .map(channelFactory)
                                        .toList()))
                .exceptionally(failure -> {
                    channel.choice.completeExceptionally(failure);
                    return null;
                });
        return channel;
    }

    /** The result fails with a {@link java.util.concurrent.TimeoutException} after {@code timeout}. */
    CompletableFuture<ManagedChannel> awaitChannel(Duration timeout) {
        return choice.copy().orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    boolean hasFailed() {
        if (!choice.isDone()) {
            return System.nanoTime() - startNanos > MAX_CONNECT_NANOS;
        }
        return choice.isCompletedExceptionally() || isFailing(choice.join());
    }

    /** Lets the calls in progress finish. */
    void shutdown() {
        choice.completeExceptionally(Status.UNAVAILABLE
                .withDescription("no IP address has accepted a connection")
                .asException());
        candidates.forEach(ManagedChannel::shutdown);
    }

    void shutdownNow() {
        shutdown();
        candidates.forEach(ManagedChannel::shutdownNow);
    }

    private void connectCandidates(List<ManagedChannel> channels) {
        candidates.addAll(channels);
        var unused = choice.whenComplete((chosen, failure) ->
                channels.stream().filter(channel -> !channel.equals(chosen)).forEach(ManagedChannel::shutdownNow));
        if (channels.size() == 1) {
            choice.complete(channels.get(0));
        } else {
            channels.forEach(this::observeState);
        }
    }

    /** If all candidates have failed, chooses the first, whose calls then report the cause. */
    private void observeState(ManagedChannel channel) {
        ConnectivityState state = channel.getState(/* requestConnection= */ !choice.isDone());
        if (state == ConnectivityState.READY) {
            choice.complete(channel);
        } else if (candidates.stream().allMatch(NodeChannel::isFailing)) {
            choice.complete(candidates.get(0));
        } else if (!choice.isDone()) {
            channel.notifyWhenStateChanged(state, () -> observeState(channel));
        }
    }

    private static boolean isFailing(ManagedChannel channel) {
        return channel.getState(/* requestConnection= */ false) == ConnectivityState.TRANSIENT_FAILURE;
    }
}
