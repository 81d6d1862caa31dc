package io.kopra.storage.groupstore;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes and moves the values that lie outside their pages, for one thread of a checkpoint. Exactly one page points to a live value.
 * So freeing a page frees its values, and writing a page retains them again.
 */
final class ValueWriter {
    /** {@code index} is that of the entry in its page. */
    @SuppressWarnings("ArrayRecordComponent") // Moves are never compared.
    record Move(int index, byte[] key, PageRef value) {}

    /** A leaf keeps its values if their separate compression would add more than this part of its stored size. */
    static final int MIN_LEAF_BYTES_PER_ADDED_BYTE = 8;

    private final PageReader reader;
    private final PageWriter pages;
    private final CheckpointOutput output;
    private final GroupStoreSettings settings;
    private final RecordCodec codec = new RecordCodec();
    private byte[] content = Keys.EMPTY;
    private int leafBytes;
    /** What moving the next value would cost in pages, beyond the values before it. */
    private int pointerPageBytes;

    ValueWriter(PageReader reader, PageWriter pages, CheckpointOutput output, GroupStoreSettings settings) {
        this.reader = reader;
        this.pages = pages;
        this.output = output;
        this.settings = settings;
    }

    void startGroup(@Nullable PageRef tree) {
        leafBytes = tree == null ? 0 : tree.level() == 0 ? tree.storedBytes() : settings.pageBytes() / 2;
        pointerPageBytes = leafBytes;
    }

    /** Called after each page, since the next value's pointer is in another one. */
    void finishPage() {
        pointerPageBytes = leafBytes;
    }

    /** A shard log is never folded, and is deleted in ranges, which should need no read of a leaf. */
    boolean separatesValue(int keyBytes, int valueBytes) {
        return settings.separatesValue(keyBytes, valueBytes)
                && !pages.getGroup().isShardLog();
    }

    boolean convertsLeaves() {
        return output.convertsLeaves();
    }

    /** Returns whether to move the large values out of {@code leaf}. Similar values compress far better together. */
    boolean shouldConvertLeaf(PageRef ref, Page leaf) {
        if (!convertsLeaves()) {
            return false;
        }
        int totalBytes = 0;
        int valueCount = 0;
        long separateBytes = 0;
        for (int index = 0; index < leaf.getEntryCount(); index++) {
            int valueBytes = leaf.getInlineBytes(index);
            if (separatesValue(0, valueBytes)) {
                if (content.length < ref.pageBytes()) {
                    content = new byte[ref.pageBytes()];
                }
                leaf.getBuffer().get(leaf.getValueOffset(index), content, totalBytes, valueBytes);
                byte[] value = Arrays.copyOfRange(content, totalBytes, totalBytes + valueBytes);
                separateBytes += codec.encodeRecord(value, valueBytes).limit();
                totalBytes += valueBytes;
                valueCount++;
            }
        }
        return valueCount < 2
                || separateBytes - codec.encodeRecord(content, totalBytes).limit()
                        <= ref.storedBytes() / MIN_LEAF_BYTES_PER_ADDED_BYTE;
    }

    /** Adds {@code row} to {@code page}, and writes its value elsewhere if that is large. */
    void addRow(RowCursor row, PageBuilder page) throws IOException {
        if (row.isPointer || !separatesValue(row.keyBytes, row.valueBytes)) {
            page.addRow(row);
            return;
        }
        if (content.length < row.valueBytes) {
            content = new byte[row.valueBytes];
        }
        row.buffer.get(row.valueOffset, content, 0, row.valueBytes);
        ByteBuffer record = codec.encodeRecord(content, row.valueBytes);
        long address = appendValue(record, row.copyKey());
        if (page.isDelta()) {
            finishPage(); // The rows of a delta may end up in different leaves.
        }
        if (pages.isGroupActive() && reader.cache.hasSpareRoom()) {
            reader.cache.putEntry(address, content, row.valueBytes);
        }
        page.addPointer(row, new PageRef(address, record.limit(), row.valueBytes, PageRef.VALUE_LEVEL, 1));
    }

    /** Keeps {@code value} at its address, or returns false because the caller must pass it to {@link #moveValues}. */
    boolean tryRetainValue(byte[] key, PageRef value) {
        if (!reader.segments.hasSegment(value)) {
            return true; // This checkpoint has written it.
        }
        SweepRange sweep = pages.getSweep();
        if (sweep != null && sweep.includesKey(key)) {
            sweep.countRecord(value);
            return false;
        }
        if (output.victims().containsRecord(value)) {
            return false;
        }
        reader.segments.getSegment(value).freedBytes.addAndGet(-value.storedBytes());
        return true;
    }

    /** Copies records without decompressing them, and passes each new reference with its index to {@code onMoved}. */
    void moveValues(List<Move> moves, ObjIntConsumer<PageRef> onMoved) throws IOException {
        for (int index = 0; index < moves.size(); index++) {
            Move move = moves.get(index);
            if (!reader.hasBufferedRecord(move.value())) {
                reader.bufferRecords(Lists.transform(moves.subList(index, moves.size()), Move::value));
            }
            long address = appendValue(reader.readRecord(move.value()), move.key());
            pages.moveCacheEntry(move.value(), address);
            onMoved.accept(move.value().moveToAddress(address), move.index());
        }
    }

    private long appendValue(ByteBuffer record, byte[] key) throws IOException {
        long address = output.getWriter(
                        pages.getSweep() == null ? CheckpointOutput.Kind.VALUES : CheckpointOutput.Kind.SWEPT_VALUES)
                .appendValue(record, pages.getGroup(), key, pointerPageBytes + key.length + PageRef.POINTER_BYTES);
        pointerPageBytes = 0;
        return address;
    }
}
