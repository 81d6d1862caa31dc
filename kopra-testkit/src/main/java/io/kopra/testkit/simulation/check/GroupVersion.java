package io.kopra.testkit.simulation.check;

import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.KeyRanges;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.TimerChanges;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Timer;
import io.kopra.client.TimerPage;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.StoredTimer;
import io.kopra.core.transaction.RowSpace;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The reference model of a group at one position. Its maps never change.
 *
 * @param stagedRows the rows of an unfinished restore
 * @param timerRows the stored rows of both timer spaces
 * @param timers those of the space that is in use, as clients see them
 * @param mutations the changes to user rows that led here from the previous position
 */
record GroupVersion(
        GroupState state,
        NavigableMap<ByteString, ByteString> rows,
        NavigableMap<ByteString, ByteString> stagedRows,
        NavigableMap<ByteString, ByteString> deadLetters,
        NavigableMap<ByteString, ByteString> timerRows,
        NavigableMap<ByteString, Timer> timers,
        List<Mutation> mutations) {
    static final GroupVersion EMPTY = new GroupVersion(
            GroupState.getDefaultInstance(),
            new TreeMap<>(KeyRanges.KEY_ORDER),
            new TreeMap<>(KeyRanges.KEY_ORDER),
            new TreeMap<>(KeyRanges.KEY_ORDER),
            new TreeMap<>(KeyRanges.KEY_ORDER),
            new TreeMap<>(KeyRanges.KEY_ORDER),
            List.of());

    GroupVersion applyEntry(DecodedEntry entry) {
        List<Mutation> deadLetterMutations = new ArrayList<>();
        if (entry.removesAllDeadLetters()) {
            deadLetterMutations.add(Mutations.createDeleteRange(KeyRanges.ALL_KEYS));
        }
        entry.removedDeadLetterIds().forEach(id -> deadLetterMutations.add(Mutations.createDelete(id)));
        if (entry.addedDeadLetter() != null) {
            deadLetterMutations.add(
                    Mutation.newBuilder().setPut(entry.addedDeadLetter()).build());
        }
        boolean switchesRows = entry.state().getUsesAlternateRows() != state.getUsesAlternateRows();
        NavigableMap<ByteString, ByteString> nextTimerRows = applyMutations(timerRows, entry.timerMutations());
        return new GroupVersion(
                entry.state(),
                applyMutations(switchesRows ? stagedRows : rows, entry.userMutations()),
                applyMutations(switchesRows ? rows : stagedRows, entry.stagingMutations()),
                applyMutations(deadLetters, deadLetterMutations),
                nextTimerRows,
                entry.timerMutations().isEmpty() && !switchesRows ? timers : decodeTimers(nextTimerRows, entry.state()),
                entry.userMutations());
    }

    private static NavigableMap<ByteString, Timer> decodeTimers(
            NavigableMap<ByteString, ByteString> timerRows, GroupState state) {
        RowSpace space = state.getUsesAlternateRows() ? RowSpace.TIMERS_ALTERNATE : RowSpace.TIMERS;
        NavigableMap<ByteString, Timer> timers = new TreeMap<>(KeyRanges.KEY_ORDER);
        selectRange(timerRows, space.encodeRange(KeyRanges.ALL_KEYS)).forEach((storedKey, value) -> {
            StoredTimer stored = StoredMessages.parseMessage(StoredTimer.parser(), value);
            timers.put(
                    RowSpace.decodeKey(storedKey),
                    Timer.newBuilder()
                            .setKey(RowSpace.decodeKey(storedKey))
                            .setDueMillis(stored.getDueMillis())
                            .setMessage(StoredMessages.parseMessage(QueueMessage.parser(), stored.getMessage()))
                            .setIsSuspended(stored.getIsSuspended())
                            .build());
        });
        return timers;
    }

    /** Returns the earliest due time of a pending timer, or 0. */
    long findNextDueMillis() {
        return timers.values().stream()
                .filter(timer -> !timer.getIsSuspended())
                .mapToLong(Timer::getDueMillis)
                .min()
                .orElse(0);
    }

    /** Returns the version after a recovery has installed these rows with {@code recoveredState}. */
    GroupVersion recoverRows(GroupState recoveredState) {
        return new GroupVersion(recoveredState, rows, stagedRows, deadLetters, timerRows, timers, List.of());
    }

    /** Returns the rows after the last chunk of a restore. */
    NavigableMap<ByteString, ByteString> finishRestore(RestoreChunk chunk) {
        return applyMutations(
                chunk.getChunkIndex() == 0 ? EMPTY.rows : stagedRows,
                chunk.getRowsList().stream()
                        .map(row -> Mutations.createPut(row.getKey(), row.getValue()))
                        .toList());
    }

    /** Returns whether the rows equal {@code expectedRows}, apart from those in {@code ignoredRange}. */
    boolean matchesRows(NavigableMap<ByteString, ByteString> expectedRows, @Nullable KeyRange ignoredRange) {
        List<Mutation> deletion = ignoredRange == null ? List.of() : List.of(Mutations.createDeleteRange(ignoredRange));
        return applyMutations(rows, deletion).equals(applyMutations(expectedRows, deletion));
    }

    long getCount() {
        return Counters.decodeCounter(rows.get(Ledger.COUNT_KEY.bytes()));
    }

    boolean isBlocked(Action action) {
        return action.guardKey() != null && rows.containsKey(action.guardKey().bytes());
    }

    /** Returns the rows after {@code action} has run alone on this version. */
    NavigableMap<ByteString, ByteString> executeAction(Action action) {
        return applyMutations(rows, action.computeMutations(getCount() + 1));
    }

    /** Returns whether {@code result} is a right answer to {@code query} at this version. */
    boolean matchesResult(Query query, QueryResult result) {
        if (query.hasGet()) {
            return Objects.equals(rows.get(query.getGet()), result.hasValue() ? result.getValue() : null);
        }
        if (query.hasGetTimer()) {
            return Objects.equals(timers.get(query.getGetTimer()), TimerChanges.extractTimer(result));
        }
        if (query.hasScanTimers()) {
            List<Timer> expectedTimers = List.copyOf(timers.values());
            List<Timer> listedTimers = TimerPage.parsePage(result).timers();
            return result.getHasMore()
                    ? Collections.indexOfSubList(expectedTimers, listedTimers) == 0
                    : expectedTimers.equals(listedTimers);
        }
        Scan scan = query.hasScan() ? query.getScan() : query.getScanDeadLetters();
        NavigableMap<ByteString, ByteString> range = selectRange(query.hasScan() ? rows : deadLetters, scan.getRange());
        Iterator<Map.Entry<ByteString, ByteString>> expectedRows =
                (scan.getIsReverse() ? range.descendingMap() : range).entrySet().iterator();
        for (Row row : result.getRowsList()) {
            if (!expectedRows.hasNext() || !expectedRows.next().equals(Map.entry(row.getKey(), row.getValue()))) {
                return false;
            }
        }
        int limit = scan.getLimit() == 0 ? Limits.DEFAULT_PAGE_ROWS : scan.getLimit();
        return result.getRowsCount() <= limit
                && (!expectedRows.hasNext() || (result.getHasMore() && result.getRowsCount() > 0));
    }

    private static NavigableMap<ByteString, ByteString> applyMutations(
            NavigableMap<ByteString, ByteString> base, List<Mutation> mutations) {
        NavigableMap<ByteString, ByteString> result = mutations.isEmpty() ? base : new TreeMap<>(base);
        for (Mutation mutation : mutations) {
            switch (mutation.getKindCase()) {
                case PUT ->
                    result.put(mutation.getPut().getKey(), mutation.getPut().getValue());
                case DELETE -> result.remove(mutation.getDelete());
                default -> selectRange(result, mutation.getDeleteRange()).clear();
            }
        }
        return result;
    }

    private static NavigableMap<ByteString, ByteString> selectRange(
            NavigableMap<ByteString, ByteString> map, KeyRange range) {
        return range.getEnd().isEmpty()
                ? map.tailMap(range.getStart(), true)
                : map.subMap(range.getStart(), true, range.getEnd(), false);
    }
}
