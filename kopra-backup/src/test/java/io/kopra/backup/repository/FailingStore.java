package io.kopra.backup.repository;

import com.google.protobuf.ByteString;
import io.kopra.backup.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Fails each write or read of the objects whose names match a predicate. */
public record FailingStore(ObjectStore store, Predicate<String> isUnwritable, Predicate<String> isUnreadable)
        implements ObjectStore {
    @Override
    public void putObject(String name, ByteString content) {
        if (isUnwritable.test(name)) {
            throw new UncheckedIOException(new IOException("injected: no space"));
        }
        store.putObject(name, content);
    }

    @Override
    public byte @Nullable [] readObject(String name) {
        return readRange(name, 0, Integer.MAX_VALUE);
    }

    @Override
    public byte @Nullable [] readRange(String name, int offset, int length) {
        if (isUnreadable.test(name)) {
            throw new UncheckedIOException(new IOException("injected: bad sector"));
        }
        return store.readRange(name, offset, length);
    }

    @Override
    public void visitObjects(String directoryName, ObjLongConsumer<String> visitor) {
        store.visitObjects(directoryName, visitor);
    }

    @Override
    public void deleteObject(String name) {
        store.deleteObject(name);
    }

    @Override
    public @Nullable ObjectLock tryLockObject(String name, boolean isShared) {
        return store.tryLockObject(name, isShared);
    }

    @Override
    public void close() {}
}
