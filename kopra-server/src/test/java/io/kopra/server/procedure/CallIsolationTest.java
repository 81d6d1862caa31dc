package io.kopra.server.procedure;

import static io.kopra.server.Fixtures.TIMEOUT;
import static io.kopra.server.Fixtures.waitUntil;
import static io.kopra.server.procedure.StatefulProcedure.TABLE_SIZE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.kopra.api.BufferedTransaction;
import io.kopra.api.RowReader;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Scan;
import io.kopra.core.environment.ThreadClock;
import io.kopra.core.execution.LargeJobException;
import io.kopra.core.transaction.CallControl;
import io.kopra.core.transaction.ControlledProcedure;
import io.kopra.core.transaction.IsolationRequiredException;
import io.kopra.core.transaction.ProcedureAbortedException;
import io.kopra.junit.KnownBug;
import io.kopra.server.reactor.SystemThreadClock;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import javax.management.JMException;
import javax.management.MBeanServer;
import javax.management.ObjectName;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No call sees the transaction of another, or the state that a stopped one has left. */
@Tag("multi-process")
class CallIsolationTest {
    private static final long OWN_PID = ProcessHandle.current().pid();

    private record Result(long pid, int tableSize) {}

    @TempDir
    private Path directory;

    private final CountDownLatch readStarted = new CountDownLatch(1);
    private final CountDownLatch readReleased = new CountDownLatch(1);
    private List<Path> jars;
    private Procedures procedures;
    private ControlledProcedure procedure;

    @BeforeEach
    void loadProcedure() throws IOException {
        jars = List.of(StatefulProcedure.writeJar(directory));
        procedures = new Procedures(
                jars,
                Duration.ofMinutes(1),
                directory.resolve("state"),
                new SimpleMeterRegistry(),
                MemoryLimits.computeForHeap(64 << 20));
        procedure = getProcedure(procedures);
    }

    @AfterEach
    void stopChildProcesses() throws IOException, JMException {
        MBeanServer server = ManagementFactory.getPlatformMBeanServer();
        for (ObjectName name : server.queryNames(new ObjectName(StatefulProcedure.MBEAN_NAME), null)) {
            server.unregisterMBean(name);
        }
        readReleased.countDown();
        Security.removeProvider(StatefulProcedure.NAME);
        procedures.close();
    }

    @Test
    void discardsTheStateOfACallThatIsStoppedForItsGarbage() throws Exception {
        assertThatThrownBy(() -> executeCall("fill-with-garbage", false))
                .isInstanceOf(IsolationRequiredException.class);

        assertThat(executeCall("fill", false).tableSize()).isEqualTo(TABLE_SIZE);
        waitUntil(
                "the node has loaded the jar again",
                () -> executeCall("", false).pid() == OWN_PID);
        assertThat(executeCall("fill", false)).isEqualTo(new Result(OWN_PID, TABLE_SIZE));
    }

    @Test
    void loadsAJarAgainOnlyAfterTheJdkHasReleasedItsObjects() throws Exception {
        assertThat(executeCall("use-provider", false).pid()).isEqualTo(OWN_PID);

        assertThatThrownBy(() -> executeCall("fill-with-garbage", false))
                .isInstanceOf(IsolationRequiredException.class);

        waitUntil("the node reports the cause", () -> {
            assertThat(executeCall("use-provider", false).pid()).isNotEqualTo(OWN_PID);
            return procedures.findProblem().orElse("").contains("registered an object with the JDK");
        });
        Security.removeProvider(StatefulProcedure.NAME);
        waitUntil("the node has loaded the jar again", () -> {
            System.gc();
            return executeCall("use-provider", false).pid() == OWN_PID;
        });
        assertThat(procedures.findProblem()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"add-and-spin", "add-and-await-table"})
    void discardsTheStateOfACancelledCall(String action) {
        CallControl control = new CallControl(false);

        assertThatThrownBy(() -> executeCall(action, control, control::cancelCall))
                .isInstanceOf(ProcedureAbortedException.class);

        assertThat(executeCall("fill", false).tableSize()).isEqualTo(TABLE_SIZE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void letsAShortCancelledCallFinishAndKeepsItsState(boolean isSuspected) {
        long pid = executeCall("", isSuspected).pid();
        CallControl control = new CallControl(isSuspected);

        assertThatThrownBy(() -> executeCall("fill-with-reads", control, control::cancelCall))
                .isInstanceOf(ProcedureAbortedException.class);

        assertThat(executeCall("", isSuspected)).isEqualTo(new Result(pid, TABLE_SIZE));
    }

    @ParameterizedTest
    @ValueSource(strings = {"read", "await-table"})
    void restartsACallThatRunsWhileAnotherIsStopped(String action) throws InterruptedException {
        CompletableFuture<?> concurrentCall = startBlockedCall(action, false);

        assertThatThrownBy(() -> executeCall("fill-with-garbage", false))
                .isInstanceOf(IsolationRequiredException.class);
        readReleased.countDown();

        assertThat(concurrentCall)
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .withCauseInstanceOf(IsolationRequiredException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void discardsTheStateOfACallThatMustWaitForMemoryUnderALock(boolean isSuspected) throws Exception {
        for (String action : List.of("fill-with-reads", "read-under-lock")) {
            waitUntil(
                    "the node has loaded the jar", () -> executeCall("", false).pid() == OWN_PID);
            long pid = executeCall("", isSuspected).pid();
            long reservedBytes = procedure.getReservedReadBytes();

            assertThatThrownBy(() -> executeCall(action, new CallControl(isSuspected), CallIsolationTest::refuseRead))
                    .isInstanceOf(LargeJobException.class);

            assertThat(procedure.getReservedReadBytes()).isGreaterThan(reservedBytes);
            waitUntilExited(pid);
            assertThat(executeCall("", isSuspected).tableSize()).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheStateOfACallThatMustWaitForMemoryWithoutALock(boolean isSuspected) {
        long pid = executeCall("", isSuspected).pid();

        assertThatThrownBy(() ->
                        executeCall("read-after-lock", new CallControl(isSuspected), CallIsolationTest::refuseRead))
                .isInstanceOf(LargeJobException.class);

        assertThat(executeCall("", isSuspected)).isEqualTo(new Result(pid, 1));
        assertThat(procedure.getReservedReadBytes()).isZero();
    }

    @Test
    void discardsTheThreadLocalValuesOfACallThatMustWaitForMemory() {
        assertThatThrownBy(() ->
                        executeCall("read-with-thread-local", new CallControl(false), CallIsolationTest::refuseRead))
                .isInstanceOf(LargeJobException.class);

        assertThat(executeCall("read-with-thread-local", false).pid()).isEqualTo(OWN_PID);
    }

    @Test
    @KnownBug(name = "refused_read_leaves_procedure_state", failure = "the entries of the refused call")
    void discardsTheUnsynchronizedStateOfACallThatMustWaitForMemory() {
        assertThatThrownBy(() ->
                        executeCall("read-with-temporary-entry", new CallControl(false), CallIsolationTest::refuseRead))
                .isInstanceOf(LargeJobException.class);

        assertThat(executeCall("", false).tableSize())
                .as("the entries of the refused call")
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"use-provider", "register-mbean", "register-wrapped-mbean"})
    void runsAVersionInAChildProcessWhileTheJdkHasAnObjectOfAnother(String action) throws Exception {
        assertThat(executeCall(action, false).pid()).isEqualTo(OWN_PID);

        try (Procedures version = procedures.loadVersion(jars, directory.resolve("second"), true)) {
            procedure = getProcedure(version);

            assertThat(executeCall(action, false).pid()).isNotEqualTo(OWN_PID);
            waitUntil(
                    "the node reports the cause",
                    () -> version.findProblem().orElse("").contains("registered an object"));
        }
    }

    @Test
    void childProcessExitsWhenTheNodeStopsServingACall() throws Exception {
        long pid = executeCall("", true).pid();

        assertThatThrownBy(() -> executeCall("read-after-lock", new CallControl(true), () -> {
                    throw new AssertionError("stopped");
                }))
                .hasMessage("stopped");

        waitUntilExited(pid);
        assertThat(executeCall("", true).tableSize()).isZero();
    }

    @Test
    void chargesNoCallForTheGarbageOrTheTimeOfAStaticInitializer() {
        ThreadClock clock = SystemThreadClock.getCurrentClock();
        long initialClassCount = clock.getLoadedClassCount();

        assertThat(executeCall("initialize-class", false)).isEqualTo(new Result(OWN_PID, TABLE_SIZE));

        // One class has been defined, and its initializer has started and ended.
        assertThat(clock.getLoadedClassCount()).isEqualTo(initialClassCount + 3);
        assertThat(clock.isLoadingClass()).isFalse();
    }

    @Test
    void timesACallAgainAfterAStaticInitializerHasThrown() {
        List<Boolean> loadingStates = new ArrayList<>();

        executeCall(
                "fail-initializer",
                new CallControl(false),
                () -> loadingStates.add(SystemThreadClock.getCurrentClock().isLoadingClass()));

        assertThat(loadingStates).containsExactly(false);
    }

    @Test
    void stopsTheLargeCallAndNotASmallOne() {
        MemoryLimits limits = MemoryLimits.computeForHeap(400);

        assertThat(limits.addAllocatedBytes(0, 99)).isTrue();
        assertThat(limits.addAllocatedBytes(0, 10)).isTrue();
        assertThat(limits.addAllocatedBytes(99, 1)).isFalse();
        assertThat(limits.addAllocatedBytes(10, 41)).isTrue();
        assertThat(limits.addAllocatedBytes(51, 1)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTheTransactionOfAFinishedCall(boolean isSuspected) {
        AtomicInteger readCount = new AtomicInteger();
        executeCall("retain", new CallControl(isSuspected), readCount::incrementAndGet);

        for (String action : List.of("read-retained", "write-retained-and-catch")) {
            assertThatThrownBy(() -> executeCall(action, new CallControl(isSuspected), readCount::incrementAndGet))
                    .asString()
                    .contains("IllegalStateException: The procedure used the Transaction of another call");
        }
        assertThat(readCount).hasValue(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsOnlyTheCallThatUsesTheTransactionOfARunningCall(boolean isSuspected) throws InterruptedException {
        CompletableFuture<?> owningCall = startBlockedCall("retain", isSuspected);

        assertThatThrownBy(() -> executeCall("write-retained-and-catch", isSuspected))
                .asString()
                .contains("the Transaction of another call");

        readReleased.countDown();
        assertThat(owningCall).succeedsWithin(TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAReadOnAnotherThread(boolean isSuspected) {
        AtomicInteger readCount = new AtomicInteger();

        assertThatThrownBy(() ->
                        executeCall("read-on-other-thread", new CallControl(isSuspected), readCount::incrementAndGet))
                .asString()
                .contains("used its Transaction on thread 'helper'");
        assertThat(readCount).hasValue(0);
    }

    @Test
    void attributesAFailureInTheCommonPoolToAProcedure() {
        CompletableFuture<Thread> poolThread = new CompletableFuture<>();
        ForkJoinPool.commonPool().execute(() -> poolThread.complete(Thread.currentThread()));

        assertThat(Procedures.isProcedureThread(poolThread.join())).isTrue();
        assertThat(Procedures.isProcedureThread(new Thread(() -> {}, "other"))).isFalse();
    }

    @Test
    void threadLocalsKeepNoUnloadedVersionInTheHeap() throws Exception {
        List<WeakReference<ClassLoader>> loaders = new ArrayList<>();
        executeCall(
                "use-thread-locals",
                new CallControl(false),
                () -> loaders.add(new WeakReference<>(getContextLoader())));

        procedures.close();

        waitUntil("the class loader is collected", () -> {
            System.gc();
            return loaders.getFirst().refersTo(null);
        });
    }

    @Test
    void runsAVersionInAChildProcessWhileTooManyUnloadedOnesAreInTheHeap() throws Exception {
        List<ClassLoader> retainedLoaders = new ArrayList<>();
        for (int index = 0; index < DiscardedLoaders.MAX_LOADER_COUNT; index++) {
            try (Procedures version = procedures.loadVersion(jars, directory.resolve("version" + index), true)) {
                procedure = getProcedure(version);
                executeCall("read", new CallControl(false), () -> retainedLoaders.add(getContextLoader()));
            }
        }

        try (Procedures version = procedures.loadVersion(jars, directory.resolve("last"), true)) {
            procedure = getProcedure(version);
            assertThat(executeCall("", false).pid()).isNotEqualTo(OWN_PID);
            waitUntil(
                    "the node reports the cause",
                    () -> version.findProblem().orElse("").contains("still in the heap"));

            assertThat(retainedLoaders).hasSize(DiscardedLoaders.MAX_LOADER_COUNT);
            retainedLoaders.clear();
            waitUntil(
                    "the node has loaded the version",
                    () -> executeCall("", false).pid() == OWN_PID);
            assertThat(version.findProblem()).isEmpty();
        }
    }

    private static ClassLoader getContextLoader() {
        return Thread.currentThread().getContextClassLoader();
    }

    @SuppressWarnings("DoNotCallSuggester") // It stands for the store.
    private static void refuseRead() {
        throw new LargeJobException();
    }

    /** Returns at once for the test's own process. */
    private static void waitUntilExited(long pid) throws Exception {
        waitUntil(
                "the child process exits",
                () -> pid == OWN_PID || ProcessHandle.of(pid).isEmpty());
    }

    private static ControlledProcedure getProcedure(Procedures version) {
        return (ControlledProcedure) version.getProceduresByName().get(StatefulProcedure.NAME);
    }

    /** Returns once the call is in its first read, which ends at {@link #readReleased}. */
    private CompletableFuture<?> startBlockedCall(String action, boolean isSuspected) throws InterruptedException {
        CompletableFuture<?> call = CompletableFuture.runAsync(
                () -> executeCall(action, new CallControl(isSuspected), () -> {
                    readStarted.countDown();
                    Uninterruptibles.awaitUninterruptibly(readReleased);
                }),
                Thread.ofPlatform().daemon()::start);
        readStarted.await();
        return call;
    }

    private Result executeCall(String action, boolean isSuspected) {
        return executeCall(action, new CallControl(isSuspected), () -> {});
    }

    private Result executeCall(String action, CallControl control, Runnable onRead) {
        BufferedTransaction transaction = new BufferedTransaction("g", 1, new RowReader() {
            @Override
            public ByteString getValue(ByteString key) {
                onRead.run();
                return ByteString.EMPTY;
            }

            @Override
            public QueryResult scanRows(Scan scan) {
                return QueryResult.getDefaultInstance();
            }
        });
        List<String> fields = Splitter.on(' ')
                .splitToList(procedure
                        .executeCall(transaction, ByteString.copyFromUtf8(action), control)
                        .toStringUtf8());
        return new Result(Long.parseLong(fields.getFirst()), Integer.parseInt(fields.getLast()));
    }
}
