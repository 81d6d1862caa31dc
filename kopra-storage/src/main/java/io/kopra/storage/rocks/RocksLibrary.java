package io.kopra.storage.rocks;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/**
 * Loads RocksDB's native library. RocksDB's own loader writes a temporary file on every start, which a killed process
 * leaves behind and a full disk refuses; this one keeps one copy in a directory that the caller has locked.
 */
public final class RocksLibrary {
    private static final int COMPARISON_BYTES = 64 << 10;

    private static boolean isLoaded;

    private RocksLibrary() {}

    public static synchronized void loadLibrary(Path directory) throws IOException {
        if (isLoaded) {
            return;
        }
        // This is the name that RocksDB.loadLibrary(List) looks for; it differs from the name in the jar.
        Path file = directory.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
        if (!isCurrentCopy(file)) {
            try (InputStream library = openBundledLibrary()) {
                Files.copy(library, file, StandardCopyOption.REPLACE_EXISTING);
            }
        }
        try {
            RocksDB.loadLibrary(List.of(directory.toAbsolutePath().toString()));
        } catch (UnsatisfiedLinkError e) {
            throw new IOException(
                    "Cannot load %s; its file system must not be mounted noexec: %s".formatted(file, e.getMessage()),
                    e);
        }
        isLoaded = true;
    }

    private static boolean isCurrentCopy(Path file) throws IOException {
        if (!Files.exists(file)) {
            return false;
        }
        try (InputStream expected = openBundledLibrary();
                InputStream actual = Files.newInputStream(file)) {
            byte[] chunk;
            do {
                chunk = expected.readNBytes(COMPARISON_BYTES);
                if (!Arrays.equals(chunk, actual.readNBytes(COMPARISON_BYTES))) {
                    return false;
                }
            } while (chunk.length > 0);
            return true;
        }
    }

    private static InputStream openBundledLibrary() throws IOException {
        String name = Environment.getJniLibraryFileName("rocksdb");
        InputStream library = RocksDB.class.getResourceAsStream("/" + name);
        if (library == null) {
            throw new IOException("This build has no RocksDB library for this platform: " + name + " is missing");
        }
        return library;
    }
}
