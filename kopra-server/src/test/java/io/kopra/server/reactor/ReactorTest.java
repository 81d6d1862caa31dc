package io.kopra.server.reactor;

import static io.kopra.server.Fixtures.takeNext;
import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReactorTest {
    private final BlockingQueue<Object> results = new LinkedBlockingQueue<>();
    private Reactor reactor = new Reactor(Duration.ofMillis(1), results::add);

    @AfterEach
    void stopLoop() throws InterruptedException {
        assertThat(reactor.stop()).isTrue();
    }

    @Test
    void servesQueuesInPriorityOrder() throws Exception {
        for (Priority priority : List.of(Priority.values()).reversed()) {
            reactor.submitEvent(priority, () -> results.add(priority));
        }
        startLoop();

        for (Priority expected : Priority.values()) {
            assertThat(takeNext(results)).isEqualTo(expected);
        }
    }

    @Test
    void runsStorageCallbackThatArrivesDuringAnIterationBeforeItsFlush() throws Exception {
        reactor.submitEvent(Priority.LIVE, () -> {
            reactor.runAfterIteration(() -> results.add("flush"));
            reactor.submitEvent(Priority.STORAGE, () -> results.add("storage"));
        });
        startLoop();

        assertThat(takeNext(results)).isEqualTo("storage");
        assertThat(takeNext(results)).isEqualTo("flush");
    }

    @Test
    void servesLiveBeforeClientsAfterAnIterationThatRanOutOfTime() throws Exception {
        reactor.submitEvent(Priority.LIVE, () -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(Reactor.MAX_EVENT_NANOS));
            reactor.runAfterIteration(() -> {
                reactor.submitEvent(Priority.CLIENT, () -> results.add("client"));
                reactor.submitEvent(Priority.LIVE, () -> results.add("live"));
            });
        });
        startLoop();

        assertThat(takeNext(results)).isEqualTo("live");
        assertThat(takeNext(results)).isEqualTo("client");
    }

    @Test
    void defersClientsForALimitedTimeWhilePeersFillEveryIteration() throws Exception {
        Runnable submitClientEvent =
                () -> reactor.submitEvent(Priority.CLIENT, () -> results.add(reactor.getIterationCount()));
        reactor.submitEvent(Priority.LIVE, submitClientEvent);
        reactor.submitEvent(Priority.LIVE, this::resubmitLiveEvent);
        startLoop();
        assertThat(takeNext(results)).isEqualTo((long) Reactor.MAX_PEER_ONLY_ITERATIONS);
    }

    @Test
    void servesControlAndBulkWhileLiveNeverEmpties() throws Exception {
        reactor.submitEvent(Priority.LIVE, this::resubmitLiveEvent);
        startLoop();

        reactor.submitEvent(Priority.BULK, () -> results.add("bulk"));
        assertThat(takeNext(results)).isEqualTo("bulk");
        reactor.submitEvent(Priority.CONTROL, () -> results.add("control"));
        assertThat(takeNext(results)).isEqualTo("control");
    }

    @Test
    void runsAnIterationWhenWorkIsDueAndOtherwiseSleeps() throws Exception {
        long dueNanos = SystemClock.INSTANCE.getMonotonicNanos() + 100_000_000;
        reactor.start(() -> {
            if (SystemClock.INSTANCE.getMonotonicNanos() < dueNanos) {
                return dueNanos;
            }
            results.add("due");
            return Long.MAX_VALUE;
        });

        assertThat(takeNext(results)).isEqualTo("due");
        Thread.sleep(50);
        assertThat(reactor.getIterationCount()).isBetween(1L, 2L);
    }

    @Test
    void losesNoWakeUpInAChainOfEventsAndJobs() throws Exception {
        reactor = new Reactor(Duration.ZERO, results::add);
        startLoop();

        for (int index = 0; index < 5_000; index++) {
            int value = index;
            reactor.submitEvent(Priority.CLIENT, () -> reactor.getWorkers().submitJob(() -> value, results::add));
            assertThat(takeNext(results)).isEqualTo(value);
        }
    }

    @Test
    void limitsTheIterationRateUnderLoad() throws Exception {
        reactor = new Reactor(Duration.ofMillis(20), results::add);
        AtomicLong eventCount = new AtomicLong();
        startLoop();

        waitUntil("the loop delays an iteration", () -> {
            for (int index = 0; index < 3; index++) {
                reactor.submitEvent(Priority.LIVE, eventCount::incrementAndGet);
            }
            return reactor.getDelayCount() >= 3;
        });

        assertThat(eventCount.get()).isGreaterThan(reactor.getIterationCount());
    }

    @Test
    void finishesChainedJobsInTheIterationThatSubmittedThem() throws Exception {
        reactor = new Reactor(Duration.ofSeconds(60), results::add);
        reactor.submitEvent(
                Priority.CLIENT,
                () -> reactor.getWorkers()
                        .submitJob(() -> 1, first -> reactor.getWorkers().submitJob(() -> first + 1, results::add)));
        reactor.start(() -> {
            results.add("flush");
            return Long.MAX_VALUE;
        });

        assertThat(takeNext(results)).isEqualTo(2);
        assertThat(takeNext(results)).isEqualTo("flush");
    }

    @Test
    void urgentSyncIsFlushedDuringThePacingDelay() throws Exception {
        reactor = new Reactor(Duration.ofHours(1), results::add);
        reactor.setUrgentSyncCheck(() -> true);
        reactor.start(() -> {
            reactor.submitEvent(Priority.LIVE, () -> {});
            return Long.MAX_VALUE;
        });
        waitUntil("the loop is paced", () -> reactor.getDelayCount() > 0);

        reactor.submitEvent(Priority.CLIENT, () -> results.add("request"));
        reactor.submitEvent(Priority.STORAGE, () -> reactor.runAtPeerFlush(() -> results.add("vote")));

        assertThat(takeNext(results)).isEqualTo("vote");
        assertThat(results).isEmpty();
    }

    @Test
    void runsAJobBehindMoreBlockedJobsThanTheThreadLimit() throws Exception {
        CountDownLatch released = new CountDownLatch(1);
        int blockedCount = WorkerPool.MAX_RUNNING_THREADS + 10;
        startLoop();

        reactor.submitEvent(Priority.CLIENT, () -> {
            for (int index = 0; index < blockedCount; index++) {
                reactor.getWorkers()
                        .submitJob(
                                () -> Uninterruptibles.awaitUninterruptibly(released, Duration.ofMinutes(1)), _ -> {});
            }
            reactor.getWorkers().submitJob(() -> "unblocked", results::add);
        });

        assertThat(takeNext(results)).isEqualTo("unblocked");
        assertThat(reactor.getWorkerCount()).isGreaterThan(blockedCount);
        released.countDown();
    }

    @Test
    void returnsAResultWhileTheNextJobBlocksItsWorker() throws Exception {
        CountDownLatch released = new CountDownLatch(1);
        startLoop();

        reactor.submitEvent(Priority.CLIENT, () -> {
            reactor.getWorkers().submitJob(() -> "first", results::add);
            reactor.getWorkers()
                    .submitJob(() -> Uninterruptibles.awaitUninterruptibly(released, Duration.ofMinutes(1)), _ -> {});
        });

        assertThat(takeNext(results)).isEqualTo("first");
        released.countDown();
    }

    @Test
    void runsNothingAfterAJobThrows() throws Exception {
        AssertionError failure = new AssertionError("job failure");
        startLoop();

        reactor.submitEvent(
                Priority.CLIENT,
                () -> reactor.getWorkers()
                        .submitJob(
                                () -> {
                                    throw failure;
                                },
                                results::add));
        assertThat(takeNext(results)).isSameAs(failure);
        reactor.submitEvent(Priority.CONTROL, () -> results.add("late event"));
        Thread.sleep(20);

        assertThat(results).isEmpty();
    }

    @Test
    void doesNotFlushAnIterationWhoseEventThrew() throws Exception {
        IllegalStateException failure = new IllegalStateException("event failure");
        reactor.submitEvent(Priority.LIVE, () -> {
            reactor.runAfterIteration(() -> results.add("flush"));
            throw failure;
        });
        startLoop();

        assertThat(takeNext(results)).isSameAs(failure);
        assertThat(reactor.stop()).isTrue();
        assertThat(results).isEmpty();
    }

    private void startLoop() {
        reactor.start(() -> Long.MAX_VALUE);
    }

    private void resubmitLiveEvent() {
        reactor.submitEvent(Priority.LIVE, this::resubmitLiveEvent);
    }
}
