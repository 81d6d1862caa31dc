package io.kopra.cli.cluster;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.kopra.cli.Main;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;

/** Runs the common commands against a temporary node, in a JVM that saves their loaded and linked classes (JEP 483). */
public final class AotTraining {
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

    private AotTraining() {}

    /** Replaces {@code cacheFile} atomically. */
    public static void createCache(Path cacheFile) throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory(Files.createDirectories(cacheFile.getParent()), "training-");
        ClusterOptions options = new ClusterOptions();
        options.siteCount = 1;
        options.nodeMemoryMib = 512;
        try (OwnedCluster owner = OwnedCluster.startCluster(directory.resolve("cluster"), options)) {
            Path outputFile = directory.resolve("cache");
            runTraining(owner.getCluster().getClientConfigFile(), outputFile, directory.resolve("log"));
            Files.move(outputFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static void runTraining(Path configFile, Path outputFile, Path logFile)
            throws IOException, InterruptedException {
        List<String> javaOptions = new ArrayList<>(NodeJvm.LIBRARY_OPTIONS);
        javaOptions.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:AOTCacheOutput=" + outputFile));
        Process process = new ProcessBuilder(
                        ManagedProcess.createJavaCommand(javaOptions, AotTraining.class, configFile.toString()))
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try {
            if (process.waitFor() != 0 || !Files.exists(outputFile)) {
                throw new IOException("The training run failed:\n" + Files.readString(logFile));
            }
        } finally {
            process.destroyForcibly();
        }
    }

    /** The training run. The argument is the client configuration file. */
    public static void main(String[] arguments) {
        for (String commandLine : COMMAND_LINES) {
            List<String> commandArguments = new ArrayList<>(List.of(commandLine.split(" ")));
            commandArguments.addAll(List.of("--config", arguments[0], "--timeout", "60"));
            int exitStatus =
                    Main.runCommandLine(commandArguments, new PrintStream(OutputStream.nullOutputStream()), System.err);
            checkState(exitStatus == 0, "`kopra %s` exited with status %s", commandLine, exitStatus);
        }
    }
}
