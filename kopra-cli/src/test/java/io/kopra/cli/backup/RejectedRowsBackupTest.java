package io.kopra.cli.backup;

import static io.kopra.cli.backup.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Mutations;
import io.kopra.api.Shards;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.RepositoryLocation;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.api.proto.Writes;
import io.kopra.backup.repository.Backup;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.repository.StoredGroup;
import io.kopra.backup.storage.ObjectStore;
import io.kopra.cli.Main;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.transaction.RowSpace;
import io.kopra.junit.TestPorts;
import io.kopra.server.NodeServer;
import io.kopra.server.config.NodeConfig;
import io.kopra.storage.StoredRowInjector;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes in this JVM. The store of a1, from which backups read, has a row that the other replicas lack. */
@Timeout(180)
@Tag("slow")
class RejectedRowsBackupTest {
    private static final List<String> SITES = List.of("a", "b", "c");
    private static final String GROUP_ID = "idle";
    private static final int SHARD_COUNT = 1;
    private static final ByteString COMMITTED_KEY = Key.fromText("committed").bytes();
    private static final ByteString INJECTED_KEY = Key.fromText("injected").bytes();

    private final Map<String, String> addressesBySite = new HashMap<>();
    private final Map<String, NodeServer> serversBySite = new HashMap<>();

    @TempDir
    private Path directory;

    @AfterEach
    void stopNodes() throws IOException {
        for (NodeServer server : serversBySite.values()) {
            server.close();
        }
    }

    @Test
    void incrementalBackupCopiesAnIdleGroupAgainAfterItsRowsAreRejected() throws Exception {
        ClientConfig config = startCluster();
        try (KopraClient client = new KopraClient(config)) {
            // With two full replicas, the rows of the leader would win.
            client.setPlacement(GROUP_ID, "a", SITES, TIMEOUT).requireCommitted();
            Writes writes = Writes.newBuilder()
                    .addMutations(Mutations.createPut(COMMITTED_KEY, COMMITTED_KEY))
                    .build();
            client.commitWrites(GROUP_ID, writes, TIMEOUT).requireCommitted();
        }
        serversBySite.remove("a").close();
        ByteString groupKey = StoreKeys.createGroupKey(Shards.computeShard(GROUP_ID, SHARD_COUNT), GROUP_ID);
        StoredRowInjector.putRow(
                directory.resolve("a"), groupKey.concat(RowSpace.USER.encodeKey(INJECTED_KEY)), INJECTED_KEY);
        startNode("a", Timing.DEFAULT.scrubInterval());
        Path root;
        do {
            // Another site serves the backup until a1 has rejoined, so each attempt needs an empty repository.
            root = Files.createTempDirectory(directory, "repository");
        } while (!createBackupAndReadKeys(root).contains(INJECTED_KEY));

        serversBySite.remove("a").close();
        startNode("a", Duration.ofSeconds(1));

        while (createBackupAndReadKeys(root).contains(INJECTED_KEY)) {
            Thread.sleep(200);
        }
        assertThat(createBackupAndReadKeys(root)).containsExactly(COMMITTED_KEY);
    }

    private ClientConfig startCluster() throws IOException {
        List<Site> sites = new ArrayList<>();
        List<Member> members = new ArrayList<>();
        Map<String, List<String>> seeds = new HashMap<>();
        for (String site : SITES) {
            String address = TestPorts.reserveAddress();
            addressesBySite.put(site, address);
            seeds.put(site, List.of(address));
            members.add(Member.newBuilder()
                    .setSite(sites.size())
                    .setNodeName(site + "1")
                    .setAddress(address)
                    .build());
            sites.add(Site.newBuilder().setName(site).build());
            startNode(site, Timing.DEFAULT.scrubInterval());
        }
        ClientConfig config = new ClientConfig("a", seeds, null, Map.of());
        config.writeFile(directory.resolve("client.yaml"));
        ShardMap shardMap = ShardMaps.createShardMap("rejected-rows", sites, members, SHARD_COUNT);
        try (AdminClient admin = new AdminClient(config)) {
            members.forEach(member ->
                    admin.initializeNode(member.getAddress(), shardMap, TIMEOUT).join());
        }
        return config;
    }

    private void startNode(String site, Duration scrubInterval) throws IOException {
        Timing defaults = Timing.DEFAULT;
        NodeConfig config = NodeConfig.newBuilder(site + "1", addressesBySite.get(site), directory.resolve(site))
                .setStorageMemoryBytes(16 << 20)
                .setDiskReserveBytes(0)
                .setUsesDirectIo(false)
                .setTiming(new Timing(
                        defaults.leaseDuration(),
                        defaults.maxClockDrift(),
                        TIMEOUT,
                        defaults.promotionDelay(),
                        defaults.replacementDelay(),
                        defaults.deduplicationWindow(),
                        scrubInterval))
                .build();
        serversBySite.put(site, NodeServer.start(config));
    }

    private List<ByteString> createBackupAndReadKeys(Path root) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        PrintStream stream = new PrintStream(output, true, StandardCharsets.UTF_8);
        List<String> arguments = List.of(
                "backup",
                "create",
                "--repository=" + root,
                "--config",
                directory.resolve("client.yaml").toString(),
                "--timeout",
                "30");
        assertThat(Main.runCommandLine(arguments, stream, stream))
                .as("%s", output)
                .isZero();
        try (Repository repository = new Repository(ObjectStore.openStore(
                RepositoryLocation.newBuilder().setDirectory(root.toString()).build()))) {
            Backup backup = repository.openBackup(null);
            return backup.readIndex(0).getGroupsList().stream()
                    .filter(entry -> entry.getGroupId().equals(GROUP_ID))
                    .flatMap(entry -> new StoredGroup(repository, entry).readBatch(0).getRowsList().stream())
                    .map(Row::getKey)
                    .toList();
        }
    }
}
