package io.kopra.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A directory that is reached through a file descriptor. Its {@link #getOpenPath} leads to the same directory, also after
 * a mount or a rename has given its name to another one.
 */
public final class OpenDirectory implements Closeable {
    private static final String DESCRIPTOR_PREFIX = "/proc/self/fd/";
    private static final Pattern OPEN_PATH_PATTERN = Pattern.compile(DESCRIPTOR_PREFIX + "[0-9]+");

    private final Path name;
    private final int descriptor;

    /** Opens {@code path}, which must have the absolute {@code name}. */
    OpenDirectory(Path path, Path name) throws IOException {
        this.name = name;
        this.descriptor = SystemCalls.openFile(path);
    }

    /** Returns {@code message} with the names of the directories in place of their open paths. */
    public static String replaceOpenPaths(String message) {
        return OPEN_PATH_PATTERN.matcher(message).replaceAll(match -> {
            try {
                return Matcher.quoteReplacement(
                        Files.readSymbolicLink(Path.of(match.group())).toString());
            } catch (IOException e) {
                return match.group();
            }
        });
    }

    /** Returns {@code failure}, or if its message has an open path, one that names the directory. */
    public static IOException describeFailure(IOException failure) {
        return String.valueOf(failure.getMessage()).contains(DESCRIPTOR_PREFIX)
                ? new IOException(
                        replaceOpenPaths(
                                failure instanceof FileSystemException
                                        ? failure.toString()
                                        : String.valueOf(failure.getMessage())),
                        failure)
                : failure;
    }

    /** The path must not be used after {@link #close}, when another file may get the descriptor's number. */
    Path getOpenPath() {
        return Path.of(DESCRIPTOR_PREFIX + descriptor);
    }

    /** Throws if the directory no longer has its name. */
    void checkName() throws IOException {
        try {
            if (Files.isSameFile(name, getOpenPath())) {
                return;
            }
        } catch (NoSuchFileException e) {
            throw new IOException("The directory %s was moved, unmounted or deleted while in use".formatted(name), e);
        }
        throw new IOException(
                "The directory %s was replaced while in use, by a mount or a rename; the new one is unchanged, and a restart will use it"
                        .formatted(name));
    }

    @Override
    public void close() {
        SystemCalls.closeFile(descriptor);
    }
}
