package io.kopra.storage.wal;

import io.kopra.storage.FileRange;
import java.io.IOException;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** The flat directory that holds the WAL. A power loss may undo any creation or deletion that was not synced. */
public interface WalDirectory {
    /** Returns the file names, in any order. */
    List<String> listFiles() throws IOException;

    /**
     * Opens a file for reading and writing, and creates it empty if it does not exist. Reads never return a write that
     * an earlier, failed sync has discarded, so a successful sync makes everything that is readable durable.
     */
    WalFile openFile(String name) throws IOException;

    void deleteFile(String name) throws IOException;

    /** Makes all earlier creations and deletions durable. */
    void syncDirectory() throws IOException;

    /**
     * Reads ranges of this directory's files, at the same time if it can, and passes each one's bytes and index to {@code sink}. It omits
     * those that fail: {@link WalFile#readBlocks} reports the reason.
     */
    default void readRanges(List<FileRange> ranges, ObjIntConsumer<byte[]> sink) {
        for (int index = 0; index < ranges.size(); index++) {
            byte[] bytes = ranges.get(index).tryReadBytes();
            if (bytes != null) {
                sink.accept(bytes, index);
            }
        }
    }
}
