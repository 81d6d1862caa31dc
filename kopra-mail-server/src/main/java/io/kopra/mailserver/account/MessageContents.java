package io.kopra.mailserver.account;

import com.google.common.collect.AbstractIterator;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.Key;
import io.kopra.api.Limits;
import io.kopra.api.StreamedValue;
import io.kopra.api.proto.Query;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.proto.AccountCall;
import io.kopra.mailstore.proto.AccountResult;
import io.kopra.mailstore.proto.AppendMessage;
import io.kopra.mailstore.proto.ContentHead;
import io.kopra.mailstore.proto.FolderReference;
import io.kopra.mailstore.proto.StoredMessage;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.apache.james.mailbox.model.ByteContent;
import org.apache.james.mailbox.model.Content;
import org.jspecify.annotations.Nullable;

/** Stores and reads the bytes of messages. A tail that does not fit in a row is a streamed value. */
public final class MessageContents {
    private static final int MAX_HEAD_BYTES = 256 << 10;
    private static final int MAX_INLINE_TAIL_BYTES = Limits.MAX_VALUE_BYTES - MAX_HEAD_BYTES;

    /** A request has two gets for each message, and one for the account row. */
    private static final int MAX_BATCH_MESSAGES = (Limits.MAX_QUERIES - 1) / 2;

    private static final int MAX_BATCH_BYTES = 2 << 20;

    private final AccountGroup group;

    /** The large message that was read last, because clients fetch one in many parts. */
    private @Nullable Download download;

    MessageContents(AccountGroup group) {
        this.group = group;
    }

    /** A message with its head, and with {@code bytes} that extend at least to the end of its header. */
    public record LoadedMessage(StoredMessage message, ContentHead head, Content bytes) {}

    /**
     * Stores {@code input} as a new message, and returns its row, or null for a repeated delivery.
     *
     * @param append has everything but the content id, the head's data and the tail
     */
    public @Nullable StoredMessage appendMessage(
            FolderReference folder, AppendMessage.Builder append, InputStream input) throws IOException {
        StoredMessage.Builder message = append.getMessageBuilder();
        // Ids that increase with time keep the contents of consecutive messages together on disk.
        message.setContentId(
                (System.currentTimeMillis() << 20) + ThreadLocalRandom.current().nextInt(1 << 20));
        byte[] head = input.readNBytes((int) Math.min(message.getHeaderBytes(), MAX_HEAD_BYTES));
        append.getHeadBuilder().setData(UnsafeByteOperations.unsafeWrap(head));
        if (message.getSizeBytes() - head.length <= MAX_INLINE_TAIL_BYTES) {
            append.getInlineTailBuilder().setData(ByteString.readFrom(input));
            return commitAppend(folder, append);
        }
        StreamedValue upload = group.uploadValue(input);
        StoredMessage stored = null;
        try {
            stored = commitAppend(folder, append.setStreamedTail(upload.encodeReference()));
            return stored;
        } finally {
            if (stored == null) {
                group.discardUpload(upload);
            }
        }
    }

    /** Caches the rows that {@link #loadMessages} reads first. */
    public void prefetchContents(Iterator<StoredMessage> messages, boolean includesBody) {
        readPrefix(
                takeBatch(messages, includesBody),
                part -> group.prefetchRows(listKeys(part, includesBody).stream()
                        .map(key -> Query.newBuilder().setGet(key.bytes()).build())
                        .toList()));
    }

    /**
     * Passes {@code reader} the longest prefix of {@code batch}, by halving, whose rows fit in one response, and returns its length. A
     * message's row does not tell the size of the MIME properties in its head.
     */
    private int readPrefix(List<StoredMessage> batch, Consumer<List<StoredMessage>> reader) {
        if (batch.size() <= 1) {
            reader.accept(batch);
            return batch.size();
        }
        return group.tryRead(() -> reader.accept(batch))
                ? batch.size()
                : readPrefix(batch.subList(0, batch.size() / 2), reader);
    }

    /** Reads a batch of contents at a time, and omits a message that has been expunged since its row was read. */
    public Iterator<LoadedMessage> loadMessages(Iterator<StoredMessage> messages, boolean includesBody) {
        return new AbstractIterator<>() {
            private Iterator<StoredMessage> batch = Collections.emptyIterator();
            private List<StoredMessage> unreadMessages = List.of();
            private final Map<Key, ByteString> values = new HashMap<>();

            @Override
            protected @Nullable LoadedMessage computeNext() {
                while (batch.hasNext() || !unreadMessages.isEmpty() || messages.hasNext()) {
                    if (!batch.hasNext()) {
                        List<StoredMessage> next =
                                unreadMessages.isEmpty() ? takeBatch(messages, includesBody) : unreadMessages;
                        unreadMessages = next.subList(readPrefix(next, this::readBatch), next.size());
                    }
                    LoadedMessage loaded = loadMessage(batch.next(), includesBody, values);
                    if (loaded != null) {
                        return loaded;
                    }
                }
                return endOfData();
            }

            private void readBatch(List<StoredMessage> batchMessages) {
                batch = batchMessages.iterator();
                values.clear();
                List<Key> keys = listKeys(batchMessages, includesBody);
                Iterator<Key> keyIterator = keys.iterator();
                for (ByteString value : group.getValues(keys)) {
                    Key key = keyIterator.next();
                    if (value != null) {
                        values.put(key, value);
                    }
                }
            }
        };
    }

    /** Returns the SHA-256 of the stored bytes of each of {@code messages} that still has a content, by UID. It uses no spool. */
    Map<Long, HashCode> computeChecksums(List<StoredMessage> messages) {
        Map<Long, HashCode> checksums = new HashMap<>();
        loadMessages(messages.iterator(), /* includesBody= */ true).forEachRemaining(loaded -> {
            Hasher hasher = Hashing.sha256().newHasher();
            if (loaded.bytes() instanceof StreamedContent content) {
                hasher.putBytes(loaded.head().getData().asReadOnlyByteBuffer());
                if (!Download.forEachChunk(
                        group, content.tail, chunk -> hasher.putBytes(chunk.asReadOnlyByteBuffer()))) {
                    return;
                }
            } else {
                try (InputStream input = loaded.bytes().getInputStream()) {
                    hasher.putBytes(input.readAllBytes());
                } catch (IOException exception) {
                    throw new UncheckedIOException(exception);
                }
            }
            checksums.put(loaded.message().getUid(), hasher.hash());
        });
        return checksums;
    }

    /** Frees the memory and the file of the last large message. */
    public void releaseDownload() {
        if (download != null) {
            download.close();
            download = null;
        }
    }

    private @Nullable StoredMessage commitAppend(FolderReference folder, AppendMessage.Builder append) {
        AccountResult result =
                group.callProcedure(AccountCall.newBuilder().setFolder(folder).setAppendMessage(append));
        return result.getChangesCount() == 0 ? null : result.getChanges(0).getAfter();
    }

    private static List<StoredMessage> takeBatch(Iterator<StoredMessage> messages, boolean includesBody) {
        List<StoredMessage> batch = new ArrayList<>();
        long batchBytes = 0;
        while (batch.size() < MAX_BATCH_MESSAGES && batchBytes < MAX_BATCH_BYTES && messages.hasNext()) {
            StoredMessage message = messages.next();
            batch.add(message);
            batchBytes += needsTail(message, includesBody) ? message.getSizeBytes() : message.getHeaderBytes();
        }
        return batch;
    }

    private static List<Key> listKeys(List<StoredMessage> messages, boolean includesBody) {
        List<Key> keys = new ArrayList<>();
        for (StoredMessage message : messages) {
            keys.add(Tables.CONTENT_HEADS.createKey(message.getContentId()));
            if (needsTail(message, includesBody)) {
                keys.add(createTailKey(message));
            }
        }
        return keys;
    }

    private static boolean needsTail(StoredMessage message, boolean includesBody) {
        return includesBody || message.getHeaderBytes() > MAX_HEAD_BYTES;
    }

    private @Nullable LoadedMessage loadMessage(
            StoredMessage message, boolean includesBody, Map<Key, ByteString> values) {
        ByteString headValue = values.get(Tables.CONTENT_HEADS.createKey(message.getContentId()));
        if (headValue == null) {
            return null;
        }
        ContentHead head = Tables.CONTENT_HEADS.parseRow(headValue);
        if (!needsTail(message, includesBody)) {
            return new LoadedMessage(
                    message, head, new ByteContent(head.getData().toByteArray()));
        }
        ByteString tailValue = Objects.requireNonNull(values.get(createTailKey(message)), "A message has no tail");
        if (!message.getIsStreamed()) {
            ByteString bytes = head.getData()
                    .concat(Tables.CONTENT_TAILS.parseRow(tailValue).getData());
            return new LoadedMessage(message, head, new ByteContent(bytes.toByteArray()));
        }
        return new LoadedMessage(
                message, head, new StreamedContent(head.getData(), StreamedValue.decodeReference(tailValue)));
    }

    private static Key createTailKey(StoredMessage message) {
        return message.getIsStreamed()
                ? Tables.createStreamedTailKey(message.getContentId())
                : Tables.CONTENT_TAILS.createKey(message.getContentId());
    }

    private final class StreamedContent implements Content {
        private final ByteString head;
        private final StreamedValue tail;

        StreamedContent(ByteString head, StreamedValue tail) {
            this.head = head;
            this.tail = tail;
        }

        @Override
        public long size() {
            return head.size() + tail.sizeBytes();
        }

        @Override
        public InputStream getInputStream() throws IOException {
            if (download == null || !download.getTail().equals(tail)) {
                releaseDownload();
                download = new Download(group, head, tail);
            }
            return download.openStream();
        }
    }
}
