package io.kopra.api;

import com.google.protobuf.ByteString;

/** What a {@link Procedure} tells {@code kopra job run}. */
public final class Jobs {
    /** The result after which the job calls the procedure again on the same group. Any other result finishes the group. */
    public static final ByteString CALL_AGAIN = ByteString.copyFromUtf8("kopra.call-again");

    private Jobs() {}
}
