package io.kopra.storage.groupstore;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Writes, moves and frees pages for one thread of a checkpoint. */
final class PageWriter {
    private static final int EVICTIONS_PER_PREFETCH = 64;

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
    private long leafBytes;

    PageWriter(PageReader reader, CheckpointOutput output) {
        this.reader = reader;
        this.output = output;
    }

    /** Names the owner of the next pages. A group {@code isActive} if it was written since the last checkpoint. */
    void startGroup(GroupKey nextGroup, boolean isActive, GroupRoot root) {
        group = nextGroup;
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

    /** Returns the buffer to fill before {@link #finishPage}. */
    ByteBuffer startPage(int pageBytes) {
        if (content.length < pageBytes) {
            content = new byte[pageBytes];
        }
        contentBytes = pageBytes;
        return ByteBuffer.wrap(content, 0, pageBytes);
    }

    /** A page {@code isSplitOff} if it is full, and so is unlikely to be rewritten soon. */
    PageRef finishPage(int level, int count, byte[] firstKey, boolean isSplitOff) throws IOException {
        boolean isDelta = level == PageRef.DELTA_LEVEL;
        ByteBuffer record = codec.encodeRecord(content, contentBytes);
        SegmentWriter segments = isDelta && isGroupActive ? output.deltaSegments() : selectTreeSegments();
        long address = segments.appendPage(record, group, isDelta ? null : firstKey);
        leafBytes += level == 0 ? record.limit() : 0;
        boolean isNeededSoon = !isSplitOff && (level != 0 || cachesLeaves);
        if (isGroupActive && (level > 0 || !group.isShardLog()) && (isNeededSoon || reader.cache.hasSpareRoom())) {
            if (cachesRecords && record.limit() < contentBytes) {
                reader.cache.putEntry(address, Keys.copyBytes(record, 0, record.limit()), record.limit());
            } else {
                reader.cache.putEntry(address, content, contentBytes);
            }
        }
        return new PageRef(address, record.limit(), contentBytes, level, count);
    }

    /** Returns the size of all new leaves so far, without those that were only moved. */
    long getLeafBytes() {
        return leafBytes;
    }

    private SegmentWriter selectTreeSegments() {
        return group.isShardLog() ? output.logSegments() : output.treeSegments();
    }

    boolean isVictim(PageRef ref) {
        return !output.victimNumbers().isEmpty() && output.victimNumbers().contains(ref.getSegmentNumber());
    }

    /** Moves a tree page if it is in a victim, without decompressing it, and returns its reference. */
    PageRef evacuatePage(PageRef ref, byte[] firstKey) throws IOException {
        if (!isVictim(ref)) {
            return ref;
        }
        Segment victim = reader.segments.getSegment(ref);
        victim.readAhead(ref.getOffset(), ref.storedBytes());
        ByteBuffer record = victim.readRecord(ref.getOffset(), ref.storedBytes());
        long address = selectTreeSegments().appendPage(record, group, firstKey);
        try (PinnedBytes cached = reader.cache.findEntry(ref.address(), false)) {
            if (cached != null) {
                reader.cache.putEntry(
                        address,
                        Keys.copyBytes(cached.buffer(), cached.offset(), cached.sizeBytes()),
                        cached.sizeBytes());
            }
        }
        freePage(ref);
        return ref.moveToAddress(address);
    }

    /** Records that the new checkpoint does not refer to the page. Older ones can still read it. */
    void freePage(PageRef ref) {
        reader.segments.countStep();
        reader.segments.getSegment(ref).freedBytes.addAndGet(ref.storedBytes());
        if (reader.cache.mayContain(ref.address())) {
            obsoleteAddresses.add(ref.address());
        }
    }

    /** Reads only inner pages. */
    void freeSubtree(PageRef ref) {
        if (ref.level() > 0) {
            try (Page page = reader.readPage(ref, Access.UNCACHED)) {
                for (int index = 0; index < page.getEntryCount(); index++) {
                    freeSubtree(page.getChild(index));
                }
            }
        }
        freePage(ref);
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
