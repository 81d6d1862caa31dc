package io.kopra.storage.wal;

import java.io.IOException;
import java.util.List;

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
}
