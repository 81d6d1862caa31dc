package io.kopra.server.procedure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Procedure;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.Transaction;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Increments a counter, does what its argument names, and returns the id of its process. It has no nested class. */
public final class MisbehavingProcedure implements Procedure {
    public static final String NAME = "misbehave";
    public static final Key COUNT_KEY = Key.fromText("count");

    /** Writes a jar with a copy of this class under another name of the same length, which no class path has. */
    public static Path writeJar(Path directory) throws IOException {
        String name = MisbehavingProcedure.class.getSimpleName();
        String copyName = "X" + name.substring(1);
        String classFile = Resources.toString(MisbehavingProcedure.class.getResource(name + ".class"), ISO_8859_1);
        String className = MisbehavingProcedure.class.getName().replace(name, copyName);
        Path jar = directory.resolve("misbehaving.jar");
        try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar))) {
            output.putNextEntry(new JarEntry("META-INF/services/" + Procedure.class.getName()));
            output.write(className.getBytes(ISO_8859_1));
            output.putNextEntry(new JarEntry(className.replace('.', '/') + ".class"));
            output.write(classFile.replace(name, copyName).getBytes(ISO_8859_1));
        }
        return jar;
    }

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public ByteString execute(Transaction transaction, ByteString argument) {
        transaction.addLong(COUNT_KEY, 1);
        try {
            runAction(transaction, argument.toStringUtf8());
        } catch (ReflectiveOperationException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
        return Counters.encodeCounter(ProcessHandle.current().pid());
    }

    private MisbehavingProcedure getSelf() {
        return this;
    }

    private static int readRecursively(Transaction transaction) {
        return transaction.getValue(Key.fromText("absent")) == null ? 0 : 1 + readRecursively(transaction);
    }

    @SuppressWarnings({"SystemExitOutsideMain", "ModifiedButNotUsed"}) // These are the faults under test.
    private static void runAction(Transaction transaction, String action)
            throws ReflectiveOperationException, InterruptedException {
        List<Object> retained = new ArrayList<>();
        switch (action) {
            case "throw" -> throw new IllegalStateException("a bug");
            case "throw-unprintable" -> throw new UnprintableException();
            case "refuse" -> throw new ProcedureRefusedException("LOW_BALANCE", "The balance is 3");
            case "exit" -> System.exit(9);
            case "halt" -> Runtime.getRuntime().halt(9);
            case "exit-by-reference" -> OptionalInt.of(9).ifPresent(System::exit);
            case "halt-by-reference" -> OptionalInt.of(9).ifPresent(Runtime.getRuntime()::halt);
            case "exit-by-reflection" ->
                System.class.getMethod("exit", int.class).invoke(null, 9);
            case "halt-by-reflection" ->
                Runtime.class.getMethod("halt", int.class).invoke(Runtime.getRuntime(), 9);
            case "halt-as-terminated" ->
                Runtime.class.getMethod("halt", int.class).invoke(Runtime.getRuntime(), 143);
            case "cancel-timer" -> transaction.cancelCall(Key.fromText("timer"));
            case "allocate-array" -> retained.add(new long[1 << 30]);
            case "allocate-in-jdk" -> retained.add(ByteBuffer.allocate(Integer.MAX_VALUE));
            case "allocate-list" -> retained.add(new ArrayList<>(Integer.MAX_VALUE));
            case "allocate-stream" -> retained.add(new ByteArrayOutputStream(Integer.MAX_VALUE));
            case "allocate-copy" -> retained.add(Arrays.copyOf(new long[1], Integer.MAX_VALUE));
            case "allocate-repetition" -> retained.add("x".repeat(1 << 16).repeat(1 << 16));
            case "allocate-by-reflection" -> retained.add(Array.newInstance(long.class, Integer.MAX_VALUE));
            case "allocate-matrix" -> retained.add(new int[4096][4096]);
            case "allocate-empty-rows" -> retained.add(new long[2048][2048][0][]);
            case "allocate-negative-rows" -> retained.add(new int[1 << 24][-1]);
            case "allocate-arrays-recursively" -> retained.add(createTree(10, true));
            case "allocate-objects-recursively" -> retained.add(createTree(21, false));
            case "allocate-in-callback" ->
                retained.add(Stream.generate(() -> new long[100]).limit(100_000).toList());
            case "allocate-in-method-reference" ->
                retained.add(Stream.iterate(new MisbehavingProcedure(), MisbehavingProcedure::getSelf)
                        .limit(10_000_000)
                        .collect(Collectors.toList()));
            case "allocate-in-parallel-stream" -> retained.add(allocateInParallelStream());
            case "spin-in-callback" -> retained.add(Stream.generate(() -> "").anyMatch(text -> text == null));
            case "allocate-in-library" -> retained.add(ByteBuffer.allocate(1 << 30));
            case "allocate-repeatedly" -> {
                while (true) {
                    retained.add("x".repeat(100_000));
                }
            }
            case "allocate-garbage" -> {
                for (int count = 0; count < 2_000; count++) {
                    retained.clear();
                    retained.add("x".repeat(100_000));
                }
            }
            case "write-large" -> transaction.putValue(Key.fromText("large"), ByteString.copyFrom(new byte[500_000]));
            case "scan" ->
                transaction.putLong(
                        Key.fromText("rows"),
                        transaction
                                .scanRows(KeyRanges.ALL_KEYS, Integer.MAX_VALUE)
                                .size());
            case "recurse" -> {
                try {
                    readRecursively(transaction);
                } catch (StackOverflowError _) {
                    // The test checks where the overflow happened.
                }
            }
            case "get-many" ->
                transaction.putLong(
                        Key.fromText("rows"),
                        transaction
                                .getValues(Collections.nCopies(2_500, Key.fromText("absent")))
                                .size());
            case "sleep" -> Thread.sleep(Long.MAX_VALUE);
            case "await-monitor" -> {
                synchronized (System.getProperties()) {
                    transaction.getValue(Key.fromText("absent"));
                }
            }
            case "spin" -> {
                while (true) {
                    Thread.onSpinWait();
                }
            }
            case "read-repeatedly" -> {
                while (true) {
                    try {
                        transaction.getValue(Key.fromText("absent"));
                    } catch (Throwable _) {
                        // Not even this keeps the call running.
                    }
                }
            }
            default -> {}
        }
    }

    /** Only another thread allocates, and the caller's element waits for it. */
    private static List<long[]> allocateInParallelStream() {
        Thread caller = Thread.currentThread();
        CompletableFuture<Boolean> otherThreadStart = new CompletableFuture<>();
        return IntStream.range(0, 2)
                .parallel()
                .mapToObj(_ -> {
                    if (Thread.currentThread().equals(caller)) {
                        otherThreadStart.join();
                        return new long[0];
                    }
                    otherThreadStart.complete(true);
                    return new long[8 << 20];
                })
                .toList();
    }

    private static Object createTree(int depth, boolean hasArrays) {
        if (depth == 0) {
            return hasArrays ? new long[8_000] : new Object();
        }
        return Map.entry(createTree(depth - 1, hasArrays), createTree(depth - 1, hasArrays));
    }
}
