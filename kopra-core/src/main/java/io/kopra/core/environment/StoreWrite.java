package io.kopra.core.environment;

import com.google.protobuf.ByteString;
import java.util.List;

/** One change to the store. */
public sealed interface StoreWrite {
    record Put(Table table, ByteString key, ByteString value) implements StoreWrite {}

    record Delete(Table table, ByteString key) implements StoreWrite {}

    /** Deletes the keys from {@code start} up to, and excluding, {@code end}. Most ranges hold few keys. */
    record DeleteRange(Table table, ByteString start, ByteString end) implements StoreWrite {}

    /** Applies an encoded {@code Effects} to {@link Table#ROWS}, with {@code keyPrefix} before each key. */
    record ApplyEffects(ByteString keyPrefix, ByteString effects) implements StoreWrite {}

    /** Returns the size of the keys and values of {@code writes}. */
    static long measureBytes(List<StoreWrite> writes) {
        long sizeBytes = 0;
        for (StoreWrite write : writes) {
            sizeBytes += switch (write) {
                case Put put -> put.key().size() + put.value().size();
                case Delete delete -> delete.key().size();
                case DeleteRange range -> range.start().size() + range.end().size();
                case ApplyEffects apply ->
                    apply.keyPrefix().size() + apply.effects().size();
            };
        }
        return sizeBytes;
    }
}
