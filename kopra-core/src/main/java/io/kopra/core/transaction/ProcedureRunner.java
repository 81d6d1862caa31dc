package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.BufferedTransaction;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.Procedure;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.ReadVersion;
import io.kopra.api.RowReader;
import io.kopra.api.TimerReader;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Timer;
import io.kopra.core.execution.LargeJobException;
import io.kopra.core.model.InvariantViolationError;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs users' procedures, and tells their failures, which refuse one call, from the store's, which stop the node. */
final class ProcedureRunner {
    /** A failure's description is stored in transaction records and dead letters. */
    private static final int MAX_DESCRIPTION_CHARS = 1_000;

    private final ActiveProcedures procedures;

    ProcedureRunner(ActiveProcedures procedures) {
        this.procedures = procedures;
    }

    /** Throws {@link KopraException} to refuse the call. */
    ActionResult runProcedure(
            ProcedureCall call,
            String groupId,
            ReadVersion version,
            RowReader userRows,
            TimerReader timers,
            CallControl control) {
        Procedure procedure = procedures.findProcedure(call.getName());
        if (procedure == null) {
            throw new KopraException(KopraException.createError(
                            ErrorCode.PROCEDURE_FAILED,
                            "Procedure '" + call.getName() + "' is not installed on the leader")
                    .toBuilder()
                    .setIsRetryable(true)
                    .build());
        }
        if (procedure instanceof ControlledProcedure controlled) {
            control.reserveWriteBytes(controlled.getReservedReadBytes());
        }
        FailureRecordingReader rows = new FailureRecordingReader(userRows);
        BufferedTransaction transaction = new BufferedTransaction(
                groupId,
                () -> version,
                rows,
                timerKey -> rows.<@Nullable Timer>recordFailure(() -> timers.getTimer(timerKey)));
        ByteString result;
        try {
            result = procedure instanceof ControlledProcedure controlled
                    ? controlled.executeCall(transaction, call.getArgument(), control)
                    : procedure.execute(transaction, call.getArgument());
        } catch (InvariantViolationError | ProcedureAbortedException | IsolationRequiredException exception) {
            rows.checkNoFailure();
            throw exception;
        } catch (Throwable failure) {
            rows.checkReadsSucceeded(call.getName());
            // Only in the node's process can a procedure's own code throw this class.
            if (failure instanceof LargeJobException restart && control.isIsolated()) {
                throw restart;
            }
            throw failure instanceof ProcedureRefusedException refusal
                    ? refusal
                    : createRefusal(call.getName(), failure);
        }
        rows.checkReadsSucceeded(call.getName());
        if (result == null) {
            throw new KopraException(ErrorCode.PROCEDURE_FAILED, "Procedure '" + call.getName() + "' returned null");
        }
        Limits.checkLimit("Procedure result size in bytes", result.size(), Limits.MAX_RESULT_BYTES);
        control.reserveWriteBytes(transaction.estimateWriteBytes() + result.size());
        return new ActionResult(transaction.getWrites(), result);
    }

    /** A procedure must not choose a code that tells its caller to retry, so only {@code LIMIT_EXCEEDED} is kept. */
    private static KopraException createRefusal(String procedureName, Throwable failure) {
        String description = ThrowableTexts.formatThrowable(failure, Throwable::toString, MAX_DESCRIPTION_CHARS);
        ErrorCode code = failure instanceof KopraException refusal && refusal.getCode() == ErrorCode.LIMIT_EXCEEDED
                ? ErrorCode.LIMIT_EXCEEDED
                : ErrorCode.PROCEDURE_FAILED;
        return new KopraException(code, "Procedure '" + procedureName + "' threw " + description);
    }

    /** Remembers a failure of the store, a restart of the job or an exceeded read limit, which the procedure may catch. */
    private static final class FailureRecordingReader implements RowReader {
        private final RowReader rows;
        private @Nullable Throwable storeFailure;
        private @Nullable KopraException firstExceededLimit;

        FailureRecordingReader(RowReader rows) {
            this.rows = rows;
        }

        @Override
        public @Nullable ByteString getValue(ByteString key) {
            return this.<@Nullable ByteString>recordFailure(() -> rows.getValue(key));
        }

        @Override
        public QueryResult scanRows(Scan scan) {
            return recordFailure(() -> rows.scanRows(scan));
        }

        void checkNoFailure() {
            if (storeFailure instanceof LargeJobException restart) {
                throw restart;
            }
            if (storeFailure != null) {
                throw new InvariantViolationError("A store read failed inside a procedure", storeFailure);
            }
        }

        /** An outcome that follows from incomplete reads is discarded, as it is in a client and in a child process. */
        void checkReadsSucceeded(String procedureName) {
            checkNoFailure();
            if (firstExceededLimit != null) {
                throw createRefusal(procedureName, firstExceededLimit);
            }
        }

        private <T extends @Nullable Object> T recordFailure(Supplier<T> read) {
            try {
                return read.get();
            } catch (KopraException exceededLimit) {
                firstExceededLimit = firstExceededLimit == null ? exceededLimit : firstExceededLimit;
                throw exceededLimit;
            } catch (StackOverflowError | OutOfMemoryError exhaustion) {
                // A runaway procedure exhausts its stack or the heap at any call, this one included.
                throw exhaustion;
            } catch (RuntimeException | Error failure) {
                storeFailure = storeFailure == null ? failure : storeFailure;
                throw failure;
            }
        }
    }
}
