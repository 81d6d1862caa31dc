package io.kopra.testkit.history;

import java.util.List;

/**
 * The rows of a group that one read saw. Each append changes all four in one transaction.
 *
 * @param length the counter of appends
 * @param checksum the sum of {@link Token#computeChecksumDelta} over the whole list
 * @param latestEntries a range that each append clears before it puts its own entry there
 * @param listSuffix the last {@link #SUFFIX_LENGTH} entries of the list, or all of them in a final read
 */
public record GroupState(
        long position,
        long historyId,
        long length,
        long checksum,
        List<ListEntry> latestEntries,
        List<ListEntry> listSuffix) {
    public static final int SUFFIX_LENGTH = 3;
    public static final GroupState EMPTY = new GroupState(0, 0, 0, 0, List.of(), List.of());

    public GroupState {
        latestEntries = List.copyOf(latestEntries);
        listSuffix = List.copyOf(listSuffix);
    }

    @Override
    public String toString() {
        return "position=%d, length=%d, checksum=%d, latest=%s".formatted(position, length, checksum, latestEntries);
    }
}
