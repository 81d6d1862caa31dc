package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.Key;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Writes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Three sites of one fake node each that share one group, and a client at site a. */
@Timeout(60)
abstract class FakeClusterFixture {
    static final String GROUP = "mailbox";
    static final Key KEY = Key.fromElements("count");
    static final Duration TIMEOUT = Duration.ofSeconds(20);
    static final List<String> SITES = List.of("a", "b", "c");

    final FakeGroup group = new FakeGroup();
    final List<FakeNode> nodes = new ArrayList<>();
    FakeNode home;
    ClientConfig config;
    KopraClient client;

    @BeforeEach
    void startCluster() throws IOException {
        Map<String, List<String>> seeds = new LinkedHashMap<>();
        for (String site : SITES) {
            FakeNode node = new FakeNode();
            nodes.add(node);
            seeds.put(site, List.of(node.getAddress()));
        }
        home = nodes.get(0);
        setHandlers(group::executeRequest);
        config = new ClientConfig("a", seeds, null, Map.of());
        client = new KopraClient(config);
    }

    @AfterEach
    void stopCluster() {
        client.close();
        nodes.forEach(FakeNode::close);
    }

    void setHandlers(Function<Request, Response> handler) {
        nodes.forEach(node -> node.handler = handler);
    }

    /** Gives every node a map of one shard, whose voters are {@code voters}. */
    void publishShardMap(long version, List<FakeNode> voters, int joiningSites) {
        ShardMap.Builder shardMap = ShardMap.newBuilder().setVersion(version);
        shardMap.addShardsBuilder().addAllMemberIds(List.of(1, 2, 3)).setJoiningSites(joiningSites);
        for (int site = 0; site < SITES.size(); site++) {
            shardMap.addSitesBuilder().setName(SITES.get(site));
            shardMap.addMembersBuilder()
                    .setMemberId(site + 1)
                    .setSite(site)
                    .setAddress(voters.get(site).getAddress());
        }
        nodes.forEach(node -> node.shardMap = shardMap.build());
    }

    CommitOutcome commitEmptyWrite(Duration timeout) {
        return client.commitWrites(GROUP, Writes.getDefaultInstance(), timeout);
    }

    /** Reads until a read is served by {@code node}. */
    void waitUntilRoutedTo(FakeNode node) {
        waitUntil(() -> {
            node.requests.clear();
            client.getValue(GROUP, KEY, ReadMode.CURRENT, TIMEOUT);
            return !node.requests.isEmpty();
        });
    }

    static Response createError(ErrorCode code) {
        return RetryState.createErrorResponse(code, "scripted");
    }

    static void waitUntil(BooleanSupplier condition) {
        Deadline deadline = Deadline.startTimeout(TIMEOUT);
        while (!condition.getAsBoolean()) {
            assertThat(deadline.isExpired(System.nanoTime())).as("timeout").isFalse();
            LockSupport.parkNanos(5_000_000);
        }
    }
}
