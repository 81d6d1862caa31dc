package io.kopra.api;

import com.google.protobuf.ByteString;

/**
 * A named function that runs at a group's leader, against the end of its log. Nodes find implementations with {@link
 * java.util.ServiceLoader}, and share one instance between threads.
 */
public interface Procedure {
    String getName();

    /**
     * Runs one call and returns its result. The writes commit atomically; an exception discards them and refuses the
     * call. A call may run more than once and commits at most once, so it must have no effect outside {@code
     * transaction}. Only the calling thread may use {@code transaction}, and only until this method returns.
     */
    ByteString execute(Transaction transaction, ByteString argument);
}
