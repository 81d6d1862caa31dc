package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.Mutations;
import io.kopra.api.RowReader;
import io.kopra.api.TimerReader;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Timer;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.GroupStateOrBuilder;
import io.kopra.core.proto.StoredTimer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a group's timers. Each has a {@link StoredTimer} in {@code timerSpace}. Unless it is suspended, it also has an
 * empty row in {@code dueSpace}, whose key is its due time and its key. A restore exchanges both spaces with the user rows.
 */
record TimerRows(RowSpace timerSpace, RowSpace dueSpace) {
    private static final TimerRows PRIMARY = new TimerRows(RowSpace.TIMERS, RowSpace.DUE_TIMES);
    private static final TimerRows ALTERNATE = new TimerRows(RowSpace.TIMERS_ALTERNATE, RowSpace.DUE_TIMES_ALTERNATE);

    static TimerRows getLiveRows(GroupStateOrBuilder state) {
        return state.getUsesAlternateRows() ? ALTERNATE : PRIMARY;
    }

    static TimerRows getStagingRows(GroupStateOrBuilder state) {
        return state.getUsesAlternateRows() ? PRIMARY : ALTERNATE;
    }

    /** Returns the stored mutations that add {@code timer}. */
    List<Mutation> createPuts(ByteString timerKey, StoredTimer timer) {
        Mutation put = timerSpace.createPut(timerKey, timer.toByteString());
        return timer.getIsSuspended()
                ? List.of(put)
                : List.of(put, dueSpace.createPut(encodeDueKey(timer.getDueMillis(), timerKey), ByteString.EMPTY));
    }

    /** Returns the stored mutations that remove {@code timer}. */
    List<Mutation> createDeletes(ByteString timerKey, StoredTimer timer) {
        Mutation delete = timerSpace.createDelete(timerKey);
        return timer.getIsSuspended()
                ? List.of(delete)
                : List.of(delete, dueSpace.createDelete(encodeDueKey(timer.getDueMillis(), timerKey)));
    }

    @Nullable
    StoredTimer readStoredTimer(ByteString timerKey, RowReader allRowSpaces) {
        ByteString value = allRowSpaces.getValue(timerSpace.encodeKey(timerKey));
        return value == null ? null : StoredMessages.parseMessage(StoredTimer.parser(), value);
    }

    TimerReader createReader(RowReader allRowSpaces) {
        return timerKey -> {
            StoredTimer stored = readStoredTimer(timerKey, allRowSpaces);
            return stored == null ? null : convertTimer(timerKey, stored, parseMessage(stored));
        };
    }

    /** Answers a {@code get_timer} query. */
    QueryResult getTimer(ByteString timerKey, RowReader allRowSpaces) {
        StoredTimer stored = readStoredTimer(timerKey, allRowSpaces);
        return stored == null
                ? QueryResult.getDefaultInstance()
                : QueryResult.newBuilder()
                        .setValue(encodeTimer(timerKey, stored))
                        .build();
    }

    /** Answers a {@code scan_timers} query. */
    QueryResult scanTimers(Scan scan, RowReader allRowSpaces) {
        QueryResult storedPage = new RowSpaceReader(timerSpace, allRowSpaces).scanRows(scan);
        QueryResult.Builder page = QueryResult.newBuilder().setHasMore(storedPage.getHasMore());
        for (Row row : storedPage.getRowsList()) {
            StoredTimer stored = StoredMessages.parseMessage(StoredTimer.parser(), row.getValue());
            page.addRows(Mutations.createRow(row.getKey(), encodeTimer(row.getKey(), stored)));
        }
        return page.build();
    }

    /** Returns an encoded {@link Timer}, without decoding its message. */
    private static ByteString encodeTimer(ByteString timerKey, StoredTimer stored) {
        return Timer.newBuilder()
                .setKey(timerKey)
                .build()
                .toByteString()
                .concat(stored.toBuilder().clearAuthority().build().toByteString());
    }

    static Timer convertTimer(ByteString timerKey, StoredTimer stored, QueueMessage message) {
        return Timer.newBuilder()
                .setKey(timerKey)
                .setDueMillis(stored.getDueMillis())
                .setMessage(message)
                .setIsSuspended(stored.getIsSuspended())
                .build();
    }

    static QueueMessage parseMessage(StoredTimer timer) {
        return StoredMessages.parseMessage(QueueMessage.parser(), timer.getMessage());
    }

    static ByteString encodeDueKey(long dueMillis, ByteString timerKey) {
        return Counters.encodeCounter(dueMillis).concat(timerKey);
    }

    static long decodeDueMillis(ByteString dueKey) {
        return Counters.decodeCounter(dueKey.substring(0, Long.BYTES));
    }

    static ByteString decodeTimerKey(ByteString dueKey) {
        return dueKey.substring(Long.BYTES);
    }
}
