package io.kopra.core.wire;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.core.model.InvariantViolationError;

/** Compresses bulk transfers as Zstandard frames. Both directions are too slow for the event loop. */
public final class Compression {
    /** Nodes compress beside live traffic, so speed matters more than size. */
    private static final int LEVEL = 1;

    private Compression() {}

    public static ByteString compressBytes(ByteString content) {
        return UnsafeByteOperations.unsafeWrap(Zstd.compress(content.toByteArray(), LEVEL));
    }

    /** The inverse of {@link #compressBytes}. A frame has no checksum, so the caller must know that it is intact. */
    public static ByteString decompressBytes(ByteString frame) {
        byte[] bytes = frame.toByteArray();
        try {
            return UnsafeByteOperations.unsafeWrap(
                    Zstd.decompress(bytes, Math.toIntExact(Zstd.getFrameContentSize(bytes))));
        } catch (ZstdException e) {
            throw new InvariantViolationError("Cannot decompress a frame: sizeBytes=" + bytes.length, e);
        }
    }
}
