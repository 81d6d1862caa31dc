package io.kopra.backup.repository;

import com.google.common.primitives.Ints;
import io.kopra.backup.storage.ObjectStore;
import java.util.Arrays;
import java.util.BitSet;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The ids and sizes of a repository's packs, in 12 bytes for each. Threads may share it after the last {@link #excludePack}. */
final class PackListing {
    /** Ascending and distinct. */
    private final long[] packIds;

    private final int[] sizesInBytes;
    private final BitSet excludedIndexes = new BitSet();

    PackListing(ObjectStore store) {
        LongStream.Builder listedIds = LongStream.builder();
        IntStream.Builder listedSizes = IntStream.builder();
        store.visitObjects(
                Repository.PACKS,
                (name, sizeBytes) -> Repository.parsePackId(name).ifPresent(packId -> {
                    listedIds.add(packId);
                    listedSizes.add(Ints.saturatedCast(sizeBytes));
                }));
        long[] unsortedIds = listedIds.build().toArray();
        packIds = Arrays.stream(unsortedIds).sorted().distinct().toArray();
        sizesInBytes = new int[packIds.length];
        PrimitiveIterator.OfInt sizes = listedSizes.build().iterator();
        for (long packId : unsortedIds) {
            sizesInBytes[Arrays.binarySearch(packIds, packId)] = sizes.nextInt();
        }
    }

    /** Also true for an excluded pack. */
    boolean isListed(long packId) {
        return Arrays.binarySearch(packIds, packId) >= 0;
    }

    /** Returns false for an excluded pack. */
    boolean hasPack(long packId, long sizeBytes) {
        int index = Arrays.binarySearch(packIds, packId);
        return index >= 0 && !excludedIndexes.get(index) && sizesInBytes[index] == sizeBytes;
    }

    void excludePack(long packId) {
        int index = Arrays.binarySearch(packIds, packId);
        if (index >= 0) {
            excludedIndexes.set(index);
        }
    }

    LongStream streamIncludedIds() {
        return IntStream.range(0, packIds.length)
                .filter(index -> !excludedIndexes.get(index))
                .mapToLong(index -> packIds[index]);
    }
}
