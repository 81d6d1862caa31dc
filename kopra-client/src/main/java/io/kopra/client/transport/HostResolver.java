package io.kopra.client.transport;

import com.google.common.cache.CacheBuilder;
import com.google.common.net.InetAddresses;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Resolves the host of one dial address, and remembers its IP addresses and which of them have failed. Thread-safe. */
public final class HostResolver {
    private static final int MAX_RESOLVERS = 10_000;

    /** After this time, a caller gets {@link #knownAddresses} while the lookup continues. */
    private static final int LOOKUP_TIMEOUT_MILLIS = 500;

    private static final Executor LOOKUP_THREADS =
            Executors.newCachedThreadPool(new DefaultThreadFactory("kopra-resolver", true));
    private static final Map<InetSocketAddress, HostResolver> RESOLVERS = CacheBuilder.newBuilder()
            .maximumSize(MAX_RESOLVERS)
            .<InetSocketAddress, HostResolver>build()
            .asMap();

    interface NameService {
        InetAddress[] lookUpHost(String host) throws UnknownHostException;
    }

    private final String host;
    private final NameService nameService;

    /** The most recent failure is last. */
    private final List<InetAddress> failedAddresses = new ArrayList<>();

    /** The result of the last successful lookup. It may be stale, which the TLS handshake and the hello reveal. */
    private List<InetAddress> knownAddresses = List.of();

    private CompletableFuture<?> lookup = CompletableFuture.allOf();

    HostResolver(String host, NameService nameService) {
        this.host = host;
        this.nameService = nameService;
    }

    /** Returns this process's resolver for the unresolved address {@code target}. */
    public static HostResolver getResolver(InetSocketAddress target) {
        return RESOLVERS.computeIfAbsent(
                target, key -> new HostResolver(target.getHostString(), InetAddress::getAllByName));
    }

    /** Returns the IP addresses in the order in which to try them, or none if no lookup has ever succeeded. */
    public synchronized CompletableFuture<List<InetAddress>> resolveHost() {
        if (InetAddresses.isInetAddress(host)) {
            return CompletableFuture.completedFuture(List.of(InetAddresses.forString(host)));
        }
        if (lookup.isDone()) {
            lookup = CompletableFuture.runAsync(this::refreshAddresses, LOOKUP_THREADS);
        }
        CompletableFuture<?> result = knownAddresses.isEmpty()
                ? lookup
                : lookup.copy().orTimeout(LOOKUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        return result.handle((unused, failure) -> sortAddresses());
    }

    synchronized void recordFailure(InetAddress address) {
        failedAddresses.remove(address);
        failedAddresses.add(address);
        failedAddresses.retainAll(knownAddresses);
    }

    private synchronized List<InetAddress> sortAddresses() {
        return knownAddresses.stream()
                .sorted(Comparator.comparingInt(failedAddresses::indexOf))
                .toList();
    }

    private void refreshAddresses() {
        try {
            List<InetAddress> addresses = List.of(nameService.lookUpHost(host));
            synchronized (this) {
                knownAddresses = addresses;
            }
        } catch (UnknownHostException e) {
            // An outage of the name service must not prevent a reconnection, so knownAddresses stays.
        }
    }
}
