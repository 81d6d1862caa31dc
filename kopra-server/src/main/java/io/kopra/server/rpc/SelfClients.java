package io.kopra.server.rpc;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ShardMap;
import io.kopra.client.ClientConfig;
import io.kopra.server.config.NodeConfig.NetworkConfig;
import java.util.List;
import java.util.Map;

/** Lets a node use the cluster as a client, with its own certificate and its own address as the seed. */
public final class SelfClients {
    private SelfClients() {}

    public static ClientConfig createConfig(NetworkConfig network, ShardMap shardMap) {
        String siteName = shardMap.getMembersList().stream()
                .filter(member -> member.getAddress().equals(network.address()))
                .map(member -> shardMap.getSites(member.getSite()).getName())
                .findAny()
                .orElseThrow(() -> new KopraException(ErrorCode.UNAVAILABLE, "The node is not a member of a cluster"));
        return new ClientConfig(
                siteName,
                Map.of(siteName, List.of(network.address())),
                network.tls(),
                Map.of(siteName, network.dialAddresses()));
    }
}
