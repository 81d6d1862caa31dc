package io.kopra.storage;

import java.io.IOException;
import java.nio.file.Path;

/** The operating system failed a read of an open file. {@link ReadFailureRecord} decides whether that is damage. */
public final class UnreadableFileException extends IOException {
    private final String fileName;

    public UnreadableFileException(Path file, Exception cause) {
        super("Cannot read %s: %s".formatted(file, cause.getMessage()), cause);
        this.fileName = file.toString();
    }

    String getFileName() {
        return fileName;
    }
}
