package io.kopra.storage;

import io.kopra.core.environment.StorageBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Passes batches to one consumer thread, which takes them in runs. The submitter bounds the bytes in flight. */
final class BatchQueue {
    /** A run ends with the batch that takes it past this size. */
    static final long MAX_RUN_BYTES = 4 << 20;

    record Submission(StorageBatch batch, Runnable onSynced, Runnable onWritten) {}

    private record Element(Submission submission, long sizeBytes) {}

    private final ToLongFunction<StorageBatch> sizeFunction;
    private final long lingerNanos;
    private final ArrayDeque<Element> elements = new ArrayDeque<>();
    private long queuedBytes;
    private boolean isClosed;

    /** The consumer waits up to {@code lingerNanos} after the first batch for a full run, and is not woken meanwhile. */
    BatchQueue(ToLongFunction<StorageBatch> sizeFunction, long lingerNanos) {
        this.sizeFunction = sizeFunction;
        this.lingerNanos = lingerNanos;
    }

    void addSubmission(Submission submission) {
        Element element = new Element(submission, sizeFunction.applyAsLong(submission.batch()));
        synchronized (this) {
            elements.add(element);
            queuedBytes += element.sizeBytes();
            if (elements.size() == 1 || queuedBytes >= MAX_RUN_BYTES) {
                notifyAll();
            }
        }
    }

    /** Blocks for the next run. It is empty only if the queue is closed and drained. */
    synchronized List<Submission> takeRun() throws InterruptedException {
        while (elements.isEmpty() && !isClosed) {
            wait();
        }
        long deadlineNanos = System.nanoTime() + lingerNanos;
        for (long remainingNanos = lingerNanos;
                remainingNanos > 0 && queuedBytes < MAX_RUN_BYTES && !isClosed;
                remainingNanos = deadlineNanos - System.nanoTime()) {
            wait(Math.ceilDiv(remainingNanos, 1_000_000));
        }
        List<Submission> run = new ArrayList<>();
        long runBytes = 0;
        while (!elements.isEmpty() && runBytes < MAX_RUN_BYTES) {
            Element element = elements.remove();
            run.add(element.submission());
            runBytes += element.sizeBytes();
        }
        queuedBytes -= runBytes;
        return run;
    }

    synchronized void closeQueue() {
        isClosed = true;
        notifyAll();
    }
}
