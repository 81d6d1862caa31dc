package io.kopra.server.procedure;

import static java.lang.foreign.MemorySegment.NULL;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.util.concurrent.Futures;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/**
 * A process that the C library starts, for which {@link ProcessBuilder} needs the running JDK's {@code lib/jspawnhelper}. Its
 * standard input ends when this JVM does, and its standard error is merged with its output. It needs glibc 2.34.
 */
final class SpawnedProcess extends Process {
    private static final int O_CLOEXEC = 0x80000;
    private static final int FIRST_CLOSED_DESCRIPTOR = 3;

    /** At least the size of {@code posix_spawn_file_actions_t}. */
    private static final int FILE_ACTIONS_BYTES = 256;

    private final int pid;
    private final InputStream output;

    /** Unlike a signal to {@link #pid}, it cannot reach a later process with that id. */
    private final Optional<ProcessHandle> handle;

    private final FutureTask<Integer> exitStatus;

    private SpawnedProcess(int pid, InputStream output, int inputDescriptor) {
        this.pid = pid;
        this.output = output;
        handle = ProcessHandle.of(pid);
        exitStatus = new FutureTask<>(() -> {
            int status = waitForExit();
            callFunction("close", inputDescriptor);
            return status;
        });
        Thread.ofPlatform().name("kopra-child-reaper").daemon().start(exitStatus);
    }

    /** Uses only the command and the environment of {@code builder}. */
    static Process startProcess(ProcessBuilder builder) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            int[] inputPipe = createPipe(arena);
            InputStream output = InputStream.nullInputStream();
            try {
                int[] outputPipe = createPipe(arena);
                try {
                    output = new FileInputStream("/proc/self/fd/" + outputPipe[0]);
                    return new SpawnedProcess(
                            spawnProcess(arena, builder, inputPipe[0], outputPipe[1]), output, inputPipe[1]);
                } finally {
                    callFunction("close", outputPipe[0]);
                    callFunction("close", outputPipe[1]);
                }
            } catch (IOException e) {
                output.close();
                callFunction("close", inputPipe[1]);
                throw e;
            } finally {
                callFunction("close", inputPipe[0]);
            }
        }
    }

    private static int spawnProcess(Arena arena, ProcessBuilder builder, int inputDescriptor, int outputDescriptor)
            throws IOException {
        MemorySegment actions = arena.allocate(FILE_ACTIONS_BYTES, Long.BYTES);
        callChecked("posix_spawn_file_actions_init", actions);
        try {
            callChecked("posix_spawn_file_actions_adddup2", actions, inputDescriptor, 0);
            callChecked("posix_spawn_file_actions_adddup2", actions, outputDescriptor, 1);
            callChecked("posix_spawn_file_actions_adddup2", actions, outputDescriptor, 2);
            // The process would otherwise keep the node's sockets open.
            callChecked("posix_spawn_file_actions_addclosefrom_np", actions, FIRST_CLOSED_DESCRIPTOR);
            List<String> variables = builder.environment().entrySet().stream()
                    .map(variable -> variable.getKey() + "=" + variable.getValue())
                    .toList();
            MemorySegment pid = arena.allocate(JAVA_INT);
            callChecked(
                    "posix_spawnp",
                    pid,
                    arena.allocateFrom(builder.command().getFirst()),
                    actions,
                    NULL,
                    allocateStrings(arena, builder.command()),
                    allocateStrings(arena, variables));
            return pid.get(JAVA_INT, 0);
        } finally {
            callFunction("posix_spawn_file_actions_destroy", actions);
        }
    }

    /** Returns the descriptors for reading and for writing. */
    private static int[] createPipe(Arena arena) throws IOException {
        MemorySegment descriptors = arena.allocate(JAVA_INT, 2);
        callChecked("pipe2", descriptors, O_CLOEXEC);
        return descriptors.toArray(JAVA_INT);
    }

    /** Returns a null-terminated array. */
    private static MemorySegment allocateStrings(Arena arena, List<String> strings) {
        MemorySegment array = arena.allocate(ADDRESS, strings.size() + 1L);
        for (int index = 0; index < strings.size(); index++) {
            array.setAtIndex(ADDRESS, index, arena.allocateFrom(strings.get(index)));
        }
        return array;
    }

    /** Returns the exit status, or 128 plus the number of the fatal signal, as the JDK does. */
    private int waitForExit() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment statusWord = arena.allocate(JAVA_INT);
            while (callFunction("waitpid", pid, statusWord, 0) != pid
                    && handle.filter(ProcessHandle::isAlive).isPresent()) {
                // A signal handler has interrupted the wait.
            }
            int status = statusWord.get(JAVA_INT, 0);
            int signal = status & 0x7F;
            return signal == 0 ? status >> 8 & 0xFF : 128 + signal;
        }
    }

    private static void callChecked(String name, Object... arguments) throws IOException {
        int result = callFunction(name, arguments);
        if (result != 0) {
            throw new IOException("%s returned %d".formatted(name, result));
        }
    }

    /** Calls a function that returns an {@code int}. Each argument is an {@link Integer} or a {@link MemorySegment}. */
    private static int callFunction(String name, Object... arguments) throws IOException {
        Linker linker = Linker.nativeLinker();
        MemoryLayout[] layouts = Stream.of(arguments)
                .map(argument -> argument instanceof Integer ? JAVA_INT : ADDRESS)
                .toArray(MemoryLayout[]::new);
        try {
            return (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, layouts))
                    .invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IOException("Cannot call " + name + ": " + e, e);
        }
    }

    @Override
    public long pid() {
        return pid;
    }

    @Override
    public InputStream getInputStream() {
        return output;
    }

    @Override
    public InputStream getErrorStream() {
        return InputStream.nullInputStream();
    }

    @Override
    public OutputStream getOutputStream() {
        return OutputStream.nullOutputStream();
    }

    @Override
    public int waitFor() throws InterruptedException {
        try {
            return exitStatus.get();
        } catch (ExecutionException e) {
            throw new IllegalStateException("Cannot wait for process " + pid, e);
        }
    }

    @Override
    public int exitValue() {
        if (!exitStatus.isDone()) {
            throw new IllegalThreadStateException("Process %d has not exited".formatted(pid));
        }
        return Futures.getUnchecked(exitStatus);
    }

    @Override
    public boolean isAlive() {
        return !exitStatus.isDone();
    }

    /** Sends SIGKILL. */
    @Override
    public void destroy() {
        handle.ifPresent(ProcessHandle::destroyForcibly);
    }
}
