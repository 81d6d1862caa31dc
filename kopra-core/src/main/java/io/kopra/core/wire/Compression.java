package io.kopra.core.wire;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.kopra.core.model.InvariantViolationError;
import java.io.IOException;

/** Compresses bulk transfers as Zstandard frames. Both directions are too slow for the event loop, except for a shard map. */
public final class Compression {
    /** Nodes compress beside live traffic, so speed matters more than size. */
    private static final int LEVEL = 1;

    private Compression() {}

    /** Loads the native library, so that a node without it fails at its start, and not at its first transfer. */
    public static void loadLibrary() throws IOException {
        try {
            Native.load();
        } catch (LinkageError e) {
            throw new IOException(
                    "Cannot load the Zstandard library: "
                            + String.valueOf(e.getMessage()).replace('\n', ' '),
                    e);
        }
    }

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
