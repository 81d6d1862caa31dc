package io.kopra.storage.groupstore;

import io.kopra.core.model.InvariantViolationError;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Memory outside the heap. A block has any content: {@link Arena#allocate} would clear it, and so make all of it resident.
 *
 * @param spillFile holds a spilled block, and is deleted as soon as it is open
 */
@SuppressWarnings("MustBeClosedChecker") // The release action of a block closes its arena.
public record NativeMemory(Path spillFile) implements MemorySource {
    private static final MethodHandle MALLOC =
            findFunction("malloc", FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_LONG));
    private static final MethodHandle FREE = findFunction("free", FunctionDescriptor.ofVoid(ValueLayout.ADDRESS));

    @Override
    public Block allocateBlock(int sizeBytes) {
        MemorySegment address;
        try {
            address = (MemorySegment) MALLOC.invokeExact((long) sizeBytes);
        } catch (Throwable e) {
            throw new InvariantViolationError("Cannot call malloc", e);
        }
        if (address.equals(MemorySegment.NULL)) {
            throw new OutOfMemoryError("Cannot allocate native memory: sizeBytes=" + sizeBytes);
        }
        Arena arena = Arena.ofShared();
        return new Block(
                address.reinterpret(sizeBytes, arena, NativeMemory::freeMemory).asByteBuffer(), arena::close);
    }

    private static void freeMemory(MemorySegment address) {
        try {
            FREE.invokeExact(address);
        } catch (Throwable e) {
            throw new InvariantViolationError("Cannot call free", e);
        }
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    @Override
    public Block spillBlock(ByteBuffer content) throws IOException {
        try (FileChannel channel = FileChannel.open(
                spillFile,
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            while (content.hasRemaining()) {
                channel.write(content);
            }
            // A failed write-back must show now, and not as a page of zeros later.
            channel.force(false);
            Arena arena = Arena.ofShared();
            return new Block(
                    channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena)
                            .asByteBuffer(),
                    arena::close);
        }
    }
}
