package io.kopra.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;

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

    /** Records {@code memberCount} in a new directory, and throws if a used one has another count. */
    public static void requireMemberCount(Path nodeDirectory, int memberCount) throws IOException {
        OptionalInt existingCount = readMemberCount(nodeDirectory);
        if (existingCount.orElse(memberCount) != memberCount) {
            throw new IOException("member_count is %d, but the data directory %s has %d. To change it, replace the node"
                    .formatted(memberCount, nodeDirectory, existingCount.getAsInt()));
        }
        if (existingCount.isEmpty() && memberCount > 1) {
            DurableFiles.createDirectories(nodeDirectory.toAbsolutePath(), DataDirectory.OWNER_ONLY);
            DurableFiles.replaceFile(nodeDirectory, COUNT_FILE, (memberCount + "\n").getBytes(UTF_8));
        }
    }
}
