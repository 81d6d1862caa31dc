package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.kopra.bench.BenchOptions;
import io.kopra.bench.BenchRunner;
import io.kopra.bench.WorkloadKind;
import io.kopra.cli.cluster.ClusterOptions;
import io.kopra.cli.cluster.LocalCluster;
import io.kopra.cli.cluster.OwnedCluster;
import io.kopra.cli.console.ConsoleServer;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "demo", description = "Start five sites, run mail traffic, cut off a site, heal it, and verify.")
public final class DemoCommand implements KopraCommand {
    private static final int DEFAULT_DURATION_SECONDS = 30;
    private static final int MIN_DURATION_SECONDS = 3;
    private static final int WARMUP_SECONDS = 5;
    private static final int MAILBOX_COUNT = 1_000;
    private static final double TRANSACTIONS_PER_SECOND = 200;
    private static final Duration CONSOLE_START_TIMEOUT = Duration.ofSeconds(30);

    /** With fewer cores, five optimizing compilers take the CPU from the traffic for longer than the demo lasts. */
    private static final int MIN_CORES_FOR_OPTIMIZING_COMPILER = 8;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Run traffic this long, then exit. Default: run for 30 s, then stay up until Ctrl-C.")
    @Nullable
    Integer durationSeconds;

    @Override
    public CommandResult runCommand(Terminal terminal) throws Exception {
        checkArgument(
                durationSeconds == null || durationSeconds >= MIN_DURATION_SECONDS,
                "--duration must be at least %s, but is %s",
                MIN_DURATION_SECONDS,
                durationSeconds);
        BenchRunner runner = new BenchRunner(WorkloadKind.OUTAGE, createBenchOptions(), new BenchProgress(terminal));
        ClusterOptions options = new ClusterOptions();
        options.trustsLocalClocks = true;
        if (Runtime.getRuntime().availableProcessors() < MIN_CORES_FOR_OPTIMIZING_COMPILER) {
            options.javaOptions = List.of("-XX:TieredStopAtLevel=1");
        }
        Path directory = Files.createTempDirectory("kopra-demo-");
        terminal.printProgress("Starting five sites, 30 to 90 ms apart, in " + directory);
        try (OwnedCluster owner = OwnedCluster.startCluster(directory, options);
                ConsoleServer console = ConsoleServer.startServer(
                        owner.getCluster().createDirectClientConfig(), null, CONSOLE_START_TIMEOUT);
                DemoMailAccount mail = DemoMailAccount.startServer(owner.getCluster())) {
            terminal.printProgress("Console: " + console.getUri());
            terminal.printProgress(mail.describeAccount());
            return runDemo(owner.getCluster(), formatInstructions(owner.getCluster(), console, mail), runner, terminal);
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private CommandResult runDemo(LocalCluster cluster, String instructions, BenchRunner runner, Terminal terminal)
            throws IOException, InterruptedException {
        terminal.printProgress("Each line is one second of mail traffic, with the latency at each site.");
        CommandResult result = BenchCommand.describeResult(
                runner.runBenchmark(cluster.getClientConfigFile(), new LocalOutageControl(cluster, terminal)));
        if (durationSeconds != null || result.error() != null) {
            terminal.printProgress(
                    "For a cluster that stays up, run `kopra demo` without --duration, or `kopra cluster start`.");
            return result;
        }
        terminal.printLine(result.text());
        terminal.printLine(instructions);
        try {
            new CountDownLatch(1).await();
        } catch (InterruptedException _) {
            terminal.printProgress("Stopping the cluster");
        }
        return CommandResult.createSuccess(result.json(), "");
    }

    private BenchOptions createBenchOptions() {
        BenchOptions options = new BenchOptions();
        options.groupCount = MAILBOX_COUNT;
        options.ratePerSecond = TRANSACTIONS_PER_SECOND;
        options.warmupSeconds = WARMUP_SECONDS;
        options.durationSeconds = Objects.requireNonNullElse(durationSeconds, DEFAULT_DURATION_SECONDS);
        return options;
    }

    private static String formatInstructions(LocalCluster cluster, ConsoleServer console, DemoMailAccount mail) {
        return """

                The cluster stays up until Ctrl-C, which deletes it. Its console is at %4$s
                %5$s
                To connect from another terminal:

                  export KOPRA_CONFIG=%2$s
                  %1$s put alice greeting hello
                  %1$s get alice greeting --site e
                  %1$s cluster kill --directory %3$s a b
                  %1$s status
                """.formatted(
                        System.getenv().getOrDefault("KOPRA_LAUNCHER", "kopra"),
                        Text.quoteForShell(cluster.getClientConfigFile()),
                        Text.quoteForShell(cluster.getDirectory()),
                        console.getUri(),
                        mail.describeAccount());
    }
}
