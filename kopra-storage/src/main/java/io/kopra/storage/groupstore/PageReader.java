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
    final SegmentSet segments;
    final BlockCache cache;
    private final Consumer<Throwable> failureListener;
    private @Nullable ReadAheadBuffer readAheadBuffer;

    PageReader(SegmentSet segments, BlockCache cache, Consumer<Throwable> failureListener) {
        this.segments = segments;
        this.cache = cache;
        this.failureListener = failureListener;
    }

    /** Returns a reader on which the caller's thread may call {@link #readAhead}. */
    PageReader copyReader() {
        return new PageReader(segments, cache, failureListener);
    }

    /** Returns whether a read of {@code ref} would probably wait for the disk. */
    boolean needsDiskRead(PageRef ref) {
        return !cache.mayContain(ref.address()) && (readAheadBuffer == null || !readAheadBuffer.containsRecord(ref));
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
            if (readAheadBuffer == null) {
                readAheadBuffer = new ReadAheadBuffer(segments);
            }
            readAheadBuffer.readRecords(missing);
        }
    }

    /** Returns a verified record, which is valid until the thread's next read. */
    ByteBuffer readRecord(PageRef ref) throws IOException {
        ByteBuffer record = readAheadBuffer == null ? null : readAheadBuffer.findRecord(ref);
        return record != null ? record : segments.getSegment(ref).readRecord(ref.getOffset(), ref.storedBytes());
    }
    /** Returns the page, which the caller closes. */
    Page readPage(PageRef ref, Access access) {
        if (access == Access.UNCACHED) {
            segments.countStep();
        }
        PinnedBytes cached = cache.findEntry(ref.address(), access != Access.UNCACHED);
        if (cached != null && cached.sizeBytes() == ref.pageBytes()) {
            Page page = new Page(cached);
            page.prefetchKeys();
            return page;
        }
        byte[] content;
        try (cached) {
            if (access == Access.CACHE_ONLY) {
                throw CacheMissException.INSTANCE;
            }
            content = loadContent(ref, cached);
        }
        if (access == Access.BLOCKING && !cache.isBusy()) {
            cache.putEntry(ref.address(), content, content.length);
        }
        return new Page(new PinnedBytes(content));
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
        for (int deltaIndex = 0; deltaIndex < root.deltas().size(); deltaIndex++) {
            if (searchTree(root.deltas().get(deltaIndex), key, access, sink)) {
                return;
            }
        }
        boolean _ = searchTree(root.tree(), key, access, sink);
    }

    /** Returns whether the tree or delta {@code top} has a value or a tombstone for {@code key}. */
    private boolean searchTree(@Nullable PageRef top, byte[] key, Access access, GroupRows.ValueSink sink) {
        for (PageRef ref = top; ref != null; ) {
            try (Page page = readPage(ref, access)) {
                int index = page.searchKey(key);
                if (ref.level() <= 0) {
                    if (index >= 0) {
                        page.readValue(index, sink);
                    }
                    return index >= 0;
                }
                int floorIndex = index < 0 ? ~index - 1 : index;
                ref = floorIndex < 0 ? null : page.getChild(floorIndex);
            }
        }
        return false;
    }

    /** Returns the content of a verified page record. */
    static byte[] decodePage(ByteBuffer record, PageRef ref) {
        byte[] content = RecordCodec.decodeRecord(record, ref.address());
        if (content.length != ref.pageBytes()
                || content.length < Short.BYTES
                || !new Page(new PinnedBytes(content)).isWellFormed(ref.level())) {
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
