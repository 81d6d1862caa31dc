package io.kopra.cli.command;

import com.google.gson.JsonParser;
import io.kopra.bench.BenchOptions;
import io.kopra.bench.BenchRunner;
import io.kopra.bench.WorkloadKind;
import io.kopra.bench.report.BenchResult;
import io.kopra.bench.report.ResultJson;
import io.kopra.bench.report.ResultText;
import io.kopra.bench.report.Verification;
import io.kopra.cli.cluster.LocalCluster;
import io.kopra.cli.framework.CommandError;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.ExitStatus;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "bench", description = "Run a workload against a cluster, and verify its answers.")
public final class BenchCommand implements KopraCommand {
    @Parameters(paramLabel = "WORKLOAD", description = "${COMPLETION-CANDIDATES}.")
    WorkloadKind workload = WorkloadKind.MAIL;

    @Mixin
    ConfigOption configOption = new ConfigOption();

    @Mixin
    BenchOptions options = new BenchOptions();

    @Override
    public CommandResult runCommand(Terminal terminal) throws Exception {
        Path file = configOption.requireFile();
        BenchRunner runner = new BenchRunner(workload, options, new BenchProgress(terminal));
        LocalCluster cluster = new LocalCluster(file.toAbsolutePath().resolveSibling(""));
        try (LocalOutageControl outageControl = new LocalOutageControl(cluster, terminal)) {
            return describeResult(runner.runBenchmark(file, cluster.hasCluster() ? outageControl : null));
        }
    }

    static CommandResult describeResult(BenchResult result) {
        CommandResult output = CommandResult.createSuccess(
                JsonParser.parseString(ResultJson.formatResult(result)), ResultText.formatResult(result));
        return applyVerification(output, result.verification());
    }

    /** Returns {@code output}, as a failure unless {@code verification} has passed. */
    static CommandResult applyVerification(CommandResult output, Verification verification) {
        if (verification.hasPassed()) {
            return output;
        }
        return output.withError(
                ExitStatus.FAILURE,
                new CommandError(
                        "NOT_VERIFIED",
                        "%d violations, %d unreadable groups"
                                .formatted(verification.violationCount(), verification.unreadableGroupCount())));
    }
}
