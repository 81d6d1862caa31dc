package io.kopra.storage.groupstore;

import io.kopra.core.environment.CacheMissException;
import io.kopra.core.environment.GroupRows;
import io.kopra.storage.DataDamageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads pages through the cache. A cache entry is a page's content, or its compressed record if it is shorter than that. Any
 * thread may use a reader, but only one may use a reader that reads ahead.
 */
final class PageReader {
    private static final int MAX_IDLE_BYTES = 1 << 20;

    final SegmentSet segments;
    final BlockCache cache;
    private final Consumer<Throwable> failureListener;
    private final boolean isShared;
    private @Nullable ReadAheadBuffer readAheadBuffer;

    PageReader(SegmentSet segments, BlockCache cache, Consumer<Throwable> failureListener) {
        this(segments, cache, failureListener, true);
    }

    private PageReader(SegmentSet segments, BlockCache cache, Consumer<Throwable> failureListener, boolean isShared) {
        this.isShared = isShared;
        this.segments = segments;
        this.cache = cache;
        this.failureListener = failureListener;
    }

    /** Returns a reader on which the caller's thread may call {@link #readAhead}. */
    PageReader copyReader() {
        return new PageReader(segments, cache, failureListener, false);
    }

    /** Bounds the memory of a reader that is kept for the next page of a scan. */
    void trimReadAhead() {
        if (readAheadBuffer != null) {
            readAheadBuffer.dropPassedLeaves();
            readAheadBuffer.trimRecords(MAX_IDLE_BYTES);
        }
    }

    /** Returns whether a read of {@code ref} would probably wait for the disk. */
    boolean needsDiskRead(PageRef ref) {
        return !cache.mayContain(ref.address()) && !hasBufferedRecord(ref);
    }

    boolean hasBufferedRecord(PageRef ref) {
        return readAheadBuffer != null && readAheadBuffer.containsRecord(ref);
    }

    /** Reads those of {@code refs} together that are not in memory. The first are the most urgent. */
    void readAhead(List<PageRef> refs) {
        List<PageRef> missing = new ArrayList<>();
        for (PageRef ref : refs) {
            if (needsDiskRead(ref) && segments.hasSegment(ref)) {
                missing.add(ref);
            }
        }
        if (missing.size() > 1) {
            bufferRecords(missing);
        }
    }

    /** Like {@link #readAhead}, also for cached content, whose record a move needs. */
    void bufferRecords(List<PageRef> refs) {
        if (readAheadBuffer == null) {
            readAheadBuffer = new ReadAheadBuffer(segments);
        }
        readAheadBuffer.readRecords(refs);
    }

    /** Returns a verified record, which is valid until the thread's next read. */
    ByteBuffer readRecord(PageRef ref) throws IOException {
        ByteBuffer record = readAheadBuffer == null ? null : readAheadBuffer.findRecord(ref);
        return record != null ? record : segments.getSegment(ref).readRecord(ref.getOffset(), ref.storedBytes());
    }
    /** Returns the page, which the caller closes. */
    Page readPage(PageRef ref, Access access) {
        PinnedBytes content = readContent(ref, access);
        Page page = new Page(content);
        if (content.pinCounts() != null) {
            page.prefetchKeys();
        }
        return page;
    }

    /** Returns the content of a page or a value, which the caller closes. */
    PinnedBytes readContent(PageRef ref, Access access) {
        if (access == Access.UNCACHED) {
            segments.countStep();
        }
        PinnedBytes cached = cache.findEntry(ref.address(), access != Access.UNCACHED);
        if (cached != null && cached.sizeBytes() == ref.pageBytes()) {
            return cached;
        }
        byte[] content;
        try (cached) {
            if (access == Access.CACHE_ONLY) {
                throw CacheMissException.INSTANCE;
            }
            // A checkpoint or a background scan may need a page twice, and no cache keeps it.
            if (cached == null
                    && !isShared
                    && (access == Access.UNCACHED || ref.storedBytes() > Segment.READ_BUFFER_BYTES / 2)
                    && needsDiskRead(ref)
                    && segments.hasSegment(ref)) {
                bufferRecords(List.of(ref));
            }
            content = loadContent(ref, cached);
        }
        if (access == Access.BLOCKING && !cache.isBusy()) {
            cache.putEntry(ref.address(), content, content.length);
        }
        return new PinnedBytes(content);
    }

    /** Overlaps the cache misses of finding the deltas and the top page of {@code root}. */
    void prefetchPages(GroupRoot root) {
        int deltaCount = root.deltas().size();
        if (deltaCount > 0 && root.tree() != null) {
            long[] addresses = new long[deltaCount + 1];
            for (int index = 0; index < deltaCount; index++) {
                addresses[index] = root.deltas().get(index).address();
            }
            addresses[deltaCount] = root.tree().address();
            cache.prefetchEntries(addresses, addresses.length);
        }
    }

    /** Passes the value of {@code key} among the rows under {@code root} to {@code sink}, if there is one. */
    void readValue(GroupRoot root, byte[] key, Access access, GroupRows.ValueSink sink) {
        long keyHash = root.deltas().isEmpty() ? 0 : KeyFilter.hashKey(key, 0, key.length);
        for (int deltaIndex = 0; deltaIndex < root.deltas().size(); deltaIndex++) {
            PageRef delta = root.deltas().get(deltaIndex);
            if (KeyFilter.mayContainKey(delta.keyFilter(), keyHash)
                    && searchTree(root, delta, key, keyHash, access, sink)) {
                return;
            }
        }
        if (root.tree() != null) {
            boolean _ = searchTree(root, root.tree(), key, keyHash, access, sink);
        }
    }

    /**
     * Reads {@code top} together with the other top pages that may have the key. The newest delta has the rows that every commit changes. So it probably
     * ends this search if its filter matches, and otherwise the request's next search.
     */
    private void readTopPages(GroupRoot root, PageRef top, long keyHash) {
        PageRef newest = root.deltas().getFirst();
        if (newest.address() != top.address()) {
            List<PageRef> pages = root.listTopPages();
            pages.subList(1, pages.size()).removeIf(page -> !KeyFilter.mayContainKey(page.keyFilter(), keyHash));
            readAhead(pages);
            readContent(newest, Access.BLOCKING).close();
        }
    }

    /** Returns whether the tree or delta {@code top} has a value or a tombstone for {@code key}. */
    private boolean searchTree(
            GroupRoot root, PageRef top, byte[] key, long keyHash, Access access, GroupRows.ValueSink sink) {
        if (access == Access.BLOCKING && !root.deltas().isEmpty() && needsDiskRead(top)) {
            readTopPages(root, top, keyHash);
        }
        for (PageRef ref = top; ref != null; ) {
            try (Page page = readPage(ref, access)) {
                int index = page.searchKey(key);
                if (ref.level() <= 0) {
                    if (index >= 0) {
                        readValue(page, index, access, sink);
                    }
                    return index >= 0;
                }
                int floorIndex = index < 0 ? ~index - 1 : index;
                ref = floorIndex < 0 ? null : page.getChild(floorIndex);
            }
        }
        return false;
    }

    private void readValue(Page page, int index, Access access, GroupRows.ValueSink sink) {
        PageRef pointer = page.findPointer(index);
        if (pointer == null) {
            page.readValue(index, sink);
            return;
        }
        try (PinnedBytes value = readContent(pointer, access)) {
            sink.acceptValue(value.buffer(), value.offset(), value.sizeBytes());
        }
    }

    /** Returns the content of the verified record of a page or a value. */
    static byte[] decodePage(ByteBuffer record, PageRef ref) {
        byte[] content = RecordCodec.decodeRecord(record, ref.address());
        if (content.length != ref.pageBytes()
                || (ref.level() != PageRef.VALUE_LEVEL
                        && (content.length < Short.BYTES
                                || !new Page(new PinnedBytes(content)).isWellFormed(ref.level())))) {
            throw RecordCodec.createDamageFailure(ref.address(), "is not the page that its reference describes");
        }
        return content;
    }

    private byte[] loadContent(PageRef ref, @Nullable PinnedBytes cachedRecord) {
        RuntimeException failure;
        try {
            if (cachedRecord != null) {
                return RecordCodec.decodeRecord(
                        ByteBuffer.wrap(
                                Keys.copyBytes(cachedRecord.buffer(), cachedRecord.offset(), cachedRecord.sizeBytes())),
                        ref.address());
            }
            return decodePage(readRecord(ref), ref);
        } catch (IOException e) {
            failure = new UncheckedIOException("Cannot read " + Segment.formatName(ref.getSegmentNumber()), e);
        } catch (DataDamageException e) {
            failure = e;
        }
        failureListener.accept(failure);
        throw failure;
    }
}
