package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ErasedResult;

/** What a {@link Procedure} tells {@code kopra job run}. */
public final class Jobs {
    /** The result after which the job calls the procedure again on the same group. Any other result finishes the group. */
    public static final ByteString CALL_AGAIN = ByteString.copyFromUtf8("kopra.call-again");

    private Jobs() {}

    /** Returns the part of {@code result} that a job needs, and that an erasure therefore retains. */
    public static ErasedResult classifyResult(ByteString result) {
        return result.equals(CALL_AGAIN) ? ErasedResult.ERASED_RESULT_CALL_AGAIN : ErasedResult.ERASED_RESULT_OTHER;
    }
}
