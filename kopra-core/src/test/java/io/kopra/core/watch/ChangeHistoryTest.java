package io.kopra.core.watch;

import static io.kopra.core.transaction.TestCalls.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChangeHistoryTest {
    private static final int CAPACITY_BYTES = 256 << 10;

    private final Random random = new Random(1);
    private final ChangeHistory history = new ChangeHistory(CAPACITY_BYTES, random);

    @Test
    void returnsExactlyTheAppendedEffectsOrNoneAcrossManyWraps() {
        List<List<ByteString>> logs = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        long[] offsets = new long[logs.size()];
        int missCount = 0;
        for (int step = 0; step < 30_000; step++) {
            int group = random.nextInt(10) == 0 ? random.nextInt(logs.size()) : 0;
            List<ByteString> log = logs.get(group);
            byte[] effects = new byte[random.nextInt(100)];
            random.nextBytes(effects);
            log.add(ByteString.copyFrom(effects));
            offsets[group] = history.appendChange("group" + group, log.size(), offsets[group], log.getLast());
            if (step % 20 == 0) {
                int lagCount = 1 + random.nextInt(Math.min(log.size(), 5_000));
                int afterPosition = log.size() - lagCount;
                List<ByteString> read = history.readEffects(
                        "group" + group, log.size(), offsets[group], afterPosition, Integer.MAX_VALUE);
                if (read.isEmpty()) {
                    assertThat(lagCount).isGreaterThan(group == 0 ? 2_500 : 50);
                    missCount++;
                } else {
                    int expectedCount = Math.min(lagCount, ChangeHistory.MAX_READ_ENTRIES);
                    assertThat(read).isEqualTo(log.subList(afterPosition, afterPosition + expectedCount));
                }
            }
        }
        assertThat(missCount).isPositive();
    }

    @Test
    void ignoresOffsetsOfOtherProcessesGroupsAndPositions() {
        ByteString effects = encodeText("effects");
        long earlierOffset = new ChangeHistory(CAPACITY_BYTES, random).appendChange("group", 1, 0, effects);
        long offset = history.appendChange("group", 1, 0, effects);

        assertThat(history.readEffects("group", 1, offset, 0, 1)).containsExactly(effects);
        assertThat(history.readEffects("group", 1, earlierOffset, 0, 1)).isEmpty();
        assertThat(history.readEffects("other", 1, offset, 0, 1)).isEmpty();
        assertThat(history.readEffects("group", 2, offset, 1, 1)).isEmpty();
    }
}
