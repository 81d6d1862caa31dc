package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.kopra.storage.DataDamageException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Lists the pages of a segment, so that cleaning can find those that are still live. An entry is a group key, and for a
 * tree page its first key: the page is live exactly if it is on the path to that key.
 */
final class SegmentSummary {
    private static final int SEGMENT_BYTES_PER_SUMMARY_BYTE = 16;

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
        output.writeByteArrayNoTag(group.bytes());
        output.writeBoolNoTag(firstKey != null);
        if (firstKey != null) {
            output.writeByteArrayNoTag(firstKey);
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

    /**
     * Adds the groups of a segment's summary to {@code victimKeys}, with their first keys as rows until it has {@code
     * maxBytes}. Release 0.2.0 wrote summaries of any size, so the summary stays outside the heap.
     */
    static void collectKeys(Segment segment, MemorySource memory, Memtable victimKeys, int maxBytes)
            throws IOException {
        long address = PageRef.createAddress(segment.number, segment.usage.pageBytes());
        ByteBuffer record = segment.readRecord(segment.usage.pageBytes(), segment.usage.summaryBytes());
        MemorySource.Block summary = memory.allocateBlock(RecordCodec.checkContentBytes(record, address));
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
            while (!input.isAtEnd()) {
                GroupKey group = new GroupKey(input.readByteArray());
                victimKeys.addGroup(group);
                if (input.readBool()) {
                    byte[] firstKey = input.readByteArray();
                    MemtableRows groupKeys = victimKeys.getPublishedBytes() < maxBytes
                            ? null
                            : victimKeys.findRows(group, victimKeys.getPublishedBytes());
                    if (groupKeys == null) {
                        victimKeys.writeRow(group, firstKey, ByteString.EMPTY);
                    } else if (!hasOmittedKeys(groupKeys)) {
                        victimKeys.writeRow(group, Keys.EMPTY, null);
                    }
                }
                victimKeys.publishWrites();
            }
        } catch (IOException e) {
            throw new DataDamageException("The store is damaged: a segment summary is malformed", e);
        }
    }
}
