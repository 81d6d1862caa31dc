package io.kopra.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.environment.DiskProof;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedDiskProofTest {
    @Test
    void keepsOneProofForEachDataDirectoryUntilItIsDeleted(@TempDir Path dataDirectory, @TempDir Path otherDirectory)
            throws IOException {
        MappedDiskProof.openProof(dataDirectory).recordSync(7, 100);

        assertThat(MappedDiskProof.openProof(otherDirectory).getRunId()).isZero();
        assertThat(MappedDiskProof.openProof(dataDirectory))
                .extracting(DiskProof::getRunId, DiskProof::getSyncedSequence)
                .containsExactly(7L, 100L);
        MappedDiskProof.deleteProof(dataDirectory);
        assertThat(MappedDiskProof.openProof(dataDirectory).getRunId()).isZero();
    }

    @Test
    void freesTheProofOfADeletedDataDirectory(@TempDir Path parentDirectory) throws IOException {
        Path dataDirectory = Files.createDirectory(parentDirectory.resolve("data"));
        MappedDiskProof.openProof(dataDirectory).recordSync(7, 100);
        Files.delete(dataDirectory);

        var _ = MappedDiskProof.openProof(parentDirectory);

        assertThat(MappedDiskProof.openProof(Files.createDirectory(dataDirectory))
                        .getRunId())
                .isZero();
    }
}
