package io.kopra.storage.groupstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.replica.StoreKeys;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RootIndexTest {
    private static final int CACHE_BYTES = 16 << 20;
    private static final byte[] PAGE = new byte[8 << 10];

    private final BlockCache cache = new BlockCache(MemorySource.HEAP, CACHE_BYTES);

    @Test
    void keepsPreloadedRootsWhilePagesPassThroughTheCache() throws IOException {
        List<ByteString> groupKeys = IntStream.range(0, 20_000)
                .mapToObj(index -> StoreKeys.createGroupKey(index % 7, "group-" + index))
                .toList();
        StoreFixture fixture = new StoreFixture(GroupStoreSettings.fromMemory(CACHE_BYTES));
        fixture.applyWrites(groupKeys.stream()
                .<StoreWrite>map(key -> new StoreWrite.Put(Table.ROWS, key, key))
                .toList());
        fixture.store.close();
        Checkpoint checkpoint = new Checkpoint(0, fixture.index.openView());
        RootIndex roots = new RootIndex(cache, 64);

        assertThat(roots.preloadRoots(checkpoint)).isTrue();
        assertThat(roots.preloadRoots(checkpoint)).isFalse();
        for (long address = 1; address < 4 * CACHE_BYTES / PAGE.length; address++) {
            cache.putEntry(address, PAGE, PAGE.length);
        }

        // A root that is not cached is empty at this checkpoint. Only a full bucket may have displaced one.
        Checkpoint emptyCheckpoint = new Checkpoint(0, new MemoryIndex().openView());
        assertThat(groupKeys.stream()
                        .map(key -> roots.readRoot(new GroupKey(key.toByteArray()), emptyCheckpoint, Access.UNCACHED))
                        .filter(GroupRoot.EMPTY::equals)
                        .count())
                .isLessThan(100);
    }

    @Test
    void evictsRootsBeyondTheirShare() {
        int entryCount = CACHE_BYTES / PAGE.length;
        LongStream.rangeClosed(-entryCount, entryCount).forEach(key -> cache.putEntry(key, PAGE, PAGE.length));

        assertThat(LongStream.range(-entryCount, 0).filter(cache::mayContain).count())
                .isBetween(entryCount / 5L, entryCount / 4L);
    }
}
