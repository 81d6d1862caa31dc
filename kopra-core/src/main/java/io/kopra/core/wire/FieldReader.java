package io.kopra.core.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads what a {@link FieldWriter} wrote. TLS or a checksum has verified the bytes, so malformed ones are a bug. */
public final class FieldReader {
    /** A field shares the memory of an input up to this size, which bounds what a small entry keeps from collection. */
    public static final int MAX_SHARED_INPUT_BYTES = 128 << 10;

    private final ByteString bytes;
    private final CodedInputStream input;
    private Ballot lastBallot = Ballots.NONE;

    public FieldReader(ByteString bytes) {
        this.bytes = bytes;
        input = bytes.newCodedInput();
    }

    public boolean hasNext() {
        try {
            return !input.isAtEnd();
        } catch (IOException e) {
            throw createViolation(e);
        }
    }

    public long readLong() {
        try {
            return input.readUInt64();
        } catch (IOException e) {
            throw createViolation(e);
        }
    }

    public int readInt() {
        return (int) readLong();
    }

    public List<Integer> readInts() {
        int count = readInt();
        List<Integer> values = new ArrayList<>();
        while (values.size() < count) {
            values.add(readInt());
        }
        return values;
    }

    public boolean readBoolean() {
        return readLong() != 0;
    }

    public String readString() {
        try {
            return input.readString();
        } catch (IOException e) {
            throw createViolation(e);
        }
    }

    public <T extends MessageLite> T readMessage(Parser<T> parser) {
        try {
            return input.readMessage(parser, ExtensionRegistryLite.getEmptyRegistry());
        } catch (IOException e) {
            throw createViolation(e);
        }
    }

    /** Returns a shared instance. Consecutive messages of a frame mostly have the same ballot. */
    public Ballot readBallot() {
        int round = readInt();
        int term = readInt();
        int site = readInt();
        int memberId = readInt();
        int incarnation = readInt();
        if (round != lastBallot.getRound()
                || term != lastBallot.getTerm()
                || site != lastBallot.getSite()
                || memberId != lastBallot.getMemberId()
                || incarnation != lastBallot.getIncarnation()) {
            lastBallot = Ballots.internBallot(Ballot.newBuilder()
                    .setRound(round)
                    .setTerm(term)
                    .setSite(site)
                    .setMemberId(memberId)
                    .setIncarnation(incarnation)
                    .build());
        }
        return lastBallot;
    }

    public List<Entry> readEntries() {
        return readEntries(/* hasPreviousIds= */ true);
    }

    /** The entries in a WAL of data formats 2 to 6 have no {@code previous_history_id}. */
    List<Entry> readEntries(boolean hasPreviousIds) {
        List<Entry> entries = new ArrayList<>(1);
        for (int count = readInt(); count > 0; count--) {
            entries.add(Entry.newBuilder()
                    .setState(readMessage(GroupState.parser()))
                    .setEffects(readBytes())
                    .setPreviousHistoryId(hasPreviousIds ? readLong() : 0)
                    .build());
        }
        return entries;
    }

    /** The result shares the input's memory if that is small, or if the field is most of it. */
    public ByteString readBytes() {
        int byteCount = readInt();
        int offset = input.getTotalBytesRead();
        try {
            if (bytes.size() > Math.max(MAX_SHARED_INPUT_BYTES, byteCount + byteCount / 8)) {
                return UnsafeByteOperations.unsafeWrap(input.readRawBytes(byteCount));
            }
            input.skipRawBytes(byteCount);
            return bytes.substring(offset, offset + byteCount);
        } catch (IOException e) {
            throw createViolation(e);
        }
    }

    private InvariantViolationError createViolation(IOException cause) {
        return new InvariantViolationError("Malformed field: offset=" + input.getTotalBytesRead(), cause);
    }
}
