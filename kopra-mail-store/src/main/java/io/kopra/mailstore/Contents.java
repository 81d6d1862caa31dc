package io.kopra.mailstore;

import io.kopra.api.StreamedValue;
import io.kopra.api.Transaction;
import io.kopra.mailstore.proto.AppendMessage;
import io.kopra.mailstore.proto.ContentUse;
import io.kopra.mailstore.proto.StoredMessage;
import java.util.Objects;

/** Writes the bytes of messages, which the copies in an account share by a reference count. */
final class Contents {
    private Contents() {}

    /** Stores the content with one reference, and returns its id. */
    static long addContent(Transaction transaction, AppendMessage append) {
        long contentId = append.getMessage().getContentId();
        while (Tables.CONTENT_USES.getRow(transaction, contentId) != null) {
            contentId++;
        }
        ContentUse use = ContentUse.newBuilder()
                .setContentId(contentId)
                .setReferenceCount(1)
                .build();
        Tables.CONTENT_USES.putRow(transaction, use);
        Tables.CONTENT_HEADS.putRow(
                transaction,
                append.getHead().toBuilder().setContentId(contentId).build());
        if (append.hasStreamedTail()) {
            StreamedValue.decodeReference(append.getStreamedTail())
                    .attachValue(transaction, Tables.createStreamedTailKey(contentId));
        } else {
            Tables.CONTENT_TAILS.putRow(
                    transaction,
                    append.getInlineTail().toBuilder().setContentId(contentId).build());
        }
        return contentId;
    }

    /** Adds {@code delta} to the reference count of the content of {@code message}, and deletes the content at 0. */
    static void addReferences(Transaction transaction, StoredMessage message, int delta) {
        long contentId = message.getContentId();
        ContentUse use = readUse(transaction, contentId);
        long referenceCount = use.getReferenceCount() + delta;
        if (referenceCount > 0) {
            Tables.CONTENT_USES.putRow(
                    transaction,
                    use.toBuilder().setReferenceCount(referenceCount).build());
            return;
        }
        Tables.CONTENT_USES.deleteRow(transaction, contentId);
        Tables.CONTENT_HEADS.deleteRow(transaction, contentId);
        if (message.getIsStreamed()) {
            StreamedValue.deleteValue(transaction, Tables.createStreamedTailKey(contentId));
        } else {
            Tables.CONTENT_TAILS.deleteRow(transaction, contentId);
        }
    }

    static long countReferences(Transaction transaction, StoredMessage message) {
        return readUse(transaction, message.getContentId()).getReferenceCount();
    }

    private static ContentUse readUse(Transaction transaction, long contentId) {
        return Objects.requireNonNull(
                Tables.CONTENT_USES.getRow(transaction, contentId), "The content of a message is absent");
    }
}
