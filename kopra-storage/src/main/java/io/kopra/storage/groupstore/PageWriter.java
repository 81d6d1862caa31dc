package io.kopra.storage.groupstore;

import com.google.common.collect.Lists;
import io.kopra.storage.FileRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Writes, moves and frees pages for one thread of a checkpoint. */
final class PageWriter {
    private static final int EVICTIONS_PER_PREFETCH = 64;

    final ValueWriter values;
    private final PageReader reader;
    private final CheckpointOutput output;

    private final RecordCodec codec = new RecordCodec();
    private final LongStream.Builder obsoleteAddresses = LongStream.builder();
    private GroupKey group = new GroupKey(Keys.EMPTY);
    private boolean isGroupActive;
    private boolean cachesRecords;
    private boolean cachesLeaves;
    private byte[] content = Keys.EMPTY;
    private int contentBytes;
    private @Nullable SweepRange sweep;
    private boolean isMovingLeaf;
    private long builtPageBytes;

    PageWriter(PageReader reader, CheckpointOutput output, GroupStoreSettings settings) {
        this.reader = reader;
        this.output = output;
        this.values = new ValueWriter(reader, this, output, settings);
    }

    GroupKey getGroup() {
        return group;
    }

    boolean isGroupActive() {
        return isGroupActive;
    }

    /** Returns the stored size of all pages from {@link #finishPage}. */
    long getBuiltPageBytes() {
        return builtPageBytes;
    }

    /** Returns null unless the erasure sweep is at the current group. */
    @Nullable
    SweepRange getSweep() {
        return sweep;
    }

    /** Names the owner of the next pages. A group {@code isActive} if it was written since the last checkpoint. */
    void startGroup(GroupKey nextGroup, boolean isActive, GroupRoot root, @Nullable SweepRange groupSweep) {
        group = nextGroup;
        sweep = groupSweep;
        values.startGroup(root.tree());
        isGroupActive = isActive;
        cachesLeaves = true;
        // At a follower only later checkpoints read the pages, and they can afford to decompress them.
        PageRef newestPage =
                root.deltas().isEmpty() ? root.tree() : root.deltas().getFirst();
        cachesRecords =
                isActive && newestPage != null && reader.cache.isFull() && !reader.cache.wasUsed(newestPage.address());
    }

    /** Names the leaf that the next leaves replace. If the cache has evicted it, it would evict those unread too. */
    void startLeaf(PageRef replacedLeaf) {
        cachesLeaves = reader.cache.mayContain(replacedLeaf.address());
    }

    /** A leaf that has outlived its segment will probably outlive the next one too. */
    void setMovingLeaf(boolean value) {
        isMovingLeaf = value;
    }

    /** Returns the buffer to fill before {@link #finishPage}. */
    ByteBuffer startPage(int pageBytes) {
        if (content.length < pageBytes) {
            content = new byte[pageBytes];
        }
        contentBytes = pageBytes;
        return ByteBuffer.wrap(content, 0, pageBytes);
    }

    /** A page {@code isSplitOff} if it is full, and so is unlikely to be rewritten soon. */
    PageRef finishPage(int level, int count, int flags, byte[] keyFilter, byte[] firstKey, boolean isSplitOff)
            throws IOException {
        boolean isDelta = level == PageRef.DELTA_LEVEL;
        ByteBuffer record = codec.encodeRecord(content, contentBytes);
        SegmentWriter segments =
                isDelta && isGroupActive ? output.getWriter(CheckpointOutput.Kind.DELTAS) : selectTreeSegments();
        long address = segments.appendPage(record, group, isDelta ? null : firstKey);
        builtPageBytes += record.limit();
        values.finishPage();
        boolean isNeededSoon = !isSplitOff && (level != 0 || cachesLeaves);
        if ((isGroupActive || (isMovingLeaf && cachesLeaves))
                && (level > 0 || !group.isShardLog())
                && (isNeededSoon || reader.cache.hasSpareRoom())) {
            if (cachesRecords && record.limit() < contentBytes) {
                reader.cache.putEntry(address, Keys.copyBytes(record, 0, record.limit()), record.limit());
            } else {
                reader.cache.putEntry(address, content, contentBytes);
            }
        }
        return new PageRef(address, record.limit(), contentBytes, level, count, flags, address, keyFilter);
    }

    private SegmentWriter selectTreeSegments() {
        if (group.isShardLog()) {
            return output.getWriter(CheckpointOutput.Kind.SHARD_LOGS);
        }
        return output.getWriter(
                sweep != null || isMovingLeaf ? CheckpointOutput.Kind.MOVED_TREES : CheckpointOutput.Kind.TREES);
    }

    /** Copies the record of a leaf without pointers, and returns the new reference. */
    PageRef copyLeaf(PageRef ref, byte[] firstKey) throws IOException {
        return ref.moveToAddress(selectTreeSegments().appendPage(reader.readRecord(ref), group, firstKey));
    }

    /** Caches the content of {@code ref} under {@code newAddress} instead, if it is cached. */
    void moveCacheEntry(PageRef ref, long newAddress) {
        try (PinnedBytes cached = reader.cache.findEntry(ref.address(), false)) {
            if (cached != null) {
                reader.cache.putEntry(
                        newAddress,
                        Keys.copyBytes(cached.buffer(), cached.offset(), cached.sizeBytes()),
                        cached.sizeBytes());
                obsoleteAddresses.add(ref.address());
            }
        }
    }

    /** Records that the new checkpoint does not refer to {@code page} and its values. Older ones can still read them. */
    void freePage(PageRef ref, Page page) {
        if (ref.level() <= 0 && ref.hasFlag(PageRef.HAS_POINTERS)) {
            for (PageRef value : page.listPointers()) {
                reader.segments.getSegment(value).freedBytes.addAndGet(value.storedBytes());
            }
        }
        freeRecord(ref);
    }

    /** Frees a tree or a delta. It reads only inner pages and pages with pointers. */
    void freeSubtree(PageRef ref) {
        if (!hasReferences(ref)) {
            freeRecord(ref);
            return;
        }
        try (Page page = reader.readPage(ref, Access.UNCACHED)) {
            if (ref.level() > 0) {
                for (List<PageRef> children : Lists.partition(
                        IntStream.range(0, page.getEntryCount())
                                .mapToObj(page::getChild)
                                .toList(),
                        FileRange.MAX_BATCH_SIZE)) {
                    reader.readAhead(
                            children.stream().filter(PageWriter::hasReferences).toList());
                    children.forEach(this::freeSubtree);
                }
            }
            freePage(ref, page);
        }
    }

    static boolean hasReferences(PageRef ref) {
        return ref.level() > 0 || ref.hasFlag(PageRef.HAS_POINTERS);
    }

    private void freeRecord(PageRef ref) {
        reader.segments.countStep();
        reader.segments.getSegment(ref).freedBytes.addAndGet(ref.storedBytes());
        if (reader.cache.mayContain(ref.address())) {
            obsoleteAddresses.add(ref.address());
        }
    }

    /** Removes the freed pages from the cache. Called once, after the checkpoint is published. */
    void evictFreedPages() {
        long[] addresses = obsoleteAddresses.build().toArray();
        for (int start = 0; start < addresses.length; start += EVICTIONS_PER_PREFETCH) {
            long[] slice =
                    Arrays.copyOfRange(addresses, start, Math.min(addresses.length, start + EVICTIONS_PER_PREFETCH));
            reader.cache.prefetchEntries(slice, slice.length);
            Arrays.stream(slice).forEach(reader.cache::removeEntry);
        }
    }
}
