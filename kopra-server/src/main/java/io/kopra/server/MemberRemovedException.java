package io.kopra.server;

import io.kopra.storage.DataDamageException;

/** The node's member has left the cluster, and other members hold its shards. Its data is deleted, not set aside. */
final class MemberRemovedException extends DataDamageException {
    MemberRemovedException(String message) {
        super(message);
    }
}
