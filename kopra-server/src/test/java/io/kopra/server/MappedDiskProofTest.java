package io.kopra.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.environment.DiskProof;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.FileTime;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedDiskProofTest {
    private static final String ADDRESS = "node.invalid:7400";

    private final String clusterId = UUID.randomUUID().toString();

    @TempDir
    private Path dataDirectory;

    @TempDir
    private Path otherDirectory;

    @Test
    void keepsOneProofForEachMemberUntilItIsDeleted() throws IOException {
        DiskProof proof = openProof(dataDirectory, 1);
        proof.recordSync(7, 99);
        proof.recordSync(7, 100);

        assertThat(openProof(otherDirectory, 2).getRunId()).isZero();
        assertProof(openProof(dataDirectory, 1), 7, 100);
        MappedDiskProof.deleteProof(dataDirectory);
        assertThat(openProof(dataDirectory, 1).getRunId()).isZero();
    }

    @Test
    void runInAMovedDirectoryReplacesTheProofOfTheOriginal() {
        openProof(dataDirectory, 1).recordSync(7, 100);

        DiskProof movedProof = openProof(otherDirectory, 1);
        assertProof(movedProof, 7, 100);
        movedProof.recordSync(9, 101);

        assertProof(openProof(dataDirectory, 1), 9, 101);
    }

    @Test
    void membersWithTheSamePathKeepSeparateProofs() {
        openProof(dataDirectory, 1).recordSync(7, 100);
        openProof(dataDirectory, 2).recordSync(9, 5);

        assertProof(openProof(dataDirectory, 1), 7, 100);
    }

    @Test
    void nodesWithOneMemberIdKeepSeparateProofs() {
        openProof(dataDirectory, 1).recordSync(7, 100);

        DiskProof otherClusterProof = MappedDiskProof.openProof(otherDirectory);
        otherClusterProof.selectMember("other-" + clusterId, 1, ADDRESS);
        DiskProof otherAddressProof = MappedDiskProof.openProof(otherDirectory);
        otherAddressProof.selectMember(clusterId, 1, "other-" + ADDRESS);

        assertThat(otherClusterProof.getRunId())
                .as("the run id in another cluster")
                .isZero();
        assertThat(otherAddressProof.getRunId())
                .as("the run id at another address")
                .isZero();
    }

    @Test
    void twoProcessesOfOneMemberNeverWriteOneFile() {
        DiskProof first = openProof(dataDirectory, 1);
        first.recordSync(7, 100);
        DiskProof second = openProof(otherDirectory, 1);
        first.recordSync(7, 101);
        assertProof(openProof(dataDirectory, 1), 7, 101);

        second.recordSync(9, 50);
        first.recordSync(7, 102);

        assertProof(openProof(dataDirectory, 1), 9, 50);
    }

    @Test
    void freesTheProofOfADeletedDataDirectoryOnlyInItsOwnContainer() throws IOException {
        Path deletedDirectory = Files.createDirectory(dataDirectory.resolve("data"));
        recordSyncInContainer(deletedDirectory, 1, clusterId, 0);
        Files.delete(deletedDirectory);

        recordSyncInContainer(otherDirectory, 2, "other-" + clusterId, 0);
        assertProof(openProof(dataDirectory, 1), 7, 100);

        recordSyncInContainer(otherDirectory, 2, clusterId, 0);
        assertThat(openProof(dataDirectory, 1).getRunId()).isZero();
    }

    @Test
    void freesOnlyTheOldestOrphanAboveMaxOrphanCount() throws IOException {
        for (int memberId = 1; memberId <= 2; memberId++) {
            Path deletedDirectory = Files.createDirectory(dataDirectory.resolve("data" + memberId));
            recordSyncInContainer(deletedDirectory, memberId, clusterId, 1);
            Path link = MappedDiskProof.resolveLink(clusterId, memberId, ADDRESS);
            Files.getFileAttributeView(link, BasicFileAttributeView.class, LinkOption.NOFOLLOW_LINKS)
                    .setTimes(FileTime.fromMillis(memberId * 1_000L), null, null);
            Files.delete(deletedDirectory);
        }

        recordSyncInContainer(otherDirectory, 3, clusterId, 1);

        assertThat(openProof(dataDirectory, 1).getRunId()).isZero();
        assertProof(openProof(dataDirectory, 2), 7, 100);
    }

    @Test
    void defaultMaxOrphanCountIsBounded() {
        assertThat(MappedDiskProof.MAX_ORPHAN_COUNT).isEqualTo(1_024);
    }

    @Test
    void startOfAnotherNodeKeepsTheProofOfAMovedDirectory() throws IOException {
        Path formerDirectory = Files.createDirectory(dataDirectory.resolve("data"));
        openProof(formerDirectory, 1).recordSync(7, 100);
        Path movedDirectory = Files.move(formerDirectory, dataDirectory.resolve("moved"));

        openProof(otherDirectory, 2).recordSync(9, 5);

        assertProof(openProof(movedDirectory, 1), 7, 100);
    }

    private DiskProof openProof(Path directory, int memberId) {
        DiskProof proof = MappedDiskProof.openProof(directory);
        proof.selectMember(clusterId, memberId, ADDRESS);
        return proof;
    }

    private void recordSyncInContainer(Path directory, int memberId, String containerName, int maxOrphanCount) {
        DiskProof proof = new MappedDiskProof(directory, containerName, maxOrphanCount);
        proof.selectMember(clusterId, memberId, ADDRESS);
        proof.recordSync(7, 100);
    }

    private static void assertProof(DiskProof proof, long runId, long syncedSequence) {
        assertThat(proof)
                .extracting(DiskProof::getRunId, DiskProof::getSyncedSequence)
                .containsExactly(runId, syncedSequence);
    }
}
