package io.kopra.cli.command;

import io.kopra.bench.protocol.ProtocolCosts;
import io.kopra.bench.protocol.ProtocolCosts.Cost;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "bench-protocol",
        description = "Count what each operation costs in the protocol alone, with no cluster.")
public final class BenchProtocolCommand implements KopraCommand {
    private static final List<String> HEADER =
            List.of("Operation", "CPU us", "Leader bytes", "Follower bytes", "Hand-offs", "Messages", "WAL records");

    @Option(names = "--groups", paramLabel = "N", description = "Default: 20000.")
    int groupCount = 20_000;

    @Option(names = "--requests", paramLabel = "N", description = "Measured requests of each kind. Default: 100000.")
    int requestCount = 100_000;

    @Override
    public CommandResult runCommand(Terminal terminal) {
        if (groupCount < 1 || requestCount < 1) {
            throw new IllegalArgumentException("--groups and --requests must be at least 1");
        }
        List<Cost> costs = new ProtocolCosts(groupCount).measureCosts(requestCount);
        return CommandResult.createSuccess(
                Map.of("costs", costs),
                Text.formatTable(
                        HEADER,
                        costs.stream().map(BenchProtocolCommand::formatCost).toList()));
    }

    private static List<?> formatCost(Cost cost) {
        return List.of(
                cost.operation(),
                formatMean(cost.cpuMicros()),
                cost.leaderBytes(),
                cost.followerBytes(),
                formatMean(cost.handOffs()),
                formatMean(cost.messages()),
                formatMean(cost.walRecords()));
    }

    private static String formatMean(double mean) {
        return String.format(Locale.ROOT, "%.1f", mean);
    }
}
