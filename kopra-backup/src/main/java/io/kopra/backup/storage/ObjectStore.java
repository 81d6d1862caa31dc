package io.kopra.backup.storage;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.RepositoryLocation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Objects that fit in memory, with names such as {@code a/b}. Thread-safe. Failures and timeouts throw {@link
 * UncheckedIOException}, and are never reported as an absent object. A write that has failed may still take effect later.
 * {@code toString} names the location, without credentials.
 */
public interface ObjectStore extends AutoCloseable {
    /** Stored bytes that belong to no object: the old versions of the deleted object {@code name}, or a temporary file. */
    record Remnant(String name, Runnable deleter) {}

    interface ObjectLock extends AutoCloseable {
        @Override
        void close();
    }

    static ObjectStore openStore(RepositoryLocation location) {
        return openStore(() -> location, /* wasReachable= */ false);
    }

    /**
     * Opens a store whose requests each take their credentials from {@code locationSource}.
     *
     * @param wasReachable if false, the endpoint may be wrong, so connection errors are final until a request has succeeded
     */
    static ObjectStore openStore(Supplier<RepositoryLocation> locationSource, boolean wasReachable) {
        RepositoryLocation location = locationSource.get();
        return switch (location.getKindCase()) {
            case DIRECTORY -> new DirectoryStore(Path.of(location.getDirectory()), DirectoryStore.OPERATION_TIMEOUT);
            case S3 ->
                new S3Store(
                        () -> locationSource.get().getS3(), S3Store.UPLOAD_TIMEOUT, RetryPolicy.DEFAULT, wasReachable);
            case KIND_NOT_SET -> throw new IllegalArgumentException("The repository location has no kind");
        };
    }

    /** Creates or replaces the object, atomically and durably. */
    void putObject(String name, ByteString content);

    /** Like {@link #putObject}, but sends one request, so no duplicate of a successful write can take effect later. */
    default void putObjectOnce(String name, ByteString content) {
        putObject(name, content);
    }

    /** Returns a number that increases while the store's uploads make progress. */
    default long getProgressCount() {
        return 0;
    }

    /** Returns null if there is no such object. */
    byte @Nullable [] readObject(String name);

    /** Returns null if there is no such object, and fewer than {@code length} bytes if it ends early. */
    byte @Nullable [] readRange(String name, int offset, int length);

    /** Gives the full name and the size in bytes of each object under {@code directoryName}, at any depth. */
    void visitObjects(String directoryName, ObjLongConsumer<String> visitor);

    /** Returns the names of {@link #visitObjects}, in ascending order. */
    default List<String> listNames(String directoryName) {
        List<String> names = new ArrayList<>();
        visitObjects(directoryName, (name, _) -> names.add(name));
        return names.stream().sorted().toList();
    }

    /** Returns false only if no object was ever written under {@code directoryName}, as below a bare mount point. */
    default boolean mayHaveHadObjects(String directoryName) {
        return true;
    }

    /** Deletes the object durably. Does nothing if there is no such object. */
    void deleteObject(String name);

    /**
     * Takes an advisory lock, or returns null if a conflicting one is held. A shared lock needs only read access. An absent object,
     * and a store without locks, grant every lock. The lock ends if its process exits or reads the object, or the object is replaced.
     */
    default @Nullable ObjectLock tryLockObject(String name, boolean isShared) {
        return () -> {};
    }

    /** Returns the remnants under {@code directoryName}, including those of writes in progress. */
    default List<Remnant> listRemnants(String directoryName) {
        return List.of();
    }

    @Override
    void close();
}
