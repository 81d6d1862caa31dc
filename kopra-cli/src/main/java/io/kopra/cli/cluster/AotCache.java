package io.kopra.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.kopra.server.launch.JvmOptions;
import io.kopra.server.launch.NodeJvm;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;

/**
 * A file of linked classes and method profiles from a training run (JEP 483 and 515). It needs the JDK and the jars that
 * created it, so no release contains one (journal/cold-start.md).
 */
public enum AotCache {
    /** The launcher passes this one to short commands. */
    COMMANDS("commands"),
    NODES(NodeJvm.CACHE_NAME);

    private final String cacheName;

    AotCache(String cacheName) {
        this.cacheName = cacheName;
    }

    /** Runs the training, replaces the file atomically, and returns its path. */
    public Path createFile() throws IOException, InterruptedException {
        Optional<Path> file = JvmOptions.findCachePath(cacheName);
        checkArgument(
                file.isPresent(),
                "The property %s is not set; use the launcher bin/kopra",
                JvmOptions.CACHE_PREFIX_PROPERTY);
        Path directory =
                Files.createTempDirectory(Files.createDirectories(file.get().getParent()), "training-");
        try {
            Path outputFile = directory.resolve("output.aot");
            // Cached machine code would tie the file to this processor's instruction set.
            List<String> recordingOptions = List.of(
                    "-XX:AOTCacheOutput=" + outputFile, "-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTAdapterCaching");
            String log = switch (this) {
                case COMMANDS -> CommandTraining.runTraining(directory, recordingOptions);
                case NODES -> NodeTraining.runTraining(directory, recordingOptions);
            };
            if (!Files.exists(outputFile)) {
                throw new IOException("The training run created no cache. Its output:\n" + log);
            }
            // After a power loss, a file with unwritten blocks would crash each JVM that maps it.
            try (FileChannel channel = FileChannel.open(outputFile)) {
                channel.force(/* metaData= */ true);
            }
            return Files.move(outputFile, file.get(), StandardCopyOption.ATOMIC_MOVE);
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
