package io.kopra.server.procedure;

import static io.kopra.server.Fixtures.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The running JDK has been deleted, and a shell stands for the {@code java} of the new one. */
@Tag("multi-process")
class InstallationTest {
    @TempDir
    private Path javaHome;

    private Path javaFile;

    @BeforeEach
    void installJava() throws IOException {
        javaFile = Files.createDirectory(javaHome.resolve("bin")).resolve("java");
        Files.createSymbolicLink(javaFile, Path.of("/bin/sh"));
    }

    @Test
    void startsTheNewJdkWithNoOtherDescriptorOfTheNode() throws Exception {
        Process process = startJava("echo $JAVA_HOME >&2; ls /proc/$$/fd; exit 3");

        try (BufferedReader output = process.inputReader()) {
            assertThat(output.lines()).containsExactly(javaHome.toString(), "0", "1", "2");
        }
        assertThat(process.waitFor()).isEqualTo(3);
    }

    @Test
    void keepsStandardInputOpenUntilTheProcessIsKilled() throws Exception {
        Process process = startJava("echo $$; read line");
        try (BufferedReader output = process.inputReader()) {
            assertThat(output.readLine()).isEqualTo(String.valueOf(process.pid()));
        }
        assertThat(process.isAlive()).isTrue();

        process.destroyForcibly();

        assertThat(process.onExit()).succeedsWithin(TIMEOUT);
        assertThat(process.exitValue()).isEqualTo(137);
    }

    @Test
    void namesBothJdksIfNeitherStarts() throws IOException {
        Files.delete(javaFile);
        Files.createDirectory(javaFile);

        assertThatThrownBy(() -> startJava(""))
                .isInstanceOf(IOException.class)
                .hasMessageContainingAll("deleted-jdk", javaFile.toString());
    }

    private Process startJava(String script) throws IOException {
        ProcessBuilder builder =
                new ProcessBuilder(javaHome.resolve("deleted-jdk/bin/java").toString(), "-c", script);
        builder.environment().put("JAVA_HOME", javaHome.toString());
        return Installation.startJava(builder);
    }
}
