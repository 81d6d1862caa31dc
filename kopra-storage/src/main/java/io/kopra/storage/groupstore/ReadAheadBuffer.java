package io.kopra.storage.groupstore;

import com.google.common.collect.Lists;
import io.kopra.api.Limits;
import io.kopra.storage.FileRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** The records that one thread has read in batches, before it needs them. They stay outside the cache. */
final class ReadAheadBuffer {
    /** The most that one call of {@link #readRecords} reads. */
    static final int MAX_BATCH_BYTES = Limits.MAX_VALUE_BYTES + RecordCodec.HEADER_BYTES;
    /** Records that are at most this far apart share a read. */
    private static final int MAX_GAP_BYTES = 8 << 10;

    private static final int MAX_READ_BYTES = 256 << 10;

    /** Covers the leaves of pointers that one read-ahead of values visits. */
    private static final int KEPT_LEAF_COUNT = 8;

    private final SegmentSet segments;
    /** Not verified yet, by address, least recently used first. */
    private final SequencedMap<Long, byte[]> records = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    /** The buffered leaves that have been used, in the order of their last use. */
    private final SequencedSet<Long> usedLeafAddresses = new LinkedHashSet<>();

    private long bufferedBytes;

    ReadAheadBuffer(SegmentSet segments) {
        this.segments = segments;
    }

    boolean containsRecord(PageRef ref) {
        return records.containsKey(ref.address());
    }

    /** Returns the verified record, or null. Only a page is kept, since no value is needed twice. */
    @Nullable
    ByteBuffer findRecord(PageRef ref) {
        boolean isValue = ref.level() == PageRef.VALUE_LEVEL;
        byte[] bytes = isValue ? records.remove(ref.address()) : records.get(ref.address());
        if (bytes == null) {
            return null;
        }
        bufferedBytes -= isValue ? bytes.length : 0;
        if (ref.level() == 0) {
            usedLeafAddresses.addLast(ref.address());
        }
        ByteBuffer record = ByteBuffer.wrap(isValue ? bytes : bytes.clone());
        RecordCodec.verifyRecord(record, ref.address());
        return record;
    }

    /** Reads a prefix of {@code refs}, and omits the records whose read fails. */
    void readRecords(List<PageRef> refs) {
        List<PageRef> selected = new ArrayList<>();
        long byteCount = 0;
        for (PageRef ref : refs) {
            byteCount += ref.storedBytes();
            if (byteCount > MAX_BATCH_BYTES) {
                break;
            }
            selected.add(ref);
        }
        selected.sort(Comparator.comparingLong(PageRef::address));
        List<List<PageRef>> runs = new ArrayList<>();
        for (int start = 0, end = 1; start < selected.size(); end++) {
            if (end == selected.size()
                    || !canExtendRun(selected.get(start), selected.get(end - 1), selected.get(end))) {
                runs.add(selected.subList(start, end));
                start = end;
            }
        }
        Lists.partition(runs, FileRange.MAX_BATCH_SIZE).forEach(this::readRuns);
        trimRecords(2 * MAX_BATCH_BYTES);
    }

    /** Drops the leaves that a scan has passed. The last ones used may have its next rows. */
    void dropPassedLeaves() {
        while (usedLeafAddresses.size() > KEPT_LEAF_COUNT) {
            bufferedBytes -= Objects.requireNonNull(records.remove(usedLeafAddresses.removeFirst())).length;
        }
    }

    void trimRecords(int maxBytes) {
        while (bufferedBytes > maxBytes) {
            Map.Entry<Long, byte[]> oldest = records.pollFirstEntry();
            usedLeafAddresses.remove(oldest.getKey());
            bufferedBytes -= oldest.getValue().length;
        }
    }

    private static boolean canExtendRun(PageRef first, PageRef last, PageRef next) {
        return next.address() - last.getEndAddress() <= MAX_GAP_BYTES
                && next.getEndAddress() - first.address() <= MAX_READ_BYTES;
    }

    private void readRuns(List<List<PageRef>> runs) {
        List<FileRange> ranges = new ArrayList<>(runs.size());
        for (List<PageRef> run : runs) {
            PageRef first = run.getFirst();
            ranges.add(new FileRange(segments.getSegment(first).getFile(), first.getOffset(), (int)
                    (run.getLast().getEndAddress() - first.address())));
        }
        segments.getDirectory().readRanges(ranges, (bytes, index) -> {
            for (PageRef ref : runs.get(index)) {
                int start = (int) (ref.getOffset() - ranges.get(index).offset());
                byte[] record = bytes.length == ref.storedBytes()
                        ? bytes
                        : Arrays.copyOfRange(bytes, start, start + ref.storedBytes());
                bufferedBytes += records.put(ref.address(), record) == null ? record.length : 0;
            }
        });
    }
}
