package io.kopra.core.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A sequence of fields with no tags, which {@link FieldReader} reads in the same order. Integers are varints. Small
 * fields are appended to a chunk that is never overwritten, and payloads are shared, so the result needs no copy.
 */
public final class FieldWriter {
    private static final int CHUNK_BYTES = 8192;
    private static final int MAX_VARINT_BYTES = 10;
    private static final int MAX_UTF8_BYTES_PER_CHAR = 3;

    /** A reference costs about 100 bytes of objects, and a cache miss for each of them in the thread that copies the result. */
    private static final int MIN_SHARED_BYTES = 2048;

    /** The bytes that precede those of {@link #chunk} from {@link #pieceOffset}. */
    private final List<ByteString> pieces = new ArrayList<>();

    private int pieceByteCount;
    private byte[] chunk = new byte[0];
    private CodedOutputStream output = CodedOutputStream.newInstance(chunk);
    private int pieceOffset;

    public FieldWriter writeLong(long value) {
        try {
            reserveBytes(MAX_VARINT_BYTES).writeUInt64NoTag(value);
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public FieldWriter writeInt(int value) {
        return writeLong(Integer.toUnsignedLong(value));
    }

    public FieldWriter writeInts(List<Integer> values) {
        writeInt(values.size());
        for (int index = 0; index < values.size(); index++) {
            writeInt(values.get(index));
        }
        return this;
    }

    public FieldWriter writeBoolean(boolean value) {
        return writeLong(value ? 1 : 0);
    }

    public FieldWriter writeString(String value) {
        try {
            reserveBytes(MAX_VARINT_BYTES + MAX_UTF8_BYTES_PER_CHAR * value.length())
                    .writeStringNoTag(value);
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public FieldWriter writeBytes(ByteString value) {
        return writeInt(value.size()).appendFields(value);
    }

    /** Appends {@code fields}, which are already encoded. */
    public FieldWriter appendFields(ByteString fields) {
        if (fields.size() >= MIN_SHARED_BYTES) {
            finishPiece();
            addPiece(fields);
            return this;
        }
        try {
            reserveBytes(fields.size()).writeRawBytes(fields);
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public FieldWriter writeMessage(MessageLite value) {
        if (value.getSerializedSize() > CHUNK_BYTES / 4) {
            return writeBytes(SharingOutput.encodeMessage(value));
        }
        try {
            reserveBytes(MAX_VARINT_BYTES + value.getSerializedSize()).writeMessageNoTag(value);
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public FieldWriter writeBallot(Ballot ballot) {
        return writeInt(ballot.getRound())
                .writeInt(ballot.getTerm())
                .writeInt(ballot.getSite())
                .writeInt(ballot.getMemberId())
                .writeInt(ballot.getIncarnation());
    }

    public FieldWriter writeEntries(List<Entry> entries) {
        writeInt(entries.size());
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);
            writeMessage(entry.getState()).writeBytes(entry.getEffects()).writeLong(entry.getPreviousHistoryId());
        }
        return this;
    }

    /** Returns the fields written so far, and starts a new sequence. */
    public ByteString takeBytes() {
        finishPiece();
        ByteString bytes = ByteString.copyFrom(pieces);
        pieces.clear();
        pieceByteCount = 0;
        return bytes;
    }

    public int getByteCount() {
        return pieceByteCount + output.getTotalBytesWritten() - pieceOffset;
    }

    private CodedOutputStream reserveBytes(int byteCount) {
        if (output.spaceLeft() < byteCount) {
            startChunk(Math.max(CHUNK_BYTES, byteCount));
        }
        return output;
    }

    private void startChunk(int byteCount) {
        finishPiece();
        chunk = new byte[byteCount];
        output = CodedOutputStream.newInstance(chunk);
        pieceOffset = 0;
    }

    private void finishPiece() {
        int endOffset = output.getTotalBytesWritten();
        if (endOffset > pieceOffset) {
            addPiece(UnsafeByteOperations.unsafeWrap(chunk, pieceOffset, endOffset - pieceOffset));
            pieceOffset = endOffset;
        }
    }

    private void addPiece(ByteString piece) {
        pieces.add(piece);
        pieceByteCount += piece.size();
    }
}
