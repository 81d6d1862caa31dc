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

    static Query createGetQuery(ByteString key) {
        return Query.newBuilder().setGet(key).build();
    }

    static Query createScanQuery(Scan scan) {
        return Query.newBuilder().setScan(scan).build();
    }
}
