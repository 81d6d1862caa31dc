package io.kopra.server.reactor;

import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.kopra.core.environment.StorageBatch;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.environment.ThreadClock;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.replica.StoreKeys;
import io.kopra.server.config.NodeConfig;
import io.kopra.storage.DataDirectory;
import io.kopra.storage.DiskStorage;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SystemThreadClockTest {
    private final CountDownLatch released = new CountDownLatch(1);
    private Thread worker;

    @AfterEach
    void stopWorker() throws InterruptedException {
        released.countDown();
        worker.interrupt();
        worker.join();
    }

    @Test
    void waitIsNotTheJobsWhileAnotherThreadInitializesAClass() throws Exception {
        ThreadClock clock = startWorker(this::awaitRelease);
        waitUntil("the job blocks", clock::isBlockedByJob);
        ClassLoadingActivity activity = ClassLoadingActivity.getCurrentActivity();

        activity.countClass();
        activity.startLoading();
        try {
            assertThat(clock.isBlockedByJob()).isFalse();
        } finally {
            activity.finishLoading();
        }

        waitUntil("the wait is the job's again", clock::isBlockedByJob);
    }

    @Test
    void countsTheCpuTimeOfARunningThread() throws Exception {
        ThreadClock clock = startWorker(() -> {
            while (released.getCount() > 0) {
                Thread.onSpinWait();
            }
            return null;
        });
        long startNanos = clock.getCpuNanos();

        waitUntil("the worker has used 20 ms", () -> clock.getCpuNanos() > startNanos + 20_000_000);
        assertThat(clock.isBlockedByJob()).isFalse();
    }

    @Test
    void attributesALatchToTheJob() throws Exception {
        waitUntil("the job blocks", startWorker(this::awaitRelease)::isBlockedByJob);
    }

    @Test
    void attributesABlockingSystemCallToTheJob() throws Exception {
        Pipe pipe = Pipe.open();
        try (Pipe.SinkChannel _ = pipe.sink()) {
            waitUntil("the job blocks", startWorker(() -> pipe.source().read(ByteBuffer.allocate(1)))::isBlockedByJob);
        }
    }

    @Test
    void attributesAWaitInsideTheStoreToTheNode(@TempDir Path path) throws Exception {
        ByteString key = StoreKeys.createGroupKey(0, "group");
        NodeConfig.StorageConfig config = new NodeConfig.StorageConfig(path, 16 << 20, 0, false);
        try (DataDirectory directory = DataDirectory.open(path);
                DiskStorage storage = DiskStorage.open(directory, config.createSettings(0), Runnable::run, _ -> {})) {
            writeRow(storage, key);
            try (StoreSnapshot snapshot = storage.acquireSnapshot()) {
                ThreadClock clock = startWorker(() -> {
                    snapshot.scanRange(Table.ROWS, key, key.concat(key), false, (_, _) -> awaitRelease());
                    return null;
                });
                waitUntil("the scan blocks", () -> worker.getState() == Thread.State.WAITING);
                boolean isBlockedByJob = clock.isBlockedByJob();
                stopWorker();

                assertThat(isBlockedByJob).isFalse();
            }
        }
    }

    @Test
    void doesNotTakeAComputationInNativeCodeForAWait() throws Exception {
        MemorySegment lock = Arena.global().allocate(ValueLayout.JAVA_INT);
        callSpinLockFunction("pthread_spin_unlock", lock);
        callSpinLockFunction("pthread_spin_lock", lock);
        try {
            ThreadClock clock = startWorker(() -> callSpinLockFunction("pthread_spin_lock", lock));
            waitUntil(
                    "the worker spins in native code",
                    () -> clock.getCpuNanos() > 200_000_000
                            && ManagementFactory.getThreadMXBean()
                                    .getThreadInfo(worker.threadId())
                                    .isInNative());

            assertThat(clock.isBlockedByJob()).isFalse();
        } finally {
            callSpinLockFunction("pthread_spin_unlock", lock);
        }
    }

    private static int callSpinLockFunction(String name, MemorySegment lock) {
        try {
            return (int) Linker.nativeLinker()
                    .downcallHandle(
                            Linker.nativeLinker().defaultLookup().findOrThrow(name),
                            FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS))
                    .invokeExact(lock);
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
    }

    private static void writeRow(DiskStorage storage, ByteString key) {
        storage.replayWal((_, _) -> List.of());
        List<StoreWrite> writes = List.of(new StoreWrite.Put(Table.ROWS, key, key));
        CompletableFuture<Boolean> written = new CompletableFuture<>();
        storage.submitBatch(
                new StorageBatch(1, WalBatch.getDefaultInstance(), writes, 1), () -> {}, () -> written.complete(true));
        written.join();
    }

    private boolean awaitRelease() {
        Uninterruptibles.awaitUninterruptibly(released);
        return false;
    }

    private ThreadClock startWorker(Callable<?> job) {
        CompletableFuture<ThreadClock> clock = new CompletableFuture<>();
        worker = Thread.ofPlatform().start(new FutureTask<>(() -> {
            clock.complete(SystemThreadClock.getCurrentClock());
            return job.call();
        }));
        return clock.join();
    }
}
