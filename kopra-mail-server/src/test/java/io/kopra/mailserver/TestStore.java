package io.kopra.mailserver;

import com.github.fge.lambdas.Throwing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.model.NodeSettings;
import io.kopra.junit.TestPorts;
import io.kopra.mailstore.launch.MailServerOptions;
import io.kopra.server.NodeServer;
import io.kopra.server.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** A cluster of one node in this JVM, which all tests share. */
public final class TestStore {
    public static final Duration TIMEOUT = Duration.ofSeconds(60);
    public static final KopraClient CLIENT = startNode();

    private TestStore() {}

    /** Returns settings with a group prefix of their own. */
    public static MailServerOptions.Storage createStorage(long quotaBytes) {
        return new MailServerOptions.Storage(UUID.randomUUID() + "/", quotaBytes, TIMEOUT, "a");
    }

    private static KopraClient startNode() {
        try {
            Path directory = Files.createTempDirectory("kopra-mail-test-");
            String address = TestPorts.reserveAddress();
            NodeSettings.Timing defaults = NodeSettings.Timing.DEFAULT;
            NodeServer server = NodeServer.start(NodeConfig.newBuilder("a1", address, directory)
                    .setStorageMemoryBytes(64 << 20)
                    .setDiskReserveBytes(0)
                    .setUsesDirectIo(false)
                    .setTiming(new NodeSettings.Timing(
                            defaults.leaseDuration(),
                            defaults.maxClockDrift(),
                            TIMEOUT,
                            defaults.promotionDelay(),
                            defaults.replacementDelay(),
                            defaults.deduplicationWindow(),
                            defaults.scrubInterval()))
                    .build());
            Runtime.getRuntime().addShutdownHook(new Thread(Throwing.runnable(() -> {
                server.close();
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            })));
            ClientConfig config = new ClientConfig("a", Map.of("a", List.of(address)), null, Map.of());
            ShardMap shardMap = ShardMaps.createShardMap(
                    "mail",
                    List.of(Site.newBuilder().setName("a").build()),
                    List.of(Member.newBuilder()
                            .setNodeName("a1")
                            .setAddress(address)
                            .build()),
                    8);
            try (AdminClient admin = new AdminClient(config)) {
                admin.initializeNode(address, shardMap, TIMEOUT).join();
            }
            return new KopraClient(config);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
