package io.kopra.testkit.history.check;

import io.kopra.testkit.history.GroupState;
import io.kopra.testkit.history.Guarantee;
import io.kopra.testkit.history.ListEntry;
import io.kopra.testkit.history.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The longest list of a group that a final read returned. Every other observation must be a prefix of it. */
final class FinalList {
    private final List<ListEntry> entries;
    private final long[] checksums;
    private final Map<String, Integer> indexesByToken = new HashMap<>();

    FinalList(int group, List<ListEntry> storedEntries, Violations violations) {
        entries = new ArrayList<>();
        checksums = new long[storedEntries.size() + 1];
        for (ListEntry entry : storedEntries) {
            int index = entries.size() + 1;
            entries.add(new ListEntry(index, entry.token()));
            checksums[index] = checksums[index - 1] + Token.computeChecksumDelta(entry.token());
            Integer firstIndex = indexesByToken.putIfAbsent(entry.token(), index);
            if (firstIndex != null) {
                violations.addViolation(
                        Token.parseDelivery(entry.token()) == null ? Guarantee.EXACTLY_ONCE : Guarantee.QUEUE,
                        "Group %d has %s at index %d and at index %d",
                        group,
                        entry.token(),
                        firstIndex,
                        index);
            }
        }
    }

    List<ListEntry> getEntries() {
        return entries;
    }

    /** Returns 0 if the token is absent. */
    int findIndex(String token) {
        return indexesByToken.getOrDefault(token, 0);
    }

    /** Returns the state after {@code length} appends, or null if the list has no such prefix. */
    @Nullable
    GroupState findState(long position, long historyId, long length, int suffixLength) {
        if (length < 0 || length > entries.size()) {
            return null;
        }
        int end = (int) length;
        return new GroupState(
                position,
                historyId,
                length,
                checksums[end],
                entries.subList(Math.max(0, end - 1), end),
                entries.subList(Math.max(0, end - suffixLength), end));
    }
}
