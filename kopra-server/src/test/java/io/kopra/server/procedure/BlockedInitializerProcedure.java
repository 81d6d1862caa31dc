package io.kopra.server.procedure;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs in a child process, where a static initializer creates {@code started-PID} and waits for {@link #RELEASE_FILE}, both in
 * the directory that the argument names. It returns the process id.
 */
public final class BlockedInitializerProcedure implements Procedure {
    static final String NAME = "blocked-initializer";
    static final String RELEASE_FILE = "released";

    private static volatile Path directory;

    private static final class Model {
        static final long PID = awaitRelease();

        private static long awaitRelease() {
            long pid = ProcessHandle.current().pid();
            try {
                Files.createFile(directory.resolve("started-" + pid));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            while (Files.notExists(directory.resolve(RELEASE_FILE))) {
                LockSupport.parkNanos(10_000_000);
            }
            return pid;
        }
    }

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public ByteString execute(Transaction transaction, ByteString argument) {
        if (!System.getProperty("sun.java.command").startsWith(ChildMain.class.getName())) {
            // The node stops the call before this allocation, and repeats it in a child process.
            return ByteString.copyFrom((new byte[1 << 20][1 << 20])[0]);
        }
        directory = Path.of(argument.toStringUtf8());
        transaction.putLong(Key.fromText("pid"), Model.PID);
        return ByteString.copyFromUtf8(String.valueOf(Model.PID));
    }
}
