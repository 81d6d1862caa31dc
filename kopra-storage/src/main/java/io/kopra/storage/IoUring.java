package io.kopra.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.kopra.core.model.InvariantViolationError;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Set;

/** An io_uring that submits a batch of reads and waits for all of them. One thread at a time uses it. See {@code linux/io_uring.h}. */
final class IoUring {
    static final int ENTRY_COUNT = 128;

    private static final long SYS_SETUP = 425;
    private static final long SYS_ENTER = 426;
    private static final int ENTER_GETEVENTS = 1;
    private static final byte OP_READ = 22;
    /** Linux 5.6 added this feature and {@link #OP_READ}. Both rings then share one mapping. */
    private static final int FEATURE_RW_CUR_POS = 1 << 3;

    private static final long SUBMISSIONS_MAP_OFFSET = 0x10000000L;
    /** {@code EINTR}, {@code EAGAIN} and {@code ENOMEM}. */
    private static final Set<Long> TRANSIENT_ERRORS = Set.of(-4L, -11L, -12L);

    // struct io_uring_params
    private static final int PARAMETERS_BYTES = 120;
    private static final int CQ_ENTRIES_FIELD = 4;
    private static final int FEATURES_FIELD = 20;
    private static final int SQ_TAIL_FIELD = 44;
    private static final int SQ_ARRAY_FIELD = 64;
    private static final int CQ_HEAD_FIELD = 80;
    private static final int CQ_TAIL_FIELD = 84;
    private static final int CQES_FIELD = 100;

    // struct io_uring_sqe
    private static final long SUBMISSION_BYTES = 64;
    private static final int DESCRIPTOR_FIELD = 4;
    private static final int OFFSET_FIELD = 8;
    private static final int ADDRESS_FIELD = 16;
    private static final int LENGTH_FIELD = 24;
    private static final int USER_DATA_FIELD = 32;

    // struct io_uring_cqe
    private static final long COMPLETION_BYTES = 16;
    private static final int RESULT_FIELD = 8;

    private static final VarHandle INT_HANDLE = JAVA_INT.varHandle();

    private final int descriptor;
    private final MemorySegment submissions;
    private final MemorySegment submissionTail;
    private final MemorySegment completions;
    private final MemorySegment completionHead;
    private final MemorySegment completionTail;
    private final int completionMask;
    private int addedCount;
    private int completedCount;

    private IoUring(int descriptor, MemorySegment parameters) throws IOException {
        this.descriptor = descriptor;
        if ((parameters.get(JAVA_INT, FEATURES_FIELD) & FEATURE_RW_CUR_POS) == 0) {
            throw new IOException("The kernel's io_uring lacks IORING_OP_READ");
        }
        long arrayOffset = parameters.get(JAVA_INT, SQ_ARRAY_FIELD);
        long completionsOffset = parameters.get(JAVA_INT, CQES_FIELD);
        completionMask = parameters.get(JAVA_INT, CQ_ENTRIES_FIELD) - 1;
        MemorySegment rings = SystemCalls.mapShared(
                descriptor,
                0,
                Math.max(
                        arrayOffset + ENTRY_COUNT * JAVA_INT.byteSize(),
                        completionsOffset + (completionMask + 1) * COMPLETION_BYTES));
        submissions = SystemCalls.mapShared(descriptor, SUBMISSIONS_MAP_OFFSET, ENTRY_COUNT * SUBMISSION_BYTES);
        submissionTail = rings.asSlice(parameters.get(JAVA_INT, SQ_TAIL_FIELD));
        completions = rings.asSlice(completionsOffset);
        completionHead = rings.asSlice(parameters.get(JAVA_INT, CQ_HEAD_FIELD));
        completionTail = rings.asSlice(parameters.get(JAVA_INT, CQ_TAIL_FIELD));
        for (int index = 0; index < ENTRY_COUNT; index++) {
            rings.asSlice(arrayOffset).setAtIndex(JAVA_INT, index, index);
        }
    }

    /** Returns a ring that lasts as long as the process. */
    static IoUring createRing() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment parameters = arena.allocate(PARAMETERS_BYTES, Long.BYTES);
            int descriptor = (int) SystemCalls.callKernel(SYS_SETUP, ENTRY_COUNT, parameters.address(), 0, 0);
            if (descriptor < 0) {
                throw new IOException("io_uring_setup failed: errno=" + -descriptor);
            }
            try {
                return new IoUring(descriptor, parameters);
            } catch (IOException e) {
                SystemCalls.closeFile(descriptor);
                throw e;
            }
        }
    }

    /** At most {@link #ENTRY_COUNT} calls may precede {@link #runReads}. */
    void addRead(int fileDescriptor, long offset, MemorySegment target) {
        long start = (addedCount & (ENTRY_COUNT - 1)) * SUBMISSION_BYTES;
        submissions.set(JAVA_BYTE, start, OP_READ);
        submissions.set(JAVA_INT, start + DESCRIPTOR_FIELD, fileDescriptor);
        submissions.set(JAVA_LONG, start + OFFSET_FIELD, offset);
        submissions.set(JAVA_LONG, start + ADDRESS_FIELD, target.address());
        submissions.set(JAVA_INT, start + LENGTH_FIELD, (int) target.byteSize());
        submissions.set(JAVA_LONG, start + USER_DATA_FIELD, (long) (addedCount++ - completedCount));
    }

    /** Fills {@code results} with the byte count or the negated error number of each added read. */
    void runReads(int[] results) {
        INT_HANDLE.setRelease(submissionTail, 0L, addedCount);
        long unsubmittedCount = (long) (addedCount - completedCount);
        while (completedCount != addedCount) {
            long result = SystemCalls.callKernel(
                    SYS_ENTER, descriptor, unsubmittedCount, (long) (addedCount - completedCount), ENTER_GETEVENTS);
            if (result < 0 && !TRANSIENT_ERRORS.contains(result)) {
                throw new InvariantViolationError("io_uring_enter failed: errno=" + -result);
            }
            unsubmittedCount -= Math.max(0, result);
            for (int tail = (int) INT_HANDLE.getAcquire(completionTail, 0L); completedCount != tail; completedCount++) {
                long start = (completedCount & completionMask) * COMPLETION_BYTES;
                results[(int) completions.get(JAVA_LONG, start)] = completions.get(JAVA_INT, start + RESULT_FIELD);
            }
            INT_HANDLE.setRelease(completionHead, 0L, completedCount);
        }
    }
}
