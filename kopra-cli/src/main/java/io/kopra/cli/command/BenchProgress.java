package io.kopra.cli.command;

import io.kopra.api.proto.Step;
import io.kopra.bench.ProgressListener;
import io.kopra.bench.report.ResultText;
import io.kopra.bench.report.TimelineSecond;
import io.kopra.cli.framework.Terminal;

/** Prints the progress of a benchmark. */
record BenchProgress(Terminal terminal) implements ProgressListener {
    @Override
    public void onStepProgress(Step step, long completedCount, long totalCount) {
        terminal.printProgress("%s %,d of %,d groups"
                .formatted(step == Step.LOAD ? "Loaded" : "Verified", completedCount, totalCount));
    }

    @Override
    public void onSecond(TimelineSecond second) {
        terminal.printProgress(ResultText.formatSecond(second));
    }
}
