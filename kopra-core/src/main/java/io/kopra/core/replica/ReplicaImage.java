package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupHeader;
import java.util.List;

/** A replica at one moment, readable on a worker together with a snapshot of the store from that moment. */
public final class ReplicaImage {
    private final ByteString groupKey;
    private final GroupHeader header;
    private final long firstHeapPosition;
    private final List<Entry> heapEntries;
    private final StoredEntries storedEntries;
    private final RowOverlay overlay;

    public ReplicaImage(Replica replica) {
        groupKey = replica.getGroupKey();
        header = ReplicaCodec.createHeader(replica, replica.lastSequence);
        firstHeapPosition = replica.getFirstHeapPosition();
        heapEntries = replica.copyEntriesFrom(firstHeapPosition);
        storedEntries = replica.storedEntries;
        overlay = new RowOverlay(replica.copyUnwrittenEffects());
    }

    /** Reads the image of a group that is not cached, and none of its entries. Blocks. */
    public static ReplicaImage loadImage(StoreSnapshot snapshot, String groupId, int shard, int site) {
        return new ReplicaImage(ReplicaCodec.loadWithoutTail(snapshot, groupId, shard, site));
    }

    /** Returns whether the entries in a range of positions may together be larger than {@link Limits#MAX_VALUE_BYTES}. */
    public boolean mayBeLarge(long firstPosition, long lastPosition) {
        if (firstPosition < firstHeapPosition) {
            return firstPosition < lastPosition || storedEntries.mayHaveLargeEntry(firstPosition, lastPosition);
        }
        long byteCount = 0;
        for (long position = firstPosition; position <= lastPosition; position++) {
            byteCount += heapEntries.get((int) (position - firstHeapPosition)).getSerializedSize();
        }
        return byteCount > Limits.MAX_VALUE_BYTES;
    }

    public GroupHeader getHeader() {
        return header;
    }

    /** Returns the entry at a position above the stable position. */
    public Entry readEntry(StoreSnapshot snapshot, long position) {
        return position >= firstHeapPosition
                ? heapEntries.get((int) (position - firstHeapPosition))
                : storedEntries.loadEntry(snapshot, groupKey, position);
    }

    /** Returns the rows at the commit position. The caller closes {@code snapshot}, and not the view. */
    public RowView getRows(StoreSnapshot snapshot) {
        return new RowView(snapshot, groupKey, overlay);
    }
}
