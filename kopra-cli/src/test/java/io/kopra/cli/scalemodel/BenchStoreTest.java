package io.kopra.cli.scalemodel;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.bench.WorkloadKind;
import io.kopra.bench.store.ModelNode;
import io.kopra.bench.store.ScaleModel;
import io.kopra.bench.store.StoreBench;
import io.kopra.cli.Cli;
import io.kopra.client.KopraClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class BenchStoreTest {
    private static final ScaleModel MODEL = new ScaleModel(WorkloadKind.MAIL, 4_096, 10, 20);
    private static final Cli CLI = Cli.createWithArguments(
            "--scale=" + MODEL.scaleFactor(),
            "--median-messages=" + MODEL.medianMessageCount(),
            "--real-commit-rate=" + MODEL.realCommitsPerSecond(),
            "--min-aging-windows=1",
            "--max-aging-windows=1");
    private static final int BODY_TABLE = 6;

    @TempDir
    Path directory;

    @Test
    @Tag("multi-process")
    @Timeout(300)
    void measuresBothPhasesAndThenDetectsAWrongBodyInTheReusedDirectory() throws IOException {
        int port = findFreePort();
        JsonObject result = CLI.runJson("bench-store", "--directory", directory, "--port", port, "--erasure-windows=1").requireSuccess();

        assertThat(getNumber(result, "verification", "verified_group_count")).isEqualTo(2 * MODEL.getGroupCount());
        assertThat(getNumber(result, "with_erasure", "checkpoint_reads_per_commit")).isPositive();
        for (String phase : List.of("without_erasure", "with_erasure")) {
            assertThat(getNumber(result, phase, "page_bytes_per_commit")).isPositive();
            assertThat(getNumber(result, phase, "index_bytes_per_commit")).isPositive();
            assertThat(getNumber(result, phase, "cold_reads", "list", "step_count")).isBetween(1.0, getNumber(result, phase, "cold_reads", "list", "read_count"));
            assertThat(getNumber(result, phase, "file_bytes_per_row_byte")).isBetween(0.5, 2.0);
        }

        writeInvalidBody(port);
        JsonObject failure = CLI.runJson("bench-store", "--directory", directory, "--erasure-windows=0").requireError(1, "NOT_VERIFIED");
        assertThat(failure.get("verification").toString()).contains("mailbox-7: a message differs from what was delivered");
        assertThat(CLI.runText("bench-store", "mail-bodies", "--directory", directory).errorText()).contains("but the options describe");
    }

    @Test
    void refusesADirectoryWithOtherFiles() throws IOException {
        Files.writeString(directory.resolve("notes.txt"), "unrelated");

        assertThat(CLI.runText("bench-store", "--directory", directory).errorText()).contains("is not empty");
        assertThat(directory.toFile().list()).containsExactly("notes.txt");
    }

    private void writeInvalidBody(int port) throws IOException {
        try (ModelNodeProcess node = new ModelNodeProcess(directory, MODEL, port)) {
            node.restartNode(ModelNode.Mode.WITHOUT_ERASURE, MODEL.scaleFactor());
            try (KopraClient client = new KopraClient(StoreBench.createClientConfig(node))) {
                client.runTransaction("mailbox-7", Duration.ofSeconds(60), transaction -> transaction.putValue(Key.fromElements(BODY_TABLE, 1_000_000), ByteString.copyFromUtf8("invalid body"))).requireCommitted();
            }
        }
    }

    private static int findFreePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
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
