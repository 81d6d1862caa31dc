package io.kopra.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    @TempDir
    Path path;

    @Test
    void refusesSecondOpenUntilClosed() throws IOException {
        Path nestedPath = path.resolve("sites/a1");
        try (DataDirectory _ = DataDirectory.open(nestedPath)) {
            assertThatThrownBy(() -> DataDirectory.open(nestedPath)).hasMessageContaining("is in use");
        }
        DataDirectory.open(nestedPath).close();
    }

    @Test
    void refusesForeignDirectoryAndLeavesItUnchanged() throws IOException {
        Path file = Files.createFile(path.resolve("notes.txt"));
        assertThatThrownBy(() -> DataDirectory.open(path)).hasMessageContaining("it contains 'notes.txt'");
        assertThatThrownBy(() -> DataDirectory.open(file)).hasMessageContaining("is not a directory");
        assertThat(DurableFiles.listNames(path)).containsExactly("notes.txt");
    }

    @Test
    void createsMissingDirectoryForItsOwnerOnly() throws IOException {
        DataDirectory.open(path.resolve("a1")).close();
        assertThat(Files.getPosixFilePermissions(path.resolve("a1")))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    @Test
    void refusesUnknownFormat() throws IOException {
        Files.writeString(path.resolve("FORMAT"), "kopra-data 8\n");
        assertThatThrownBy(() -> DataDirectory.open(path)).hasMessageContaining("has format 'kopra-data 8'");
    }

    @Test
    void completesInterruptedFirstStart() throws IOException {
        Files.createFile(path.resolve("LOCK"));
        Files.writeString(path.resolve("FORMAT.tmp"), "kop");
        DataDirectory.open(path).close();
        assertThat(path.resolve("FORMAT")).hasContent("kopra-data 7");
    }

    @Test
    void keepsAllDataThatWasSetAside() throws IOException {
        try (DataDirectory directory = DataDirectory.open(path)) {
            for (String name : new String[] {"first", "second", "third"}) {
                Files.createFile(directory.createWalDirectory().resolve(name));
                directory.quarantineData(name + " reason");
            }
            assertThat(directory.createWalDirectory()).isEmptyDirectory();
        }
        assertThat(DurableFiles.listNames(path.resolve("set-aside/wal"))).containsExactly("first");
        assertThat(DurableFiles.listNames(path.resolve("set-aside-2/wal"))).containsExactly("second");
        assertThat(DurableFiles.listNames(path.resolve("set-aside-3/wal"))).containsExactly("third");
        assertThat(path.resolve("set-aside-2/REASON")).hasContent("second reason");
    }

    /** A removed node sets its data aside if its shards have a new generation since its last map. */
    @Test
    void removalThatSetsDataAsideKeepsTheEarlierData() throws IOException {
        try (DataDirectory directory = DataDirectory.open(path)) {
            Files.createFile(directory.createWalDirectory().resolve("only-copy"));
            directory.quarantineData("given up by force-start");
            directory.quarantineData("removed from the cluster");
        }
        try (Stream<Path> files = Files.walk(path)) {
            assertThat(files).as("the files that are kept").anyMatch(file -> file.endsWith("only-copy"));
        }
    }

    /** A link to itself makes {@code stat} fail with ELOOP. */
    @Test
    void refusesToOpenIfTheReasonFileCannotBeExamined() throws IOException {
        try (DataDirectory directory = DataDirectory.open(path)) {
            directory.createWalDirectory();
        }
        Files.createSymbolicLink(path.resolve("data/REASON"), Path.of("REASON"));

        assertThatThrownBy(() -> DataDirectory.open(path)).hasMessageContaining("REASON");
    }

    @Test
    void deletesOnlyTheDataInUseAndCompletesAnInterruptedDeletion() throws IOException {
        try (DataDirectory directory = DataDirectory.open(path)) {
            directory.quarantineData("earlier reason");
            Files.createFile(directory.createWalDirectory().resolve("segment"));
            directory.deleteData();
        }
        assertThat(DurableFiles.listNames(path)).containsExactlyInAnyOrder("FORMAT", "LOCK", "set-aside");

        assertThat(path.resolve("set-aside/REASON")).hasContent("earlier reason");

        Files.createDirectories(path.resolve("deleted/wal"));
        DataDirectory.open(path).close();

        assertThat(DurableFiles.listNames(path)).containsExactlyInAnyOrder("FORMAT", "LOCK", "set-aside");
    }

    @Test
    void completesInterruptedSettingAside() throws IOException {
        try (DataDirectory directory = DataDirectory.open(path)) {
            directory.quarantineData("earlier reason");
            Files.createFile(directory.createWalDirectory().resolve("outdated"));
            Files.createFile(path.resolve("data/REASON"));
        }
        try (DataDirectory directory = DataDirectory.open(path)) {
            assertThat(directory.createWalDirectory()).isEmptyDirectory();
        }
        assertThat(path.resolve("set-aside/REASON")).hasContent("earlier reason");
        assertThat(path.resolve("set-aside-2/wal/outdated")).exists();
    }
}
