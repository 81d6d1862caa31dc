package io.kopra.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.KeyRanges;
import io.kopra.storage.wal.WalFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SimulatedHardwareTest {
    private final SeededRandom random = new SeededRandom(1);

    @Test
    void powerLossKeepsSyncedBlocksAndDamagesUnsyncedOnesInAnyOrder() throws IOException {
        Set<List<Boolean>> survivalPatterns = new HashSet<>();
        for (int i = 0; i < 100; i++) {
            SimulatedDisk disk = new SimulatedDisk(random, () -> {});
            WalFile file = disk.openFile("segment");
            disk.syncDirectory();
            file.writeBlocks(0, createBlocks(3, 1));
            file.syncData();
            file.writeBlocks(WalFile.BLOCK_BYTES, createBlocks(2, 2));
            disk.losePower();
            assertThat(readBlock(file, 0)).isEqualTo(createBlocks(1, 1));
            survivalPatterns.add(List.of(
                    readBlock(file, 1).equals(createBlocks(1, 2)),
                    readBlock(file, 2).equals(createBlocks(1, 2))));
        }
        assertThat(survivalPatterns).hasSize(4);
    }

    @Test
    void rowTreeMatchesSortedMapAndKeepsOldVersions() {
        RowTree tree = RowTree.EMPTY;
        NavigableMap<ByteString, ByteString> expectedRows = new TreeMap<>(KeyRanges.KEY_ORDER);
        for (int i = 0; i < 2_000; i++) {
            RowTree previousTree = tree;
            ByteString start = Counters.encodeCounter(random.nextInt(200));
            ByteString end = Counters.encodeCounter(Counters.decodeCounter(start) + random.nextInt(10));
            ByteString previousValue = expectedRows.get(start);
            if (random.drawChance(0.9)) {
                tree = tree.putValue(start, end);
                expectedRows.put(start, end);
            } else {
                tree = tree.deleteRange(start, end);
                expectedRows.subMap(start, end).clear();
            }
            List<Map.Entry<ByteString, ByteString>> rows = new ArrayList<>();
            tree.scanRange(ByteString.EMPTY, end, true, (key, value) -> rows.add(Map.entry(key, value)));
            assertThat(rows)
                    .isEqualTo(List.copyOf(
                            expectedRows.headMap(end, false).descendingMap().entrySet()));
            assertThat(previousTree.getValue(start)).isEqualTo(previousValue);
        }
    }

    private static ByteBuffer createBlocks(int blockCount, int content) {
        byte[] bytes = new byte[blockCount * WalFile.BLOCK_BYTES];
        Arrays.fill(bytes, (byte) content);
        return ByteBuffer.wrap(bytes);
    }

    private static ByteBuffer readBlock(WalFile file, long index) throws IOException {
        ByteBuffer block = ByteBuffer.allocate(WalFile.BLOCK_BYTES);
        file.readBlocks(index * WalFile.BLOCK_BYTES, block);
        return block.flip();
    }
}
