package io.kopra.server.loop;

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

class EventLoopTest {
    private final BlockingQueue<Object> results = new LinkedBlockingQueue<>();
    private EventLoop loop = new EventLoop(Duration.ofMillis(1), results::add);

    @AfterEach
    void stopLoop() throws InterruptedException {
        assertThat(loop.stop()).isTrue();
    }

    @Test
    void servesQueuesInPriorityOrder() throws Exception {
        for (Priority priority : List.of(Priority.values()).reversed()) {
            loop.submitEvent(priority, () -> results.add(priority));
        }
        startLoop();

        for (Priority expected : Priority.values()) {
            assertThat(takeNext(results)).isEqualTo(expected);
        }
    }

    @Test
    void runsStorageCallbackThatArrivesDuringAnIterationBeforeItsFlush() throws Exception {
        loop.submitEvent(Priority.LIVE, () -> {
            loop.runAfterIteration(() -> results.add("flush"));
            loop.submitEvent(Priority.STORAGE, () -> results.add("storage"));
        });
        startLoop();

        assertThat(takeNext(results)).isEqualTo("storage");
        assertThat(takeNext(results)).isEqualTo("flush");
    }

    @Test
    void servesLiveBeforeClientsAfterAnIterationThatRanOutOfTime() throws Exception {
        loop.submitEvent(Priority.LIVE, () -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(EventLoop.MAX_EVENT_NANOS));
            loop.runAfterIteration(() -> {
                loop.submitEvent(Priority.CLIENT, () -> results.add("client"));
                loop.submitEvent(Priority.LIVE, () -> results.add("live"));
            });
        });
        startLoop();

        assertThat(takeNext(results)).isEqualTo("live");
        assertThat(takeNext(results)).isEqualTo("client");
    }

    @Test
    void servesControlAndBulkWhileLiveNeverEmpties() throws Exception {
        loop.submitEvent(Priority.LIVE, this::resubmitLiveEvent);
        startLoop();

        loop.submitEvent(Priority.BULK, () -> results.add("bulk"));
        assertThat(takeNext(results)).isEqualTo("bulk");
        loop.submitEvent(Priority.CONTROL, () -> results.add("control"));
        assertThat(takeNext(results)).isEqualTo("control");
    }

    @Test
    void runsAnIterationWhenWorkIsDueAndOtherwiseSleeps() throws Exception {
        long dueNanos = SystemClock.INSTANCE.getMonotonicNanos() + 100_000_000;
        loop.start(() -> {
            if (SystemClock.INSTANCE.getMonotonicNanos() < dueNanos) {
                return dueNanos;
            }
            results.add("due");
            return Long.MAX_VALUE;
        });

        assertThat(takeNext(results)).isEqualTo("due");
        Thread.sleep(50);
        assertThat(loop.getIterationCount()).isBetween(1L, 2L);
    }

    @Test
    void losesNoWakeUpInAChainOfEventsAndJobs() throws Exception {
        loop = new EventLoop(Duration.ZERO, results::add);
        startLoop();

        for (int index = 0; index < 5_000; index++) {
            int value = index;
            loop.submitEvent(Priority.CLIENT, () -> loop.getWorkers().submitJob(() -> value, results::add));
            assertThat(takeNext(results)).isEqualTo(value);
        }
    }

    @Test
    void limitsTheIterationRateUnderLoad() throws Exception {
        loop = new EventLoop(Duration.ofMillis(20), results::add);
        AtomicLong eventCount = new AtomicLong();
        startLoop();

        waitUntil("the loop delays an iteration", () -> {
            for (int index = 0; index < 3; index++) {
                loop.submitEvent(Priority.LIVE, eventCount::incrementAndGet);
            }
            return loop.getDelayCount() >= 3;
        });

        assertThat(eventCount.get()).isGreaterThan(loop.getIterationCount());
    }

    @Test
    void finishesChainedJobsInTheIterationThatSubmittedThem() throws Exception {
        loop = new EventLoop(Duration.ofSeconds(60), results::add);
        loop.submitEvent(
                Priority.CLIENT,
                () -> loop.getWorkers()
                        .submitJob(() -> 1, first -> loop.getWorkers().submitJob(() -> first + 1, results::add)));
        loop.start(() -> {
            results.add("flush");
            return Long.MAX_VALUE;
        });

        assertThat(takeNext(results)).isEqualTo(2);
        assertThat(takeNext(results)).isEqualTo("flush");
    }

    @Test
    void runsAJobBehindMoreBlockedJobsThanTheThreadLimit() throws Exception {
        CountDownLatch released = new CountDownLatch(1);
        int blockedCount = WorkerPool.MAX_RUNNING_THREADS + 10;
        startLoop();

        loop.submitEvent(Priority.CLIENT, () -> {
            for (int index = 0; index < blockedCount; index++) {
                loop.getWorkers()
                        .submitJob(
                                () -> Uninterruptibles.awaitUninterruptibly(released, Duration.ofMinutes(1)), _ -> {});
            }
            loop.getWorkers().submitJob(() -> "unblocked", results::add);
        });

        assertThat(takeNext(results)).isEqualTo("unblocked");
        assertThat(loop.getWorkerCount()).isGreaterThan(blockedCount);
        released.countDown();
    }

    @Test
    void returnsAResultWhileTheNextJobBlocksItsWorker() throws Exception {
        CountDownLatch released = new CountDownLatch(1);
        startLoop();

        loop.submitEvent(Priority.CLIENT, () -> {
            loop.getWorkers().submitJob(() -> "first", results::add);
            loop.getWorkers()
                    .submitJob(() -> Uninterruptibles.awaitUninterruptibly(released, Duration.ofMinutes(1)), _ -> {});
        });

        assertThat(takeNext(results)).isEqualTo("first");
        released.countDown();
    }

    @Test
    void runsNothingAfterAJobThrows() throws Exception {
        AssertionError failure = new AssertionError("job failure");
        startLoop();

        loop.submitEvent(
                Priority.CLIENT,
                () -> loop.getWorkers()
                        .submitJob(
                                () -> {
                                    throw failure;
                                },
                                results::add));
        assertThat(takeNext(results)).isSameAs(failure);
        loop.submitEvent(Priority.CONTROL, () -> results.add("late event"));
        Thread.sleep(20);

        assertThat(results).isEmpty();
    }

    @Test
    void doesNotFlushAnIterationWhoseEventThrew() throws Exception {
        IllegalStateException failure = new IllegalStateException("event failure");
        loop.submitEvent(Priority.LIVE, () -> {
            loop.runAfterIteration(() -> results.add("flush"));
            throw failure;
        });
        startLoop();

        assertThat(takeNext(results)).isSameAs(failure);
        assertThat(loop.stop()).isTrue();
        assertThat(results).isEmpty();
    }

    private void startLoop() {
        loop.start(() -> Long.MAX_VALUE);
    }

    private void resubmitLiveEvent() {
        loop.submitEvent(Priority.LIVE, this::resubmitLiveEvent);
    }
}
