package io.kopra.bench;

import io.kopra.bench.report.TimelineSecond;

/** Receives the progress of a run, on the thread that called {@link BenchRunner#runBenchmark}. */
public interface ProgressListener {
    /** The steps that visit every group. */
    enum Step {
        LOAD,
        VERIFY
    }

    /** Called about once a second during a step, and at its end. */
    void onStepProgress(Step step, long completedCount, long totalCount);

    /** Called after each second of warm-up and measured traffic. */
    void onSecond(TimelineSecond second);
}
