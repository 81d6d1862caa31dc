package io.kopra.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.PeerStatus;
import io.kopra.core.environment.SyncWatermark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.FileTime;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedSyncWatermarkTest {
    private static final String ADDRESS = "node.invalid:7400";

    private final String clusterId = UUID.randomUUID().toString();

    @TempDir
    private Path dataDirectory;

    @TempDir
    private Path otherDirectory;

    @Test
    void keepsOneWatermarkForEachMemberUntilItIsDeleted() throws IOException {
        SyncWatermark watermark = openWatermark(dataDirectory, 1);
        watermark.recordSync(7, 99);
        watermark.recordSync(7, 100);

        assertThat(openWatermark(otherDirectory, 2).getRunId()).isZero();
        assertWatermark(openWatermark(dataDirectory, 1), 7, 100);
        MappedSyncWatermark.deleteWatermark(dataDirectory);
        assertThat(openWatermark(dataDirectory, 1).getRunId()).isZero();
    }

    @Test
    void restoresADeletedFileAndKeepsItCurrent() throws IOException {
        MappedSyncWatermark watermark = MappedSyncWatermark.openWatermark(dataDirectory);
        watermark.selectMember(clusterId, 1, ADDRESS);
        watermark.recordSync(7, 99);
        MappedSyncWatermark.deleteWatermark(dataDirectory);

        watermark.restoreFile(NodeStatus.getDefaultInstance());

        assertWatermark(openWatermark(dataDirectory, 1), 7, 99);
        watermark.recordSync(7, 100);
        assertWatermark(openWatermark(dataDirectory, 1), 7, 100);
    }

    @Test
    void restoresADeletedFileOnlyWithAGrant() throws IOException {
        MappedSyncWatermark watermark = MappedSyncWatermark.openWatermark(dataDirectory);
        watermark.selectMember(clusterId, 1, ADDRESS);
        watermark.recordSync(7, 99);
        MappedSyncWatermark.deleteWatermark(dataDirectory);
        NodeStatus.Builder status = NodeStatus.newBuilder().addPeers(PeerStatus.getDefaultInstance());

        watermark.restoreFile(status.build());
        assertThat(openWatermark(dataDirectory, 1).getRunId()).isZero();

        watermark.restoreFile(
                status.addPeers(PeerStatus.newBuilder().setHasGrant(true)).build());
        assertWatermark(openWatermark(dataDirectory, 1), 7, 99);
    }

    @Test
    void refusesAFileSystemOtherThanTmpfs() {
        assertThatThrownBy(() -> MappedSyncWatermark.checkFileSystem(Path.of("/proc")))
                .hasMessageContaining("expected tmpfs");
    }

    @Test
    void runInAMovedDirectoryReplacesTheWatermarkOfTheOriginal() {
        openWatermark(dataDirectory, 1).recordSync(7, 100);

        SyncWatermark movedWatermark = openWatermark(otherDirectory, 1);
        assertWatermark(movedWatermark, 7, 100);
        movedWatermark.recordSync(9, 101);

        assertWatermark(openWatermark(dataDirectory, 1), 9, 101);
    }

    @Test
    void membersWithTheSamePathKeepSeparateWatermarks() {
        openWatermark(dataDirectory, 1).recordSync(7, 100);
        openWatermark(dataDirectory, 2).recordSync(9, 5);

        assertWatermark(openWatermark(dataDirectory, 1), 7, 100);
    }

    @Test
    void nodesWithOneMemberIdKeepSeparateWatermarks() {
        openWatermark(dataDirectory, 1).recordSync(7, 100);

        SyncWatermark otherClusterWatermark = MappedSyncWatermark.openWatermark(otherDirectory);
        otherClusterWatermark.selectMember("other-" + clusterId, 1, ADDRESS);
        SyncWatermark otherAddressWatermark = MappedSyncWatermark.openWatermark(otherDirectory);
        otherAddressWatermark.selectMember(clusterId, 1, "other-" + ADDRESS);

        assertThat(otherClusterWatermark.getRunId())
                .as("the run id in another cluster")
                .isZero();
        assertThat(otherAddressWatermark.getRunId())
                .as("the run id at another address")
                .isZero();
    }

    @Test
    void twoProcessesOfOneMemberNeverWriteOneFile() {
        SyncWatermark first = openWatermark(dataDirectory, 1);
        first.recordSync(7, 100);
        SyncWatermark second = openWatermark(otherDirectory, 1);
        first.recordSync(7, 101);
        assertWatermark(openWatermark(dataDirectory, 1), 7, 101);

        second.recordSync(9, 50);
        first.recordSync(7, 102);

        assertWatermark(openWatermark(dataDirectory, 1), 9, 50);
    }

    @Test
    void freesTheWatermarkOfADeletedDataDirectoryOnlyInItsOwnContainer() throws IOException {
        Path deletedDirectory = Files.createDirectory(dataDirectory.resolve("data"));
        recordSyncInContainer(deletedDirectory, 1, clusterId, 0);
        Files.delete(deletedDirectory);

        recordSyncInContainer(otherDirectory, 2, "other-" + clusterId, 0);
        assertWatermark(openWatermark(dataDirectory, 1), 7, 100);

        recordSyncInContainer(otherDirectory, 2, clusterId, 0);
        assertThat(openWatermark(dataDirectory, 1).getRunId()).isZero();
    }

    @Test
    void freesOnlyTheOldestOrphanAboveMaxOrphanCount() throws IOException {
        for (int memberId = 1; memberId <= 2; memberId++) {
            Path deletedDirectory = Files.createDirectory(dataDirectory.resolve("data" + memberId));
            recordSyncInContainer(deletedDirectory, memberId, clusterId, 1);
            Path link = MappedSyncWatermark.resolveLink(clusterId, memberId, ADDRESS);
            Files.getFileAttributeView(link, BasicFileAttributeView.class, LinkOption.NOFOLLOW_LINKS)
                    .setTimes(FileTime.fromMillis(memberId * 1_000L), null, null);
            Files.delete(deletedDirectory);
        }

        recordSyncInContainer(otherDirectory, 3, clusterId, 1);

        assertThat(openWatermark(dataDirectory, 1).getRunId()).isZero();
        assertWatermark(openWatermark(dataDirectory, 2), 7, 100);
    }

    @Test
    void defaultMaxOrphanCountIsBounded() {
        assertThat(MappedSyncWatermark.MAX_ORPHAN_COUNT).isEqualTo(1_024);
    }

    @Test
    void startOfAnotherNodeKeepsTheWatermarkOfAMovedDirectory() throws IOException {
        Path formerDirectory = Files.createDirectory(dataDirectory.resolve("data"));
        openWatermark(formerDirectory, 1).recordSync(7, 100);
        Path movedDirectory = Files.move(formerDirectory, dataDirectory.resolve("moved"));

        openWatermark(otherDirectory, 2).recordSync(9, 5);

        assertWatermark(openWatermark(movedDirectory, 1), 7, 100);
    }

    private SyncWatermark openWatermark(Path directory, int memberId) {
        SyncWatermark watermark = MappedSyncWatermark.openWatermark(directory);
        watermark.selectMember(clusterId, memberId, ADDRESS);
        return watermark;
    }

    private void recordSyncInContainer(Path directory, int memberId, String containerName, int maxOrphanCount) {
        SyncWatermark watermark = new MappedSyncWatermark(directory, containerName, maxOrphanCount);
        watermark.selectMember(clusterId, memberId, ADDRESS);
        watermark.recordSync(7, 100);
    }

    private static void assertWatermark(SyncWatermark watermark, long runId, long syncedSequence) {
        assertThat(watermark)
                .extracting(SyncWatermark::getRunId, SyncWatermark::getSyncedSequence)
                .containsExactly(runId, syncedSequence);
    }
}
