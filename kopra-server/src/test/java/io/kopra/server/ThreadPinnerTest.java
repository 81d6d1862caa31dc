package io.kopra.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ThreadPinnerTest {
    private final List<Integer> allowedCpus = CpuAffinity.listAllowedCpus();

    @Test
    void pinsTheEventLoopButNotTheThreadsThatItStarts() throws Exception {
        List<Integer> pinnedCpus = List.of(allowedCpus.getLast());
        ThreadPinner pinner = new ThreadPinner(pinnedCpus);
        try (ExecutorService loop = createThread("kopra-loop");
                ExecutorService worker = createThread("kopra-worker-1")) {
            assertThat(listCpus(loop)).isEqualTo(allowedCpus);

            pinner.assignCpus();
            assertThat(listCpus(loop)).isEqualTo(pinnedCpus);
            assertThat(loop.submit(() -> listCpus(worker)).get()).isEqualTo(pinnedCpus);

            pinner.assignCpus();
            assertThat(listCpus(worker)).isEqualTo(allowedCpus);
            assertThat(CpuAffinity.listAllowedCpus()).isEqualTo(allowedCpus);
        } finally {
            new ThreadPinner(List.of()).assignCpus();
        }
    }

    @Test
    void refusesACpuThatTheProcessMayNotUse() {
        int missingCpu = allowedCpus.getLast() + 1;

        assertThatThrownBy(() -> new ThreadPinner(List.of(missingCpu)))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("pinned_cpus is [" + missingCpu + "]");
    }

    private static ExecutorService createThread(String name) {
        return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
    }

    private static List<Integer> listCpus(ExecutorService thread) throws Exception {
        return thread.submit(CpuAffinity::listAllowedCpus).get();
    }
}
