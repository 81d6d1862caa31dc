package io.kopra.server.procedure;

import static io.kopra.server.Fixtures.TIMEOUT;
import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.api.BufferedTransaction;
import io.kopra.api.RowReader;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Scan;
import io.kopra.core.transaction.CallControl;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EndlessInitializerTest {
    @ParameterizedTest
    @ValueSource(strings = {"block", "loop"})
    void stopsAnOverdueStaticInitializerAndDiscardsItsClasses(String action, @TempDir Path directory) throws Exception {
        ProcedureLoader loader = new ProcedureLoader(
                List.of(StatefulProcedure.writeJar(directory, EndlessInitializerProcedure.class)),
                new DiscardedLoaders());
        var _ = loader.loadProcedures();
        ProcedureInstances instances = loader.findInstances();
        CallControl control = new CallControl(false);
        FutureTask<ByteString> result = new FutureTask<>(() -> executeCall(instances, control, action));
        Thread worker = Thread.ofPlatform().daemon().start(result);
        try {
            waitUntil(
                    "the initializer starts",
                    () -> Arrays.stream(worker.getStackTrace())
                            .anyMatch(frame -> frame.getClassName().endsWith("ingInitializer")));

            control.cancelCall();

            assertThat(result).failsWithin(TIMEOUT).withThrowableThat().withMessageContaining("The call was cancelled");
            assertThat(instances.isDiscarded()).isTrue();
        } finally {
            loader.unloadProcedures();
        }
    }

    /** Such a call may be waiting for another thread's initializer, where only the detection of its stall frees its group. */
    @Test
    void stopsInterruptingADiscardedCallUntilItIsCancelled() {
        int maxInterruptCount = 12;
        ProcedureInstances instances = new ProcedureInstances(Map.of(), _ -> {});
        CallControl control = new CallControl(false);
        RunningCall call = createCall(control);
        call.startCall(instances);
        try {
            instances.markDiscarded("Another call was stopped");
            instances.publishDiscard();

            assertThat(awaitInterrupt(TIMEOUT)).isTrue();
            int interruptCount = 1;
            while (interruptCount < maxInterruptCount && awaitInterrupt(Duration.ofSeconds(1))) {
                interruptCount++;
            }
            assertThat(interruptCount).isLessThan(maxInterruptCount);
            control.cancelCall();
            assertThat(awaitInterrupt(TIMEOUT)).isTrue();
        } finally {
            assertThatThrownBy(call::finishCall).isInstanceOf(RuntimeException.class);
        }
    }

    private static boolean awaitInterrupt(Duration timeout) {
        try {
            Thread.sleep(timeout);
            return false;
        } catch (InterruptedException _) {
            return true;
        }
    }

    private static RunningCall createCall(CallControl control) {
        BufferedTransaction transaction = new BufferedTransaction("g", 1, new RowReader() {
            @Override
            public ByteString getValue(ByteString key) {
                return ByteString.EMPTY;
            }

            @Override
            public QueryResult scanRows(Scan scan) {
                return QueryResult.getDefaultInstance();
            }
        });
        return new RunningCall(
                transaction, control, MemoryLimits.computeForHeap(64 << 20), Duration.ZERO, () -> {}, () -> {});
    }

    private static ByteString executeCall(ProcedureInstances instances, CallControl control, String action) {
        RunningCall call = createCall(control);
        try {
            call.startCall(instances);
            return Procedures.executeProcedure(
                    instances.getProcedure(EndlessInitializerProcedure.NAME), call, ByteString.copyFromUtf8(action));
        } finally {
            call.finishCall();
        }
    }
}
