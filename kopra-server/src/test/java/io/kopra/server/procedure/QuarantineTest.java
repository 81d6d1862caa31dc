package io.kopra.server.procedure;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuarantineTest {
    @TempDir
    private Path directory;

    private Instant now = Instant.now();

    @Test
    void isolationAfterACrashCountsFromTheFirstCall() {
        assertThat(openQuarantine().admitCall()).isTrue();
        Quarantine afterCrash = openQuarantine();

        now = now.plus(Duration.ofDays(1));
        assertThat(afterCrash.admitCall()).isFalse();
        now = now.plus(Quarantine.CRASH_ISOLATION);
        assertThat(afterCrash.admitCall()).isTrue();
    }

    @Test
    void quarantineExpiresAndNeedsNoWritableDirectory() throws IOException {
        directory = Files.createFile(directory.resolve("file"));
        Quarantine quarantine = openQuarantine();

        quarantine.recordFault("test");
        assertThat(quarantine.admitCall()).isFalse();
        now = now.plus(Quarantine.DURATION);
        assertThat(quarantine.admitCall()).isTrue();
    }

    private Quarantine openQuarantine() {
        return new Quarantine("name", directory, () -> now);
    }
}
