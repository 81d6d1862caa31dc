package io.kopra.cli.cluster;

import io.kopra.server.launch.JvmOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The training run of {@link AotCache#COMMANDS}: one JVM runs the common commands against a temporary node. */
final class CommandTraining {
    private static final List<String> COMMAND_LINES = List.of(
            "put group key value",
            "get group key",
            "scan group --json",
            "watch group --after-position 0 --count 1",
            "delete group key --json",
            "dead-letter list group",
            "group describe group",
            "group list",
            "status",
            "status --json");

    private CommandTraining() {}

    /** Returns the output of the JVM that had {@code recordingOptions}. */
    static String runTraining(Path directory, List<String> recordingOptions) throws IOException, InterruptedException {
        ClusterOptions options = new ClusterOptions();
        options.siteCount = 1;
        options.nodeMemoryMib = 512;
        try (OwnedCluster owner = OwnedCluster.startCluster(directory.resolve("cluster"), options)) {
            return runCommands(owner.getCluster(), recordingOptions, COMMAND_LINES);
        }
    }

    /** Runs client commands in a new JVM, and returns its output. */
    static String runCommands(LocalCluster cluster, List<String> extraOptions, List<String> commandLines)
            throws IOException, InterruptedException {
        List<String> javaOptions = new ArrayList<>(JvmOptions.LIBRARY);
        javaOptions.addAll(JvmOptions.SHORT_RUN);
        javaOptions.addAll(extraOptions);
        List<String> command = ManagedProcess.createJavaCommand(
                javaOptions,
                "io.kopra.cli.TrainingMain",
                cluster.getClientConfigFile().toString());
        command.addAll(commandLines);
        Path logFile = cluster.getDirectory().resolve("commands.log");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try {
            if (process.waitFor() != 0) {
                throw new IOException("The training run failed. Its output:\n" + Files.readString(logFile));
            }
        } finally {
            process.destroyForcibly();
        }
        return Files.readString(logFile);
    }
}
