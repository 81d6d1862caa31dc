package io.kopra.cli.scalemodel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.bench.WorkloadKind;
import io.kopra.bench.store.ModelNode;
import io.kopra.bench.store.ScaleModel;
import io.kopra.bench.store.StoreBench;
import io.kopra.cli.command.BenchStoreCommand;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.ExitStatus;
import io.kopra.cli.framework.Terminal;
import io.kopra.client.KopraClient;
import io.kopra.junit.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class BenchStoreTest {
    private static final ScaleModel MODEL = new ScaleModel(WorkloadKind.MAIL, 4_096, 4_096, 10, 20);
    private static final List<String> MODEL_ARGUMENTS = List.of(
            "--checkpoint-scale=" + MODEL.checkpointScaleFactor(),
            "--scale=" + MODEL.scaleFactor(),
            "--median-messages=" + MODEL.medianMessageCount(),
            "--real-commit-rate=" + MODEL.realCommitsPerSecond(),
            "--warmup-windows=1",
            "--min-aging-windows=1",
            "--max-aging-windows=1");
    private static final int BODY_TABLE = 6;

    @TempDir
    Path directory;

    @Test
    @Tag("multi-process")
    @Timeout(300)
    void measuresBothPhasesAndThenDetectsAWrongBodyInTheReusedDirectory() throws Exception {
        int port = TestPorts.reservePort();
        CommandResult success = runCommand("--port=" + port, "--erasure-windows=1");
        assertThat(success.exitStatus()).as(success.text()).isEqualTo(ExitStatus.SUCCESS);
        JsonObject result = success.json();

        assertThat(getNumber(result, "verification", "verified_group_count")).isEqualTo(2 * MODEL.getGroupCount());
        assertThat(getNumber(result, "with_erasure", "checkpoint_reads_per_commit"))
                .isPositive();
        for (String phase : List.of("without_erasure", "with_erasure")) {
            assertThat(getNumber(result, phase, "page_bytes_per_commit")).isPositive();
            assertThat(getNumber(result, phase, "index_bytes_per_commit")).isPositive();
            assertThat(getNumber(result, phase, "cold_reads", "list", "step_count"))
                    .isBetween(1.0, getNumber(result, phase, "cold_reads", "list", "read_count"));
            assertThat(getNumber(result, phase, "file_bytes_per_row_byte")).isBetween(0.5, 2.0);
        }

        writeInvalidBody(port);
        CommandResult failure = runCommand("--erasure-windows=0");
        assertThat(failure.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(failure.text()).contains("mailbox-7: a message differs from what was delivered");
        assertThatThrownBy(() -> runCommand("mail-bodies")).hasMessageContaining("but the options describe");
    }

    @Test
    void refusesADirectoryWithOtherFiles() throws IOException {
        Files.writeString(directory.resolve("notes.txt"), "unrelated");

        assertThatThrownBy(() -> runCommand("--port=" + TestPorts.reservePort()))
                .hasMessageContaining("is not empty");
        assertThat(directory.toFile().list()).containsExactly("notes.txt");
    }

    private CommandResult runCommand(String... arguments) throws Exception {
        List<String> allArguments = new ArrayList<>(MODEL_ARGUMENTS);
        allArguments.add("--directory=" + directory);
        allArguments.addAll(List.of(arguments));
        return CommandLine.populateCommand(new BenchStoreCommand(), allArguments.toArray(String[]::new))
                .runCommand(new Terminal(System.out, System.err, true));
    }

    private void writeInvalidBody(int port) throws IOException {
        try (ModelNodeProcess node = new ModelNodeProcess(directory, MODEL, port)) {
            node.restartNode(ModelNode.Mode.WITHOUT_ERASURE);
            try (KopraClient client = new KopraClient(StoreBench.createClientConfig(node))) {
                client.runTransaction(
                                "mailbox-7",
                                Duration.ofSeconds(60),
                                transaction -> transaction.putValue(
                                        Key.fromElements(BODY_TABLE, 1_000_000),
                                        ByteString.copyFromUtf8("invalid body")))
                        .requireCommitted();
            }
        }
    }

    private static double getNumber(JsonObject object, String... fieldNames) {
        JsonElement element = object;
        for (String fieldName : fieldNames) {
            element = element.getAsJsonObject().get(fieldName);
        }
        return element.getAsDouble();
    }
}
