package io.kopra.core.runtime;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** Totals of protocol events since the process started. */
public final class EventCounts {
    /** Each is reported under its name in lower case. */
    public enum Event {
        REQUESTS,
        OVERLOAD_REFUSALS,
        FORWARDED_REQUESTS,
        COMMITS,
        BATCHED_COMMITS,
        PROPOSAL_BATCHES,
        ELECTIONS,
        RESUMED_ROUNDS,
        STARTED_TERMS,
        /** The times that this node was so slow that it left its shards to its successor. */
        SHEDDINGS,
        WRITES_AWAITING_ELECTION,
        ADOPTED_ENTRIES,
        LEASE_WAITS,
        HEDGES,
        TIMED_WRITES,
        LATE_WRITES,
        TURNS,
        /** Timers that a call of this node has moved to an outbox. */
        FIRED_TIMERS,
        LOCAL_READS,
        FOLLOWER_LOCAL_READS,
        /** Local reads that needed no pending call. */
        IMMEDIATE_READS,
        /** Immediate reads of a group that had no replica on the heap. */
        IDLE_GROUP_READS,
        QUORUM_READS,
        LISTED_CHANGES,
        MARKED_GROUPS,
        FETCHES,
        LEARNED_ENTRIES,
        STREAMED_GROUPS,
        SKIPS,
        INSTALLED_SNAPSHOTS,
        COPIED_SHARDS,
        COPIED_GROUPS,
        COPIED_BYTES,
        /** The times that a peer's resync needed a scan of all headers. */
        RESYNC_SCANS,
        EMPTIED_GROUPS,
        DROPPED_SHARDS,
        /** Maps that the sources of the system shard decided, for lack of voters. */
        MAP_FALLBACKS,
        SCRUBBED_GROUPS,
        /** Comparisons that timed out, or lacked the checksum of a live full replica again. */
        SKIPPED_SCRUBS,
        DIVERGED_GROUPS,
        /** Messages that were dropped because their sender is on another side of a fork. */
        HISTORY_CONFLICTS,
        /** Uncommitted entries that were saved when they were discarded, with no sign of a rollback. */
        RETAINED_TAILS,
        LOADED_REPLICAS,
        WRITTEN_HEADERS,
        WAL_BATCHES,
        SENT_FRAMES,
        RELAYED_FRAMES
    }

    private final long[] counts = new long[Event.values().length];

    public void countEvent(Event event) {
        countEvents(event, 1);
    }

    @SuppressWarnings("EnumOrdinal") // An EnumMap would box a Long on the hot path.
    public void countEvents(Event event, long count) {
        counts[event.ordinal()] += count;
    }

    @SuppressWarnings("EnumOrdinal") // As above.
    public long getCount(Event event) {
        return counts[event.ordinal()];
    }

    public Map<String, Long> getCountsByName() {
        Map<String, Long> countsByName = new LinkedHashMap<>();
        for (int index = 0; index < counts.length; index++) {
            countsByName.put(Event.values()[index].name().toLowerCase(Locale.ROOT), counts[index]);
        }
        return countsByName;
    }
}
