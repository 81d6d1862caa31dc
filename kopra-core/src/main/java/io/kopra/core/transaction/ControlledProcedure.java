package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;

/** A procedure whose host can cancel and isolate calls, which takes threads and processes. */
public interface ControlledProcedure extends Procedure {
    /**
     * Runs one call, and throws what the procedure throws.
     *
     * @throws ProcedureAbortedException if the call did not run to its end
     * @throws IsolationRequiredException only if {@code control} does not suspect the call
     */
    ByteString executeCall(Transaction transaction, ByteString argument, CallControl control);

    /** Returns the size of the reads for which a call must have memory before it starts, or 0. */
    long getReservedReadBytes();

    /** Returns whether the procedure has lately harmed this node, so that its peers must suspect every call of it. */
    boolean isQuarantined();

    @Override
    default ByteString execute(Transaction transaction, ByteString argument) {
        return executeCall(transaction, argument, new CallControl(false));
    }
}
