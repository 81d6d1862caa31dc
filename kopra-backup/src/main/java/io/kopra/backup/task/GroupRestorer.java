package io.kopra.backup.task;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import io.kopra.api.Counters;
import io.kopra.api.DeliveryMarks;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.proto.BackupTaskResult;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.DeliveryMark;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ExportedMessage;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.GroupRestore;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.RestoreGroups;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.SetPlacement;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.repository.StoredGroup;
import io.kopra.backup.storage.MemoryBudget;
import io.kopra.client.CommitOutcome;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Commits the chunks of groups. A group answers each with the index that it expects next, so a repeat skips ahead. */
public record GroupRestorer(GroupClient client, Repository repository, RestoreGroups settings) {
    BackupTaskResult restoreGroup(GroupRestore group, MemoryBudget.Reservation reservation) {
        GroupEntry entry = group.getEntry();
        Map<String, List<DeliveryMark>> receiverMarks =
                group.getReceiverMarksList().stream().collect(Collectors.groupingBy(DeliveryMark::getGroupId));
        StoredGroup stored = new StoredGroup(repository, entry);
        int chunkCount = Math.max(1, stored.getBatchCount());
        long position = 0;
        for (long index = 0; index < chunkCount; ) {
            GroupChunk chunk = stored.getBatchCount() == 0
                    ? GroupChunk.newBuilder().setStoredState(ByteString.EMPTY).build()
                    : stored.readBatch((int) index, reservation);
            client.awaitBandwidth(chunk.getSerializedSize());
            if (index == 0 && !entry.getIsUnwritten()) {
                createPlacement(settings, chunk)
                        .ifPresent(placement -> client.executeCommit(
                                entry.getGroupId(), CommitRequest.newBuilder().setSetPlacement(placement)));
            }
            RestoreChunk.Builder request = createRequest(settings.getTemplate(), chunk, receiverMarks)
                    .setChunkIndex(index)
                    .setIsUnwritten(entry.getIsUnwritten())
                    .setAddsRecordsOnly(group.getAddsRecordsOnly())
                    .setIsLast(index == chunkCount - 1);
            Supplier<CommitOutcome.Committed> commit = () -> client.executeCommit(
                    entry.getGroupId(), CommitRequest.newBuilder().setRestoreChunk(request));
            CommitOutcome.Committed outcome = request.getIsLast()
                    ? repeatWhileGroupAdvances(commit, () -> client.readPosition(entry.getGroupId()))
                    : commit.get();
            index = getNextChunkIndex(index, chunkCount, outcome);
            position = outcome.position();
        }
        return BackupTaskResult.newBuilder()
                .addGroups(
                        GroupEntry.newBuilder().setGroupId(entry.getGroupId()).setClientPosition(position))
                .build();
    }

    /**
     * A group answers its last chunk with OUTCOME_UNKNOWN until it has enqueued its staged messages, which takes one resend for
     * each chunk of them. So {@code commit} fails only after a timeout in which {@code positionReader} shows no new position.
     */
    static CommitOutcome.Committed repeatWhileGroupAdvances(
            Supplier<CommitOutcome.Committed> commit, LongSupplier positionReader) {
        for (long previousPosition = -1; ; ) {
            try {
                return commit.get();
            } catch (KopraException exception) {
                if (exception.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
                    throw exception;
                }
                long position = positionReader.getAsLong();
                if (position == previousPosition) {
                    throw exception;
                }
                previousPosition = position;
            }
        }
    }

    /**
     * If a deletion has erased the result, returns {@code chunkIndex}: the group answers a repeat from its current state. The last
     * chunk needs no repeat, since its commit completes the restore.
     */
    static long getNextChunkIndex(long chunkIndex, int chunkCount, CommitOutcome.Committed outcome) {
        if (!outcome.isResultErased()) {
            return Counters.decodeCounter(outcome.result());
        }
        return chunkIndex == chunkCount - 1 ? chunkCount : chunkIndex;
    }

    /** Returns {@code template} with the contents of {@code chunk}, less the messages that {@code receiverMarks} cover. */
    public static RestoreChunk.Builder createRequest(
            RestoreChunk template, GroupChunk chunk, Map<String, List<DeliveryMark>> receiverMarks) {
        RestoreChunk.Builder request = template.toBuilder()
                .addAllRows(chunk.getRowsList())
                .addAllTimerRows(chunk.getTimerRowsList())
                .setIsDeleted(chunk.getIsDeleted());
        chunk.getTransactionRowsList().forEach(row -> request.addTransactionRows(shortenRecord(row)));
        if (chunk.hasStoredState()) {
            request.setStoredState(chunk.getStoredState());
        }
        if (template.getGeneration() == 0) {
            return request.addAllFiredTimerRows(chunk.getFiredTimerRowsList());
        }
        for (ExportedMessage message : chunk.getMessagesList()) {
            List<String> receiverGroupIds = message.getUndelivered().getReceiverGroupIdsList().stream()
                    .filter(groupId -> isUnapplied(message, receiverMarks.getOrDefault(groupId, List.of())))
                    .toList();
            if (!message.hasUndelivered()) {
                request.addMessages(message);
            } else if (!receiverGroupIds.isEmpty()) {
                request.addMessagesBuilder()
                        .mergeFrom(message)
                        .getUndeliveredBuilder()
                        .clearReceiverGroupIds()
                        .addAllReceiverGroupIds(receiverGroupIds);
            }
        }
        // Release 0.2.0 did not set the flag for the groups of 0.1.0.
        return request.setUsesQueues(chunk.getUsesQueues() || chunk.getMarksCount() > 0);
    }

    /**
     * Earlier releases stored records of any size. Only an error message, or the contents of a client's own {@code
     * RestoreChunk}, can exceed the limit, so the position and the error suffice. Those have the field numbers of a response.
     */
    private static Row shortenRecord(Row row) {
        if (row.getValue().size() <= Limits.MAX_TRANSACTION_RECORD_BYTES) {
            return row;
        }
        Response.Builder record = Response.newBuilder();
        try {
            UnknownFieldSet fields = UnknownFieldSet.parseFrom(row.getValue());
            fields.getField(Response.POSITION_FIELD_NUMBER).getVarintList().forEach(record::setPosition);
            for (ByteString encodedError :
                    fields.getField(Response.ERROR_FIELD_NUMBER).getLengthDelimitedList()) {
                RequestError error = RequestError.parseFrom(encodedError);
                record.setError(KopraException.createError(ErrorCode.INVALID_REQUEST, error.getMessage()).toBuilder()
                        .setCodeValue(error.getCodeValue()));
            }
        } catch (InvalidProtocolBufferException exception) {
            throw new KopraException(
                    ErrorCode.INVALID_REQUEST, "transaction_rows is malformed: " + exception.getMessage());
        }
        return row.toBuilder().setValue(record.build().toByteString()).build();
    }

    private static boolean isUnapplied(ExportedMessage message, List<DeliveryMark> receiverMarks) {
        return receiverMarks.stream()
                .noneMatch(mark -> DeliveryMarks.coversMessage(mark, DeliveryMarks.getMessageId(message)));
    }

    /** Returns no placement if the cluster lacks one of the group's sites, or stores no rows there. */
    static Optional<SetPlacement> createPlacement(RestoreGroups settings, GroupChunk chunk) {
        List<String> fullSites = IntStream.range(0, settings.getSourceSiteNamesCount())
                .filter(site -> (chunk.getFullSites() >> site & 1) != 0)
                .mapToObj(settings::getSourceSiteNames)
                .toList();
        if (fullSites.size() > settings.getSiteCount() / 2
                && settings.getPlacementSitesList().containsAll(fullSites)) {
            return Optional.of(SetPlacement.newBuilder()
                    .setHomeSite(settings.getSourceSiteNames(chunk.getHomeSite()))
                    .addAllFullSites(fullSites)
                    .setIsForRestore(settings.getIsPlacementForRestore())
                    .build());
        }
        return Optional.empty();
    }
}
