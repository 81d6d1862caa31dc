package io.kopra.storage.rocks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.kopra.storage.DataDamageException;
import io.kopra.storage.DiskFullException;
import io.kopra.storage.DurableFiles;
import io.kopra.storage.UnreadableFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Sorts RocksDB's errors into damage, a full disk and the rest. */
final class RocksFailures {
    private static final Pattern READ_FAILURE_PATTERN =
            Pattern.compile("While (?:pread|reading file)[^:]*: (/[^:]+): ");
    private static final Pattern FORMAT_VERSION_PATTERN = Pattern.compile("(?m)^\\s*format_version=([0-9]{1,9})$");

    private RocksFailures() {}

    /**
     * Like {@link #translateFailure}, for the opening of {@code directory}, which reads the footer of every table file. RocksDB
     * reports an unknown format version as corruption, before it verifies the footer's checksum.
     */
    static IOException translateOpenFailure(RocksDBException failure, Path directory) throws IOException {
        if (String.valueOf(failure.getMessage()).contains("unsupported format_version")
                && !hasOnlyKnownFormatVersions(directory)) {
            return new IOException(
                    "A store file has a format that this build cannot read; start the build that wrote it: "
                            + failure.getMessage(),
                    failure);
        }
        return translateFailure(failure);
    }

    /** Every build records its format version in an options file, before it writes a table file. */
    private static boolean hasOnlyKnownFormatVersions(Path directory) throws IOException {
        List<Integer> versions = new ArrayList<>();
        for (String name : DurableFiles.listNames(directory)) {
            if (name.startsWith("OPTIONS-")) {
                FORMAT_VERSION_PATTERN
                        .matcher(Files.readString(directory.resolve(name), ISO_8859_1))
                        .results()
                        .forEach(match -> versions.add(Integer.valueOf(match.group(1))));
            }
        }
        return !versions.isEmpty() && Collections.max(versions) <= RocksOptions.TABLE_FORMAT_VERSION;
    }

    /** Returns whether the operation was canceled or reached a limit that the caller set. */
    static boolean isIncomplete(RocksDBException failure) {
        return failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Incomplete;
    }

    /** Returns whether a flush was refused because writes are stopped. */
    static boolean isRetryable(RocksDBException failure) {
        return failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.TryAgain;
    }

    static boolean isOutOfSpace(RocksDBException failure) {
        // The Java binding has no subcode for a compaction that RocksDB refuses for lack of space.
        return (failure.getStatus() != null && failure.getStatus().getSubCode() == Status.SubCode.NoSpace)
                || String.valueOf(failure.getMessage()).contains("Compaction too large");
    }

    /**
     * Returns the exception to throw for {@code failure}.
     *
     * @throws DataDamageException if a file is corrupt or missing
     */
    static IOException translateFailure(RocksDBException failure) {
        Status status = failure.getStatus();
        String message = String.valueOf(failure.getMessage());
        if (isOutOfSpace(failure)) {
            return new DiskFullException("No disk space for the store: " + message, failure);
        }
        // The Java binding has no subcode for a missing file; RocksDB's text for it is not localized.
        if ((status != null && status.getCode() == Status.Code.Corruption)
                || message.contains("No such file or directory")) {
            throw new DataDamageException("The store is damaged: " + message, failure);
        }
        Matcher readFailure = READ_FAILURE_PATTERN.matcher(message);
        if (readFailure.find()) {
            return new UnreadableFileException(Path.of(readFailure.group(1)), failure);
        }
        return new IOException("The store failed: " + message, failure);
    }
}
