package io.kopra.client.transport;

/** The version and limits of a client's framed stream. */
public final class ClientProtocol {
    public static final int VERSION = 1;

    /** A larger batch needs a bulk stream. */
    public static final int MAX_BATCH_BYTES = 1 << 20;

    /** The node's event loop runs a whole batch before its next heartbeat. */
    public static final int MAX_BATCH_REQUESTS = 1_024;

    private ClientProtocol() {}
}
