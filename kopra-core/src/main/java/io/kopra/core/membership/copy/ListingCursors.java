package io.kopra.core.membership.copy;

import io.kopra.core.proto.ListHeaders;
import io.kopra.core.proto.ListingCursor;
import io.kopra.core.replica.StoreKeys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a learner's sources may omit from their listings. For a source with a cursor, each header that it stored by then is in
 * {@link #unresolvedHashes}, or else this node has its log and promise, and every voter had that log. Volatile.
 */
final class ListingCursors {
    /** Each request carries the hashes. With more, the next listing is complete. */
    private static final int MAX_UNRESOLVED_GROUPS = 8192;

    private Map<Integer, ListingCursor> cursorsByMemberId = Map.of();
    private Set<Integer> unresolvedHashes = Set.of();
    /** The first cursor of each source that has listed every page of this pass. Null before the first page. */
    private @Nullable Map<Integer, ListingCursor> passCursors;

    private Set<Integer> passHashes = new TreeSet<>();

    void limitListing(int sourceId, ListHeaders.Builder list) {
        ListingCursor cursor = cursorsByMemberId.get(sourceId);
        if (cursor != null) {
            list.setCursor(cursor).addAllGroupHashes(unresolvedHashes);
        }
    }

    /** Has every source list the group, once {@link #finishPass} has been called. */
    void addUnresolvedGroup(String groupId) {
        if (passHashes.size() <= MAX_UNRESOLVED_GROUPS) {
            passHashes.add(StoreKeys.computeHash(groupId));
        }
    }

    void recordPage(List<CopyPage.Listing> listings) {
        Map<Integer, ListingCursor> pageCursors = new HashMap<>();
        listings.forEach(listing ->
                pageCursors.put(listing.source().getMemberId(), listing.page().getCursor()));
        passCursors = passCursors == null ? pageCursors : passCursors;
        passCursors.keySet().retainAll(pageCursors.keySet());
    }

    /** Returns the number of sources whose next listing is incremental. */
    int finishPass() {
        cursorsByMemberId = passCursors == null || passHashes.size() > MAX_UNRESOLVED_GROUPS ? Map.of() : passCursors;
        unresolvedHashes = passHashes;
        passCursors = null;
        passHashes = new TreeSet<>();
        return cursorsByMemberId.size();
    }

    /** Makes the following listings complete. */
    void clearCursors() {
        cursorsByMemberId = Map.of();
    }
}
