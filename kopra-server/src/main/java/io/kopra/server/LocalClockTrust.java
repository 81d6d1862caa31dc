package io.kopra.server;

import com.google.common.net.InetAddresses;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.client.config.Addresses;
import io.kopra.server.config.NodeConfig;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@code trust_local_clocks} only while every node is on loopback. A pause of the machine then stops all sites,
 * so none can commit while another's lease seems valid.
 */
final class LocalClockTrust {
    private final NodeConfig config;
    private volatile @Nullable String remoteAddress;

    LocalClockTrust(NodeConfig config) {
        this.config = config;
        checkMembers(ShardMap.getDefaultInstance());
    }

    /** Any thread may call this. */
    boolean isTrusted() {
        return config.protocol().trustsLocalClocks() && remoteAddress == null;
    }

    /** Called for each new shard map. */
    void checkMembers(ShardMap shardMap) {
        if (config.protocol().trustsLocalClocks()) {
            remoteAddress = Stream.concat(
                            Stream.of(config.network().address()),
                            shardMap.getMembersList().stream().map(Member::getAddress))
                    .flatMap(address ->
                            Stream.of(address, config.network().dialAddresses().getOrDefault(address, address)))
                    .filter(address -> !isLoopback(address))
                    .findFirst()
                    .orElse(null);
        }
    }

    Optional<String> findProblem() {
        return Optional.ofNullable(remoteAddress)
                .map(address ->
                        "trust_local_clocks is refused, because the node address %s is not on loopback. Remove that key"
                                .formatted(address));
    }

    /** Resolves no host name, because its record can change. */
    private static boolean isLoopback(String address) {
        try {
            String host = Addresses.parseAddress(address).getHostString();
            return host.equals("localhost") || InetAddresses.forString(host).isLoopbackAddress();
        } catch (IllegalArgumentException _) {
            return false;
        }
    }
}
