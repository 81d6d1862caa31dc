package io.kopra.storage;

import io.kopra.core.model.ClusterVersions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * The label of the {@link ClusterVersions cluster version} whose formats a node's data may have. It is an empty file with the version in
 * its name, which a full disk can still rename. It is beside the WAL and the store, so it is set aside and deleted with them.
 */
final class ClusterVersionFile {
    private static final String PREFIX = "CLUSTER_VERSION_";

    private ClusterVersionFile() {}

    /** Returns 0 if {@code dataPath} has no label. */
    static int readVersion(Path dataPath) throws IOException {
        return Files.notExists(dataPath)
                ? 0
                : DurableFiles.listNames(dataPath).stream()
                        .filter(name -> name.matches(PREFIX + "[0-9]{1,9}"))
                        .mapToInt(name -> Integer.parseInt(name.substring(PREFIX.length())))
                        .max()
                        .orElse(0);
    }

    static void writeVersion(Path dataPath, int version) throws IOException {
        int previousVersion = readVersion(dataPath);
        Path file = dataPath.resolve(PREFIX + version);
        if (previousVersion == 0) {
            Files.createFile(file);
        } else {
            Files.move(dataPath.resolve(PREFIX + previousVersion), file, StandardCopyOption.ATOMIC_MOVE);
        }
        DurableFiles.syncDirectory(dataPath);
    }
}
