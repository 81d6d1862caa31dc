package io.kopra.server.procedure;

import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class ProcedureThreadLocalTest {
    private final ThreadLocal<Thread> owner = ProcedureThreadLocal.withInitial(Thread::currentThread);

    @Test
    void releasesAValueThatRefersToItsTerminatedThread() throws Exception {
        Thread liveValue = new Thread(() -> {});
        owner.set(liveValue);

        WeakReference<Thread> firstThread = runThread();
        for (int index = 0; index < 10; index++) {
            var _ = runThread();
        }

        waitUntil("the first thread is collected", () -> {
            System.gc();
            return firstThread.refersTo(null);
        });
        assertThat(owner.get()).isSameAs(liveValue);
    }

    private WeakReference<Thread> runThread() throws InterruptedException {
        Thread thread = Thread.ofPlatform().start(owner::get);
        thread.join();
        return new WeakReference<>(thread);
    }
}
