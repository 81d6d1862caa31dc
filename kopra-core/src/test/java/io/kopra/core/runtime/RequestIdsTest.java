package io.kopra.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RequestIdsTest {
    @Test
    void twoExecutionsFromOneSnapshotOfMemoryShareNoUnorderedId() {
        assertThat(allocateIds(0)).allMatch(id -> id > 0).doesNotContainAnyElementsOf(allocateIds(1));
    }

    private static List<Long> allocateIds(long delayNanos) {
        RequestIds ids = new RequestIds(() -> 7);
        return LongStream.range(0, 1000)
                .mapToObj(index -> ids.allocateUnorderedId(1000 * index + delayNanos))
                .toList();
    }
}
