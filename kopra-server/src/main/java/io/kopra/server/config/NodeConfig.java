package io.kopra.server.config;

import com.google.common.collect.ImmutableMap;
import io.kopra.client.config.Addresses;
import io.kopra.client.config.TlsFiles;
import io.kopra.core.model.NodeSettings.ReadPolicy;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.storage.StorageSettings;
import io.kopra.storage.wal.WalSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The configuration of one node process. docs/configuration.md describes its file. */
public record NodeConfig(
        String nodeName,
        NetworkConfig network,
        StorageConfig storage,
        List<Path> procedureJars,
        ProtocolConfig protocol,
        MembersConfig members) {

    /**
     * How the node divides into {@link NodeMembers}.
     *
     * @param count 0 for that of the existing data, or else the default for the machine
     * @param portStep the distance between the ports of consecutive members
     */
    public record MembersConfig(int count, int portStep) {
        public static final MembersConfig DEFAULT = new MembersConfig(0, 100);
    }

    /**
     * The node's ports and connections.
     *
     * @param address where peers and clients reach the node, as the shard map names it
     * @param previousAddress the address that the data may have instead, until `kopra node set-address`; or empty
     * @param tls null for plaintext with no authentication
     * @param dialAddresses the address to connect to instead of a peer's own, for NAT and proxies
     * @param metricsAddress null for no HTTP endpoint
     */
    public record NetworkConfig(
            String address,
            String previousAddress,
            String listenAddress,
            @Nullable TlsFiles tls,
            Map<String, String> dialAddresses,
            @Nullable String metricsAddress,
            int ioThreadCount) {}

    /**
     * The node's disk and native memory.
     *
     * @param memoryBytes bounds the store's caches and write buffers; 0 for two thirds of the heap's limit
     */
    public record StorageConfig(Path dataDirectory, long memoryBytes, long diskReserveBytes, boolean usesDirectIo) {
        public StorageSettings createSettings(long heapBytes) {
            long limitBytes = memoryBytes == 0 ? Math.clamp(heapBytes / 3 * 2, 32L << 20, 16L << 30) : memoryBytes;
            return new StorageSettings(limitBytes, diskReserveBytes, usesDirectIo, WalSettings.DEFAULT);
        }
    }

    /**
     * The node's timing and its use of leases.
     *
     * @param trustsLocalClocks a client on the node's machine counts as a second clock, although both can stop together
     * @param iterationInterval the longest time between event loop iterations under load
     */
    public record ProtocolConfig(
            Timing timing, ReadPolicy readPolicy, boolean trustsLocalClocks, Duration iterationInterval) {}

    /** Throws {@link io.kopra.client.config.ConfigException} if the file is unreadable or invalid. */
    public static NodeConfig loadFile(Path file) {
        return NodeConfigFile.readConfig(file);
    }

    public void writeFile(Path file) throws IOException {
        NodeConfigFile.writeConfig(file, this);
    }

    /** Returns a builder with the defaults. The node is insecure unless {@link Builder#setTls} is called. */
    public static Builder newBuilder(String nodeName, String address, Path dataDirectory) {
        return new Builder(nodeName, address, dataDirectory);
    }

    public Builder toBuilder() {
        return toBuilder(nodeName, network.address(), storage.dataDirectory());
    }

    public Builder toBuilder(String newNodeName, String newAddress, Path newDataDirectory) {
        return newBuilder(newNodeName, newAddress, newDataDirectory)
                .setMembers(members)
                .setPreviousAddress(network.previousAddress())
                .setListenAddress(network.listenAddress())
                .setTls(network.tls())
                .setDialAddresses(network.dialAddresses())
                .setMetricsAddress(network.metricsAddress())
                .setIoThreadCount(network.ioThreadCount())
                .setStorageMemoryBytes(storage.memoryBytes())
                .setDiskReserveBytes(storage.diskReserveBytes())
                .setUsesDirectIo(storage.usesDirectIo())
                .setProcedureJars(procedureJars)
                .setTiming(protocol.timing())
                .setReadPolicy(protocol.readPolicy())
                .setTrustsLocalClocks(protocol.trustsLocalClocks())
                .setIterationInterval(protocol.iterationInterval());
    }

    /** Builds a {@link NodeConfig}. */
    public static final class Builder {
        private final String nodeName;
        private final String address;
        private final Path dataDirectory;
        private String previousAddress = "";
        private String listenAddress;
        private @Nullable TlsFiles tls;
        private Map<String, String> dialAddresses = Map.of();
        private @Nullable String metricsAddress;
        private int ioThreadCount = 1;
        private MembersConfig members = MembersConfig.DEFAULT;
        private long storageMemoryBytes;
        private long diskReserveBytes = StorageSettings.DEFAULT.diskReserveBytes();
        private boolean usesDirectIo = StorageSettings.DEFAULT.usesDirectIo();
        private List<Path> procedureJars = List.of();
        private Timing timing = Timing.DEFAULT;
        private ReadPolicy readPolicy = ReadPolicy.ADAPTIVE;
        private boolean trustsLocalClocks;
        private Duration iterationInterval = Duration.ofMillis(2);

        private Builder(String nodeName, String address, Path dataDirectory) {
            this.nodeName = nodeName;
            this.address = address;
            this.dataDirectory = dataDirectory;
            this.listenAddress = "127.0.0.1:" + Addresses.parseAddress(address).getPort();
        }

        public Builder setPreviousAddress(String previousAddress) {
            this.previousAddress = previousAddress;
            return this;
        }

        public Builder setListenAddress(String listenAddress) {
            this.listenAddress = listenAddress;
            return this;
        }

        public Builder setTls(@Nullable TlsFiles tls) {
            this.tls = tls;
            return this;
        }

        public Builder setDialAddresses(Map<String, String> dialAddresses) {
            this.dialAddresses = ImmutableMap.copyOf(dialAddresses);
            return this;
        }

        public Builder setMetricsAddress(@Nullable String metricsAddress) {
            this.metricsAddress = metricsAddress;
            return this;
        }

        public Builder setIoThreadCount(int ioThreadCount) {
            this.ioThreadCount = ioThreadCount;
            return this;
        }

        public Builder setStorageMemoryBytes(long storageMemoryBytes) {
            this.storageMemoryBytes = storageMemoryBytes;
            return this;
        }

        public Builder setDiskReserveBytes(long diskReserveBytes) {
            this.diskReserveBytes = diskReserveBytes;
            return this;
        }

        public Builder setUsesDirectIo(boolean usesDirectIo) {
            this.usesDirectIo = usesDirectIo;
            return this;
        }

        public Builder setProcedureJars(List<Path> procedureJars) {
            this.procedureJars = List.copyOf(procedureJars);
            return this;
        }

        public Builder setTiming(Timing timing) {
            this.timing = timing;
            return this;
        }

        public Builder setReadPolicy(ReadPolicy readPolicy) {
            this.readPolicy = readPolicy;
            return this;
        }

        public Builder setTrustsLocalClocks(boolean trustsLocalClocks) {
            this.trustsLocalClocks = trustsLocalClocks;
            return this;
        }

        public Builder setIterationInterval(Duration iterationInterval) {
            this.iterationInterval = iterationInterval;
            return this;
        }

        public Builder setMembers(MembersConfig members) {
            this.members = members;
            return this;
        }

        public NodeConfig build() {
            return new NodeConfig(
                    nodeName,
                    new NetworkConfig(
                            address, previousAddress, listenAddress, tls, dialAddresses, metricsAddress, ioThreadCount),
                    new StorageConfig(dataDirectory, storageMemoryBytes, diskReserveBytes, usesDirectIo),
                    procedureJars,
                    new ProtocolConfig(timing, readPolicy, trustsLocalClocks, iterationInterval),
                    members);
        }
    }
}
