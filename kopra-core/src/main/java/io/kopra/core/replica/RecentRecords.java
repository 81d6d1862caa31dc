package io.kopra.core.replica;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The groups of the latest WAL records, so that a peer's resync finds them with no scan of all headers. */
public final class RecentRecords {
    // A ring, in WAL order.
    private final long[] keyPrefixes;
    private final long[] sequences;
    private int nextIndex;

    /** The ring has every record of the later batches. */
    private long forgottenSequence;

    RecentRecords(int capacity) {
        keyPrefixes = new long[capacity];
        sequences = new long[capacity];
    }

    void addRecord(Replica replica, long sequence) {
        forgetBatches(sequences[nextIndex]);
        keyPrefixes[nextIndex] = StoreKeys.computeKeyPrefix(replica.getShard(), replica.getGroupId());
        sequences[nextIndex] = sequence;
        nextIndex = nextIndex + 1 == sequences.length ? 0 : nextIndex + 1;
    }

    public long getLastSequence() {
        return sequences[Math.floorMod(nextIndex - 1, sequences.length)];
    }

    void forgetBatches(long lastSequence) {
        forgottenSequence = Math.max(forgottenSequence, lastSequence);
    }

    /**
     * Returns the sorted {@link StoreKeys#computeKeyPrefix} of each group that has a record after batch {@code cursor}, or
     * null if some of those records are forgotten.
     */
    public long @Nullable [] findKeyPrefixes(long cursor) {
        if (cursor < forgottenSequence) {
            return null;
        }
        LongStream.Builder prefixes = LongStream.builder();
        for (int age = 1; age <= sequences.length; age++) {
            int index = Math.floorMod(nextIndex - age, sequences.length);
            if (sequences[index] <= cursor) {
                break;
            }
            prefixes.add(keyPrefixes[index]);
        }
        return prefixes.build().sorted().distinct().toArray();
    }
}
