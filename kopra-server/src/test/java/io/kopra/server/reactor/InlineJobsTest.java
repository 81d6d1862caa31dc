package io.kopra.server.reactor;

import static io.kopra.server.Fixtures.takeNext;
import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InlineJobsTest {
    private static final Object RAN_ON_WORKER = new Object();

    private final BlockingQueue<Object> results = new LinkedBlockingQueue<>();
    private final Reactor reactor = new Reactor(Duration.ofMillis(5), results::add);
    private final CountDownLatch released = new CountDownLatch(1);

    @BeforeEach
    void startLoadedLoop() {
        reactor.start(() -> {
            reactor.submitEvent(Priority.LIVE, () -> {});
            reactor.submitEvent(Priority.LIVE, () -> {});
            return Long.MAX_VALUE;
        });
    }

    @AfterEach
    void stopLoop() throws InterruptedException {
        released.countDown();
        assertThat(reactor.stop()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loopContinuesOnAnotherThreadWhileJobsDoNotReturn(boolean isSpinning) throws Exception {
        for (int count = 0; count < 2; count++) {
            runInline(() -> {
                results.add(Thread.currentThread());
                while (isSpinning && released.getCount() > 0) {
                    Thread.onSpinWait();
                }
                Uninterruptibles.awaitUninterruptibly(released);
                return "returned";
            });
            Object jobThread = takeNext(results);

            reactor.getEventLoop().execute(() -> results.add(Thread.currentThread()));
            assertThat(takeNext(results)).isInstanceOf(Thread.class).isNotEqualTo(jobThread);
        }

        released.countDown();
        assertThat(takeNext(results)).isEqualTo("returned");
        assertThat(takeNext(results)).isEqualTo("returned");
    }

    @Test
    void closesItsSocketsWhileAJobBlocks() throws Exception {
        runInline(() -> {
            reactor.requestStop();
            Uninterruptibles.awaitUninterruptibly(released);
            return "returned";
        });

        waitUntil("the event loop terminates", reactor.getEventLoop()::isTerminated);
        assertThat(results).isEmpty();
    }

    @Test
    void stopsIfAJobThrows() throws Exception {
        IllegalStateException failure = new IllegalStateException();
        runInline(() -> {
            throw failure;
        });

        assertThat(takeNext(results)).isSameAs(failure);
        assertThat(reactor.isStopped()).isTrue();
    }

    @Test
    void deferrableJobRunsBetweenTheFlushesToPeersAndToClients() throws Exception {
        List<String> steps;
        // A job runs on a worker until the loop is paced, and after a preemption.
        do {
            List<String> attemptSteps = new CopyOnWriteArrayList<>();
            reactor.submitEvent(Priority.CLIENT, () -> {
                reactor.runAfterIteration(() -> attemptSteps.add("clients"));
                reactor.getWorkers()
                        .submitDeferrableJob(
                                () -> attemptSteps.add(reactor.isCurrentThread() ? "job" : "worker"),
                                _ -> reactor.runAfterIteration(() -> results.add("flushed")));
                reactor.runAtPeerFlush(() -> attemptSteps.add("peers"));
            });
            assertThat(takeNext(results)).isEqualTo("flushed");
            steps = attemptSteps;
        } while (steps.contains("worker"));

        assertThat(steps).containsExactly("peers", "job", "clients");
    }

    @Test
    void policyUsesWorkersWhileTheLoopIsBusyOrAfterASlowJob() {
        InlinePolicy policy = new InlinePolicy(2_000_000);
        policy.recordInlineJob(0, 10_000_000);
        assertThat(policy.canRunJobs(1, 500_000_000)).isFalse();
        assertThat(policy.canRunJobs(100, 1_000_000_000)).isTrue();

        for (int count = 0; count < 500; count++) {
            policy.recordIteration(1_800_000);
        }
        assertThat(policy.canRunJobs(100, 1_000_000_000)).isFalse();
        assertThat(policy.canRunJobs(1, 1_000_000_000)).isTrue();
    }

    /** Submits a job until the loop's thread runs it. */
    private void runInline(Supplier<Object> job) {
        reactor.submitEvent(
                Priority.CLIENT,
                () -> reactor.getWorkers()
                        .submitInlineableJob(() -> reactor.isCurrentThread() ? job.get() : RAN_ON_WORKER, result -> {
                            if (result.equals(RAN_ON_WORKER)) {
                                runInline(job);
                            } else {
                                results.add(reactor.isCurrentThread() ? result : "callback outside the loop");
                            }
                        }));
    }
}
