package io.kopra.core.wire;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ShardMap;

/** Compresses a whole shard map for a frame or the system group's row. Most of its shard records are equal. */
public final class MapEncoding {
    /** Data formats 1 to 6 stored a plain map, which cannot start with a zero byte. */
    private static final ByteString COMPRESSED_PREFIX = ByteString.copyFromUtf8("\0kopra-map-zstd");

    private MapEncoding() {}

    public static ByteString encodeMap(ShardMap shardMap) {
        return COMPRESSED_PREFIX.concat(Compression.compressBytes(shardMap.toByteString()));
    }

    /** Returns the serialized {@link ShardMap} in {@code encoded}, which is a result of {@link #encodeMap} or a plain map. */
    public static ByteString decompressMap(ByteString encoded) {
        return encoded.startsWith(COMPRESSED_PREFIX)
                ? Compression.decompressBytes(encoded.substring(COMPRESSED_PREFIX.size()))
                : encoded;
    }
}
