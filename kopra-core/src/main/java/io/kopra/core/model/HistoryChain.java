package io.kopra.core.model;

import com.google.protobuf.ByteString;
import io.kopra.api.HistoryIds;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.GroupStateOrBuilder;
import java.util.List;

/** Computes history ids (journal/history-ids.md). Clients store them, so these functions must never change. */
public final class HistoryChain {
    /** Stands for an id that was not recorded. No state has it, and a request may carry it. */
    public static final long UNKNOWN_ID = 1;

    // The first input of each kind of hash.
    private static final long ENTRY_SEED = 1;
    private static final long FORMAT6_SEED = 2;
    private static final long RECOVERY_SEED = 3;

    private HistoryChain() {}

    /**
     * Returns the history id of {@code state}, which is the state after {@code logPosition}. For a state of data formats
     * 1 to 6, every replica derives the same id from its replicated fields.
     */
    public static long getHistoryId(long logPosition, GroupStateOrBuilder state) {
        if (logPosition == 0) {
            return HistoryIds.NONE;
        }
        if (state.getHistoryId() != HistoryIds.NONE) {
            return state.getHistoryId();
        }
        long hash = mixValue(mixValue(FORMAT6_SEED, logPosition), state.getBallotHash());
        return convertToId(mixValue(hash, state.getHighestTransactionMillis()));
    }

    /**
     * Returns the history id of the entry that follows {@code previousId}.
     *
     * @param proposerHash identifies the ballot and the proposer's run, since a rolled-back disk repeats ballots
     * @param writeHash identifies the transaction or message, since a restored memory snapshot also repeats the run
     */
    public static long computeEntryId(long previousId, long proposerHash, long writeHash) {
        return convertToId(mixValue(mixValue(mixValue(ENTRY_SEED, previousId), proposerHash), writeHash));
    }

    /**
     * Returns the history id of the rows that a recovery installs at {@code logPosition} without an entry. It is not random,
     * so that members which install the same rows independently agree on it.
     *
     * @param rowsId the history id at which the rows were copied, or {@link HistoryIds#NONE} for no rows
     */
    public static long computeRecoveredId(long rowsId, long logPosition) {
        return convertToId(mixValue(mixValue(RECOVERY_SEED, rowsId), logPosition));
    }

    /** Returns whether two ids differ, and neither is {@link HistoryIds#NONE}. */
    public static boolean areDifferent(long leftId, long rightId) {
        return leftId != rightId && leftId != HistoryIds.NONE && rightId != HistoryIds.NONE;
    }

    /** Checks that {@code entries} continue the history {@code previousId}, each from the one before it. */
    public static void checkEntries(String groupId, long previousId, List<Entry> entries) {
        long expectedId = previousId;
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);
            long historyId = entry.getState().getHistoryId();
            if (entry.getPreviousHistoryId() != expectedId || historyId == expectedId || historyId == HistoryIds.NONE) {
                throw new InvariantViolationError(
                        "Entry does not continue the history: groupId=%s, historyId=%016x, previousId=%016x, expected %016x"
                                .formatted(groupId, historyId, entry.getPreviousHistoryId(), expectedId));
            }
            expectedId = historyId;
        }
    }

    /** Returns a hash of a short identifier. */
    public static long hashBytes(ByteString bytes) {
        long hash = bytes.size();
        long word = 0;
        for (int index = 0; index < bytes.size(); index++) {
            word = word << Byte.SIZE | Byte.toUnsignedLong(bytes.byteAt(index));
            if (index % Long.BYTES == Long.BYTES - 1 || index == bytes.size() - 1) {
                hash = mixValue(hash, word);
            }
        }
        return hash;
    }

    /** Adds {@code value} to {@code hash} with the finalizer of SplitMix64. Changing only one of them changes the result. */
    public static long mixValue(long hash, long value) {
        long mixed = hash * 0x9E3779B97F4A7C15L + value;
        mixed = (mixed ^ mixed >>> 30) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
        return mixed ^ mixed >>> 31;
    }

    private static long convertToId(long hash) {
        return hash == HistoryIds.NONE || hash == UNKNOWN_ID ? ~hash : hash;
    }
}
