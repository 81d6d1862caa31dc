package io.kopra.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CutLeaseTest {
    private final Repository repository = new Repository(new MemoryStore());
    private final List<String> progressLines = new ArrayList<>();

    @Test
    void leaseOfAKilledCommandExpires() {
        try (CutLease _ = CutLease.acquireLease(repository, 1, Duration.ofDays(1))) {
            assertThat(CutLease.waitUntilStopped(repository, 1, Duration.ofMillis(8), progressLines::add))
                    .isTrue();
            assertThat(progressLines).singleElement().asString().startsWith("Waiting");
        }
    }

    @Test
    void releasedOrAbsentLeaseNeedsNoWait() {
        CutLease.acquireLease(repository, 1, CutLease.TIMEOUT).close();

        assertThat(CutLease.waitUntilStopped(repository, 1, CutLease.TIMEOUT, progressLines::add))
                .isTrue();
        assertThat(CutLease.waitUntilStopped(repository, 2, CutLease.TIMEOUT, progressLines::add))
                .isFalse();
        assertThat(progressLines).isEmpty();
    }
}
