package io.kopra.backup.task;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.kopra.api.KopraException;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErasedResult;
import io.kopra.api.proto.ExportGroup;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Writes;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.client.ClientOptions;
import io.kopra.client.CommitOutcome;
import io.kopra.client.KopraClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * The requests of backups and restores, with one timeout and one bandwidth limit. Failures name their group.
 *
 * @param commitBytePermits from {@link #createCommitBytePermits}, and shared by all instances that restore through {@code client}
 */
public record GroupClient(KopraClient client, Duration timeout, IntConsumer byteLimiter, Semaphore commitBytePermits) {
    /** A client fails requests above its in-flight limit, so commits wait well below it. */
    private static final int MAX_IN_FLIGHT_COMMIT_BYTES = Math.toIntExact(ClientOptions.DEFAULT.maxInFlightBytes() / 4);

    public GroupClient(KopraClient client, Duration timeout) {
        this(client, timeout, _ -> {}, createCommitBytePermits());
    }

    static Semaphore createCommitBytePermits() {
        return new Semaphore(MAX_IN_FLIGHT_COMMIT_BYTES, true);
    }

    /** Returns whether the group has sent or received a message. */
    public boolean usesQueues(String groupId) {
        return parseChunk(readHead(groupId, 0)).getUsesQueues();
    }

    /** Returns whether the group is written and not deleted, in a current read. */
    public boolean isExisting(String groupId) {
        Response response = readHead(groupId, 0);
        GroupChunk head = parseChunk(response);
        return response.getPosition() > 0 && !head.getIsDeleted() && !head.getIsUnwritten();
    }

    /** Returns what the group retains of the erased result of {@code id}. */
    public ErasedResult readErasedResult(String groupId, TransactionId id) {
        ExportGroup.Builder query =
                ExportGroup.newBuilder().setOmitsContents(true).setErasedTransactionId(id.bytes());
        return parseChunk(executeRead(groupId, createExport(query))).getErasedResult();
    }

    /** Returns whether the group has an unfinished restore, or is served by a node of 0.6.0, whose export does not tell. */
    public boolean mayHaveStagedRows(String groupId) {
        Response response = readHead(groupId, 0);
        GroupChunk head = parseChunk(response);
        return head.getHasStagedRows() || (response.getPosition() > 0 && !head.hasHistoryId());
    }

    /** Returns the group's position in a current read. */
    public long readPosition(String groupId) {
        return readHead(groupId, 0).getPosition();
    }

    /** Passes on the id of each group from which {@code groupId} has applied a message. */
    public void visitSenders(String groupId, Consumer<String> visitor) {
        if (!usesQueues(groupId)) {
            return;
        }
        ByteString pageToken = ByteString.EMPTY;
        GroupChunk chunk;
        do {
            chunk = parseChunk(
                    executeRead(groupId, createExport(ExportGroup.newBuilder().setPageToken(pageToken))));
            chunk.getMarksList().forEach(mark -> visitor.accept(mark.getGroupId()));
            pageToken = chunk.getNextPageToken();
            // The marks are the first rows of an export.
        } while (!pageToken.isEmpty() && chunk.getMarksCount() > 0);
    }

    /** Exports the group without its contents, in a current read. */
    Response readHead(String groupId, long cutEpoch) {
        return executeRead(
                groupId,
                createExport(ExportGroup.newBuilder().setCutEpoch(cutEpoch).setOmitsContents(true)));
    }

    /** Appends an entry that writes nothing. It takes no position unless the client has to resend it. */
    public void appendEmptyEntry(String groupId) {
        executeCommit(groupId, CommitRequest.newBuilder().setWrites(Writes.getDefaultInstance()));
    }

    public void discardStagedRows(String groupId) {
        executeCommit(
                groupId,
                CommitRequest.newBuilder()
                        .setRestoreChunk(RestoreChunk.newBuilder().setDiscardsStagedRows(true)));
    }

    static ReadRequest.Builder createExport(ExportGroup.Builder query) {
        return ReadRequest.newBuilder().addQueries(Query.newBuilder().setExportGroup(query));
    }

    static GroupChunk parseChunk(Response response) {
        CodedInputStream input = response.getResults(0).getValue().newCodedInput();
        input.enableAliasing(true);
        try {
            return GroupChunk.parseFrom(input);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void awaitBandwidth(int byteCount) {
        byteLimiter.accept(byteCount);
    }

    Response executeRead(String groupId, ReadRequest.Builder read) {
        return callGroup(
                groupId,
                () -> client.getAsyncClient()
                        .executeRead(groupId, read.build(), timeout)
                        .get());
    }

    /** Waits for one permit per encoded byte of {@code commit}. The timeout starts after that wait. */
    CommitOutcome.Committed executeCommit(String groupId, CommitRequest.Builder commit) {
        CommitRequest request = commit.build();
        int permitCount = Math.min(request.getSerializedSize(), MAX_IN_FLIGHT_COMMIT_BYTES);
        return callGroup(groupId, () -> {
            commitBytePermits.acquire(permitCount);
            CompletableFuture<CommitOutcome> outcome;
            try {
                outcome = client.getAsyncClient().executeCommit(groupId, request, timeout);
            } catch (RuntimeException exception) {
                commitBytePermits.release(permitCount);
                throw exception;
            }
            // The commit of an interrupted task stays in flight, so only its completion releases the permits.
            return outcome.whenComplete((_, _) -> commitBytePermits.release(permitCount))
                    .get()
                    .requireCommitted();
        });
    }

    /** If the request is lost, the pin expires. */
    void releasePin(String groupId, long pinId) {
        ReadRequest release = ReadRequest.newBuilder()
                .setConsistency(Consistency.PINNED)
                .setPinId(pinId)
                .setReleasesPin(true)
                .build();
        client.getAsyncClient()
                .executeRead(groupId, release, timeout)
                .exceptionally(_ -> Response.getDefaultInstance())
                .join();
    }

    private static <T> T callGroup(String groupId, ConcurrentTasks.BlockingCall<T> call) {
        try {
            return ConcurrentTasks.callBlocking(call);
        } catch (KopraException exception) {
            throw new KopraException(
                    exception.getCode(),
                    "Group " + groupId + ": " + exception.getError().getMessage());
        }
    }
}
