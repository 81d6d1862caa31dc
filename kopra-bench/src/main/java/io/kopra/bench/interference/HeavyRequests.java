package io.kopra.bench.interference;

import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Writes;
import io.kopra.bench.measure.Findings;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Builds the requests of each {@link InterferenceKind}, as functions of a group id that throw if the request fails. */
record HeavyRequests(KopraClient client, Findings findings) {
    /** These requests wait for each other, by design. */
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final int BATCH_ROWS = 3_000;
    private static final int BROADCAST_RECEIVERS = 3_000;
    private static final int BROADCASTS_PER_SECOND = 1;
    private static final int ROW_BYTES = 16;

    /** Returns the request that prepares a group, and shows early whether the cluster can run {@code kind}. */
    Consumer<String> createLoader(InterferenceKind kind) {
        return switch (kind) {
            case SCANS -> createCommit(Limits.MAX_MUTATIONS, 1);
            case BLOCKING_CALLS, BROADCASTS -> createRequest(kind);
            case IMPORTS, BATCHES, ATTACHMENTS, SMALL_WRITES -> createCommit(1, 1);
        };
    }

    Consumer<String> createRequest(InterferenceKind kind) {
        return switch (kind) {
            case IMPORTS -> createCommit(Limits.MAX_MUTATIONS, ROW_BYTES);
            case BATCHES -> createCommit(BATCH_ROWS, ROW_BYTES);
            case ATTACHMENTS ->
                createCommit(Limits.MAX_TRANSACTION_BYTES / Limits.MAX_VALUE_BYTES, Limits.MAX_VALUE_BYTES - ROW_BYTES);
            case SMALL_WRITES -> createCommit(4, 256);
            case SCANS -> this::scanGroup;
            case BLOCKING_CALLS ->
                groupId -> client.callProcedure(groupId, BlockingProcedure.NAME, ByteString.EMPTY, TIMEOUT)
                        .requireCommitted();
            case BROADCASTS -> createBroadcast();
        };
    }

    private Consumer<String> createCommit(int rowCount, int valueBytes) {
        SplittableRandom random = new SplittableRandom(rowCount);
        Writes.Builder builder = Writes.newBuilder();
        byte[] value = new byte[valueBytes];
        for (int index = 0; index < rowCount; index++) {
            random.nextBytes(value);
            builder.addMutations(Mutations.createPut(Key.fromElements(index).bytes(), ByteString.copyFrom(value)));
        }
        Writes writes = builder.build();
        return groupId -> client.commitWrites(groupId, writes, TIMEOUT).requireCommitted();
    }

    private void scanGroup(String groupId) {
        int rowCount = client.runReadOnlyTransaction(
                groupId,
                ReadMode.CURRENT,
                TIMEOUT,
                rows -> rows.scanRows(KeyRanges.ALL_KEYS, Integer.MAX_VALUE).size());
        if (rowCount != Limits.MAX_MUTATIONS) {
            findings.reportViolation(groupId, "a scan returned %d rows, expected %d", rowCount, Limits.MAX_MUTATIONS);
        }
    }

    private Consumer<String> createBroadcast() {
        RateLimiter rate = RateLimiter.create(BROADCASTS_PER_SECOND);
        return groupId -> {
            QueueMessage.Builder message = QueueMessage.newBuilder()
                    .setConditionalWrite(new ConditionalWriteBuilder()
                            .addLong(Key.fromText("count"), 1)
                            .build());
            IntStream.range(0, BROADCAST_RECEIVERS)
                    .forEach(index -> message.addReceiverGroupIds(groupId + "/" + index));
            rate.acquire();
            client.commitWrites(
                            groupId, Writes.newBuilder().addMessages(message).build(), TIMEOUT)
                    .requireCommitted();
        };
    }
}
