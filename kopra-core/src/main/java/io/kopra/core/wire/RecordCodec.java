package io.kopra.core.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.proto.AcceptedEntries;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.WalBatch;
import java.util.ArrayList;
import java.util.List;

/** The encoding of {@code WalBatch.encoded_records}. docs/storage.md describes it. */
public final class RecordCodec {
    private static final int GENERAL = 0;
    private static final int FORMAT6_ACCEPT = 1;
    private static final int PROGRESS = 2;

    private static final int TRANSFER = 3;
    private static final int ACCEPT = 4;

    private RecordCodec() {}

    public static void writeRecord(FieldWriter output, GroupRecord record) {
        output.writeInt(GENERAL).writeMessage(record);
    }

    /** Writes a record that has only {@code accepted}. */
    public static void writeAccept(
            FieldWriter output, String groupId, Ballot ballot, long firstPosition, List<Entry> entries) {
        output.writeInt(ACCEPT)
                .writeString(groupId)
                .writeBallot(ballot)
                .writeLong(firstPosition)
                .writeEntries(entries);
    }

    /** Returns a reader of the fields that {@link #writeAccept} has written to {@code record}. */
    static FieldReader openAccept(ByteString record) {
        FieldReader input = new FieldReader(record);
        int kind = input.readInt();
        if (kind != ACCEPT) {
            throw new InvariantViolationError("Record is not an accept: kind=" + kind);
        }
        return input;
    }

    /** Writes a record that has only the two positions. */
    public static void writeProgress(FieldWriter output, String groupId, long commitPosition, long stablePosition) {
        output.writeInt(PROGRESS).writeString(groupId).writeLong(commitPosition).writeLong(stablePosition);
    }

    /** Writes the records of a {@link TransferChunk}. */
    public static void writeTransfer(FieldWriter output, ByteString frame) {
        output.writeInt(TRANSFER).writeMessage(BytesValue.of(frame));
    }

    /** Returns the group records of a batch in either data format, in order. */
    public static List<GroupRecord> readRecords(WalBatch batch) {
        List<GroupRecord> records = new ArrayList<>(batch.getFormat1RecordsList());
        for (FieldReader input = new FieldReader(batch.getEncodedRecords()); input.hasNext(); ) {
            int kind = input.readInt();
            if (kind == TRANSFER) {
                records.addAll(TransferChunk.decodeFrame(
                                input.readMessage(BytesValue.parser()).getValue())
                        .records());
            } else {
                records.add(readRecord(kind, input));
            }
        }
        return records;
    }

    private static GroupRecord readRecord(int kind, FieldReader input) {
        return switch (kind) {
            case GENERAL -> input.readMessage(GroupRecord.parser());
            case ACCEPT, FORMAT6_ACCEPT ->
                GroupRecord.newBuilder()
                        .setGroupId(input.readString())
                        .setAccepted(AcceptedEntries.newBuilder()
                                .setBallot(input.readBallot())
                                .setFirstPosition(input.readLong())
                                .addAllEntries(input.readEntries(kind == ACCEPT)))
                        .build();
            case PROGRESS ->
                GroupRecord.newBuilder()
                        .setGroupId(input.readString())
                        .setCommitPosition(input.readLong())
                        .setStablePosition(input.readLong())
                        .build();
            default -> throw new InvariantViolationError("Unknown WAL record: kind=" + kind);
        };
    }
}
