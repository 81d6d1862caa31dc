package io.kopra.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.server.Fixtures;
import io.kopra.server.reactor.Flow;
import io.kopra.server.reactor.Reactor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs {@link CertificateLimits} and {@link LimitedBatches} on a real event loop. */
@Tag("slow")
class AdmissionQueueLimitTest {
    private static final Flow APPLICATION = new Flow(1, 1);
    private static final Flow JOB = new Flow(2, 2);

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final Reactor reactor = new Reactor(Duration.ofMillis(1), failures::add);
    private final AdmissionQueue queue = new AdmissionQueue(reactor, () -> AdmissionQueue.MAX_QUEUED_NANOS);
    private final AtomicInteger pendingCount = new AtomicInteger();
    private final AtomicInteger admittedJobCount = new AtomicInteger();
    private final AtomicInteger refusedJobCount = new AtomicInteger();

    @Test
    void limitsAFloodAndFinishesEachBatchOnce() throws Exception {
        reactor.start(() -> Long.MAX_VALUE);
        try {
            // The node needs 50 periods of history. Each starts when the loop handles a batch, however late that is.
            for (int round = 0; round < 60; round++) {
                pendingCount.incrementAndGet();
                queue.submitBatch(
                        APPLICATION, 1, 100, true, System.nanoTime(), (_, _) -> pendingCount.decrementAndGet());
                Fixtures.waitUntil("the batch has finished", () -> pendingCount.get() == 0);
                Thread.sleep(Duration.ofNanos(CertificateLimits.PERIOD_NANOS + 1_000_000));
            }
            Fixtures.waitUntil("the job has a limit", () -> submitRound(500));
            admittedJobCount.set(0);
            refusedJobCount.set(0);
            Fixtures.waitUntil(
                    "the limit admits and refuses batches",
                    () -> submitRound(500) && admittedJobCount.get() > 200 && refusedJobCount.get() > 2_000);
            assertThat(queue.isLimited(APPLICATION.certificateId())).isFalse();

            Fixtures.waitUntil("the limit has ended", () -> !submitRound(0));
            Fixtures.waitUntil("each batch has finished", () -> pendingCount.get() == 0);
            assertThat(queue.hasSpace(JOB.certificateId(), true, AdmissionQueue.MAX_QUEUED_BYTES - 1))
                    .isTrue();
            assertThat(failures).isEmpty();
        } finally {
            reactor.stop();
        }
    }

    /** Submits the batches of one period, of which each of the job's takes 1 ms. Returns whether the job is limited. */
    private boolean submitRound(int jobBatchCount) {
        pendingCount.addAndGet(1 + jobBatchCount);
        queue.submitBatch(APPLICATION, 1, 100, true, System.nanoTime(), (_, _) -> pendingCount.decrementAndGet());
        for (int index = 0; index < jobBatchCount; index++) {
            queue.submitBatch(JOB, 8, 100, true, System.nanoTime(), (_, isAdmitted) -> {
                LockSupport.parkNanos(isAdmitted ? 1_000_000 : 0);
                (isAdmitted ? admittedJobCount : refusedJobCount).incrementAndGet();
                pendingCount.decrementAndGet();
            });
        }
        LockSupport.parkNanos(CertificateLimits.PERIOD_NANOS + 1_000_000);
        return queue.isLimited(JOB.certificateId());
    }
}
