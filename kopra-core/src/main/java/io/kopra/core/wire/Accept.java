package io.kopra.core.wire;

import com.google.protobuf.ByteString;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leader's log from {@code firstPosition} to its end. A reader that cannot append it marks the group instead, so an
 * accept without entries is also an invalidation.
 *
 * @param readerSites every site that is a reader at any position from {@code commitPosition} on
 * @param successorSites the same for successors
 * @param skippedSites the witnesses that do not get this message. Change lists for them omit it.
 * @param usesDiskReserve too few voters have free disk space, so those without must accept as well
 * @param stableState present if everything before {@code firstPosition} is stable, so that a witness can skip to there
 * @param walRecord the first four components as a record of {@link RecordCodec}, which every voter logs unchanged
 * @param batchId the batch whose {@link BatchNotice}s refer to this message by {@code batchIndex}, or {@link #NO_BATCH}
 */
public record Accept(
        String groupId,
        Ballot ballot,
        long firstPosition,
        List<Entry> entries,
        long commitPosition,
        long stablePosition,
        int readerSites,
        int successorSites,
        int skippedSites,
        boolean usesDiskReserve,
        @Nullable GroupState stableState,
        ByteString walRecord,
        long batchId,
        int batchIndex)
        implements ReplicaMessage {
    public static final long NO_BATCH = 0;

    public Accept assignBatch(long newBatchId, int newBatchIndex) {
        return new Accept(
                groupId,
                ballot,
                firstPosition,
                entries,
                commitPosition,
                stablePosition,
                readerSites,
                successorSites,
                skippedSites,
                usesDiskReserve,
                stableState,
                walRecord,
                newBatchId,
                newBatchIndex);
    }

    @Override
    public Kind getKind() {
        return Kind.ACCEPT;
    }

    @Override
    public int getPayloadBytes() {
        return walRecord.size();
    }

    @Override
    public void writeFields(FieldWriter output) {
        output.writeBytes(walRecord)
                .writeLong(commitPosition)
                .writeLong(stablePosition)
                .writeInt(readerSites)
                .writeInt(successorSites)
                .writeInt(skippedSites)
                .writeBoolean(usesDiskReserve)
                .writeBoolean(stableState != null);
        if (stableState != null) {
            output.writeMessage(stableState);
        }
        output.writeLong(batchId).writeInt(batchIndex);
    }

    static Accept readFields(FieldReader input) {
        ByteString walRecord = input.readBytes();
        FieldReader record = RecordCodec.openAccept(walRecord);
        return new Accept(
                record.readString(),
                record.readBallot(),
                record.readLong(),
                record.readEntries(),
                input.readLong(),
                input.readLong(),
                input.readInt(),
                input.readInt(),
                input.readInt(),
                input.readBoolean(),
                input.readBoolean() ? input.readMessage(GroupState.parser()) : null,
                walRecord,
                input.readLong(),
                input.readInt());
    }
}
