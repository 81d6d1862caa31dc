package io.kopra.cli.upgrade;

import static io.kopra.cli.upgrade.FixtureCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.CommitRequest;
import io.kopra.cli.backup.GatedIncrement;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the data directories of each released format. Once a release has a format, its archive must stay unchanged.
 * Until then, this writes the archive of format N:
 *
 * <pre>
 * mvn test -pl kopra-cli -am -Dtest=DataFixtureTest -Dsurefire.failIfNoSpecifiedTests=false -Dkopra.writeFixture=N
 * </pre>
 */
@Timeout(120)
@ParameterizedClass
@ValueSource(ints = {1, 3, 4, 5, 6, 7})
@Tag("slow")
class DataFixtureTest {
    @Parameter
    int formatVersion;

    @TempDir
    Path directory;

    private FixtureCluster cluster;

    @BeforeAll
    @Timeout(120)
    static void writeArchiveIfRequested(@TempDir Path writeDirectory) throws Exception {
        Integer writtenVersion = Integer.getInteger("kopra.writeFixture");
        if (writtenVersion != null) {
            DataFixture.writeArchive(getArchiveFile(writtenVersion), writeDirectory);
        }
    }

    private static Path getArchiveFile(int version) {
        return Path.of("src/test/fixtures/kopra-data-%d.zip".formatted(version));
    }

    @BeforeEach
    void unpackArchive() throws IOException {
        DataFixture.unpackArchive(getArchiveFile(formatVersion), directory);
        cluster = new FixtureCluster(directory);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void crashedLeaderRecoversItsWalAndItsTail() throws Exception {
        cluster.forceStartNodes("a", "b");

        assertCommittedData("a", 2);
        assertThat(directory.resolve("a/FORMAT")).hasContent("kopra-data 7");
    }

    @Test
    void laggingReplicaRecoversTheEntriesThatTheWitnessRetained() throws Exception {
        cluster.forceStartNodes("b", "c");

        assertCommittedData("b", 1);
    }

    @Test
    void refusesAnUnknownFormatVersionByNameAndKeepsTheData() throws IOException {
        Files.writeString(directory.resolve("a/FORMAT"), "kopra-data 8\n");

        assertThatThrownBy(() -> cluster.startNodes("a")).hasMessageContainingAll("kopra-data 8", "kopra-data 7");
        assertThat(directory.resolve("a/data/wal")).isNotEmptyDirectory();
    }

    /** Two of three nodes are running, so a node that had discarded its data would leave no majority. */
    private void assertCommittedData(String site, long expectedTailCount) throws InterruptedException {
        try (KopraClient client = cluster.openClient(site)) {
            CommitRequest duplicate = DataFixture.createIncrement(DataFixture.NAMED_ID);
            assertThat(client.executeCommit(DataFixture.STORED_GROUP, duplicate, TIMEOUT)
                            .requireCommitted()
                            .position())
                    .isOne();
            assertThat(readCounter(client, DataFixture.STORED_GROUP)).isOne();
            assertThat(client.getValue(DataFixture.STORED_GROUP, DataFixture.LARGE_KEY, ReadMode.CURRENT, TIMEOUT)
                            .value())
                    .isEqualTo(DataFixture.LARGE_VALUE);
            assertThat(readCounter(client, DataFixture.DELETED_GROUP)).isZero();
            // From format 3 on, a deletion also removes the group's dead letters.
            assertThat(client.listDeadLetters(DataFixture.DELETED_GROUP, ByteString.EMPTY, TIMEOUT)
                            .entries())
                    .hasSize(formatVersion == 1 ? 1 : 0);
            assertThat(readCounter(client, DataFixture.RETAINED_GROUP)).isOne();
            assertThat(readCounter(client, DataFixture.TAIL_GROUP)).isEqualTo(expectedTailCount);
            cluster.waitUntil(
                    site,
                    DataFixture.SENDER_GROUP,
                    replica -> replica.getCommitPosition() > 0 && replica.getOutboxMessageCount() == 0);
            assertThat(readCounter(client, DataFixture.RECEIVER_GROUP)).isOne();
        }
    }

    private static long readCounter(KopraClient client, String groupId) {
        return client.runReadOnlyTransaction(
                groupId, ReadMode.CURRENT, TIMEOUT, transaction -> transaction.getLong(GatedIncrement.COUNT_KEY));
    }
}
