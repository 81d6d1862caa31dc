package io.kopra.core.watch;

import static io.kopra.core.transaction.TestCalls.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.core.proto.Effects;
import io.kopra.core.transaction.RowSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeHistoryTest {
    private static final int CAPACITY_BYTES = 256 << 10;

    private final Random random = new Random(1);
    private final ChangeHistory history = new ChangeHistory(CAPACITY_BYTES, random);

    @Test
    void returnsNoEntryOfAHistoryThatARecoveryHasReplaced() {
        ChangeHistory recovered = new ChangeHistory(1 << 20, new SplittableRandom(1));
        long offset = recovered.appendChange("g", new EntryLink(2, 20, 10), 0, ByteString.EMPTY);
        offset = recovered.appendChange("g", new EntryLink(3, 30, 21), offset, ByteString.EMPTY);

        assertThat(recovered.readEntries("g", 3, offset, 1, 1_000)).isEmpty();
        assertThat(recovered.readEntries("g", 3, offset, 2, 1_000)).hasSize(1);
    }

    @Test
    void returnsExactlyTheAppendedEffectsOrNoneAcrossManyWraps() {
        List<List<ByteString>> logs = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        long[] offsets = new long[logs.size()];
        int missCount = 0;
        for (int step = 0; step < 30_000; step++) {
            int group = random.nextInt(10) == 0 ? random.nextInt(logs.size()) : 0;
            List<ByteString> log = logs.get(group);
            byte[] value = new byte[random.nextInt(24)];
            random.nextBytes(value);
            log.add(encodePut("key", ByteString.copyFrom(value)));
            offsets[group] =
                    history.appendChange("group" + group, createLink(log.size()), offsets[group], log.getLast());
            if (step % 20 == 0) {
                int lagCount = 1 + random.nextInt(Math.min(log.size(), 5_000));
                int afterPosition = log.size() - lagCount;
                List<CommittedEntry> read = history.readEntries(
                        "group" + group, log.size(), offsets[group], afterPosition, Integer.MAX_VALUE);
                if (read.isEmpty()) {
                    assertThat(lagCount).isGreaterThan(group == 0 ? 2_500 : 50);
                    missCount++;
                } else {
                    int expectedCount = Math.min(lagCount, ChangeHistory.MAX_READ_ENTRIES);
                    assertThat(read)
                            .isEqualTo(IntStream.range(afterPosition, afterPosition + expectedCount)
                                    .mapToObj(index ->
                                            CommittedEntry.decodeEntry(createLink(index + 1L), log.get(index), true))
                                    .toList());
                }
            }
        }
        assertThat(missCount).isPositive();
    }

    @Test
    void ignoresOffsetsOfOtherProcessesGroupsAndPositions() {
        ByteString effects = encodePut("key", ByteString.EMPTY);
        long earlierOffset = new ChangeHistory(CAPACITY_BYTES, random).appendChange("group", createLink(1), 0, effects);
        long offset = history.appendChange("group", createLink(1), 0, effects);

        assertThat(history.readEntries("group", 1, offset, 0, 1))
                .containsExactly(CommittedEntry.decodeEntry(createLink(1), effects, true));
        assertThat(history.readEntries("group", 1, earlierOffset, 0, 1)).isEmpty();
        assertThat(history.readEntries("other", 1, offset, 0, 1)).isEmpty();
        assertThat(history.readEntries("group", 2, offset, 1, 1)).isEmpty();
    }

    @Test
    void uploadOfOneGroupEvictsNeitherSmallNorLargeEntriesOfAnother() {
        ChangeHistory largeHistory = new ChangeHistory(4 << 20, random);
        ByteString flags = encodePut("flags", ByteString.EMPTY);
        ByteString body = encodePut("body", ByteString.copyFrom(new byte[20_000]));
        long offset = largeHistory.appendChange(
                "reader", createLink(2), largeHistory.appendChange("reader", createLink(1), 0, flags), body);

        for (long position = 1, uploadOffset = 0; position <= 1_000; position++) {
            uploadOffset = largeHistory.appendChange("uploader", createLink(position), uploadOffset, body);
        }

        assertThat(largeHistory.readEntries("reader", 2, offset, 0, Integer.MAX_VALUE))
                .containsExactly(
                        CommittedEntry.decodeEntry(createLink(1), flags, true),
                        CommittedEntry.decodeEntry(createLink(2), body, true));
    }

    @Test
    void retainsTheLargestChangeWhateverElseItsEntryWrites() {
        ChangeHistory smallestHistory = new ChangeHistory(16 << 20, random);
        ByteString value = ByteString.copyFrom(new byte[1 << 20]);
        Effects.Builder effects = Effects.newBuilder();
        for (int index = 0; index < 16 + 10; index++) {
            RowSpace space = index < 16 ? RowSpace.USER : RowSpace.BEFORE_IMAGES;
            effects.addMutations(space.createPut(ByteString.copyFromUtf8("key" + index), value));
        }

        long offset = smallestHistory.appendChange(
                "group", createLink(1), 0, effects.build().toByteString());

        List<CommittedEntry> entries = smallestHistory.readEntries("group", 1, offset, 0, Integer.MAX_VALUE);
        assertThat(entries.stream().map(CommittedEntry::hasValues)).containsExactly(true);
        assertThat(entries.getFirst().change().getMutationsCount()).isEqualTo(16);
    }

    private static ByteString encodePut(String key, ByteString value) {
        return Effects.newBuilder()
                .addMutations(RowSpace.USER.createPut(encodeText(key), value))
                .build()
                .toByteString();
    }

    private static EntryLink createLink(long position) {
        return new EntryLink(position, -position, 1 - position);
    }
}
