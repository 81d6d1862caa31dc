package io.kopra.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import io.kopra.api.Mutations;
import io.kopra.api.proto.Writes;
import io.kopra.cli.Cli;
import io.kopra.client.AsyncKopraClient;
import io.kopra.client.CommitOutcome;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Faults of real processes. The tests share one cluster, which each leaves fully replicated. */
@Timeout(180)
@Tag("multi-process")
class FiveSiteTest {
    @TempDir
    static Path directory;

    private static OwnedCluster owner;
    private static Cli client;
    private static Cli shortTimeoutClient;
    private static Cli operator;

    @BeforeAll
    static void startCluster() throws Exception {
        owner = OwnedCluster.startCluster(directory, TestClusters.createOptions(5));
        client = Cli.createWithArguments("--config", owner.getCluster().getClientConfigFile(), "--timeout", 60);
        shortTimeoutClient =
                Cli.createWithArguments("--config", owner.getCluster().getClientConfigFile(), "--timeout", 3);
        operator = Cli.createWithArguments("--directory", directory);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        owner.close();
    }

    @AfterEach
    void repairCluster() throws InterruptedException {
        operator.runJson("cluster", "start").requireSuccess();
        client.waitUntilFullyReplicated();
    }

    /** A group's home is the site that created it, so every case loses two homes and some of their full replicas. */
    @ParameterizedTest
    @CsvSource({"a,b,c", "c,e,a"})
    void commitsAndReadsWithTwoSitesKilled(String firstSite, String secondSite, String liveSite) throws Exception {
        List<String> sites = owner.getCluster().getSiteNames();
        sites.forEach(site -> putValue(firstSite + "-two-" + site, "before", site));

        operator.runJson("cluster", "kill", firstSite, secondSite + "1").requireSuccess();

        for (String site : sites) {
            String groupId = firstSite + "-two-" + site;
            assertThat(getValue(groupId, site)).isEqualTo("before");
            putValue(groupId, "after", site);
            assertThat(getValue(groupId, liveSite)).isEqualTo("after");
        }
        JsonObject status = client.runJson("status").requireSuccess();
        assertThat(status.get("live_node_count").getAsInt()).isEqualTo(3);
        assertThat(status.get("fault_tolerance").getAsInt()).isZero();
        assertThat(status.get("is_fully_replicated").getAsBoolean()).isFalse();
    }

    @Test
    void refusesWritesWithThreeSitesKilled() throws Exception {
        putValue("three", "before", "a");
        operator.runJson("cluster", "kill", "c", "d", "e").requireSuccess();
        // Until a and b notice, a write may be proposed and end as unknown. Without a majority, they suspect all peers.
        client.waitUntil(status -> countSuspectedPeers(status) == 2 * 4, "status");

        JsonObject result =
                shortTimeoutClient.runJson("put", "three", "key", "refused").requireError(1, "NO_MAJORITY");

        assertThat(result.get("outcome").getAsString()).isEqualTo("refused");
        shortTimeoutClient.runJson("get", "three", "key").requireError(1, "NO_MAJORITY");
        assertThat(client.runJson("get", "three", "key", "--snapshot")
                        .requireSuccess()
                        .get("value")
                        .getAsString())
                .isEqualTo("before");
        operator.runJson("cluster", "restart", "c", "d", "e").requireSuccess();
        assertThat(getValue("three", "c")).isEqualTo("before");
    }

    @Test
    void keepsAcknowledgedCommitsWhenAllSitesAreKilledUnderLoad() throws Exception {
        LocalCluster cluster = owner.getCluster();
        Map<Integer, CompletableFuture<CommitOutcome>> outcomes = new LinkedHashMap<>();
        CountDownLatch firstCommits = new CountDownLatch(200);
        try (AsyncKopraClient writer = new AsyncKopraClient(cluster.loadClientConfig("b"))) {
            for (int index = 0; firstCommits.getCount() > 0; index++) {
                ByteString bytes = ByteString.copyFromUtf8(String.valueOf(index));
                Writes writes = Writes.newBuilder()
                        .addMutations(Mutations.createPut(bytes, bytes))
                        .build();
                outcomes.put(
                        index,
                        writer.commitWrites("all-" + index % 10, writes, Duration.ofSeconds(60))
                                .whenComplete((_, _) -> firstCommits.countDown()));
                Thread.sleep(5);
            }
            cluster.killNodes(cluster.getSiteNames());
        }
        cluster.restartNodes(cluster.getSiteNames());

        List<String> storedKeys = new ArrayList<>();
        for (int group = 0; group < 10; group++) {
            client.runJson("scan", "all-" + group, "--site", "d")
                    .requireSuccess()
                    .getAsJsonArray("rows")
                    .forEach(row ->
                            storedKeys.add(row.getAsJsonObject().get("key").getAsString()));
        }
        assertThat(selectKeys(outcomes, CommitOutcome.Committed.class))
                .hasSizeGreaterThanOrEqualTo(200)
                .isSubsetOf(storedKeys);
        assertThat(selectKeys(outcomes, CommitOutcome.Refused.class)).noneMatch(storedKeys::contains);
    }

    @Test
    void minorityServesNoStaleReadAndWatchHasNoGap() throws Exception {
        putValue("cut", "1", "a");
        CompletableFuture<Cli.Output> watch = CompletableFuture.supplyAsync(
                () -> client.runJson("watch", "cut", "--after-position", 0, "--count", 3, "--site", "b"),
                Thread.ofPlatform().daemon()::start);

        operator.runJson("cluster", "partition", "a,b", "c,d,e").requireSuccess();
        putValue("cut", "2", "d");

        assertThat(shortTimeoutClient
                        .runJson("get", "cut", "key", "--site", "a")
                        .exitStatus())
                .isEqualTo(1);
        operator.runJson("cluster", "heal").requireSuccess();
        assertThat(getValue("cut", "a")).isEqualTo("2");
        putValue("cut", "3", "a");
        assertThat(watch.get().requireSuccess().getAsJsonArray("changes"))
                .extracting(change -> change.getAsJsonObject()
                        .getAsJsonArray("mutations")
                        .get(0)
                        .getAsJsonObject()
                        .get("value")
                        .getAsString())
                .containsExactly("1", "2", "3");
    }

    @Test
    void commitsAroundAOneWayPartition() {
        putValue("one-way", "before", "a");

        operator.runJson("cluster", "partition", "a", "b,c,d,e", "--one-way").requireSuccess();

        putValue("one-way", "after", "c");
        assertThat(getValue("one-way", "b")).isEqualTo("after");
    }

    @Test
    void resumedLeaderServesNoStaleRead() {
        putValue("pause", "before", "a");
        operator.runJson("cluster", "pause", "a").requireSuccess();
        putValue("pause", "after", "b");

        operator.runJson("cluster", "resume", "a").requireSuccess();

        assertThat(getValue("pause", "a")).isEqualTo("after");
    }

    @Test
    void movesAGroupToAnotherHome() throws InterruptedException {
        putValue("placed", "value", "a");

        client.runJson("group", "set-placement", "placed", "--home", "e", "--full-sites", "c,d,e")
                .requireSuccess();

        JsonObject group = client.waitUntil(
                description -> description.get("leader_site").toString().equals("\"e\""),
                "group",
                "describe",
                "placed");
        assertThat(group.get("home_site").getAsString()).isEqualTo("e");
        assertThat(group.getAsJsonArray("replicas")).hasSize(5);
        assertThat(getValue("placed", "e")).isEqualTo("value");
    }

    private static void putValue(String groupId, String value, String site) {
        client.runJson("put", groupId, "key", value, "--site", site).requireSuccess();
    }

    private static String getValue(String groupId, String site) {
        return client.runJson("get", groupId, "key", "--site", site)
                .requireSuccess()
                .get("value")
                .getAsString();
    }

    private static long countSuspectedPeers(JsonObject status) {
        return status.getAsJsonArray("nodes").asList().stream()
                .flatMap(node -> node.getAsJsonObject().getAsJsonArray("peers").asList().stream())
                .filter(peer -> peer.getAsJsonObject().get("is_suspected").getAsBoolean())
                .count();
    }

    private static List<String> selectKeys(
            Map<Integer, CompletableFuture<CommitOutcome>> outcomes, Class<? extends CommitOutcome> type) {
        return outcomes.keySet().stream()
                .filter(index -> type.isInstance(outcomes.get(index).join()))
                .map(String::valueOf)
                .toList();
    }
}
