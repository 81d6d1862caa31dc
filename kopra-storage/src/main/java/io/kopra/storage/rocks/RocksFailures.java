package io.kopra.storage.rocks;

import io.kopra.storage.DataDamageException;
import io.kopra.storage.DiskFullException;
import java.io.IOException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Sorts RocksDB's errors into damage, a full disk and the rest. */
final class RocksFailures {
    private RocksFailures() {}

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
        // RocksDB reports this as corruption, but the build that wrote the file can still read it.
        if (message.contains("unsupported format_version")) {
            return new IOException(
                    "A store file has a format that this build cannot read; start the build that wrote it: " + message,
                    failure);
        }
        // The Java binding has no subcode for a missing file; RocksDB's text for it is not localized.
        if ((status != null && status.getCode() == Status.Code.Corruption)
                || message.contains("No such file or directory")) {
            throw new DataDamageException("The store is damaged: " + message, failure);
        }
        return new IOException("The store failed: " + message, failure);
    }
}
