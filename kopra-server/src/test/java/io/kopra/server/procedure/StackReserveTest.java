package io.kopra.server.procedure;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class StackReserveTest {
    @Test
    void followsAVirtualThreadToAnotherCarrier() throws InterruptedException {
        Callable<Boolean> task = () -> {
            for (int index = 0; index < 50; index++) {
                StackReserve.checkFreeStack();
                Thread.sleep(Duration.ofMillis(1));
            }
            return true;
        };
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(executor.invokeAll(Collections.nCopies(200, task)))
                    .extracting(Future::state)
                    .containsOnly(Future.State.SUCCESS);
        }
    }
}
