package io.kopra.cli.backup;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.cli.framework.CommandException;
import io.kopra.core.proto.BackupChunk;
import io.kopra.core.proto.BackupHeader;
import io.kopra.core.proto.BackupRecord;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the records of a backup in order. Any damage throws a {@link CommandException} that names its offset. */
final class BackupReader implements AutoCloseable {
    private final String fileName;
    private final DataInputStream input;
    private long offset;
    private int checksum;

    BackupReader(String fileName, InputStream input) {
        this.fileName = fileName;
        this.input = new DataInputStream(new BufferedInputStream(input));
    }

    /** Returns the number of bytes in the records that have been read. */
    long getOffset() {
        return offset;
    }

    /** Must be called first. */
    BackupHeader readHeader() throws IOException {
        ByteBuffer preamble = ByteBuffer.wrap(input.readNBytes(Long.BYTES + Integer.BYTES));
        if (preamble.remaining() < Long.BYTES + Integer.BYTES || preamble.getLong() != BackupFormat.MAGIC) {
            throw new CommandException("INVALID_BACKUP", fileName + " is not a Kopra backup");
        }
        int version = preamble.getInt();
        if (version != BackupFormat.VERSION) {
            throw new CommandException(
                    "INVALID_BACKUP",
                    "%s has backup format version %d; this release reads version %d"
                            .formatted(fileName, version, BackupFormat.VERSION));
        }
        offset = preamble.position();
        BackupRecord record = readRecord();
        if (!record.hasHeader()) {
            throw createDamageException("the first record is not a header");
        }
        return record.getHeader();
    }

    /** Returns null after the last chunk. */
    @Nullable
    BackupChunk readChunk() throws IOException {
        BackupRecord record = readRecord();
        if (record.hasChunk()) {
            return record.getChunk();
        }
        if (!record.hasFooter()) {
            throw createDamageException("expected a chunk or the footer");
        }
        if (input.read() >= 0) {
            throw createDamageException("data follows the footer");
        }
        return null;
    }

    CommandException createDamageException(String problem) {
        return new CommandException(
                "INVALID_BACKUP", "%s is damaged near byte %d: %s".formatted(fileName, offset, problem));
    }

    @Override
    public void close() throws IOException {
        input.close();
    }

    private BackupRecord readRecord() throws IOException {
        ByteBuffer prefix = ByteBuffer.wrap(readBytes(2 * Integer.BYTES));
        int length = prefix.getInt();
        if (length < 0 || length > BackupFormat.MAX_RECORD_BYTES) {
            throw createDamageException("a record has the invalid length " + Integer.toUnsignedString(length));
        }
        byte[] bytes = readBytes(length);
        checksum = BackupFormat.computeChecksum(checksum, bytes);
        if (checksum != prefix.getInt()) {
            throw createDamageException("checksum mismatch");
        }
        try {
            BackupRecord record = BackupRecord.parseFrom(bytes);
            offset += prefix.capacity() + (long) length;
            return record;
        } catch (InvalidProtocolBufferException exception) {
            throw createDamageException("a record is malformed");
        }
    }

    private byte[] readBytes(int length) throws IOException {
        byte[] bytes = input.readNBytes(length);
        if (bytes.length < length) {
            throw createDamageException("the file is truncated");
        }
        return bytes;
    }
}
