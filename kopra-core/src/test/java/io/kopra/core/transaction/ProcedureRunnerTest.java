package io.kopra.core.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.api.ReadVersion;
import io.kopra.api.Transaction;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.api.proto.ProcedureState;
import io.kopra.core.execution.LargeJobException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProcedureRunnerTest {
    private static final long RESERVED_BYTES = 1 << 20;

    private int callCount;

    private final ControlledProcedure procedure = new ControlledProcedure() {
        @Override
        public String getName() {
            return "reader";
        }

        @Override
        public ByteString executeCall(Transaction transaction, ByteString argument, CallControl control) {
            callCount++;
            return argument;
        }

        @Override
        public long getReservedReadBytes() {
            return RESERVED_BYTES;
        }

        @Override
        public boolean isQuarantined() {
            return false;
        }
    };

    @Test
    void startsACallOnlyWithTheMemoryThatItsProcedureReserves() {
        assertThatThrownBy(() -> runProcedure(RESERVED_BYTES - 1)).isInstanceOf(LargeJobException.class);
        assertThat(callCount).isZero();

        runProcedure(RESERVED_BYTES);
        assertThat(callCount).isOne();
    }

    private void runProcedure(long freeBytes) {
        ProcedureRunner runner = new ProcedureRunner(
                new ActiveProcedures(_ -> Map.of(procedure.getName(), procedure), ProcedureState.getDefaultInstance()));
        var _ = runner.runProcedure(
                ProcedureCall.newBuilder().setName(procedure.getName()).build(),
                "g",
                new ReadVersion(0, 0, 0),
                new TestGroup(),
                _ -> null,
                new CallControl(false, () -> {}, byteCount -> {
                    if (byteCount > freeBytes) {
                        throw new LargeJobException();
                    }
                }));
    }
}
