package io.kopra.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberDirectoriesTest {
    @Test
    void refusesForeignFiles(@TempDir Path directory) throws IOException {
        Files.createDirectory(directory.resolve("a1"));

        assertRefused(directory, 2);
    }

    @Test
    void acceptsMountPoints(@TempDir Path directory) throws IOException {
        Files.createDirectory(directory.resolve("lost+found"));
        Files.createDirectory(directory.resolve("member-1"));

        MemberDirectories.requireMemberCount(directory, 2);

        assertThat(MemberDirectories.readMemberCount(directory)).hasValue(2);
    }

    @Test
    void dataWithoutItsCountFileKeepsItsCount(@TempDir Path directory) throws IOException {
        for (int index = 0; index < 3; index++) {
            Files.createFile(Files.createDirectory(MemberDirectories.resolveMember(directory, index))
                    .resolve(DataDirectory.FORMAT_FILE));
        }

        assertRefused(directory, 2);
        assertRefused(directory, 4);
        MemberDirectories.requireMemberCount(directory, 3);

        assertThat(MemberDirectories.readMemberCount(directory)).hasValue(3);
    }

    private static void assertRefused(Path directory, int memberCount) throws IOException {
        assertThatThrownBy(() -> MemberDirectories.requireMemberCount(directory, memberCount))
                .hasMessageContaining("neither empty nor a Kopra data directory");
        assertThat(MemberDirectories.readMemberCount(directory)).isEmpty();
    }
}
