package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.client.config.Channels;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FlushSchedulerTest {
    /** Each task schedules a flush that races with the next submission. A lost wake-up would leave that task queued. */
    @Test
    void runsEveryTaskWhileDelayedFlushesEnd() throws InterruptedException {
        EventLoopGroup eventLoops = Channels.createEventLoops("test", 1);
        FlushScheduler scheduler = new FlushScheduler(eventLoops.next(), Duration.ofNanos(100_000));
        Semaphore finishedTasks = new Semaphore(0);
        try {
            for (int index = 0; index < 5_000; index++) {
                scheduler.submitTask(() -> {
                    scheduler.scheduleFlush(() -> {});
                    finishedTasks.release();
                });
                assertThat(finishedTasks.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
            }
        } finally {
            eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        }
    }
}
