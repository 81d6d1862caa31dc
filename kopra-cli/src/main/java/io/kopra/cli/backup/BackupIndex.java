package io.kopra.cli.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.api.KopraException;
import io.kopra.api.RequestValidator;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Row;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.BackupChunk;
import io.kopra.core.proto.BackupHeader;
import io.kopra.core.proto.OutboxMessage;
import io.kopra.core.proto.StoredDeadLetter;
import io.kopra.core.transaction.Authorities;
import io.kopra.core.transaction.OutboxKeys;
import io.kopra.core.transaction.RowSpace;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * What a complete, successful check of a backup has found.
 *
 * @param restartOffsets for each group whose copy started again, the offset of its final chunk 0
 */
record BackupIndex(BackupHeader header, long groupCount, long rowCount, Map<String, Long> restartOffsets) {
    /** A group whose last chunk has not been read. */
    private record OpenGroup(long position, long chunkCount, long rowCount) {}

    /** Reads every record, and checks all that a restore relies on. {@code onProgress} receives byte offsets. */
    static BackupIndex verifyBackup(BackupReader reader, LongConsumer onProgress) throws IOException {
        BackupHeader header = reader.readHeader();
        Map<String, OpenGroup> openGroups = new HashMap<>();
        Map<String, Long> restartOffsets = new HashMap<>();
        long groupCount = 0;
        long rowCount = 0;
        long offset = reader.getOffset();
        for (BackupChunk chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
            try {
                validateChunk(chunk);
            } catch (KopraException | InvalidProtocolBufferException exception) {
                throw reader.createDamageException("a chunk is invalid: " + exception.getMessage());
            }
            OpenGroup group = openGroups.remove(chunk.getGroupId());
            if (chunk.getChunkIndex() == 0) {
                if (group != null) {
                    restartOffsets.put(chunk.getGroupId(), offset);
                }
                group = new OpenGroup(chunk.getPosition(), 0, 0);
            } else if (group == null
                    || group.chunkCount() != chunk.getChunkIndex()
                    || group.position() != chunk.getPosition()) {
                throw reader.createDamageException("a chunk of group " + chunk.getGroupId() + " is out of sequence");
            }
            long groupRowCount = group.rowCount() + chunk.getUserRowsCount();
            if (chunk.getIsLast()) {
                groupCount++;
                rowCount += groupRowCount;
            } else {
                openGroups.put(
                        chunk.getGroupId(), new OpenGroup(group.position(), group.chunkCount() + 1, groupRowCount));
            }
            offset = reader.getOffset();
            onProgress.accept(offset);
        }
        if (!openGroups.isEmpty()) {
            throw reader.createDamageException(openGroups.size() + " groups lack their last chunk");
        }
        return new BackupIndex(header, groupCount, rowCount, restartOffsets);
    }

    /** Passes on each chunk that is not superseded. {@code reader} reads the verified file from its start. */
    void visitChunks(BackupReader reader, Consumer<BackupChunk> visitor, LongConsumer onProgress) throws IOException {
        if (!reader.readHeader().equals(header)) {
            throw reader.createDamageException("the file was replaced after it was verified");
        }
        long offset = reader.getOffset();
        for (BackupChunk chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
            if (offset >= restartOffsets.getOrDefault(chunk.getGroupId(), 0L)) {
                visitor.accept(chunk);
            }
            offset = reader.getOffset();
            onProgress.accept(offset);
        }
    }

    private static void validateChunk(BackupChunk chunk) throws InvalidProtocolBufferException {
        RequestValidator.validateGroupId(chunk.getGroupId());
        Authorities.checkAccess(Authority.getDefaultInstance(), chunk.getGroupId());
        RequestValidator.validateRows(chunk.getUserRowsList());
        for (Row row : chunk.getInternalRowsList()) {
            ByteString key = row.getKey();
            if (RowSpace.OUTBOX_MESSAGES.containsKey(key)) {
                requireShape(key.size() == 1 + OutboxKeys.SEQUENCE_BYTES);
                RequestValidator.validateMessage(
                        OutboxMessage.parseFrom(row.getValue()).getMessage());
            } else if (RowSpace.DEAD_LETTERS.containsKey(key)) {
                RequestValidator.validateMessage(StoredDeadLetter.parseFrom(row.getValue())
                        .getDeadLetter()
                        .getMessage());
            } else if (RowSpace.OUTBOX_DELIVERIES.containsKey(key)) {
                requireShape(key.size() > 1 + Short.BYTES + OutboxKeys.SEQUENCE_BYTES);
            } else if (RowSpace.HIGH_WATER_MARKS.containsKey(key)) {
                requireShape(row.getValue().size() == OutboxKeys.SEQUENCE_BYTES);
            }
        }
    }

    private static void requireShape(boolean isValid) {
        if (!isValid) {
            throw new KopraException(ErrorCode.INVALID_REQUEST, "A queue row has the wrong size");
        }
    }
}
