package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.testkit.history.record.Recorder;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of the commands that record a history, as a picocli mixin. */
final class RecordingOptions {
    @Option(names = "--duration", paramLabel = "SECONDS", description = "Of the load. Default: 60.")
    Duration duration = Duration.ofSeconds(60);

    @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Option(
            names = "--rate",
            paramLabel = "PER_SECOND",
            description = "Operations that are started. Default: ${DEFAULT-VALUE}.")
    int operationsPerSecond = 250;

    @Option(
            names = "--recovery-timeout",
            paramLabel = "SECONDS",
            description = "After the load, how long the cluster may take to recover. Default: 120.")
    Duration recoveryTimeout = Duration.ofMinutes(2);

    void checkValues() {
        checkArgument(
                operationsPerSecond >= 1 && operationsPerSecond <= Recorder.MAX_OPERATIONS_PER_SECOND,
                "--rate must be from 1 to %s, but is %s",
                Recorder.MAX_OPERATIONS_PER_SECOND,
                operationsPerSecond);
    }
}
