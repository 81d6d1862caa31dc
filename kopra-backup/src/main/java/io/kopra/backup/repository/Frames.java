package io.kopra.backup.repository;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.kopra.api.Limits;
import io.kopra.backup.storage.BackupException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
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
        try {
            long sizeBytes = frame.length == 0 ? -1 : Zstd.getFrameContentSize(frame);
            if (sizeBytes < 0 || sizeBytes > MAX_MESSAGE_BYTES) {
                throw BackupException.createDamageException(location, "the frame header is invalid");
            }
            // The size is not verified before the end of the frame, so the buffer grows with the content instead.
            try (InputStream content = new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(frame))) {
                byte[] message = content.readNBytes((int) sizeBytes + 1);
                if (message.length != sizeBytes) {
                    throw BackupException.createDamageException(
                            location, "the content does not have the header's size");
                }
                return parser.parseFrom(message);
            }
        } catch (ZstdException | IOException exception) {
            throw BackupException.createDamageException(location, String.valueOf(exception.getMessage()));
        }
    }

    static int computeChecksum(byte[] frame) {
        CRC32C checksum = new CRC32C();
        checksum.update(frame);
        return (int) checksum.getValue();
    }
}
