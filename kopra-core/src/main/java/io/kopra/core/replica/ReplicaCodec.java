package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupHeader;
import java.util.List;

/** Moves replicas between the heap and the store. */
public final class ReplicaCodec {
    private ReplicaCodec() {}

    /** Reads a replica, and leaves the entries of its tail in the store. A group that the store lacks is at position 0. Blocks. */
    static Replica loadWithoutTail(StoreSnapshot snapshot, String groupId, int shard, int site) {
        ByteString encodedHeader = snapshot.getValue(Table.HEADERS, StoreKeys.createGroupKey(shard, groupId));
        return encodedHeader == null
                ? new Replica(groupId, shard, site)
                : decodeReplica(StoredMessages.parseMessage(GroupHeader.parser(), encodedHeader), groupId, shard, site);
    }

    /** Reads the part of the replica's tail that is not on the heap. Blocks. */
    static void loadTail(StoreSnapshot snapshot, Replica replica) {
        if (replica.isTailLoaded()) {
            return;
        }
        List<Entry> entries = replica.storedEntries.loadEntries(
                snapshot,
                replica.getGroupKey(),
                replica.commitPosition + 1,
                replica.getFirstHeapPosition() - 1,
                Long.MAX_VALUE);
        entries.addAll(replica.copyEntriesFrom(replica.getFirstHeapPosition()));
        replica.heapEntries = entries;
        replica.recountTail();
        replica.finishChange();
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
        replica.hasRejectedRows = header.getHasRejectedRows();
        replica.isBackfilling = header.getIsBackfilling();
        replica.mark = header.hasMark() ? header.getMark() : null;
        replica.historyOffset = header.getHistoryOffset();
        replica.storedEntries = StoredEntries.fromHeader(header);
        replica.finishChange();
        // The stored key already covers these timers.
        replica.pollTimerChange();
        recordStored(replica);
        return replica;
    }

    /** Reads a group's header, which is the default one if the store lacks the group. Blocks. */
    public static GroupHeader loadHeader(StoreSnapshot snapshot, ByteString groupKey) {
        ByteString encodedHeader = snapshot.getValue(Table.HEADERS, groupKey);
        return encodedHeader == null
                ? GroupHeader.getDefaultInstance()
                : StoredMessages.parseMessage(GroupHeader.parser(), encodedHeader);
    }

    /** Appends the writes that bring the stored entries and work index up to date. The same batch must store the header. */
    static void storeLog(Replica replica, InterleavedRuns interleavedRuns, List<StoreWrite> writes) {
        ByteString groupKey = replica.getGroupKey();
        storeEntries(replica, interleavedRuns, writes);
        if (isUndecided(replica) != replica.isStoredUndecided) {
            ByteString key = StoreKeys.UNDECIDED_GROUPS.concat(groupKey);
            writes.add(
                    replica.isStoredUndecided
                            ? new StoreWrite.Delete(Table.METADATA, key)
                            : new StoreWrite.Put(Table.METADATA, key, ByteString.EMPTY));
        }
        if (replica.getTimerPrefix() != replica.storedTimerPrefix) {
            TimerIndex.updateKey(replica, writes);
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

    private static void storeEntries(Replica replica, InterleavedRuns interleavedRuns, List<StoreWrite> writes) {
        long keptEnd = Math.max(replica.stablePosition, replica.storedValidEnd);
        replica.storedEntries.addDeletes(
                replica.getGroupKey(),
                replica.storedStart,
                Math.min(replica.stablePosition, replica.storedEnd),
                interleavedRuns,
                writes);
        replica.storedEntries.addDeletes(replica.getGroupKey(), keptEnd, replica.storedEnd, interleavedRuns, writes);
        StoredEntries stored = replica.storedEntries.retainRuns(replica.stablePosition, keptEnd);
        if (keptEnd < replica.lastPosition) {
            List<Entry> entries = replica.copyEntriesFrom(keptEnd + 1);
            stored = stored.appendRun(replica.getGroupId(), keptEnd + 1, entries, replica.lastSequence);
            for (int index = 0; index < entries.size(); index++) {
                writes.add(stored.createPut(replica.getGroupKey(), keptEnd + 1 + index, entries.get(index)));
            }
        }
        replica.storedEntries = stored;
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
                .setHasRejectedRows(replica.hasRejectedRows)
                .setIsBackfilling(replica.isBackfilling)
                .setHistoryOffset(replica.historyOffset);
        if (!Ballots.isSame(replica.promisedBallot, replica.acceptedBallot)) {
            header.setPromisedBallot(replica.promisedBallot);
        }
        if (replica.mark != null) {
            header.setMark(replica.mark);
        }
        replica.storedEntries.addToHeader(header);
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
        writes.add(new StoreWrite.DeleteRange(
                Table.METADATA, StoreKeys.UNDECIDED_GROUPS.concat(start), StoreKeys.UNDECIDED_GROUPS.concat(end)));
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
        replica.isStoredUndecided = isUndecided(replica);
        replica.storedTimerPrefix = replica.getTimerPrefix();
    }

    private static boolean isUndecided(Replica replica) {
        return replica.hasTail() || !Ballots.isSame(replica.promisedBallot, replica.acceptedBallot);
    }
}
