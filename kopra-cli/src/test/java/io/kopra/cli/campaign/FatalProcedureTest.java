package io.kopra.cli.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.cli.cluster.ClusterOptions;
import io.kopra.cli.cluster.LocalCluster;
import io.kopra.cli.cluster.OwnedCluster;
import io.kopra.cli.cluster.TestClusters;
import io.kopra.client.CommitOutcome;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With three sites, a second exit would stop the cluster. */
@Tag("multi-process")
class FatalProcedureTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String NAME = ProcedureJars.PROCEDURE_NAME;
    private static final Key COUNT_KEY = Key.fromText("count");
    private static final int MAX_SENT_COUNT = 200;

    /**
     * The argument names a file. A node that doubts a peer runs even a first delivery in a child process, where this does
     * nothing. Once it has reached a node, it writes the node's process id to the file, and ends every process that runs
     * it. Reflection evades the node's replacement of calls that exit.
     */
    private static final String BODY = """
            if (argument.isEmpty()) {
                transaction.addLong(Key.fromText("count"), 1);
                return;
            }
            java.nio.file.Path pidFile = java.nio.file.Path.of(argument.toStringUtf8());
            if (Thread.currentThread().getName().matches("kopra-(worker-.*|loop)")) {
                try {
                    java.nio.file.Files.writeString(pidFile, "" + ProcessHandle.current().pid());
                } catch (java.io.IOException e) {
                    throw new IllegalStateException(e);
                }
            }
            if (java.nio.file.Files.exists(pidFile)) {
                Runtime.class.getMethod("halt", int.class).invoke(Runtime.getRuntime(), 9);
            }
            """;

    @Test
    void messageThatKillsItsNodeBecomesOneDeadLetter(@TempDir Path directory) throws Exception {
        ClusterOptions options = TestClusters.createOptions(3);
        options.procedureJars = List.of(ProcedureJars.compileJar(directory, BODY));
        try (OwnedCluster owner = OwnedCluster.startCluster(directory.resolve("cluster"), options);
                KopraClient client = new KopraClient(owner.getCluster().loadClientConfig("a"))) {
            LocalCluster cluster = owner.getCluster();
            List<String> nodeNames = List.of("a1", "b1", "c1");
            List<Long> pids = new ArrayList<>();
            for (String nodeName : nodeNames) {
                pids.add(cluster.findPid(nodeName).orElseThrow());
            }
            Path pidFile = directory.resolve("killed.pid");
            ByteString fatalArgument = ByteString.copyFromUtf8(pidFile.toString());

            for (int sentCount = 1; sentCount <= MAX_SENT_COUNT && Files.notExists(pidFile); sentCount++) {
                client.runTransaction("sender", TIMEOUT, transaction -> {
                            transaction.enqueueCall("receiver", NAME, fatalArgument);
                            transaction.enqueueCall("receiver", NAME, ByteString.EMPTY);
                        })
                        .requireCommitted();
                for (int pollCount = 0; pollCount < 600 && readCount(client) < sentCount; pollCount++) {
                    Thread.sleep(100);
                }
                assertThat(readCount(client)).isEqualTo(sentCount);
            }

            long killedPid = Long.parseLong(Files.readString(pidFile));
            assertThat(pids).contains(killedPid);
            assertThat(client.listDeadLetters("receiver", ByteString.EMPTY, TIMEOUT)
                            .entries())
                    .singleElement()
                    .satisfies(entry -> assertThat(entry.deadLetter().getError().getMessage())
                            .contains("status=9"));
            for (String groupId : List.of("first", "second")) {
                assertThat(client.callProcedure(groupId, NAME, fatalArgument, TIMEOUT))
                        .isInstanceOf(CommitOutcome.Refused.class);
            }
            for (int index = 0; index < nodeNames.size(); index++) {
                assertThat(cluster.findPid(nodeNames.get(index)).isPresent())
                        .as("%s is alive", nodeNames.get(index))
                        .isEqualTo(pids.get(index) != killedPid);
            }
        }
    }

    private static long readCount(KopraClient client) {
        return Counters.decodeCounter(client.getValue("receiver", COUNT_KEY, ReadMode.CURRENT, TIMEOUT)
                .value());
    }
}
