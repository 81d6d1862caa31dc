package io.kopra.server;

import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.EraseDeletedDataRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.GetStatusRequest;
import io.kopra.api.proto.KopraGrpc;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.api.proto.Writes;
import io.kopra.client.config.Channels;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.junit.TestPorts;
import io.kopra.server.config.NodeConfig;
import io.kopra.server.procedure.MisbehavingProcedure;
import io.kopra.server.reactor.IoThreads;
import io.kopra.server.security.CertificateAuthority;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("multi-process")
class NodeServerTest {
    private static final Duration ONE_DAY = Duration.ofDays(1);
    private static final ByteString KEY = ByteString.copyFromUtf8("secret-key");
    private static final ByteString VALUE = ByteString.copyFromUtf8("secret-value");
    private static final String GROUP_ID = "secret-group";

    @TempDir
    private Path directory;

    private final IoThreads clientThreads = new IoThreads(1);
    private final List<NodeServer> servers = new ArrayList<>();
    private final List<ManagedChannel> channels = new ArrayList<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private CertificateAuthority authority;

    @BeforeEach
    void createAuthority() throws IOException {
        authority = CertificateAuthority.createAuthority(directory.resolve("certificates"), ONE_DAY);
    }

    @AfterEach
    void stopServers() throws IOException {
        channels.forEach(ManagedChannel::shutdownNow);
        for (NodeServer server : servers) {
            server.close();
        }
        clientThreads.close();
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void replicatesACommitBetweenThreeSitesOverTls() throws Exception {
        List<NodeConfig> configs = List.of(createConfig("a"), createConfig("b"), createConfig("c"));
        startCluster(configs);

        commitRow(configs.get(0));
        servers.getFirst().close();

        assertThat(readRow(configs.get(2))).isEqualTo(VALUE);
    }

    @Test
    void keepsACommitAcrossARestart() throws Exception {
        NodeConfig config = createStoppedNode();

        startServer(config);

        assertThat(readRow(config)).isEqualTo(VALUE);
        assertThat(getStatus(config).getCpuTimeNanos()).isPositive();
        assertThatThrownBy(() ->
                        AdminGrpc.newBlockingV2Stub(openChannel(config)).initialize(ShardMap.getDefaultInstance()))
                .hasMessageContaining("FAILED_PRECONDITION");
    }

    @Test
    void namesTheCauseOfAStartErrorAndReleasesItsResources() throws Exception {
        NodeConfig running = createConfig("a");
        startServer(running);
        NodeConfig other = createConfig("b");
        String usedAddress = running.network().address();

        assertStartError(running, "is in use");
        assertStartError(other.toBuilder().setListenAddress(usedAddress).build(), "Cannot listen on " + usedAddress);
        assertStartError(other.toBuilder().setMetricsAddress(usedAddress).build(), "metrics address " + usedAddress);
        startServer(other);
    }

    @Test
    void refusesTheDirectoryOfAnotherNodeOrCluster() throws Exception {
        NodeConfig owner = createStoppedNode();
        Path dataDirectory = owner.storage().dataDirectory();

        assertStartError(
                NodeConfig.newBuilder("b1", owner.network().address(), dataDirectory)
                        .build(),
                "belongs to node a1");
        assertStartError(
                NodeConfig.newBuilder("a1", TestPorts.reserveAddress(), dataDirectory)
                        .build(),
                "belongs to cluster test");
    }

    @Test
    void refusesToTrustLocalClocksOutsideLoopback() {
        assertStartError(
                NodeConfig.newBuilder("a1", "a1.invalid:7400", directory.resolve("a1"))
                        .setListenAddress(TestPorts.reserveAddress())
                        .setUsesDirectIo(false)
                        .setTrustsLocalClocks(true)
                        .build(),
                "trust_local_clocks is refused");
    }

    @Test
    void setsDamagedDataAsideAndStartsEmpty() throws Exception {
        NodeConfig config = createStoppedNode();
        try (Stream<Path> files = Files.walk(config.storage().dataDirectory())) {
            for (Path manifest :
                    files.filter(file -> file.toString().contains("MANIFEST")).toList()) {
                Files.writeString(manifest, "x".repeat((int) Files.size(manifest)));
            }
        }

        startServer(config);

        assertThat(getStatus(config).getState()).isEqualTo(NodeState.EMPTY);
        assertThat(config.storage().dataDirectory().resolve("set-aside/REASON")).isNotEmptyFile();
    }

    @Test
    void continuesAsAnEmptyNodeAfterDataLoss() throws Exception {
        NodeConfig config = createConfig("a");
        startCluster(List.of(config));
        commitRow(config);

        servers.getFirst().findInstance().orElseThrow().reportDataLoss("A peer has seen a later incarnation");

        Path reasonFile = config.storage().dataDirectory().resolve("set-aside/REASON");
        waitUntil("the data is set aside", () -> Files.exists(reasonFile));
        assertThat(reasonFile).hasContent("A peer has seen a later incarnation");
        assertThat(getStatus(config).getState()).isEqualTo(NodeState.EMPTY);
    }

    @Test
    void deletesTheDataOfAReplacedNode() throws Exception {
        NodeConfig config = createConfig("a");
        NodeConfig successor = createConfig("d");
        // A cluster with one site cannot move shards.
        startCluster(List.of(config, createConfig("b"), createConfig("c")));
        commitRow(config);
        startServer(successor);
        MembershipChange.Builder change = MembershipChange.newBuilder();
        change.getReplaceBuilder()
                .setNodeName("a1")
                .setNewNodeName("d1")
                .setNewAddress(successor.network().address());
        NodeInstance memberInstance = servers.getFirst().findInstance().orElseThrow();

        var admin = AdminGrpc.newBlockingV2Stub(openChannel(config));
        waitUntil("the change is accepted, which needs both other nodes", () -> {
            try {
                admin.changeMembership(change.build());
                return true;
            } catch (StatusException _) {
                return false;
            }
        });
        waitUntil(
                "the node has restarted",
                () -> servers.getFirst()
                        .findInstance()
                        .filter(instance -> !instance.equals(memberInstance))
                        .isPresent());

        assertThat(config.storage().dataDirectory().resolve("set-aside")).doesNotExist();
        assertThat(getStatus(config).getState()).isEqualTo(NodeState.EMPTY);
        assertThat(readRow(successor)).isEqualTo(VALUE);
    }

    @Test
    void servesChecksAndEveryMetricOfTheAlertRulesWithoutRowData() throws Exception {
        NodeConfig config = createConfig("a").toBuilder()
                .setMetricsAddress(TestPorts.reserveAddress())
                .setProcedureJars(List.of(MisbehavingProcedure.writeJar(directory)))
                .build();
        List<NodeConfig> configs = List.of(config, createConfig("b"), createConfig("c"));
        startServer(config);
        assertThat(fetchPage(config, "/live").statusCode()).isEqualTo(200);
        assertThat(fetchPage(config, "/ready").statusCode()).isEqualTo(503);
        servers.getFirst().close();

        startCluster(configs);
        commitRow(config);
        waitUntil("the node is ready", () -> fetchPage(config, "/ready").statusCode() == 200);

        String metrics = fetchPage(config, "/metrics").body();
        List<String> alertMetrics = Pattern.compile("kopra_[a-z_]+")
                .matcher(Files.readString(Path.of("../deploy/alerts.yml")))
                .results()
                .map(MatchResult::group)
                .toList();
        assertThat(alertMetrics)
                .isNotEmpty()
                .allSatisfy(name -> assertThat(metrics).containsPattern("\n" + name + "[ {]"));
        assertThat(metrics)
                .contains("kopra_loop_iterations_total", "jvm_memory_used_bytes")
                .doesNotContain("secret");
    }

    /** The scan starts in the node's first tick, which is a tenth of a lease duration away. */
    @Test
    void refusesErasureBeforeTheScanForLeftoversHasEnded() throws Exception {
        NodeConfig config = createConfig("a", Duration.ofHours(1));
        startCluster(List.of(config));
        waitUntil("the node runs", () -> getStatus(config).getState() == NodeState.RUNNING);

        assertThatThrownBy(() -> AdminGrpc.newBlockingV2Stub(openChannel(config))
                        .withDeadlineAfter(Fixtures.TIMEOUT)
                        .eraseDeletedData(EraseDeletedDataRequest.getDefaultInstance()))
                .hasMessageContaining("UNAVAILABLE: The node is still removing");
    }

    private NodeConfig createConfig(String site) throws IOException {
        return createConfig(site, Duration.ofMillis(500));
    }

    private NodeConfig createConfig(String site, Duration leaseDuration) throws IOException {
        String name = site + "1";
        Timing defaults = Timing.DEFAULT;
        return NodeConfig.newBuilder(name, TestPorts.reserveAddress(), directory.resolve(name))
                .setTls(authority.issueNodeCertificate(name, List.of("127.0.0.1"), ONE_DAY))
                .setStorageMemoryBytes(16 << 20)
                .setDiskReserveBytes(0)
                .setUsesDirectIo(false)
                .setTiming(new Timing(
                        leaseDuration,
                        defaults.maxClockDrift(),
                        defaults.procedureTimeout(),
                        defaults.promotionDelay(),
                        defaults.replacementDelay(),
                        defaults.deduplicationWindow(),
                        defaults.scrubInterval()))
                .build();
    }

    /** Returns the configuration of a cluster of one node that has committed the row and stopped. */
    private NodeConfig createStoppedNode() throws Exception {
        NodeConfig config = createConfig("a");
        startCluster(List.of(config));
        commitRow(config);
        servers.getLast().close();
        return config;
    }

    private void startServer(NodeConfig config) throws IOException {
        servers.add(NodeServer.start(config, fatalErrors::add));
    }

    private void startCluster(List<NodeConfig> configs) throws Exception {
        List<Site> sites = new ArrayList<>();
        List<Member> members = new ArrayList<>();
        for (NodeConfig config : configs) {
            startServer(config);
            members.add(Member.newBuilder()
                    .setNodeName(config.nodeName())
                    .setSite(sites.size())
                    .setAddress(config.network().address())
                    .build());
            sites.add(
                    Site.newBuilder().setName(config.nodeName().substring(0, 1)).build());
        }
        ShardMap shardMap = ShardMaps.createShardMap("test", sites, members, 8);
        for (NodeConfig config : configs) {
            AdminGrpc.newBlockingV2Stub(openChannel(config)).initialize(shardMap);
        }
    }

    private void assertStartError(NodeConfig config, String expectedMessage) {
        assertThatThrownBy(() -> startServer(config))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("\n");
    }

    private void commitRow(NodeConfig config) throws Exception {
        ByteString transactionId = ByteString.copyFrom(Longs.toByteArray(System.currentTimeMillis() << 16))
                .concat(ByteString.copyFrom(new byte[8]));
        Mutation put = Mutation.newBuilder()
                .setPut(Row.newBuilder().setKey(KEY).setValue(VALUE))
                .build();
        executeRequest(
                config,
                Request.newBuilder()
                        .setCommit(CommitRequest.newBuilder()
                                .setTransactionId(transactionId)
                                .setIsResend(true)
                                .setWrites(Writes.newBuilder().addMutations(put))));
    }

    private ByteString readRow(NodeConfig config) throws Exception {
        ReadRequest.Builder read =
                ReadRequest.newBuilder().addQueries(Query.newBuilder().setGet(KEY));
        return executeRequest(config, Request.newBuilder().setRead(read))
                .getResults(0)
                .getValue();
    }

    /** Retries the errors that the API tells a client to retry. */
    private Response executeRequest(NodeConfig config, Request.Builder request) throws Exception {
        var stub = KopraGrpc.newBlockingV2Stub(openChannel(config));
        List<ErrorCode> retriedCodes =
                List.of(ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE, ErrorCode.NO_MAJORITY, ErrorCode.OUTCOME_UNKNOWN);
        AtomicReference<Response> response = new AtomicReference<>();
        waitUntil("the request is answered", () -> {
            response.set(stub.execute(request.setGroupId(GROUP_ID).build()));
            return !retriedCodes.contains(response.get().getError().getCode());
        });
        assertThat(response.get().hasError()).as("%s", response.get()).isFalse();
        return response.get();
    }

    private NodeStatus getStatus(NodeConfig config) throws Exception {
        return AdminGrpc.newBlockingV2Stub(openChannel(config))
                .withWaitForReady()
                .withDeadlineAfter(Fixtures.TIMEOUT)
                .getStatus(GetStatusRequest.getDefaultInstance());
    }

    private ManagedChannel openChannel(NodeConfig config) {
        String address = config.network().address();
        channels.add(Channels.createChannelBuilder(
                        address, address, config.network().tls().createClientContext(), clientThreads.getGroup())
                .build());
        return channels.getLast();
    }

    private static HttpResponse<String> fetchPage(NodeConfig config, String path) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            URI uri = URI.create("http://" + config.network().metricsAddress() + path);
            return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
        }
    }
}
