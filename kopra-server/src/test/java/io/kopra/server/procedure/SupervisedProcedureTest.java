package io.kopra.server.procedure;

import static io.kopra.server.Fixtures.TIMEOUT;
import static io.kopra.server.Fixtures.waitUntil;
import static io.kopra.server.procedure.MisbehavingProcedure.COUNT_KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.kopra.api.BufferedTransaction;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.KopraException;
import io.kopra.api.Mutations;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.ReadVersion;
import io.kopra.api.RowReader;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Timer;
import io.kopra.core.execution.LargeJobException;
import io.kopra.core.transaction.CallControl;
import io.kopra.core.transaction.ControlledProcedure;
import io.kopra.core.transaction.IsolationRequiredException;
import io.kopra.core.transaction.ProcedureAbortedException;
import io.kopra.junit.KnownBug;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("multi-process")
class SupervisedProcedureTest {
    private static final MeterRegistry REGISTRY = new SimpleMeterRegistry();
    private static final MemoryLimits LIMITS = MemoryLimits.computeForHeap(64 << 20);
    private static final long OWN_PID = ProcessHandle.current().pid();

    @TempDir
    private Path directory;

    private Procedures procedures;
    private ControlledProcedure procedure;

    private final CountDownLatch firstRead = new CountDownLatch(1);
    private final AtomicInteger readCount = new AtomicInteger();

    /** Starts with a count of 41. */
    private final RowReader rows = new RowReader() {
        @Override
        public ByteString getValue(ByteString key) {
            readCount.incrementAndGet();
            firstRead.countDown();
            return Counters.encodeCounter(41);
        }

        @Override
        public QueryResult scanRows(Scan scan) {
            return QueryResult.newBuilder()
                    .addRows(Mutations.createRow(ByteString.copyFromUtf8("a"), ByteString.EMPTY))
                    .build();
        }
    };

    private final BufferedTransaction transaction = new BufferedTransaction("g", 1, rows);

    @BeforeEach
    void loadProcedure() throws IOException {
        List<Path> jars = List.of(MisbehavingProcedure.writeJar(directory));
        procedures = new Procedures(jars, Duration.ofMillis(500), directory.resolve("state"), REGISTRY, LIMITS);
        procedure = (ControlledProcedure) procedures.getProceduresByName().get(MisbehavingProcedure.NAME);
    }

    @AfterEach
    void stopChildProcesses() throws IOException {
        procedures.close();
    }

    @Test
    void runsTheJarThatWasLoadedAtTheStart() throws IOException {
        Files.write(directory.resolve("misbehaving.jar"), new byte[100]);

        // The second call needs a new child process.
        assertThatThrownBy(() -> executeCall("halt-by-reflection", true)).hasMessageContaining("status=9");
        assertThat(executeCall("", true)).isNotEqualTo(OWN_PID);
    }

    @Test
    void stackOverflowsOutsideTheStore() {
        int[] openReadCount = new int[1];
        BufferedTransaction deepTransaction = new BufferedTransaction("g", 1, new RowReader() {
            @Override
            public ByteString getValue(ByteString key) {
                openReadCount[0]++;
                ByteString value = Counters.encodeCounter(countFrames(200));
                openReadCount[0]--;
                return value;
            }

            private int countFrames(int depth) {
                return depth == 0 ? 0 : 1 + countFrames(depth - 1);
            }

            @Override
            public QueryResult scanRows(Scan scan) {
                return QueryResult.getDefaultInstance();
            }
        });

        procedure.executeCall(deepTransaction, ByteString.copyFromUtf8("recurse"), new CallControl(false));

        assertThat(openReadCount[0]).isZero();
    }

    @Test
    void leavesTheTimeoutOfAnIsolatedCallToItsChildProcess() {
        for (boolean isSuspected : List.of(false, true)) {
            CallControl control = new CallControl(isSuspected);
            procedure.executeCall(transaction, ByteString.copyFromUtf8("get-many"), control);

            assertThat(control.isIsolated()).isEqualTo(isSuspected);
            assertThat(transaction.getLong(Key.fromText("rows"))).isEqualTo(2_500);
        }
    }

    @Test
    void runsOnlySuspectedCallsAndLargeArgumentsInAChildProcess() {
        assertThat(executeCall("", false)).isEqualTo(OWN_PID);
        assertThat(executeCall("scan", true)).isNotEqualTo(OWN_PID);
        assertThat(executeCall("x".repeat((int) LIMITS.getMaxArgumentBytes() + 1), false))
                .isNotEqualTo(OWN_PID);

        assertThat(transaction.getLong(COUNT_KEY)).isEqualTo(44);
        assertThat(transaction.getLong(Key.fromText("rows"))).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"exit", "halt", "exit-by-reference", "halt-by-reference"})
    void turnsAnExitIntoAnException(String action) {
        assertThatThrownBy(() -> executeCall(action, false)).hasMessageContaining("must not exit");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "allocate-array",
                "allocate-in-jdk",
                "allocate-list",
                "allocate-stream",
                "allocate-copy",
                "allocate-repetition",
                "allocate-matrix",
                "allocate-empty-rows",
                "allocate-negative-rows",
                "allocate-repeatedly",
                "allocate-in-callback",
                "allocate-in-method-reference",
                "allocate-garbage"
            })
    void stopsACallThatAllocatesTooMuchAndReturnsItsShare(String action) {
        assertThatThrownBy(() -> executeCall(action, false)).isInstanceOf(IsolationRequiredException.class);
        assertThat(LIMITS.getAllocatedBytes()).isZero();
    }

    /** The JVM refuses this size without filling the heap. */
    @Test
    @KnownBug(name = "procedure_ends_node", failure = "the stop before the allocation")
    void stopsACallBeforeALargeAllocationByReflection() {
        assertThatThrownBy(() -> executeCall("allocate-by-reflection", false))
                .as("the stop before the allocation")
                .isInstanceOf(IsolationRequiredException.class);
    }

    @Test
    @KnownBug(name = "procedure_ends_node", failure = "the stop of the parallel stream")
    void stopsACallWhoseParallelStreamAllocatesTooMuch() {
        assertThat(catchThrowable(() -> executeCall("allocate-in-parallel-stream", false)))
                .as("the stop of the parallel stream")
                .isInstanceOf(IsolationRequiredException.class);
    }

    @Test
    void stopsARecursionThatAllocatesTooManyObjects() {
        assertThat(catchThrowable(() -> executeCall("allocate-objects-recursively", false)))
                .as("the failure of the recursive call")
                .isInstanceOf(IsolationRequiredException.class);
    }

    @Test
    void stopsARecursionThatAllocatesTooManySmallArrays() {
        assertThat(catchThrowable(() -> executeCall("allocate-arrays-recursively", false)))
                .as("the failure of the recursive call")
                .isInstanceOf(IsolationRequiredException.class);
    }

    @Test
    void receivesNoLargeResultOfAChildProcessWithoutAReservation() {
        CallControl control = new CallControl(true, () -> {}, _ -> {
            throw new LargeJobException();
        });

        assertThatThrownBy(() -> procedure.executeCall(transaction, ByteString.copyFromUtf8("write-large"), control))
                .isInstanceOf(LargeJobException.class);

        assertThat(transaction.hasWrites()).isFalse();
        assertThat(executeCall("write-large", true)).isNotEqualTo(OWN_PID);
        assertThat(transaction.estimateWriteBytes()).isGreaterThan(500_000);
    }

    @Test
    void limitsLiveMemoryButNotGarbageInAChildProcess() {
        assertThat(executeCall("allocate-garbage", true)).isNotEqualTo(OWN_PID);
        assertThatThrownBy(() -> executeCall("allocate-repeatedly", true))
                .isInstanceOf(KopraException.class)
                .hasMessage("LIMIT_EXCEEDED: The call's heap is above the limit of 32 MiB");
    }

    @Test
    void doesNotBlameACallForTheExitOfAnother() throws InterruptedException {
        CompletableFuture<?> otherCall = startCall("sleep", new CallControl(true));

        assertThatThrownBy(() -> executeCall("halt-by-reflection", true)).hasMessageContaining("status=9");
        assertThat(otherCall)
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .withCauseInstanceOf(ProcedureAbortedException.class)
                .withMessageContaining("ran for over 1000 ms in a child process");
    }

    @ParameterizedTest
    @ValueSource(strings = {"sleep", "spin", "spin-in-callback", "read-repeatedly"})
    void endsACancelledCall(String action) throws InterruptedException {
        CallControl control = new CallControl(false);
        CompletableFuture<?> call = startCall(action, control);

        control.cancelCall();

        assertThat(call).failsWithin(TIMEOUT).withThrowableThat().withCauseInstanceOf(ProcedureAbortedException.class);
    }

    @Test
    void doesNotRepeatACancelledCallWhoseChildProcessHasExited() {
        CallControl control = new CallControl(true);
        BufferedTransaction cancellingTransaction = new BufferedTransaction("g", 1, new RowReader() {
            @Override
            public ByteString getValue(ByteString key) {
                readCount.incrementAndGet();
                control.cancelCall();
                return Counters.encodeCounter(0);
            }

            @Override
            public QueryResult scanRows(Scan scan) {
                return QueryResult.getDefaultInstance();
            }
        });

        assertThatThrownBy(() -> procedure.executeCall(
                        cancellingTransaction, ByteString.copyFromUtf8("halt-by-reflection"), control))
                .isInstanceOf(ProcedureAbortedException.class);

        assertThat(readCount).hasValue(1);
    }

    @Test
    void quarantinesAProcedureThatEndsItsProcessAlsoAfterACleanRestart() throws IOException {
        assertThatThrownBy(() -> executeCall("allocate-in-library", true)).isInstanceOf(KopraException.class);
        assertThat(procedure.isQuarantined()).isTrue();

        procedures.close();
        loadProcedure();

        assertThat(procedure.isQuarantined()).isTrue();
        assertThat(executeCall("", false)).isNotEqualTo(OWN_PID);
    }

    @Test
    void isolatesCallsAfterACrashButNotAfterACleanStop() throws IOException {
        loadProcedure();
        assertThat(executeCall("", false)).isNotEqualTo(OWN_PID);
        assertThat(procedure.isQuarantined()).isFalse();

        procedures.close();
        loadProcedure();
        assertThat(executeCall("", false)).isEqualTo(OWN_PID);
    }

    @Test
    void countsOnlyTheReadsOfTheLastAttemptInAChildProcess() {
        CallControl control = new CallControl(true);
        control.setReadResetter(() -> readCount.set(0));

        assertThatThrownBy(() ->
                        procedure.executeCall(transaction, ByteString.copyFromUtf8("halt-by-reflection"), control))
                .hasMessageContaining("status=9");

        assertThat(readCount).hasValue(1);
    }

    @Test
    void countsACancelledTimerOnceInAChildProcess() {
        AtomicInteger timerReadCount = new AtomicInteger();
        CallControl control = new CallControl(true);
        control.setReadResetter(() -> timerReadCount.set(0));
        BufferedTransaction timerTransaction =
                new BufferedTransaction("g", () -> new ReadVersion(1, 1, 0), rows, key -> {
                    timerReadCount.incrementAndGet();
                    return Timer.newBuilder().setKey(key).setDueMillis(1).build();
                });

        procedure.executeCall(timerTransaction, ByteString.copyFromUtf8("cancel-timer"), control);

        assertThat(timerReadCount).hasValue(1);
    }

    @Test
    void repeatsACallOnceWhoseOwnProcessASignalHasEnded() {
        assertThatThrownBy(() -> executeCall("halt-as-terminated", true)).hasMessageContaining("status=143");

        // One attempt in the shared process, and two alone. Each has read the count.
        assertThat(readCount).hasValue(3);
    }

    @Test
    void runsCallsInAChildProcessWhileTheMostCallsNeverReturn() throws Exception {
        List<CallControl> controls = Stream.generate(() -> new CallControl(false))
                .limit(SupervisedProcedure.MAX_CONCURRENT_CALLS)
                .toList();
        synchronized (System.getProperties()) {
            for (CallControl control : controls) {
                BufferedTransaction ownTransaction = new BufferedTransaction("g", 1, rows);
                Thread.ofPlatform()
                        .daemon()
                        .start(new FutureTask<>(() -> procedure.executeCall(
                                ownTransaction, ByteString.copyFromUtf8("await-monitor"), control)));
            }
            waitUntil("the calls wait for the monitor", () -> countBlockedThreads() == controls.size());
            controls.forEach(CallControl::cancelCall);

            waitUntil("a call is admitted", () -> catchThrowable(() -> executeCall("", false)) == null);

            assertThat(executeCall("", false)).isNotEqualTo(OWN_PID);
            assertThat(countBlockedThreads()).isEqualTo(controls.size());
        }
    }

    private static long countBlockedThreads() {
        return Arrays.stream(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false))
                .filter(thread ->
                        thread.getLockOwnerId() == Thread.currentThread().threadId())
                .count();
    }

    @Test
    void releasesTheSnapshotOfACallThatNeverReturnsAndQuarantinesItsProcedure() throws Exception {
        AtomicBoolean isReleased = new AtomicBoolean();
        CallControl control = new CallControl(false, () -> isReleased.set(true));
        CompletableFuture<?> call;
        synchronized (System.getProperties()) {
            call = startCall("await-monitor", control);
            waitUntil("the call waits for the monitor", () -> countBlockedThreads() > 0);
            control.cancelCall();

            waitUntil("the snapshot is released", isReleased::get);
            waitUntil("the procedure is quarantined", procedure::isQuarantined);
            assertThat(call).isNotDone();
        }

        assertThat(call).failsWithin(TIMEOUT).withThrowableThat().withCauseInstanceOf(ProcedureAbortedException.class);
        assertThat(readCount).hasValue(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void distinguishesARefusalFromABug(boolean isSuspected) {
        double refusedCount = countCalls("refused");
        double failedCount = countCalls("failed");

        assertThatThrownBy(() -> executeCall("refuse", isSuspected))
                .isInstanceOfSatisfying(
                        ProcedureRefusedException.class,
                        refusal ->
                                assertThat(refusal.getError().getRefusalCode()).isEqualTo("LOW_BALANCE"));
        assertThatThrownBy(() -> executeCall("throw", isSuspected))
                .hasToString("java.lang.IllegalStateException: a bug")
                .hasStackTraceContaining("runAction");

        assertThat(countCalls("refused")).isEqualTo(refusedCount + 1);
        assertThat(countCalls("failed")).isEqualTo(failedCount + 1);
    }

    @Test
    void reportsAThrowableThatAChildProcessCannotFormat() {
        assertThatThrownBy(() -> executeCall("throw-unprintable", true))
                .hasToString(UnprintableException.class.getName());
    }

    private static double countCalls(String outcome) {
        return REGISTRY.counter("kopra.procedure.calls", "procedure", MisbehavingProcedure.NAME, "outcome", outcome)
                .count();
    }

    /** Returns the id of the process that ran the call. */
    private long executeCall(String action, boolean isSuspected) {
        return Counters.decodeCounter(
                procedure.executeCall(transaction, ByteString.copyFromUtf8(action), new CallControl(isSuspected)));
    }

    private CompletableFuture<?> startCall(String action, CallControl control) throws InterruptedException {
        CompletableFuture<?> call = CompletableFuture.runAsync(
                () -> procedure.executeCall(transaction, ByteString.copyFromUtf8(action), control),
                Thread.ofPlatform().daemon()::start);
        firstRead.await();
        return call;
    }
}
