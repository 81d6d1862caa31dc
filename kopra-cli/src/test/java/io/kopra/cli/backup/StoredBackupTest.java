package io.kopra.cli.backup;

import static io.kopra.cli.backup.TestCluster.TIMEOUT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.Mutations;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Writes;
import io.kopra.client.ReadMode;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Release 0.2.0 wrote format-2, the first build with format 3 wrote format-3, and release 0.6.0 wrote format-4. The older
 * backup of each repository has "old" in the groups "idle" and "changed". In format-4, "idle" also has a timer for 2122. Then "changed" got "new", and the id "transfer" of "sender" sent an increment
 * to "receiver". The newer backup, which is incremental, and the file both have that state.
 */
@Timeout(120)
@Tag("slow")
class StoredBackupTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("key");

    @TempDir
    private Path directory;

    private TestCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(directory, "new");
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"format-2", "format-3", "format-4"})
    void restoresAFileOfACut(String fixtureName) throws Exception {
        String file = findFixture(fixtureName).resolve("cut.backup").toString();

        cluster.runOffline(0, "verify", file);
        cluster.runBackupCommand(0, "restore", file, "--all");

        checkNewerState(fixtureName);
    }

    @ParameterizedTest
    @ValueSource(strings = {"format-2", "format-3", "format-4"})
    void restoresAnIncrementalBackupAfterANewBackupAndTheDeleteOfItsBase(String fixtureName) throws Exception {
        Path source = findFixture(fixtureName).resolve("repository");
        Path root = directory.resolve("repository");
        for (Path file : listFiles(source)) {
            Path copy = root.resolve(source.relativize(file));
            Files.createDirectories(requireNonNull(copy.getParent()));
            Files.copy(file, copy);
        }
        String repository = "--repository=" + root;
        List<String> idOptions = listFiles(root.resolve("finished")).stream()
                .map(file -> "--backup=" + file.getFileName())
                .toList();

        cluster.runBackupCommand(0, "restore", repository, idOptions.getFirst(), "--all");
        assertThat(readValue("changed").toStringUtf8()).isEqualTo("old");
        cluster.runBackupCommand(0, "create", repository);
        cluster.runOffline(0, "delete", repository, idOptions.getFirst());
        cluster.runBackupCommand(0, "restore", repository, idOptions.getLast(), "--all");

        checkNewerState(fixtureName);
        cluster.runOffline(0, "delete", repository, idOptions.getLast());
        assertThat(listFiles(source)).noneMatch(file -> Files.exists(root.resolve(source.relativize(file))));
    }

    private void checkNewerState(String fixtureName) {
        CommitRequest resend = CommitRequest.newBuilder()
                .setTransactionId(TransactionId.fromName("transfer").bytes())
                .setWrites(Writes.newBuilder().addMutations(Mutations.createPut(KEY, KEY)))
                .build();
        cluster.getClient().executeCommit("sender", resend, TIMEOUT).requireCommitted();

        assertThat(cluster.getClient()
                        .getValue("sender", new Key(KEY), ReadMode.CURRENT, TIMEOUT)
                        .value())
                .as("The write of an id that the backup has")
                .isNull();
        assertThat(readValue("idle").toStringUtf8()).isEqualTo("old");
        assertThat(readValue("changed").toStringUtf8()).isEqualTo("new");
        assertThat(Counters.decodeCounter(readValue("receiver"))).isEqualTo(1);
        assertThat(cluster.getClient()
                        .listTimers("idle", KeyRange.getDefaultInstance(), TIMEOUT)
                        .timers())
                .filteredOn(timer -> !timer.getIsSuspended())
                .hasSize(fixtureName.equals("format-4") ? 1 : 0);
    }

    private ByteString readValue(String groupId) {
        return requireNonNull(cluster.getClient()
                .getValue(groupId, new Key(KEY), ReadMode.CURRENT, TIMEOUT)
                .value());
    }

    private Path findFixture(String name) throws URISyntaxException {
        return Path.of(requireNonNull(getClass().getResource(name)).toURI());
    }

    private static List<Path> listFiles(Path root) throws IOException {
        try (Stream<Path> files = Files.walk(root)) {
            return files.filter(Files::isRegularFile).sorted().toList();
        }
    }
}
