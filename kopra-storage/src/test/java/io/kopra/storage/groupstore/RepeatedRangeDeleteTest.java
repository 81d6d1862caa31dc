package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** All writes of a test are one atomic write, inside which no checkpoint can drop the removed keys. */
class RepeatedRangeDeleteTest {
    private static final GroupKey GROUP = new GroupKey(new byte[10]);
    private static final int KEY_COUNT = 3_000;

    private final Memtable memtable = new Memtable(new MemtableMemory(MemorySource.HEAP, 1 << 20), 1 << 20);
    private final BitSet expectedKeys = new BitSet();
    private final BitSet deletedKeys = new BitSet();

    @Test
    void trimsACappedLogInLinearTime() {
        for (int index = 0; index < KEY_COUNT; index++) {
            putRow(index);
            deleteRows(0, Math.max(0, index - 100));
        }
        checkMemtable(KEY_COUNT);
    }

    @Test
    void deletesRandomRangesBetweenPutsInLinearTime() {
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < KEY_COUNT; count++) {
            putRow(random.nextInt(KEY_COUNT));
            putRow(random.nextInt(KEY_COUNT));
            int startIndex = random.nextInt(KEY_COUNT);
            deleteRows(startIndex, startIndex + random.nextInt(count < KEY_COUNT / 2 ? 3 : KEY_COUNT / 4));
        }
        checkMemtable(2 * KEY_COUNT);
    }

    private void checkMemtable(int putCount) {
        memtable.publishWrites();
        assertThat(memtable.getSkippedKeyCount()).isLessThan(5L * putCount);

        MemtableRows rows = memtable.findRows(GROUP, memtable.getPublishedBytes());
        List<Integer> keys = new ArrayList<>();
        RowCursor cursor = rows.openCursor(false);
        for (cursor.seekKey(Keys.EMPTY); cursor.isValid; cursor.advanceRow()) {
            keys.add(Ints.fromByteArray(cursor.copyKey()));
        }
        assertThat(keys).isEqualTo(expectedKeys.stream().boxed().toList());
        for (int index = 0; index < 2 * KEY_COUNT; index++) {
            assertThat(rows.findDeletedRange(Ints.toByteArray(index)) != null).isEqualTo(deletedKeys.get(index));
        }
    }

    private void putRow(int index) {
        expectedKeys.set(index);
        memtable.writeRow(GROUP, Ints.toByteArray(index), ByteString.EMPTY);
    }

    private void deleteRows(int startIndex, int endIndex) {
        expectedKeys.clear(startIndex, endIndex);
        deletedKeys.set(startIndex, endIndex);
        memtable.deleteRows(GROUP, new KeyRange(Ints.toByteArray(startIndex), Ints.toByteArray(endIndex)));
    }
}
