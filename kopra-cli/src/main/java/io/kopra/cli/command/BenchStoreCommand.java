package io.kopra.cli.command;

import io.kopra.bench.store.StoreBench;
import io.kopra.bench.store.StoreBenchOptions;
import io.kopra.bench.store.StoreBenchResult;
import io.kopra.bench.store.StoreBenchText;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.scalemodel.ModelNodeProcess;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench-store",
        description = "Measure an aged scale model of a node whose data is 100 times its memory.")
public final class BenchStoreCommand implements KopraCommand {
    @Option(
            names = "--directory",
            paramLabel = "DIRECTORY",
            required = true,
            description = "An empty directory, or that of an earlier run, whose aged data is reused. It is kept.")
    Path directory = Path.of("");

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "The node's port on 127.0.0.1. A reused directory keeps its port. Default: ${DEFAULT-VALUE}.")
    int port = 7_390;

    @Mixin
    StoreBenchOptions options = new StoreBenchOptions();

    @Override
    public CommandResult runCommand(Terminal terminal) throws Exception {
        try (ModelNodeProcess node = new ModelNodeProcess(directory, options.createModel(), port)) {
            StoreBenchResult result =
                    StoreBench.runBenchmark(options, node, new BenchProgress(terminal), terminal::printProgress);
            return BenchCommand.applyVerification(
                    CommandResult.createSuccess(result, new StoreBenchText(result).formatResult()),
                    result.verification());
        }
    }
}
