package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.gson.JsonObject;
import io.kopra.cli.framework.CommandError;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.ExitStatus;
import io.kopra.cli.framework.Json;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.testkit.simulation.SimulationReport;
import io.kopra.testkit.simulation.SimulationRunner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "simulate", description = "Run seeds of the deterministic simulator.")
final class SimulateCommand implements KopraCommand {
    @Option(names = "--seeds", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int seedCount = 100;

    @Option(names = "--first-seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    long firstSeed = 1;

    @Option(names = "--threads", paramLabel = "N", description = "Default: one per core.")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--trace-group", paramLabel = "GROUP", description = "Run only --first-seed, and trace this group.")
    @Nullable
    String tracedGroupId;

    @Override
    public CommandResult runCommand(Terminal terminal) {
        checkArgument(seedCount > 0, "--seeds must be positive, but is %s", seedCount);
        checkArgument(threadCount > 0, "--threads must be positive, but is %s", threadCount);
        SimulationReport report = tracedGroupId == null
                ? SimulationRunner.runSeeds(firstSeed, seedCount, threadCount, terminal::printProgress)
                : SimulationRunner.traceSeed(firstSeed, tracedGroupId, terminal::printProgress);
        JsonObject json = Json.convertToObject(report);
        json.addProperty("violation_count", report.getViolationCount());
        CommandResult result = CommandResult.createSuccess(
                json,
                "%,d seeds, %,d operations, %,d faults, %d violations"
                        .formatted(
                                report.seedCount(),
                                report.operationCount(),
                                report.faultCount(),
                                report.getViolationCount()));
        if (report.failures().isEmpty()) {
            return result;
        }
        SimulationReport.Failure first = report.failures().getFirst();
        return result.withError(
                ExitStatus.FAILURE,
                new CommandError(
                        "VIOLATION",
                        "Seed %d violated %s: %s".formatted(first.seed(), first.check(), first.message())));
    }
}
