package io.kopra.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.RequestError;
import io.kopra.cli.framework.CommandError;
import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Input that is refused before any process starts. */
class BadInputTest {
    private final Cli cli = Cli.createWithArguments();

    @TempDir
    Path directory;

    @Test
    void usageErrorsAreOneJsonObjectWithStatus2() {
        cli.runJson().requireError(2, "USAGE", "demo");
        cli.runJson("putt").requireError(2, "USAGE", "putt");
        cli.runJson("cluster").requireError(2, "USAGE", "start");
        cli.runJson("get", "group").requireError(2, "USAGE", "KEY");
        cli.runJson("get", "group", "key", "--timeout", "-1").requireError(2, "USAGE", "--timeout");
        cli.runJson("get", "group", "key\uFFFD").requireError(2, "USAGE", "UTF-8");
        cli.runJson("put", "group", "0", "00", "--hex").requireError(2, "USAGE", "--hex");
        cli.runJson("bench", "mail", "--rate", 0, "--config", "client.yaml").requireError(2, "USAGE", "--rate");
        assertThat(cli.runJson("put", "--help").requireSuccess().get("help").getAsString())
                .contains("--base-position");
    }

    @Test
    void helpCommandPrintsTheHelp() {
        assertThat(cli.runJson("help").requireSuccess())
                .isEqualTo(cli.runJson("--help").requireSuccess());
        assertThat(cli.runText("help", "backup", "create").text()).contains("--full");
    }

    @Test
    void refusalOfAProcedureShowsItsCode() {
        RequestError error = RequestError.newBuilder()
                .setCode(ErrorCode.CONDITION_FAILED)
                .setRefusalCode("OVER_QUOTA")
                .setMessage("Full")
                .build();

        assertThat(CommandError.fromRequestError(error)).hasToString("CONDITION_FAILED (OVER_QUOTA): Full");
    }

    @Test
    void withoutJsonAnErrorLeavesStandardOutputEmpty() {
        Cli.Output output = cli.runText("status", "--config", directory.resolve("absent.yaml"));

        assertThat(output.exitStatus()).isEqualTo(1);
        assertThat(output.text()).isEmpty();
        assertThat(output.errorText()).contains("absent.yaml").doesNotContain("Exception");
    }

    @Test
    void brokenConfigurationNamesItsLine() throws IOException {
        Path file = directory.resolve("node.yaml");
        Files.writeString(file, "node_name: a1\nadress: 127.0.0.1:1\n");

        cli.runJson("start", "--config", file).requireError(1, "INVALID_CONFIG", "line 2", "adress");
        cli.runJson("status", "--config", file).requireError(1, "INVALID_CONFIG", "line 1", "node_name");
    }

    @Test
    void plaintextNeedsTheInsecureOption() throws IOException {
        Path file = directory.resolve("node.yaml");
        Files.writeString(file, "node_name: a1\naddress: 127.0.0.1:1\ndata_directory: data\ninsecure: true\n");

        cli.runJson("start", "--config", file).requireError(2, "USAGE", "--insecure");
    }

    @Test
    void invalidClusterOptionsCreateNothing() {
        Cli cluster = Cli.createWithArguments("--directory", directory.resolve("cluster"));

        cluster.runJson("cluster", "start", "--sites", 4).requireError(2, "USAGE", "--sites", "4");
        cluster.runJson("cluster", "start", "--nodes-per-site", 0).requireError(2, "USAGE", "--nodes-per-site");
        cluster.runJson("cluster", "start", "--witness-only", "a,b,c").requireError(2, "USAGE", "minority");
        cluster.runJson("cluster", "start", "--round-trips", "a-z=1").requireError(2, "USAGE", "a-z");
        cluster.runJson("cluster", "start", "--base-port", 65_530).requireError(2, "USAGE", "--base-port");
        cluster.runJson("cluster", "kill", "a").requireError(1, "NO_CLUSTER");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void clusterRefusesAPortInUse() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            cli.runJson("cluster", "start", "--directory", directory, "--base-port", socket.getLocalPort())
                    .requireError(1, "PORT_IN_USE", String.valueOf(socket.getLocalPort()));
        }
    }

    @Test
    void clusterDoesNotOverwriteOtherFiles() throws IOException {
        Path file = Files.writeString(directory.resolve("client.yaml"), "original");

        cli.runJson("cluster", "start", "--directory", directory).requireError(1, "DIRECTORY_NOT_EMPTY", "client.yaml");
        assertThat(file).hasContent("original");
    }

    @Test
    void hostsFileErrorsNameTheirLine() throws IOException {
        Path file = directory.resolve("hosts.yaml");
        Cli render = Cli.createWithArguments("--hosts", file, "--output", directory.resolve("output"));

        Files.writeString(file, "sites:\n  a:\n    a1: 127.0.0.1:1\n    a2: 127.0.0.1:1\n");
        render.runJson("deploy", "render").requireError(1, "INVALID_CONFIG", "line 4", "another node");
        Files.writeString(file, "sites:\n  a:\n    ../a1: 127.0.0.1:1\n");
        render.runJson("deploy", "render").requireError(1, "INVALID_CONFIG", "line 3", "name");
        assertThat(directory.resolve("output")).doesNotExist();
    }

    @Test
    void failsIfItsOutputCannotBeWritten() throws IOException {
        var errorOutput = new ByteArrayOutputStream();
        try (var fullDevice = new FileOutputStream("/dev/full")) {
            assertThat(Main.runCommandLine(
                            List.of("--version"),
                            fullDevice,
                            new PrintStream(errorOutput, true, StandardCharsets.UTF_8)))
                    .isEqualTo(1);
        }
        assertThat(errorOutput.toString(StandardCharsets.UTF_8)).contains("IO_ERROR", "standard output");
    }

    @Test
    void ignoresAClosedPipeInAnotherLanguage() throws Exception {
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "help");
        builder.environment().putAll(Map.of("LC_ALL", "C.UTF-8", "LANGUAGE", "de"));
        Process process = builder.start();
        process.getInputStream().close();

        assertThat(process.waitFor()).isZero();
    }
}
