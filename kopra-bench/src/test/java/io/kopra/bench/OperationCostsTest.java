package io.kopra.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Scan;
import io.kopra.bench.costs.OperationCosts;
import io.kopra.client.ClientConfig;
import io.kopra.client.ReadMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class OperationCostsTest {
    @Test
    void timesEachOperationThroughEachInterface(@TempDir Path directory) throws IOException {
        try (SingleNodeCluster cluster = new SingleNodeCluster(directory)) {
            List<OperationCosts.Cost> costs = new ArrayList<>();
            new OperationCosts(ClientConfig.loadFile(cluster.configFile), "costs-", 2_000, 1, costs::add)
                    .measureCosts(false);
            assertThat(costs)
                    .filteredOn(cost -> cost.operation().equals("commit 16 MiB"))
                    .hasSize(6);
            assertThat(cluster.client
                            .scanPage(
                                    "costs-large",
                                    Scan.getDefaultInstance(),
                                    ReadMode.CURRENT,
                                    SingleNodeCluster.TIMEOUT)
                            .getResults(0)
                            .getRowsList())
                    .isEmpty();
        }
    }
}
