package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import io.kopra.api.Limits;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.StoreWrite;
import io.kopra.core.environment.Table;
import io.kopra.core.model.InvariantViolationError;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.wire.SharingOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Locates the entries of one group in the store. Immutable.
 *
 * <p>The entries of all groups of a shard are rows of one tree, the <i>shard log</i>. Their keys start with a WAL
 * sequence, so a checkpoint appends them to the tree in full, compressed pages. A <i>run</i> is a group's consecutive
 * entries under one sequence. The header lists the runs, so no index does (journal/log-stream.md).
 */
public final class StoredEntries {
    static final StoredEntries NO_RUNS = new StoredEntries(new long[0]);

    /** Keeps a header small enough for its cache. The last run of a busy group grows inside the tree instead. */
    private static final int MAX_RUN_COUNT = 32;

    /** The sequence of a run that is in {@link Table#ENTRIES}, because an entry of it is too large for a row. */
    private static final long TABLE_SEQUENCE = 0;

    /** More entries than this are deleted by ranges, which cost the store more than a few tombstones. */
    private static final int MAX_POINT_DELETES = 32;

    /**
     * For each run, its first position and its sequence. A run ends where the next one starts. Entries before the first
     * run, such as all of data format 1, have {@link #TABLE_SEQUENCE}.
     */
    private final long[] runs;

    private StoredEntries(long[] runs) {
        this.runs = runs;
    }

    public static StoredEntries fromHeader(GroupHeader header) {
        if (header.getEntryRunsCount() == 0) {
            return NO_RUNS;
        }
        long[] runs = new long[header.getEntryRunsCount()];
        for (int index = 0; index < runs.length; index += 2) {
            runs[index] = header.getLastPosition() - header.getEntryRuns(index);
            runs[index + 1] = header.getSequence() - header.getEntryRuns(index + 1);
        }
        return new StoredEntries(runs);
    }

    /** {@code header} must have its sequence and last position. */
    void addToHeader(GroupHeader.Builder header) {
        for (int index = 0; index < runs.length; index += 2) {
            header.addEntryRuns(header.getLastPosition() - runs[index])
                    .addEntryRuns(header.getSequence() - runs[index + 1]);
        }
    }

    /** Blocks. */
    public Entry loadEntry(StoreSnapshot snapshot, ByteString groupKey, long position) {
        ByteString encoded = snapshot.getValue(selectTable(position), createKey(groupKey, position));
        if (encoded == null) {
            throw new InvariantViolationError("Retained entry is missing from the store: groupId=%s, position=%d"
                    .formatted(StoreKeys.parseGroupId(groupKey), position));
        }
        return StoredMessages.parseMessage(Entry.parser(), encoded);
    }

    /** Reads the entries in a range of positions, stopping after the one that reaches {@code maxBytes}. Blocks. */
    public List<Entry> loadEntries(
            StoreSnapshot snapshot, ByteString groupKey, long firstPosition, long lastPosition, long maxBytes) {
        List<Entry> entries = new ArrayList<>();
        long byteCount = 0;
        for (long position = firstPosition; position <= lastPosition && byteCount < maxBytes; position++) {
            entries.add(loadEntry(snapshot, groupKey, position));
            byteCount += entries.getLast().getSerializedSize();
        }
        return entries;
    }

    StoreWrite createPut(ByteString groupKey, long position, Entry entry) {
        return new StoreWrite.Put(
                selectTable(position), createKey(groupKey, position), SharingOutput.encodeMessage(entry));
    }

    /**
     * Appends the deletes of the positions above {@code afterPosition} through {@code lastPosition}. Their number is bounded,
     * except in {@code interleavedRuns}.
     */
    void addDeletes(
            ByteString groupKey,
            long afterPosition,
            long lastPosition,
            InterleavedRuns interleavedRuns,
            List<StoreWrite> writes) {
        boolean usesRanges = lastPosition - afterPosition > MAX_POINT_DELETES;
        for (long position = afterPosition + 1; position <= lastPosition; ) {
            long endPosition = usesRanges && !interleavedRuns.containsRun(groupKey, findSequence(position))
                    ? Math.min(lastPosition, findRunEnd(position))
                    : position;
            ByteString key = createKey(groupKey, position);
            writes.add(
                    endPosition == position
                            ? new StoreWrite.Delete(selectTable(position), key)
                            : new StoreWrite.DeleteRange(
                                    selectTable(position),
                                    key,
                                    StoreKeys.createSuccessorKey(createKey(groupKey, endPosition))));
            position = endPosition + 1;
        }
    }

    List<Long> listShardLogSequences() {
        List<Long> sequences = new ArrayList<>();
        for (int index = 1; index < runs.length; index += 2) {
            if (runs[index] != TABLE_SEQUENCE) {
                sequences.add(runs[index]);
            }
        }
        return sequences;
    }

    /** Returns the last position that the run of {@code position} can have. */
    private long findRunEnd(long position) {
        int nextIndex = findRunIndex(position) + 2;
        return nextIndex < runs.length ? runs[nextIndex] - 1 : Long.MAX_VALUE;
    }

    /** Returns whether an entry in a range of positions may be larger than {@link Limits#MAX_VALUE_BYTES}. */
    public boolean mayHaveLargeEntry(long firstPosition, long lastPosition) {
        for (long position = firstPosition;
                position <= lastPosition;
                position = Math.min(lastPosition, findRunEnd(position)) + 1) {
            if (findSequence(position) == TABLE_SEQUENCE) {
                return true;
            }
        }
        return false;
    }

    /** Returns the runs that have a position above {@code afterPosition} and at most {@code lastPosition}. */
    StoredEntries retainRuns(long afterPosition, long lastPosition) {
        if (lastPosition <= afterPosition) {
            return NO_RUNS;
        }
        int startIndex = Math.max(0, findRunIndex(afterPosition + 1));
        return new StoredEntries(Arrays.copyOfRange(runs, startIndex, findRunIndex(lastPosition) + 2));
    }

    /** Returns runs that also locate {@code entries}, which start at {@code firstPosition} and are in batch {@code sequence}. */
    StoredEntries appendRun(String groupId, long firstPosition, List<Entry> entries, long sequence) {
        boolean needsTable = InterleavedRuns.isAmbiguousId(groupId);
        for (Entry entry : entries) {
            needsTable |= entry.getSerializedSize() > Limits.MAX_VALUE_BYTES;
        }
        if (needsTable ? findSequence(firstPosition) == TABLE_SEQUENCE : runs.length >= 2 * MAX_RUN_COUNT) {
            return this;
        }
        long[] extendedRuns = Arrays.copyOf(runs, runs.length + 2);
        extendedRuns[runs.length] = firstPosition;
        extendedRuns[runs.length + 1] = needsTable ? TABLE_SEQUENCE : sequence;
        return new StoredEntries(extendedRuns);
    }

    private Table selectTable(long position) {
        return findSequence(position) == TABLE_SEQUENCE ? Table.ENTRIES : Table.ROWS;
    }

    private ByteString createKey(ByteString groupKey, long position) {
        long sequence = findSequence(position);
        return sequence == TABLE_SEQUENCE
                ? StoreKeys.createEntryKey(groupKey, position)
                : StoreKeys.createShardLogKey(groupKey, sequence, position);
    }

    private long findSequence(long position) {
        int index = findRunIndex(position);
        return index < 0 ? TABLE_SEQUENCE : runs[index + 1];
    }

    /** Returns the index in {@link #runs} of the run that has {@code position}, or -2. */
    private int findRunIndex(long position) {
        int index = runs.length - 2;
        while (index >= 0 && runs[index] > position) {
            index -= 2;
        }
        return index;
    }
}
