package io.kopra.backup.repository;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.api.EncodedFields;
import io.kopra.api.Limits;
import io.kopra.backup.storage.BackupException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.zip.CRC32C;

/** Stores a message as one Zstandard frame with a checksum. */
final class Frames {
    /** Nodes compress beside live traffic, so speed matters more than size. */
    private static final int COMPRESSION_LEVEL = 1;

    private static final int MAX_MESSAGE_BYTES = 256 << 20;

    private Frames() {}

    static byte[] encodeFrame(MessageLite message) {
        return encodeFrame(message.toByteArray());
    }

    static byte[] encodeFrame(byte[] message) {
        Limits.checkLimit("Backup object size in bytes", message.length, MAX_MESSAGE_BYTES);
        try (ZstdCompressCtx compressor = new ZstdCompressCtx()) {
            return compressor.setLevel(COMPRESSION_LEVEL).setChecksum(true).compress(message);
        }
    }

    /** Throws {@link BackupException}, naming {@code location}, if the frame is damaged. */
    static <T> T decodeFrame(Parser<T> parser, byte[] frame, String location) {
        return parseContent(parser, decompressFrame(frame, location), location);
    }

    /** Returns the decompressed size in bytes that the header of {@code frame} states. */
    static int getContentSize(byte[] frame, String location) {
        long sizeBytes = frame.length == 0 ? -1 : Zstd.getFrameContentSize(frame);
        if (sizeBytes < 0 || sizeBytes > MAX_MESSAGE_BYTES) {
            throw BackupException.createDamageException(location, "the frame header is invalid");
        }
        return (int) sizeBytes;
    }

    static byte[] decompressFrame(byte[] frame, String location) {
        // The size is not verified before the end of the frame, so the buffer grows with the content instead.
        try (InputStream input = new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(frame))) {
            int sizeBytes = getContentSize(frame, location);
            byte[] content = input.readNBytes(sizeBytes + 1);
            if (content.length != sizeBytes) {
                throw BackupException.createDamageException(location, "the content does not have the header's size");
            }
            return content;
        } catch (ZstdException | IOException exception) {
            throw BackupException.createDamageException(location, String.valueOf(exception.getMessage()));
        }
    }

    static int countFields(Descriptor type, byte[] content, String location) {
        try {
            return EncodedFields.countFields(UnsafeByteOperations.unsafeWrap(content), type);
        } catch (UncheckedIOException exception) {
            throw BackupException.createDamageException(location, String.valueOf(exception.getMessage()));
        }
    }

    static <T> T parseContent(Parser<T> parser, byte[] content, String location) {
        try {
            return parser.parseFrom(content);
        } catch (IOException exception) {
            throw BackupException.createDamageException(location, String.valueOf(exception.getMessage()));
        }
    }

    static int computeChecksum(byte[] frame) {
        CRC32C checksum = new CRC32C();
        checksum.update(frame);
        return (int) checksum.getValue();
    }
}
