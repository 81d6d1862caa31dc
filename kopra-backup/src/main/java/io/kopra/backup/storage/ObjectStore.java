package io.kopra.backup.storage;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.RepositoryLocation;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Objects that fit in memory, with names such as {@code a/b}. Thread-safe. Failures throw {@link UncheckedIOException}.
 * {@code toString} names the location, without credentials.
 */
public interface ObjectStore extends AutoCloseable {
    static ObjectStore openStore(RepositoryLocation location) {
        return switch (location.getKindCase()) {
            case DIRECTORY -> new DirectoryStore(Path.of(location.getDirectory()));
            case S3 -> new S3Store(location.getS3());
            case KIND_NOT_SET -> throw new IllegalArgumentException("The repository location has no kind");
        };
    }

    /** Creates or replaces the object, atomically and durably. */
    void putObject(String name, ByteString content);

    /** Returns null if there is no such object. */
    byte @Nullable [] readObject(String name);

    /** Returns null if there is no such object, and fewer than {@code length} bytes if it ends early. */
    byte @Nullable [] readRange(String name, int offset, int length);

    /** Returns the full names of the objects under {@code directoryName}, at any depth, in ascending order. */
    List<String> listNames(String directoryName);

    /** Does nothing if there is no such object. */
    void deleteObject(String name);

    @Override
    void close();
}
