package io.kopra.embedded;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.kopra.api.Key;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.core.membership.ShardMaps;
import io.kopra.server.NodeServer;
import io.kopra.server.config.NodeConfig;
import io.kopra.server.security.CertificateAuthority;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A new cluster of one real node in this JVM, for tests. It runs the procedures that {@link java.util.ServiceLoader}
 * finds on the class path. It listens on a free loopback port with TLS, and {@link #close} deletes its data.
 */
public final class EmbeddedKopra implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(90);
    private static final int SHARD_COUNT = 8;
    private static final long STORAGE_MEMORY_BYTES = 32 << 20;

    private final Path directory;
    private final NodeServer server;
    private final ClientConfig config;
    private final KopraClient client;
    private final AtomicReference<@Nullable Throwable> nodeFailure = new AtomicReference<>();

    private EmbeddedKopra(Path directory, String address) throws IOException {
        this.directory = directory;
        CertificateAuthority authority =
                CertificateAuthority.createAuthority(directory.resolve("certificates"), CERTIFICATE_VALIDITY);
        config = new ClientConfig(
                "a",
                Map.of("a", List.of(address)),
                authority.issueAdminCertificate("admin", CERTIFICATE_VALIDITY),
                Map.of());
        config.writeFile(getConfigFile());
        NodeConfig nodeConfig = NodeConfig.newBuilder("a1", address, directory.resolve("a1"))
                .setTls(authority.issueNodeCertificate("a1", List.of("127.0.0.1"), CERTIFICATE_VALIDITY))
                .setStorageMemoryBytes(STORAGE_MEMORY_BYTES)
                .setDiskReserveBytes(0)
                .setUsesDirectIo(false)
                .build();
        server = NodeServer.start(nodeConfig, nodeFailure::set);
        client = new KopraClient(config);
    }

    /** Returns once the node serves. */
    public static EmbeddedKopra startCluster() throws IOException {
        Path directory = Files.createTempDirectory("kopra-embedded-");
        EmbeddedKopra kopra;
        // A bound socket that does not listen keeps other sockets off its port until the node listens there.
        try (Socket reservation = new Socket()) {
            reservation.setReuseAddress(true);
            reservation.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
            kopra = new EmbeddedKopra(directory, "127.0.0.1:" + reservation.getLocalPort());
        } catch (IOException | RuntimeException exception) {
            deleteDirectory(directory);
            throw exception;
        }
        try {
            kopra.initializeCluster();
        } catch (RuntimeException exception) {
            try (kopra) {
                throw exception;
            }
        }
        return kopra;
    }

    /** Returns a client with an admin certificate. {@link #close} closes it. */
    public KopraClient getClient() {
        return client;
    }

    /** Returns the configuration for more clients. */
    public ClientConfig getConfig() {
        return config;
    }

    /** Returns {@link #getConfig} as a file, for the command line's {@code --config}. */
    public Path getConfigFile() {
        return directory.resolve("client.yaml");
    }

    /** Stops the node and deletes its data. Throws if a fatal error had stopped the node. */
    @Override
    public void close() throws IOException {
        try (server) {
            client.close();
        } finally {
            deleteDirectory(directory);
        }
        if (nodeFailure.get() != null) {
            throw new IOException("The embedded node has failed", nodeFailure.get());
        }
    }

    private void initializeCluster() {
        String address = config.seeds().values().iterator().next().getFirst();
        ShardMap shardMap = ShardMaps.createShardMap(
                UUID.randomUUID().toString(),
                List.of(Site.newBuilder().setName("a").build()),
                List.of(Member.newBuilder()
                        .setNodeName("a1")
                        .setAddress(address)
                        .build()),
                SHARD_COUNT);
        try (AdminClient admin = new AdminClient(config)) {
            admin.initializeNode(address, shardMap, START_TIMEOUT).join();
        }
        client.getValue("embedded", Key.fromText("ready"), ReadMode.CURRENT, START_TIMEOUT);
    }

    private static void deleteDirectory(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
