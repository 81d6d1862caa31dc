package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.api.proto.BackupTask;
import io.kopra.backup.ClusterControl;
import io.kopra.backup.NodeTaskRunner;
import io.kopra.backup.TaskRunner;
import io.kopra.backup.repository.Repository;
import io.kopra.cli.admin.ShardMapReader;
import io.kopra.cli.backup.BackupFiles;
import io.kopra.cli.framework.Terminal;
import io.kopra.client.AdminClient;
import io.kopra.client.KopraClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options of the commands that move the data of a backup, which is in a file or a repository, as a picocli mixin. */
final class BackupOptions {
    private static final long BYTES_PER_MEGABYTE = 1_000_000;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Mixin
    RepositoryOptions repository = new RepositoryOptions();

    @Parameters(index = "0", arity = "0..1", paramLabel = "FILE", description = "A backup in one file on this machine.")
    @Nullable
    Path file;

    @Option(
            names = "--rate",
            paramLabel = "MB",
            description =
                    "The most uncompressed megabytes a second, for each node or for the file. Default: 100 for each node in a restore, and otherwise no limit.")
    @Nullable
    Integer megabytesPerSecond;

    void checkOptions() {
        checkArgument((file == null) != (repository.location == null), "Pass either FILE or --repository LOCATION");
        checkArgument(file == null || !Files.isDirectory(file), "%s is a directory; pass it as --repository", file);
        checkArgument(
                megabytesPerSecond == null || megabytesPerSecond > 0,
                "--rate must be positive, but is %s",
                megabytesPerSecond);
    }

    /** Opens what holds existing backups. See {@link BackupFiles#openFile} for {@code isNeeded}. */
    Repository openRepository(Predicate<String> isNeeded, Terminal terminal) throws IOException {
        checkOptions();
        return file == null
                ? repository.openRepository()
                : BackupFiles.openFile(file, isNeeded, terminal::printProgress);
    }

    static ClusterControl createControl(AdminClient admin, Duration timeout) throws InterruptedException {
        return new ClusterControl(admin, ShardMapReader.fetchShardMap(admin, timeout), timeout);
    }

    TaskRunner createLocalRunner(Repository opened, Supplier<KopraClient> clientSource) {
        return TaskRunner.createLocalRunner(createTemplate(0).build(), () -> opened, clientSource);
    }

    /** Nodes move the data of a repository, and this process that of a file. A default rate of 0 is no limit. */
    TaskRunner createClusterRunner(
            Repository opened,
            KopraClient client,
            ClusterControl control,
            int defaultNodeMegabytesPerSecond,
            Terminal terminal) {
        if (file != null) {
            return createLocalRunner(opened, () -> client);
        }
        return new NodeTaskRunner(
                control,
                createTemplate(defaultNodeMegabytesPerSecond).build(),
                repository.getLocationSource(),
                new NodeTaskRunner.NodeUsages(),
                terminal::printProgress);
    }

    private BackupTask.Builder createTemplate(int defaultMegabytesPerSecond) {
        return BackupTask.newBuilder()
                .setMaxBytesPerSecond(
                        BYTES_PER_MEGABYTE * Objects.requireNonNullElse(megabytesPerSecond, defaultMegabytesPerSecond))
                .setRequestTimeoutMillis((int) connection.getTimeout().toMillis());
    }
}
