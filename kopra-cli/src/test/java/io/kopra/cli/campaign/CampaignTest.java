package io.kopra.cli.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.kopra.cli.Main;
import io.kopra.cli.cluster.LocalCluster;
import io.kopra.cli.cluster.LocalNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("multi-process")
class CampaignTest {
    @Test
    void findsNoViolationAndLeavesNoProcess(@TempDir Path parent) throws IOException {
        Path directory = parent.resolve("campaign");
        JsonObject report =
                runCommand("verify", "faults", "--sites=3", "--duration=12", "--rate=100", "--directory=" + directory);
        assertThat(report.get("violation_count").getAsLong()).isZero();
        assertThat(report.get("fault_count").getAsLong()).isPositive();
        assertThat(report.get("operation_count").getAsLong()).isGreaterThan(1_200);
        assertThat(runCommand(
                        "verify", "history", directory.resolve("history.jsonl").toString()))
                .isEqualTo(report);
        LocalCluster cluster = new LocalCluster(directory);
        for (LocalNode node : cluster.getNodes()) {
            assertThat(cluster.findPid(node.name())).isEmpty();
        }
    }

    private static JsonObject runCommand(String... arguments) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        PrintStream stream = new PrintStream(output, true, StandardCharsets.UTF_8);
        int exitStatus = Main.runCommandLine(
                Stream.concat(Stream.of(arguments), Stream.of("--json")).toList(),
                stream,
                new PrintStream(OutputStream.nullOutputStream(), true, StandardCharsets.UTF_8));
        assertThat(exitStatus).as(output.toString(StandardCharsets.UTF_8)).isZero();
        return JsonParser.parseString(output.toString(StandardCharsets.UTF_8)).getAsJsonObject();
    }
}
