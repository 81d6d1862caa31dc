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
    static final int EINTR = 4;
    static final int O_DIRECT = System.getProperty("os.arch").equals("aarch64") ? 0x10000 : 0x4000;
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_SHARED = 1;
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

    private static final MethodHandle PREAD = findFunction(
            "pread",
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.captureCallState("errno"));
    private static final MethodHandle MMAP = findFunction(
            "mmap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle SYSCALL = findFunction(
            "syscall",
            FunctionDescriptor.of(
                    JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1),
            Linker.Option.captureCallState("errno"));
    private static final ThreadLocal<MemorySegment> CALL_STATES =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(Linker.Option.captureStateLayout()));

    private SystemCalls() {}

    /** Returns the result of the system call {@code number}, or its negated error number. */
    static long callKernel(long number, long first, long second, long third, long fourth) {
        MemorySegment callState = CALL_STATES.get();
        try {
            long result = (long) SYSCALL.invokeExact(callState, number, first, second, third, fourth, 0L, 0L);
            return result < 0 ? -callState.get(JAVA_INT, 0) : result;
        } catch (Throwable e) {
            throw createCallFailure("syscall", e);
        }
    }

    /** Returns the number of bytes read, or the negated error number. */
    static long readAt(int descriptor, long offset, MemorySegment target) {
        MemorySegment callState = CALL_STATES.get();
        try {
            long result = (long) PREAD.invokeExact(callState, descriptor, target, target.byteSize(), offset);
            return result < 0 ? -callState.get(JAVA_INT, 0) : result;
        } catch (Throwable e) {
            throw createCallFailure("pread", e);
        }
    }

    /** Returns a writable mapping that is never removed. */
    static MemorySegment mapShared(int descriptor, long offset, long sizeBytes) throws IOException {
        long address;
        try {
            address = (long) MMAP.invokeExact(0L, sizeBytes, PROT_READ_WRITE, MAP_SHARED, descriptor, offset);
        } catch (Throwable e) {
            throw createCallFailure("mmap", e);
        }
        if (address == -1) {
            throw new IOException("mmap failed: descriptor=%d, sizeBytes=%d".formatted(descriptor, sizeBytes));
        }
        return MemorySegment.ofAddress(address).reinterpret(sizeBytes);
    }

    /** A procedure's read may overflow the stack, which must fail only that procedure. */
    private static Error createCallFailure(String functionName, Throwable cause) {
        return cause instanceof StackOverflowError overflow
                ? overflow
                : new InvariantViolationError("Cannot call " + functionName, cause);
    }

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
        return openFile(file, 0);
    }

    static int openFile(Path file, int flags) throws IOException {
        int descriptor;
        int errorNumber;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment callState = arena.allocate(Linker.Option.captureStateLayout());
            descriptor = (int)
                    OPEN.invokeExact(callState, arena.allocateFrom(file.toString()), O_RDONLY | O_CLOEXEC | flags);
            errorNumber = callState.get(JAVA_INT, 0);
        } catch (Throwable e) {
            throw createCallFailure("open", e);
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
            throw createCallFailure("close", e);
        }
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
