package io.kopra.server.procedure;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Keeps part of a thread's stack free for the reads of its procedure. An overflow inside the store would skip the code
 * that releases the store's locks. The offsets are those of Linux on x86-64.
 */
final class StackReserve {
    /** The JVM itself keeps the last 100 KiB. */
    private static final long RESERVED_BYTES = 256 << 10;

    /** Holds a {@code ucontext_t} or a {@code pthread_attr_t}. */
    private static final int BUFFER_BYTES = 4096;

    /** The offset of {@code uc_mcontext.gregs[REG_RSP]}. */
    private static final int STACK_POINTER_OFFSET = 160;

    private static final MethodHandle GETCONTEXT = findFunction("getcontext", FunctionDescriptor.of(JAVA_INT, ADDRESS));
    private static final MethodHandle PTHREAD_SELF = findFunction("pthread_self", FunctionDescriptor.of(JAVA_LONG));
    private static final MethodHandle PTHREAD_GETATTR =
            findFunction("pthread_getattr_np", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, ADDRESS));
    private static final MethodHandle PTHREAD_ATTR_GETSTACK =
            findFunction("pthread_attr_getstack", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS));
    private static final MethodHandle PTHREAD_ATTR_DESTROY =
            findFunction("pthread_attr_destroy", FunctionDescriptor.of(JAVA_INT, ADDRESS));

    private static final ThreadLocal<StackReserve> CURRENT_RESERVE = ThreadLocal.withInitial(StackReserve::new);

    private final MemorySegment buffer = Arena.ofAuto().allocate(BUFFER_BYTES, Long.BYTES);
    private long lowAddress;
    private long sizeBytes;

    static {
        checkFreeStack();
    }

    private StackReserve() {}

    private void readStackBounds() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment addressResult = arena.allocate(JAVA_LONG);
            MemorySegment sizeResult = arena.allocate(JAVA_LONG);
            checkStatus((int) PTHREAD_GETATTR.invokeExact((long) PTHREAD_SELF.invokeExact(), buffer));
            checkStatus((int) PTHREAD_ATTR_GETSTACK.invokeExact(buffer, addressResult, sizeResult));
            checkStatus((int) PTHREAD_ATTR_DESTROY.invokeExact(buffer));
            lowAddress = addressResult.get(JAVA_LONG, 0);
            sizeBytes = sizeResult.get(JAVA_LONG, 0);
        } catch (Throwable e) {
            throw rethrowUnchecked(e);
        }
    }

    /** Must precede a procedure: a class whose initialization overflows the stack stays unusable. */
    static void prepareThread() {
        StackReserve _ = CURRENT_RESERVE.get();
    }

    /** Throws {@link StackOverflowError} if the current thread has only the reserve left. */
    static void checkFreeStack() {
        StackReserve reserve = CURRENT_RESERVE.get();
        try {
            checkStatus((int) GETCONTEXT.invokeExact(reserve.buffer));
        } catch (Throwable e) {
            throw rethrowUnchecked(e);
        }
        long stackPointer = reserve.buffer.get(JAVA_LONG, STACK_POINTER_OFFSET);
        if (stackPointer < reserve.lowAddress || stackPointer >= reserve.lowAddress + reserve.sizeBytes) {
            // This is the thread's first check, or it is a virtual thread that has moved to another carrier.
            reserve.readStackBounds();
        }
        if (stackPointer - reserve.lowAddress < Math.min(RESERVED_BYTES, reserve.sizeBytes * 3 / 4)) {
            throw new StackOverflowError("Too little stack is left for a read");
        }
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    private static void checkStatus(int status) {
        if (status != 0) {
            throw new IllegalStateException("Cannot inspect the thread's stack: status=" + status);
        }
    }

    private static RuntimeException rethrowUnchecked(Throwable failure) {
        Throwables.throwIfUnchecked(failure);
        return new IllegalStateException(failure);
    }
}
