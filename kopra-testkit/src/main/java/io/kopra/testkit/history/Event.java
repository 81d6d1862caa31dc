package io.kopra.testkit.history;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One line of a history. */
public sealed interface Event {
    /** The first line. Recorders with the same {@code seed} use the same groups. */
    record Start(String recorderId, long seed) implements Event {
        public Start {
            requireNonNull(recorderId, "recorder_id");
        }
    }

    /** The last line. A history without it may lack any call. */
    record End() implements Event {}

    enum WriteForm {
        /** A conditional write that allocates the next index. */
        APPEND,
        /** A conditional write that requires the length that the client last saw. */
        COMPARE_AND_APPEND,
        /** A transaction function. */
        OPTIMISTIC,
        /** Puts that are computed from an earlier read, with its position as base position. */
        BASE_POSITION
    }

    enum Outcome {
        COMMITTED,
        REFUSED,
        UNKNOWN
    }

    /**
     * What the client returned for a write.
     *
     * @param position if committed
     * @param historyId if committed; 0 in a history of release 0.5.0
     * @param error the code, if not committed
     */
    record Result(
            Outcome outcome,
            long position,
            long historyId,
            @Nullable String error) {
        public Result {
            requireNonNull(outcome, "outcome");
        }
    }

    /**
     * A call that appends {@code token}.
     *
     * @param isResend an earlier call had the same token and transaction id
     * @param index where the token must be if the write took effect, or 0 if the client does not know
     * @param basePosition null if the form has none
     */
    record Write(
            Call call,
            WriteForm form,
            String token,
            boolean isResend,
            Result result,
            long index,
            @Nullable Long basePosition)
            implements Event {
        public Write {
            requireNonNull(call, "call");
            requireNonNull(token, "token");
            requireNonNull(result, "result");
        }

        public boolean isCommitted() {
            return result.outcome() == Outcome.COMMITTED;
        }
    }

    enum ReadKind {
        CURRENT,
        SNAPSHOT,
        AT_LEAST,
        /** A current read-only transaction whose requests are spread over time. */
        READ_ONLY_TRANSACTION,
        /** A current read-only transaction of the whole list, after the recorder's last write. */
        FINAL;

        public boolean isCurrent() {
            return this != SNAPSHOT && this != AT_LEAST;
        }
    }

    /** Exactly one of {@code state} and {@code error} is null. */
    record Read(
            Call call,
            ReadKind kind,
            long minPosition,
            @Nullable GroupState state,
            @Nullable String error) implements Event {
        public Read {
            requireNonNull(call, "call");
            requireNonNull(kind, "kind");
        }
    }

    /** {@code previousIndex} is that of the watch's previous change, or the length at the position where it began. */
    record WatchedChange(Call call, long position, long historyId, long previousIndex, List<ListEntry> entries)
            implements Event {
        public WatchedChange {
            requireNonNull(call, "call");
            entries = List.copyOf(entries);
        }
    }

    record PlacementChange(Call call, String homeSite, Result result) implements Event {}

    record Fault(long startNanos, String kind, String description) implements Event {
        public Fault {
            requireNonNull(kind, "kind");
        }
    }

    /** Throughout this time, no majority of any group could both hear and answer a client at {@code site}. */
    record Outage(String site, long startNanos, long endNanos) implements Event {
        public Outage {
            requireNonNull(site, "site");
        }
    }

    /** A violation that the recorder or the campaign saw directly, such as a failure to recover. */
    record Failure(Guarantee guarantee, String message) implements Event {
        public Failure {
            requireNonNull(guarantee, "guarantee");
        }
    }
}
