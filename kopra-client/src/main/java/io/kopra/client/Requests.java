package io.kopra.client;

import com.google.protobuf.ByteString;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Scan;

/** Constructors of requests. */
final class Requests {
    /** Follows the creation time in the id of a transaction that was never sent. A random id has it with a chance of 2^-56. */
    private static final ByteString UNSENT_MARKER = ByteString.fromHex("9d41e7b25c08f3");

    private static final int TIME_BYTES = 6;

    private Requests() {}

    static Request createRead(String groupId, ReadRequest read) {
        return Request.newBuilder().setGroupId(groupId).setRead(read).build();
    }

    /** Generates an id if {@code commit} has none. A caller's id may have been sent before, so it is flagged. */
    static Request createCommit(String groupId, CommitRequest.Builder commit) {
        boolean hasCallerId = !commit.getTransactionId().isEmpty();
        if (!hasCallerId) {
            commit.setTransactionId(generateTransactionId().bytes());
        }
        return Request.newBuilder()
                .setGroupId(groupId)
                .setCommit(commit.setIsResend(hasCallerId))
                .build();
    }

    static TransactionId generateTransactionId() {
        return TransactionId.generateId(System.currentTimeMillis());
    }

    /** Returns an id for a transaction function that has committed without writes, and so without a request. */
    static TransactionId generateUnsentId() {
        ByteString bytes = generateTransactionId().bytes();
        return new TransactionId(bytes.substring(0, TIME_BYTES)
                .concat(UNSENT_MARKER)
                .concat(bytes.substring(TIME_BYTES + UNSENT_MARKER.size())));
    }

    static boolean isUnsentId(TransactionId id) {
        return !id.isNamed() && id.bytes().substring(TIME_BYTES).startsWith(UNSENT_MARKER);
    }

    static Query createGetQuery(ByteString key) {
        return Query.newBuilder().setGet(key).build();
    }

    static Query createScanQuery(Scan scan) {
        return Query.newBuilder().setScan(scan).build();
    }
}
