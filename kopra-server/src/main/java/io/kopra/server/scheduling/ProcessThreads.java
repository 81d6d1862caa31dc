package io.kopra.server.scheduling;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What {@code /proc} says about this process's threads. */
final class ProcessThreads {
    private static final Pattern ALLOWED_CPUS = Pattern.compile("Cpus_allowed:\\s*([0-9a-f,]+)");

    private ProcessThreads() {}

    /** Returns none if no file descriptor is free. */
    static List<Integer> listThreadIds() {
        return Stream.ofNullable(new File("/proc/self/task").list())
                .flatMap(Arrays::stream)
                .map(Integer::valueOf)
                .toList();
    }

    /** Returns the first 15 characters, or the empty string if the thread has ended. */
    static String readName(int threadId) {
        return readFile("/proc/self/task/" + threadId + "/comm").strip();
    }

    /** Returns a bit for each CPU that the main thread may use, or 0 if that is unknown. */
    static BigInteger readAllowedCpus() {
        return ALLOWED_CPUS
                .matcher(readFile("/proc/self/status"))
                .results()
                .findFirst()
                .map(mask -> new BigInteger(mask.group(1).replace(",", ""), 16))
                .orElse(BigInteger.ZERO);
    }

    /** Returns the empty string if the file is unreadable. */
    static String readFile(String path) {
        try {
            return Files.readString(Path.of(path), StandardCharsets.ISO_8859_1);
        } catch (IOException _) {
            return "";
        }
    }

    static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
