package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.kopra.storage.DataDamageException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Lists the pages of a segment, so that cleaning can find those that are still live. An entry is a group key, and for a
 * tree page its first key: the page is live exactly if it is on the path to that key. A value is listed with the key of its row.
 * An empty group key stands for the previous one.
 */
final class SegmentSummary {
    private static final int SEGMENT_BYTES_PER_SUMMARY_BYTE = 16;

    /** Freeing native memory interrupts every thread of the JVM. */
    private static final int MAX_HEAP_BYTES = 1 << 20;

    private static final int DELTA_TAG = 0;
    private static final int TREE_PAGE_TAG = 1;
    private static final int VALUE_TAG = 2;
    /** The value of a collected key that belongs to a value. That of a page's key is empty. */
    private static final ByteString VALUE_MARKER = ByteString.copyFrom(new byte[1]);

    private byte[] lastGroupKey = Keys.EMPTY;
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final CodedOutputStream output = CodedOutputStream.newInstance(bytes);

    /** Returns the size at which a summary ends its segment. Its keys are not compressed, so it can far outgrow the pages. */
    static int computeMaxBytes(int segmentBytes) {
        return segmentBytes / SEGMENT_BYTES_PER_SUMMARY_BYTE;
    }

    int getSizeBytes() {
        return output.getTotalBytesWritten();
    }

    void addPage(GroupKey group, byte @Nullable [] firstKey) throws IOException {
        addEntry(group, firstKey == null ? DELTA_TAG : TREE_PAGE_TAG, firstKey);
    }

    void addValue(GroupKey group, byte[] key) throws IOException {
        addEntry(group, VALUE_TAG, key);
    }

    private void addEntry(GroupKey group, int tag, byte @Nullable [] key) throws IOException {
        output.writeByteArrayNoTag(Arrays.equals(group.bytes(), lastGroupKey) ? Keys.EMPTY : group.bytes());
        lastGroupKey = group.bytes();
        output.writeUInt32NoTag(tag);
        if (key != null) {
            output.writeByteArrayNoTag(key);
        }
    }

    byte[] encodeSummary() throws IOException {
        output.flush();
        return bytes.toByteArray();
    }

    /** Returns whether {@link #collectKeys} has omitted some of a group's keys, so that any of its pages may be in a victim. */
    static boolean hasOmittedKeys(MemtableRows groupKeys) {
        RowCursor keys = groupKeys.openCursor(false);
        keys.seekKey(Keys.EMPTY);
        return keys.isValid && keys.isTombstone();
    }

    /** Returns whether a group may have a value in a victim. */
    static boolean hasValueKeys(MemtableRows groupKeys) {
        RowCursor keys = groupKeys.openCursor(false);
        keys.seekKey(Keys.EMPTY);
        while (keys.isValid && keys.valueBytes == 0) {
            keys.advanceRow();
        }
        return keys.isValid;
    }

    /** Returns the address and the stored size of a segment's summary. */
    static PageRef createRef(Segment segment) {
        return new PageRef(
                PageRef.createAddress(segment.number, segment.usage.pageBytes()),
                segment.usage.summaryBytes(),
                0,
                PageRef.VALUE_LEVEL,
                1);
    }

    /**
     * Adds the groups of a summary's verified {@code record} to {@code victimKeys}, with their first keys as rows until it has {@code
     * maxBytes}. Release 0.2.0 wrote summaries of any size, so a large summary stays outside the heap.
     */
    static void collectKeys(ByteBuffer record, long address, MemorySource memory, Memtable victimKeys, int maxBytes) {
        int contentBytes = RecordCodec.checkContentBytes(record, address);
        MemorySource.Block summary =
                (contentBytes <= MAX_HEAP_BYTES ? MemorySource.HEAP : memory).allocateBlock(contentBytes);
        try {
            RecordCodec.decodeRecord(record, address, summary.buffer().duplicate());
            collectKeys(summary.buffer(), victimKeys, maxBytes);
        } finally {
            summary.releaseAction().run();
        }
    }

    static void collectKeys(ByteBuffer summary, Memtable victimKeys, int maxBytes) {
        CodedInputStream input = CodedInputStream.newInstance(summary);
        try {
            GroupKey group = new GroupKey(Keys.EMPTY);
            while (!input.isAtEnd()) {
                byte[] groupKey = input.readByteArray();
                if (groupKey.length > 0) {
                    group = new GroupKey(groupKey);
                    victimKeys.addGroup(group);
                }
                int tag = input.readUInt32();
                if (tag != DELTA_TAG) {
                    collectKey(group, input.readByteArray(), tag == VALUE_TAG, victimKeys, maxBytes);
                }
                victimKeys.publishWrites();
            }
        } catch (IOException e) {
            throw new DataDamageException("The store is damaged: a segment summary is malformed", e);
        }
    }

    private static void collectKey(GroupKey group, byte[] key, boolean isValue, Memtable victimKeys, int maxBytes) {
        MemtableRows groupKeys = victimKeys.findRows(group, victimKeys.getPublishedBytes());
        if (groupKeys != null && victimKeys.getPublishedBytes() >= maxBytes) {
            if (!hasOmittedKeys(groupKeys)) {
                victimKeys.writeRow(group, Keys.EMPTY, null);
            }
        } else if (isValue || groupKeys == null || groupKeys.findValue(key) == 0) {
            victimKeys.writeRow(group, key, isValue ? VALUE_MARKER : ByteString.EMPTY);
        }
    }
}
