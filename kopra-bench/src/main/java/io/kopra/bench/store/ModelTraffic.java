package io.kopra.bench.store;

import io.kopra.bench.measure.Operation;
import io.kopra.bench.measure.Recorder;
import io.kopra.bench.report.LatencyCounter.Outcome;
import io.kopra.bench.workload.MailWorkload;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * Runs a mail workload in a closed loop, and advances the store's clock with its commits. It pauses while a checkpoint stalls
 * writes, because the node's backlog is not scaled and would hide the stall.
 */
final class ModelTraffic {
    private static final int MAX_PENDING_COUNT = 128;
    private static final int COMMITS_PER_CLOCK_STEP = 32;
    private static final int TRANSACTIONS_PER_COMMIT = 5;

    private final ScaleModel model;
    private final ModelNode node;
    private final MailWorkload workload;
    private final RandomGenerator random;
    private final Semaphore permits = new Semaphore(MAX_PENDING_COUNT);
    private final AtomicLong commitCount = new AtomicLong();
    private final AtomicLong failureCount = new AtomicLong();
    private final Recorder recorder;

    ModelTraffic(ScaleModel model, ModelNode node, MailWorkload workload, Recorder recorder, RandomGenerator random) {
        this.model = model;
        this.node = node;
        this.workload = workload;
        this.recorder = recorder;
        this.random = random;
        recorder.setMeasuredStart(System.nanoTime());
        recorder.setFilter((_, outcome, _) -> {
            commitCount.addAndGet(outcome == Outcome.COMMITTED ? 1 : 0);
            failureCount.addAndGet(outcome == Outcome.FAILED ? 1 : 0);
            permits.release();
            return outcome == Outcome.FAILED;
        });
    }

    TrafficWindow runWrites(String label, Duration modelTime) throws IOException, InterruptedException {
        return runSource(label, workload.createWriteSource(random, getTransactionsPerSecond()), modelTime);
    }

    TrafficWindow runReadsAndWrites(String label, Duration modelTime) throws IOException, InterruptedException {
        return runSource(label, workload.createSource(random, getTransactionsPerSecond()), modelTime);
    }

    void runRead(Operation operation, int group) throws IOException, InterruptedException {
        permits.acquire();
        workload.startRead(operation, group, random);
        awaitTransactions();
    }

    private double getTransactionsPerSecond() {
        return model.getCommitsPerSecond() * TRANSACTIONS_PER_COMMIT;
    }

    private TrafficWindow runSource(String label, LongConsumer source, Duration modelTime)
            throws IOException, InterruptedException {
        NodeSample start = node.readSample();
        long startNanos = System.nanoTime();
        long stalledNanos = 0;
        long transactionCount = 0;
        commitCount.set(0);
        for (long clockCommitCount = 0;
                clockCommitCount < model.countCommits(modelTime) && failureCount.get() == 0;
                transactionCount++) {
            permits.acquire();
            source.accept(System.nanoTime());
            long newCommitCount = commitCount.get() - clockCommitCount;
            if (newCommitCount >= COMMITS_PER_CLOCK_STEP) {
                long stepStartNanos = System.nanoTime();
                node.advanceClock(model.computeModelTime(newCommitCount));
                stalledNanos += System.nanoTime() - stepStartNanos;
                clockCommitCount += newCommitCount;
            }
        }
        awaitTransactions();
        long elapsedNanos = System.nanoTime() - startNanos;
        NodeSample end = node.readSample();
        double commits = commitCount.doubleValue();
        return new TrafficWindow(
                label,
                node.getAge().toSeconds() / 86_400.0,
                elapsedNanos / 1e9,
                (double) stalledNanos / elapsedNanos,
                commitCount.get(),
                (end.pageIo().writtenBytes() - start.pageIo().writtenBytes()) / commits,
                (end.indexWrittenBytes() - start.indexWrittenBytes()) / commits,
                (end.pageIo().checkpointReadCount() - start.pageIo().checkpointReadCount()) / commits,
                (end.pageIo().syncCount() - start.pageIo().syncCount()) / commits,
                (end.garbageBytes() - start.garbageBytes()) / commits,
                (end.pageIo().requestReadCount() - start.pageIo().requestReadCount()) / (double) transactionCount,
                (end.cpuNanos() - start.cpuNanos()) / 1e3 / transactionCount,
                end.fileBytes(),
                end.garbageBytes());
    }

    private void awaitTransactions() throws IOException, InterruptedException {
        permits.acquire(MAX_PENDING_COUNT);
        permits.release(MAX_PENDING_COUNT);
        if (failureCount.get() > 0) {
            throw new IOException("%d transactions failed, with the error counts %s"
                    .formatted(failureCount.get(), recorder.drainTotals().errors()));
        }
    }
}
