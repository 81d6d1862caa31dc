package io.kopra.core.environment;

import io.kopra.core.model.NodeSettings.Capacity;
import java.util.Locale;
import java.util.function.ToLongFunction;

/** The accounts of a {@link MemoryPool}, each with its category and its maximum. */
public enum MemoryUse {
    /** Admitted requests, at their decoded size. */
    CALLS(Category.REQUESTS, Capacity::maxBufferedBytes),
    /** Calls and peers' messages that wait for the load of their replica. */
    WAITING_PAYLOADS(Category.REQUESTS, Capacity::getTransferBytes),
    /** Effects that read-only transactions keep, because their snapshots lack them. */
    PINNED_EFFECTS(Category.REQUESTS, capacity -> capacity.maxBufferedBytes() / 2),
    /** Queued messages that are being read or delivered. */
    DELIVERIES(Category.REQUESTS, capacity -> capacity.maxBufferedBytes() / 2),

    /** Uncommitted entries of the groups that this process leads. */
    OWN_TAILS(Category.LOGS, capacity -> 2 * capacity.maxBufferedBytes()),
    OTHER_TAILS(Category.LOGS, capacity -> capacity.maxBufferedBytes() / 2 * 3),
    /** Stored tails that are being read. */
    TAIL_LOADS(Category.LOGS, Capacity::getTransferBytes),
    /** Batches that the store has not written yet. */
    UNWRITTEN_BATCHES(Category.LOGS, Capacity::maxBufferedBytes),
    /** Retained entries stay on the heap while their records are in the redo window. */
    REDO_WINDOW(Category.LOGS, Capacity::maxBufferedBytes),

    /** Replies with entries or rows that are being built for a request or an election. */
    LIVE_REPLIES(Category.TRANSFERS, Capacity::getTransferBytes),
    BACKGROUND_REPLIES(Category.TRANSFERS, Capacity::getTransferBytes),
    /** Replies that are kept until their receiver has acknowledged them. */
    RETAINED_REPLIES(Category.TRANSFERS, Capacity::getTransferBytes),
    /** Compressed chunks of a copy, until they are decoded. */
    RECEIVED_CHUNKS(Category.TRANSFERS, Capacity::getTransferBytes),
    /** Their records, until the store has them. */
    DECODED_CHUNKS(Category.TRANSFERS, capacity -> capacity.getTransferBytes() / 2),
    /** Committed entries that wait for a learner. */
    COMMIT_FEEDS(Category.TRANSFERS, Capacity::getTransferBytes),
    /** Missed entries that a node with a full disk measures. */
    MISSED_ENTRIES(Category.TRANSFERS, Capacity::getTransferBytes),
    /** Large frames, as received and as decoded. */
    RECEIVED_FRAMES(Category.TRANSFERS, Capacity::getTransferBytes),
    /** The frames of the links that are backlogged. */
    UNSENT_FRAMES(Category.TRANSFERS, capacity -> capacity.getTransferBytes() / 2 * 5);

    /** The middle level of the pool. Its maximum leaves shared memory to the other categories. */
    enum Category {
        REQUESTS,
        LOGS,
        TRANSFERS;

        long computeMaxBytes(Capacity capacity) {
            return switch (this) {
                case REQUESTS -> capacity.maxBufferedBytes() + capacity.getTransferBytes();
                case LOGS -> 3 * capacity.maxBufferedBytes() + capacity.getTransferBytes();
                case TRANSFERS -> 3 * capacity.getTransferBytes();
            };
        }
    }

    final Category category;

    @SuppressWarnings("ImmutableEnumChecker") // No function has state.
    final ToLongFunction<Capacity> maxBytes;

    MemoryUse(Category category, ToLongFunction<Capacity> maxBytes) {
        this.category = category;
        this.maxBytes = maxBytes;
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
