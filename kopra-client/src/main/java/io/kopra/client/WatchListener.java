package io.kopra.client;

import io.kopra.api.proto.Change;
import io.kopra.api.proto.RequestError;

/** Receives the events of a {@link Watch} on the client's event loop, and must not block. */
public interface WatchListener {
    /** Receives every committed change once, in position order. A watch of positions skips to the latest one. */
    void onChange(Change change);

    /** No site can serve the watch. It keeps trying, and continues without a gap. */
    default void onDisconnected(RequestError error) {}

    /** A site serves the watch again. */
    default void onReconnected() {}
}
