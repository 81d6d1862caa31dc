package io.kopra.storage.groupstore;

import com.google.protobuf.ByteString;
import io.kopra.storage.wal.BlockBuffer;
import io.kopra.storage.wal.WalFile;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** Reads and writes the pages of a {@link StoreFixture} directly, in shapes that its store would not produce. */
final class StoredPages {
    final PageReader reader;
    final PageWriter writer;

    private final StoreFixture fixture;
    private final GroupKey group;
    private final SegmentSet segments;
    private final SegmentWriter segmentWriter;
    private final IndexStore.Batch batch;

    /** All written pages belong to {@code groupKey}, and go to one segment. */
    StoredPages(StoreFixture fixture, ByteString groupKey) throws IOException {
        this.fixture = fixture;
        group = new GroupKey(groupKey.toByteArray());
        segments = new SegmentSet(fixture.directory, Long.MAX_VALUE);
        segments.openSegments(fixture.index.openView());
        reader = new PageReader(segments, new BlockCache(MemorySource.HEAP, 1 << 16), _ -> {});
        segmentWriter =
                new SegmentWriter(segments, BlockBuffer.allocateBlocks(WalFile.BLOCK_BYTES), Integer.MAX_VALUE, 1, 0);
        batch = fixture.index.startBatch();
        writer = new PageWriter(
                reader,
                CheckpointOutput.createOutput(_ -> segmentWriter, new Victims(List.of(), 0), false, true),
                fixture.settings);
        writer.startGroup(group, false, GroupRoot.EMPTY, null);
    }

    PageRef readTree() {
        ByteString root = fixture.index.openView().getValue(IndexTable.GROUPS, group.bytes());
        return GroupRoot.decodeRoot(root.toByteArray()).tree();
    }

    PageRef writeLeaf(ByteString key, ByteString value) throws IOException {
        PageBuilder leaf = new PageBuilder(0);
        leaf.addRow(key, value);
        return leaf.writePage(1, writer);
    }

    /** Makes {@code root} the stored root of the group, and opens the fixture's store again. */
    void commitRoot(GroupRoot root) throws IOException {
        segmentWriter.finishSegment();
        segments.prepareChanges(batch, Set.of());
        batch.writeValue(IndexTable.GROUPS, group.bytes(), root.tree() == null ? null : root.encodeRoot());
        batch.commitBatch(fixture.index.readProgress());
        fixture.openStore();
    }
}
