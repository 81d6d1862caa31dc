package io.kopra.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** The directory of a node with several members. It holds their number, and a {@link DataDirectory} for each. */
public final class MemberDirectories {
    private static final String COUNT_FILE = "MEMBERS";

    private MemberDirectories() {}

    public static Path resolveMember(Path nodeDirectory, int memberIndex) {
        return nodeDirectory.resolve("member-" + memberIndex);
    }

    /** Returns the number of members that have used {@code nodeDirectory}, or nothing if it is new. */
    public static OptionalInt readMemberCount(Path nodeDirectory) throws IOException {
        List<String> names = Files.isDirectory(nodeDirectory) ? DurableFiles.listNames(nodeDirectory) : List.of();
        if (!names.contains(COUNT_FILE)) {
            return names.contains(DataDirectory.FORMAT_FILE) ? OptionalInt.of(1) : OptionalInt.empty();
        }
        Integer count = Ints.tryParse(
                Files.readString(nodeDirectory.resolve(COUNT_FILE)).strip());
        if (count == null || count < 2) {
            throw new IOException(nodeDirectory.resolve(COUNT_FILE) + " does not hold a member count of at least 2");
        }
        return OptionalInt.of(count);
    }

    /** Allows mount points for some members, and the data of exactly {@code memberCount} members. */
    private static void requireOnlyMemberFiles(Path nodeDirectory, int memberCount) throws IOException {
        List<String> names = Files.isDirectory(nodeDirectory) ? DurableFiles.listNames(nodeDirectory) : List.of();
        if (names.contains(COUNT_FILE)) {
            return; // Another member has just started.
        }
        List<Path> memberPaths = IntStream.range(0, memberCount)
                .mapToObj(index -> resolveMember(nodeDirectory, index))
                .toList();
        boolean hasForeignFile = names.stream()
                .anyMatch(name -> !memberPaths.contains(nodeDirectory.resolve(name))
                        && !DataDirectory.INITIAL_NAMES.contains(name)
                        && !name.equals(COUNT_FILE + DurableFiles.TEMPORARY_SUFFIX));
        boolean hasData = memberPaths.stream().anyMatch(path -> Files.exists(path.resolve(DataDirectory.FORMAT_FILE)));
        if (hasForeignFile || (hasData && !memberPaths.stream().allMatch(Files::exists))) {
            throw new IOException(
                    "%s is neither empty nor a Kopra data directory with %d members: it has no %s file, and holds %s"
                            .formatted(nodeDirectory, memberCount, COUNT_FILE, Iterables.limit(names, 20)));
        }
    }

    /** Records {@code memberCount} in a new directory, and throws if a used one has another count. */
    public static void requireMemberCount(Path nodeDirectory, int memberCount) throws IOException {
        OptionalInt existingCount = readMemberCount(nodeDirectory);
        if (existingCount.orElse(memberCount) != memberCount) {
            throw new IOException("member_count is %d, but the data directory %s has %d. To change it, replace the node"
                    .formatted(memberCount, nodeDirectory, existingCount.getAsInt()));
        }
        if (existingCount.isEmpty() && memberCount > 1) {
            requireOnlyMemberFiles(nodeDirectory, memberCount);
            DurableFiles.createDirectories(nodeDirectory.toAbsolutePath(), DataDirectory.OWNER_ONLY);
            DurableFiles.replaceFile(nodeDirectory, COUNT_FILE, (memberCount + "\n").getBytes(UTF_8));
        }
    }
}
