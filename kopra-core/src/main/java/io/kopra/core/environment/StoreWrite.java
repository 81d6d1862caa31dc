package io.kopra.core.environment;

import com.google.protobuf.ByteString;

/** One change to the store. */
public sealed interface StoreWrite {
    record Put(Table table, ByteString key, ByteString value) implements StoreWrite {}

    record Delete(Table table, ByteString key) implements StoreWrite {}

    /** Deletes the keys from {@code start} up to, and excluding, {@code end}. Most ranges hold few keys. */
    record DeleteRange(Table table, ByteString start, ByteString end) implements StoreWrite {}

    /** Applies an encoded {@code Effects} to {@link Table#ROWS}, with {@code keyPrefix} before each key. */
    record ApplyEffects(ByteString keyPrefix, ByteString effects) implements StoreWrite {}
}
