package io.kopra.cli.cluster;

import static io.kopra.cli.backup.GatedIncrement.COUNT_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.kopra.cli.Cli;
import io.kopra.cli.backup.GatedIncrement;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restarts each node with SIGTERM, as docs/operations.md describes an upgrade, while clients work at every site. */
@Timeout(300)
@Tag("multi-process")
class RollingRestartTest {
    /** The default of the command line. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    private static final int GROUPS_PER_SITE = 8;
    private static final String RECEIVER_GROUP = "receiver";

    private final AtomicBoolean isStopping = new AtomicBoolean();

    @Test
    void failsNoRequestAndLosesNoMessage(@TempDir Path directory) throws Exception {
        try (OwnedCluster owner = OwnedCluster.startCluster(directory, TestClusters.createOptions(3));
                Closer clients = Closer.create();
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            LocalCluster cluster = owner.getCluster();
            List<Future<Long>> commitCounts = new ArrayList<>();
            for (String site : cluster.getSiteNames()) {
                KopraClient client = new KopraClient(cluster.loadClientConfig(site));
                clients.register(client::close);
                for (int index = 0; index < GROUPS_PER_SITE; index++) {
                    String groupId = site + index;
                    commitCounts.add(executor.submit(() -> runTransactions(client, groupId)));
                }
            }
            try {
                for (LocalNode node : cluster.getNodes()) {
                    restartNode(cluster, node.name());
                }
            } finally {
                isStopping.set(true);
            }
            long expectedCount = 0;
            for (Future<Long> commitCount : commitCounts) {
                assertThat(commitCount.get()).isGreaterThan(cluster.getNodes().size());
                expectedCount += commitCount.get();
            }
            try (KopraClient client = new KopraClient(cluster.loadClientConfig("a"))) {
                while (readCounter(client, RECEIVER_GROUP) < expectedCount) {
                    Thread.sleep(100);
                }
                Cli.createWithArguments("--config", cluster.getClientConfigFile())
                        .waitUntil(status -> status.get("outbox_group_count").getAsLong() == 0, "status");
                assertThat(readCounter(client, RECEIVER_GROUP)).isEqualTo(expectedCount);
            }
        }
    }

    private static void restartNode(LocalCluster cluster, String nodeName) throws Exception {
        ProcessHandle process =
                cluster.findPid(nodeName).flatMap(ProcessHandle::of).orElseThrow();
        process.destroy();
        process.onExit().get();
        assertThat(Files.readAllLines(cluster.getLogFile(nodeName)).getLast()).contains("The node has stopped");
        cluster.restartNodes(List.of(nodeName));
        cluster.awaitReady();
    }

    /** Increments the group's counter and the receiver's until the test ends, and returns the number of commits. */
    private long runTransactions(KopraClient client, String groupId) throws InterruptedException {
        long commitCount = 0;
        while (!isStopping.get()) {
            client.runTransaction(groupId, REQUEST_TIMEOUT, transaction -> {
                        transaction.addLong(COUNT_KEY, 1);
                        transaction.enqueueCall(RECEIVER_GROUP, GatedIncrement.NAME, ByteString.EMPTY);
                    })
                    .requireCommitted();
            assertThat(readCounter(client, groupId)).isEqualTo(++commitCount);
            Thread.sleep(50);
        }
        return commitCount;
    }

    private static long readCounter(KopraClient client, String groupId) {
        return client.runReadOnlyTransaction(
                groupId, ReadMode.CURRENT, REQUEST_TIMEOUT, transaction -> transaction.getLong(COUNT_KEY));
    }
}
