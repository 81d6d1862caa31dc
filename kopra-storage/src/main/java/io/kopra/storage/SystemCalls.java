package io.kopra.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.kopra.core.model.InvariantViolationError;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** The file operations of Linux that the JDK does not expose. */
public final class SystemCalls {
    private static final int O_RDONLY = 0;
    private static final int O_CLOEXEC = 0x80000;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final MethodHandle OPEN = findFunction(
            "open",
            FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
            Linker.Option.firstVariadicArg(2),
            Linker.Option.captureCallState("errno"));
    private static final MethodHandle ADVISE =
            findFunction("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle CLOSE = findFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));

    private SystemCalls() {}

    /** Drops the clean cached pages of {@code file}, so that the next reads come from the device. */
    public static void evictFile(Path file) throws IOException {
        int descriptor = openFile(file);
        int errorNumber;
        try {
            errorNumber = (int) ADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
        } catch (Throwable e) {
            throw new InvariantViolationError("Cannot call posix_fadvise", e);
        } finally {
            closeFile(descriptor);
        }
        if (errorNumber != 0) {
            throw new IOException("Cannot evict %s from the page cache: errno=%d".formatted(file, errorNumber));
        }
    }

    /** Returns a read-only descriptor of a file or a directory. */
    static int openFile(Path file) throws IOException {
        int descriptor;
        int errorNumber;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment callState = arena.allocate(Linker.Option.captureStateLayout());
            descriptor = (int) OPEN.invokeExact(callState, arena.allocateFrom(file.toString()), O_RDONLY | O_CLOEXEC);
            errorNumber = callState.get(JAVA_INT, 0);
        } catch (Throwable e) {
            throw new InvariantViolationError("Cannot call open", e);
        }
        if (descriptor < 0) {
            throw new IOException("Cannot open %s: errno=%d".formatted(file, errorNumber));
        }
        return descriptor;
    }

    static void closeFile(int descriptor) {
        try {
            CLOSE.invokeExact(descriptor);
        } catch (Throwable e) {
            throw new InvariantViolationError("Cannot call close", e);
        }
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
