package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupHeader;
import java.util.ArrayList;
import java.util.List;

/** Moves replicas between the heap and the store. */
public final class ReplicaCodec {
    private ReplicaCodec() {}

    /** Reads a replica with its tail. A group that the store lacks is at position 0. Blocks. */
    public static Replica loadReplica(StoreSnapshot snapshot, String groupId, int shard, int site) {
        ByteString groupKey = StoreKeys.createGroupKey(shard, groupId);
        ByteString encodedHeader = snapshot.getValue(Table.HEADERS, groupKey);
        if (encodedHeader == null) {
            return new Replica(groupId, shard, site);
        }
        Replica replica =
                decodeReplica(StoredMessages.parseMessage(GroupHeader.parser(), encodedHeader), groupId, shard, site);
        if (replica.hasTail()) {
            replica.heapEntries =
                    loadEntries(snapshot, groupKey, replica.commitPosition + 1, replica.lastPosition, Long.MAX_VALUE);
            replica.finishChange();
        }
        return replica;
    }

    /** Returns the replica of a stored header, without the entries of its tail. */
    static Replica decodeReplica(GroupHeader header, String groupId, int shard, int site) {
        Replica replica = new Replica(groupId, shard, site);
        replica.lastSequence = header.getSequence();
        replica.acceptedBallot = Ballots.internBallot(header.getAcceptedBallot());
        replica.promisedBallot = header.hasPromisedBallot() ? header.getPromisedBallot() : replica.acceptedBallot;
        replica.lastPosition = header.getLastPosition();
        replica.commitPosition = header.getCommitPosition();
        replica.stablePosition = header.getStablePosition();
        replica.setState(header.getState());
        replica.hasRows = !header.getLacksRows();
        replica.mark = header.hasMark() ? header.getMark() : null;
        replica.historyOffset = header.getHistoryOffset();
        replica.finishChange();
        recordStored(replica);
        return replica;
    }

    /** Reads the stored entries in a range of positions, stopping after the one that reaches {@code maxBytes}. */
    public static List<Entry> loadEntries(
            StoreSnapshot snapshot, ByteString groupKey, long firstPosition, long lastPosition, long maxBytes) {
        List<Entry> entries = new ArrayList<>();
        long byteCount = 0;
        for (long position = firstPosition; position <= lastPosition && byteCount < maxBytes; position++) {
            ByteString encoded = snapshot.getValue(Table.ENTRIES, StoreKeys.createEntryKey(groupKey, position));
            if (encoded == null) {
                throw new InvariantViolationError("Retained entry is missing from the store: groupId=%s, position=%d"
                        .formatted(StoreKeys.parseGroupId(groupKey), position));
            }
            entries.add(StoredMessages.parseMessage(Entry.parser(), encoded));
            byteCount += encoded.size();
        }
        return entries;
    }

    /** Appends the writes that bring the stored header, entries and work index up to date. */
    static void storeReplica(Replica replica, ByteString header, List<StoreWrite> writes) {
        ByteString groupKey = replica.getGroupKey();
        writes.add(new StoreWrite.Put(Table.HEADERS, groupKey, header));
        deleteEntries(groupKey, replica.storedStart, Math.min(replica.stablePosition, replica.storedEnd), writes);
        deleteEntries(groupKey, replica.lastPosition, replica.storedEnd, writes);
        long firstUnstored = Math.max(replica.stablePosition, replica.storedValidEnd) + 1;
        for (long position = firstUnstored; position <= replica.lastPosition; position++) {
            ByteString entryKey = StoreKeys.createEntryKey(groupKey, position);
            writes.add(new StoreWrite.Put(
                    Table.ENTRIES, entryKey, replica.getEntry(position).toByteString()));
        }
        int workKinds = replica.getWorkKinds();
        if (workKinds != replica.storedWorkKinds) {
            for (WorkKind kind : WorkKind.values()) {
                if (kind.isIn(workKinds & ~replica.storedWorkKinds)) {
                    writes.add(new StoreWrite.Put(
                            Table.METADATA, StoreKeys.createWorkKey(kind, groupKey), ByteString.EMPTY));
                } else if (kind.isIn(replica.storedWorkKinds & ~workKinds)) {
                    writes.add(new StoreWrite.Delete(Table.METADATA, StoreKeys.createWorkKey(kind, groupKey)));
                }
            }
        }
        recordStored(replica);
    }

    private static void deleteEntries(
            ByteString groupKey, long afterPosition, long lastPosition, List<StoreWrite> writes) {
        for (long position = afterPosition + 1; position <= lastPosition; position++) {
            writes.add(new StoreWrite.Delete(Table.ENTRIES, StoreKeys.createEntryKey(groupKey, position)));
        }
    }

    public static GroupHeader createHeader(Replica replica, long sequence) {
        GroupHeader.Builder header = GroupHeader.newBuilder()
                .setSequence(sequence)
                .setAcceptedBallot(replica.acceptedBallot)
                .setLastPosition(replica.lastPosition)
                .setCommitPosition(replica.commitPosition)
                .setStablePosition(replica.stablePosition)
                .setState(replica.state)
                .setLacksRows(!replica.hasRows)
                .setHistoryOffset(replica.historyOffset);
        if (!Ballots.isSame(replica.promisedBallot, replica.acceptedBallot)) {
            header.setPromisedBallot(replica.promisedBallot);
        }
        if (replica.mark != null) {
            header.setMark(replica.mark);
        }
        return header.build();
    }

    public static Ballot getPromisedBallot(GroupHeader header) {
        return header.hasPromisedBallot() ? header.getPromisedBallot() : header.getAcceptedBallot();
    }

    /** Appends the writes that delete every replica of {@code shard} in batch {@code sequence}. */
    static void deleteShard(int shard, long sequence, List<StoreWrite> writes) {
        ByteString start = StoreKeys.createShardKey(shard);
        ByteString end = StoreKeys.createShardKey(shard + 1);
        for (Table table : List.of(Table.HEADERS, Table.ROWS, Table.ENTRIES)) {
            writes.add(new StoreWrite.DeleteRange(table, start, end));
        }
        for (WorkKind kind : WorkKind.values()) {
            writes.add(new StoreWrite.DeleteRange(
                    Table.METADATA, StoreKeys.createWorkKey(kind, start), StoreKeys.createWorkKey(kind, end)));
        }
        writes.add(new StoreWrite.Put(
                Table.METADATA,
                StoreKeys.createShardValueKey(StoreKeys.DROP_SEQUENCES, shard),
                StoreKeys.encodeLong(sequence)));
    }

    private static void recordStored(Replica replica) {
        replica.storedStart = replica.stablePosition;
        replica.storedEnd = replica.lastPosition;
        replica.storedValidEnd = replica.lastPosition;
        replica.storedWorkKinds = replica.getWorkKinds();
    }
}
