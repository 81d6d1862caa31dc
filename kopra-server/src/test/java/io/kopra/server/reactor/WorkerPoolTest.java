package io.kopra.server.reactor;

import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.kopra.server.Fixtures;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedTransferQueue;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
    @Test
    void startsAJobWhileMoreThanTheThreadLimitWait() throws Exception {
        WorkerPool pool = new WorkerPool(() -> {}, () -> 0, (_, _) -> {});
        CountDownLatch released = new CountDownLatch(1);
        LinkedTransferQueue<Thread> startedThreads = new LinkedTransferQueue<>();
        try {
            for (int count = 1; count <= 2 * WorkerPool.MAX_RUNNING_THREADS; count++) {
                pool.submitJob(
                        () -> startedThreads.add(Thread.currentThread())
                                && Uninterruptibles.awaitUninterruptibly(released, Fixtures.TIMEOUT),
                        _ -> {});
                pool.dispatchJobs(SystemClock.INSTANCE.getMonotonicNanos() + WorkerPool.BLOCKED_NANOS);

                assertThat(pool.getThreadCount()).isEqualTo(count);
                Thread thread = Fixtures.takeNext(startedThreads);
                while (thread.getState() == Thread.State.RUNNABLE) {
                    Thread.onSpinWait();
                }
            }
        } finally {
            released.countDown();
            waitUntil("the workers have ended", pool::stop);
        }
    }
}
