package io.kopra.cli.command;

import io.kopra.bench.report.BenchResult;
import io.kopra.bench.report.ResultJson;
import io.kopra.bench.report.ResultMerger;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "bench-merge", description = "Combine the results of several generators of one benchmark.")
public final class BenchMergeCommand implements KopraCommand {
    @Parameters(arity = "1..*", paramLabel = "FILE", description = "The output of `kopra bench --json`.")
    List<Path> files = List.of();

    @Override
    public CommandResult runCommand(Terminal terminal) throws IOException {
        List<BenchResult> results = new ArrayList<>();
        for (Path file : files) {
            results.add(ResultJson.readResult(file));
        }
        return BenchCommand.describeResult(ResultMerger.mergeResults(results));
    }
}
