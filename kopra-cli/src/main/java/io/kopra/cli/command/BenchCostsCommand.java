package io.kopra.cli.command;

import io.kopra.bench.costs.OperationCosts;
import io.kopra.bench.costs.OperationCosts.Cost;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "bench-costs", description = "Time single operations on a small and a large group.")
public final class BenchCostsCommand implements KopraCommand {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--rows", paramLabel = "N", description = "1 KB rows of the large group. Default: 100000.")
    int largeRowCount = 100_000;

    @Option(
            names = "--samples",
            paramLabel = "N",
            description = "Samples of each large commit; cheaper operations get a multiple. Default: 3.")
    int sampleFactor = 3;

    @Option(
            names = "--keep",
            paramLabel = "PREFIX",
            description = "Keep the groups, as PREFIXsmall, PREFIXlarge and PREFIXother. They must not exist yet.")
    @Nullable
    String keptPrefix;

    @Override
    public CommandResult runCommand(Terminal terminal) {
        List<Cost> costs = new ArrayList<>();
        String prefix = keptPrefix == null ? "costs-" + UUID.randomUUID() + "-" : keptPrefix;
        new OperationCosts(connection.loadConfig(), prefix, largeRowCount, sampleFactor, cost -> {
                    costs.add(cost);
                    terminal.printProgress("Timed " + cost.operation() + ", " + cost.caller());
                })
                .measureCosts(keptPrefix != null);
        String header = "%-26s%12s  %-14s%11s%11s%22s%n"
                .formatted("Operation", "Group rows", "Interface", "Median ms", "Max ms", "Other group, max ms");
        return CommandResult.createSuccess(
                Map.of("costs", costs),
                costs.stream().map(BenchCostsCommand::formatCost).collect(Collectors.joining("\n", header, "")));
    }

    private static String formatCost(Cost cost) {
        return String.format(
                Locale.ROOT,
                "%-26s%,12d  %-14s%11.2f%11.2f%22.0f",
                cost.operation(),
                cost.groupRowCount(),
                cost.caller(),
                cost.medianMillis(),
                cost.maxMillis(),
                cost.maxOtherCommitMillis());
    }
}
