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
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With three sites, a second exit would stop the cluster. */
class FatalProcedureTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String NAME = ProcedureJars.PROCEDURE_NAME;
    private static final Key COUNT_KEY = Key.fromText("count");

    /** Reflection evades the node's replacement of calls that exit. */
    private static final String BODY = """
            if (!argument.isEmpty()) {
                Runtime.class.getMethod("halt", int.class).invoke(Runtime.getRuntime(), 9);
            }
            transaction.addLong(Key.fromText("count"), 1);
            """;

    @Test
    void messageThatKillsItsNodeBecomesOneDeadLetter(@TempDir Path directory) throws Exception {
        ClusterOptions options = TestClusters.createOptions(3);
        options.procedureJars = List.of(ProcedureJars.compileJar(directory, BODY));
        try (OwnedCluster owner = OwnedCluster.startCluster(directory.resolve("cluster"), options);
                KopraClient client = new KopraClient(owner.getCluster().loadClientConfig("a"))) {
            client.runTransaction("sender", TIMEOUT, transaction -> {
                        transaction.enqueueCall("receiver", NAME, ByteString.copyFromUtf8("now"));
                        transaction.enqueueCall("receiver", NAME, ByteString.EMPTY);
                    })
                    .requireCommitted();

            for (int pollCount = 0; pollCount < 600 && readCount(client) == 0; pollCount++) {
                Thread.sleep(100);
            }

            assertThat(readCount(client)).isEqualTo(1);
            assertThat(client.listDeadLetters("receiver", ByteString.EMPTY, TIMEOUT)
                            .entries())
                    .singleElement()
                    .satisfies(entry -> assertThat(entry.deadLetter().getError().getMessage())
                            .contains("status=9"));
            for (String groupId : List.of("first", "second")) {
                assertThat(client.callProcedure(groupId, NAME, ByteString.copyFromUtf8("again"), TIMEOUT))
                        .isInstanceOf(CommitOutcome.Refused.class);
            }
            LocalCluster cluster = owner.getCluster();
            assertThat(cluster.findPid("a1")).isEmpty();
            assertThat(cluster.findPid("b1")).isPresent();
            assertThat(cluster.findPid("c1")).isPresent();
        }
    }

    private static long readCount(KopraClient client) {
        return Counters.decodeCounter(client.getValue("receiver", COUNT_KEY, ReadMode.CURRENT, TIMEOUT)
                .value());
    }
}
