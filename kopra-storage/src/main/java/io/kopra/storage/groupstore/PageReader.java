package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.CacheMissException;
import io.kopra.storage.DataDamageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads pages through the cache. Any thread may call it. */
record PageReader(SegmentSet segments, BlockCache cache, Consumer<Throwable> failureListener) {
    /** Returns the page, which the caller closes. */
    Page readPage(PageRef ref, Access access) {
        PinnedBytes cached = cache.findEntry(ref.address(), access != Access.CHECKPOINT);
        if (cached != null) {
            return new Page(cached);
        }
        if (access == Access.CACHE_ONLY) {
            throw CacheMissException.INSTANCE;
        }
        byte[] content = loadContent(ref);
        if (access == Access.BLOCKING) {
            cache.putEntry(ref.address(), content, content.length);
        }
        return new Page(new PinnedBytes(content));
    }

    /** Gets {@code key} among the rows under {@code root}. */
    @Nullable
    ByteString getRow(GroupRoot root, byte[] key, Access access) {
        for (PageRef delta : root.deltas()) {
            try (Page page = readPage(delta, access)) {
                int index = page.searchKey(key);
                if (index >= 0) {
                    return page.copyValue(index);
                }
            }
        }
        for (PageRef ref = root.tree(); ref != null; ) {
            try (Page page = readPage(ref, access)) {
                if (ref.level() == 0) {
                    int index = page.searchKey(key);
                    return index < 0 ? null : page.copyValue(index);
                }
                int index = page.findFloor(key);
                ref = index < 0 ? null : page.getChild(index);
            }
        }
        return null;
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

    private byte[] loadContent(PageRef ref) {
        RuntimeException failure;
        try {
            return decodePage(segments.getSegment(ref).readRecord(ref.getOffset(), ref.storedBytes()), ref);
        } catch (IOException e) {
            failure = new UncheckedIOException("Cannot read " + Segment.formatName(ref.getSegmentNumber()), e);
        } catch (DataDamageException e) {
            failure = e;
        }
        failureListener.accept(failure);
        throw failure;
    }
}
