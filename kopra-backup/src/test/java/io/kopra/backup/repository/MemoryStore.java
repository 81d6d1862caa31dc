package io.kopra.backup.repository;

import com.google.protobuf.ByteString;
import io.kopra.backup.storage.ObjectStore;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A view of shared objects. {@code interceptor} gets each operation, and may run, delay or fail it. */
public record MemoryStore(Map<String, ByteString> objects, Consumer<Runnable> interceptor) implements ObjectStore {
    public MemoryStore() {
        this(new ConcurrentSkipListMap<>(), Runnable::run);
    }

    MemoryStore copyStore() {
        return new MemoryStore(new ConcurrentSkipListMap<>(objects), Runnable::run);
    }

    @Override
    public void putObject(String name, ByteString content) {
        interceptor.accept(() -> objects.put(name, content));
    }

    @Override
    public byte @Nullable [] readObject(String name) {
        return readRange(name, 0, Integer.MAX_VALUE);
    }

    @Override
    public byte @Nullable [] readRange(String name, int offset, int length) {
        AtomicReference<@Nullable ByteString> result = new AtomicReference<>();
        interceptor.accept(() -> result.set(objects.get(name)));
        ByteString content = result.get();
        return content == null
                ? null
                : content.substring(Math.min(offset, content.size()), (int)
                                Math.min((long) offset + length, content.size()))
                        .toByteArray();
    }

    @Override
    public void visitObjects(String directoryName, ObjLongConsumer<String> visitor) {
        interceptor.accept(() -> objects.forEach((name, content) -> {
            if (name.startsWith(directoryName + "/")) {
                visitor.accept(name, content.size());
            }
        }));
    }

    @Override
    public void deleteObject(String name) {
        interceptor.accept(() -> objects.remove(name));
    }

    @Override
    public void close() {}

    @Override
    public String toString() {
        return "memory";
    }
}
