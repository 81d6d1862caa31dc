package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import io.kopra.storage.wal.BlockBuffer;
import io.kopra.storage.wal.WalDirectory;
import io.kopra.storage.wal.WalFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Measures the disk space that rows would take in a store, by building their trees into files that keep nothing. */
public final class StoredSizeCounter {
    private static final GroupStoreSettings SETTINGS = GroupStoreSettings.fromMemory(1 << 20);

    /** A root in the index, with its entry's header. The key is counted apart. */
    private static final int ROOT_BYTES = PageRef.LEGACY_BYTES + 18;

    private final SegmentWriter segmentWriter;
    private final PageWriter pageWriter;
    private final TreeBuilder builder;
    private @Nullable ByteString groupKey;
    private long byteCount;

    public StoredSizeCounter() throws IOException {
        SegmentSet segments = new SegmentSet(new DiscardingDirectory(), 1);
        PageReader reader = new PageReader(segments, new BlockCache(MemorySource.HEAP, 1 << 16), _ -> {});
        segmentWriter = new SegmentWriter(
                segments, BlockBuffer.allocateBlocks(WalFile.BLOCK_BYTES), SETTINGS.segmentBytes(), 1, 0);
        pageWriter = new PageWriter(
                reader,
                CheckpointOutput.createOutput(_ -> segmentWriter, new Victims(List.of(), 0), false, true),
                SETTINGS);
        builder = new TreeBuilder(reader, pageWriter, SETTINGS.pageBytes());
    }

    /** Adds a row whose key starts with its group's. The keys must ascend. */
    public void addRow(ByteString key, ByteString value) throws IOException {
        ByteString nextGroupKey = GroupKey.extractGroupKey(key);
        if (!nextGroupKey.equals(groupKey)) {
            PageRef _ = builder.finishTree();
            groupKey = nextGroupKey;
            pageWriter.startGroup(new GroupKey(nextGroupKey.toByteArray()), false, GroupRoot.EMPTY, null);
            // A compaction of the index has each root twice.
            byteCount += 2L * (nextGroupKey.size() + ROOT_BYTES);
        }
        builder.addRow(key.substring(nextGroupKey.size()), value);
    }

    /** Returns the size of all added rows. No row may follow. */
    public long finishCount() throws IOException {
        PageRef _ = builder.finishTree();
        segmentWriter.finishSegment();
        return byteCount;
    }

    private final class DiscardingDirectory implements WalDirectory, WalFile {
        @Override
        public List<String> listFiles() {
            return List.of();
        }

        @Override
        public WalFile openFile(String name) {
            return this;
        }

        @Override
        public void writeBlocks(long offset, ByteBuffer source) {
            byteCount += source.remaining();
        }

        @Override
        public void readBlocks(long offset, ByteBuffer target) {
            throw new UnsupportedOperationException("A new tree reads no page");
        }

        @Override
        public long getSizeBytes() {
            return 0;
        }

        @Override
        public void deleteFile(String name) {}

        @Override
        public void syncDirectory() {}

        @Override
        public void syncData() {}

        @Override
        public void close() {}
    }
}
