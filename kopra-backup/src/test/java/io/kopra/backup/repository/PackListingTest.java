package io.kopra.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.backup.storage.ObjectStore;
import io.kopra.junit.KnownBug;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PackListingTest {
    private static final int PACK_COUNT = 1_000_000;

    /** Lists packs whose size is the low byte of their id. */
    private record ListingStore(Supplier<LongStream> packIds) implements ObjectStore {
        @Override
        public void visitObjects(String directoryName, ObjLongConsumer<String> visitor) {
            packIds.get().forEach(packId -> visitor.accept(Repository.formatPackName(packId), packId & 0xFF));
        }

        @Override
        public void putObject(String name, ByteString content) {
            throw new UnsupportedOperationException();
        }

        @Override
        public byte[] readObject(String name) {
            throw new UnsupportedOperationException();
        }

        @Override
        public byte[] readRange(String name, int offset, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void deleteObject(String name) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}
    }

    @Test
    void excludesAPackThatWasListedTwice() {
        PackListing packs = new PackListing(new ListingStore(() -> LongStream.of(7, -1, 3, 7, 5)));

        packs.excludePack(7);
        packs.excludePack(4);

        assertThat(packs.streamIncludedIds()).containsExactly(-1L, 3L, 5L);
        assertThat(LongStream.of(-1, 3, 4, 5, 7).filter(packId -> packs.hasPack(packId, packId & 0xFF)))
                .containsExactly(-1L, 3L, 5L);
        assertThat(packs.hasPack(3, 4)).isFalse();
        assertThat(LongStream.of(3, 4, 7).filter(packs::isListed)).containsExactly(3L, 7L);
    }

    @Test
    void retainsFewBytesForEachPack() {
        assertThat(measureRetainedBytes()).isLessThan(30L * PACK_COUNT);
    }

    @Test
    @KnownBug(name = "backup_command_memory_grows_with_packs", failure = "the heap of the listing")
    void retainsNoBytesForEachPack() {
        assertThat(measureRetainedBytes()).as("the heap of the listing").isLessThan(PACK_COUNT);
    }

    /** The second measurement follows the release, so that no garbage of other tests can lower the result. */
    private static long measureRetainedBytes() {
        return measureHeapWithListing() - measureHeapBytes();
    }

    private static long measureHeapWithListing() {
        PackListing packs = new PackListing(new ListingStore(() -> LongStream.range(0, PACK_COUNT)));
        try {
            return measureHeapBytes();
        } finally {
            Reference.reachabilityFence(packs);
        }
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
