package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.bench.timers.TimerBench;
import io.kopra.cli.framework.CommandError;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.ExitStatus;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import java.time.Duration;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench-timers",
        description = "Schedule timers in new groups, time them, and check that each fires once.")
public final class BenchTimersCommand implements KopraCommand {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--groups", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int groupCount = 1_000;

    @Option(names = "--timers-per-group", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int timersPerGroup = 1;

    @Option(
            names = "--delay",
            paramLabel = "SECONDS",
            description = "Until the first is due. It must cover the scheduling. Default: 10.")
    Duration delay = Duration.ofSeconds(10);

    @Option(
            names = "--spread",
            paramLabel = "SECONDS",
            description = "From the first due time to the last. Default: all at once.")
    Duration spread = Duration.ZERO;

    @Option(names = "--schedule-only", description = "Leave the timers pending.")
    boolean schedulesOnly;

    @Override
    public CommandResult runCommand(Terminal terminal) {
        checkArgument(groupCount > 0 && timersPerGroup > 0, "--groups and --timers-per-group must be positive");
        TimerBench.Options options = new TimerBench.Options(groupCount, timersPerGroup, delay, spread, !schedulesOnly);
        TimerBench.Result result;
        try (TimerBench bench = new TimerBench(connection.loadConfig(), options, terminal::printProgress)) {
            result = bench.measureTimers();
        }
        String text = String.format(Locale.ROOT, "Scheduled %,.0f timers a second", result.scheduledPerSecond());
        if (!schedulesOnly) {
            text += String.format(
                    Locale.ROOT,
                    "%nDelay of %,d watched timers: p50 %,d ms, p99 %,d ms, max %,d ms; %.2f%% within 1 s",
                    result.watchedCount(),
                    result.p50DelayMs(),
                    result.p99DelayMs(),
                    result.maxDelayMs(),
                    100 * result.withinSecondFraction());
        }
        CommandResult success = CommandResult.createSuccess(result, text);
        return result.wrongCount() == 0
                ? success
                : success.withError(
                        ExitStatus.FAILURE,
                        new CommandError(
                                "VIOLATION", "%,d timers fired early, twice or never".formatted(result.wrongCount())));
    }
}
