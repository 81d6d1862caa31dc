package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Fills the header cache after a start, by one scan over the groups that have rows here. Otherwise nearly every request
 * of the first minutes would wait for a look-up in the store, which costs over ten times as much (journal/read-path.md).
 */
final class HeaderPreloader {
    private static final int HEADERS_PER_PAGE = 2048;

    private static final class Page {
        final List<HeaderCache.EncodedSlot> slots = new ArrayList<>();
        int scannedCount;

        /** Null for the last page. */
        @Nullable
        ByteString nextKey;
    }

    private final NodeRuntime runtime;
    private final HeaderCache headers;
    private final int site;
    private final Set<String> loadingGroupIds;

    /** {@code loadingGroupIds} is a live view. A header of such a group would let it get a second replica. */
    HeaderPreloader(NodeRuntime runtime, HeaderCache headers, int site, Set<String> loadingGroupIds) {
        this.runtime = runtime;
        this.headers = headers;
        this.site = site;
        this.loadingGroupIds = loadingGroupIds;
    }

    /** Preloads the groups from {@code startKey} on, a page at a time. */
    void preloadHeaders(ByteString startKey) {
        runtime.queryStore(snapshot -> readPage(snapshot, startKey), page -> {
            if (!loadingGroupIds.isEmpty()) {
                page.slots.removeIf(slot -> loadingGroupIds.contains(slot.groupId()));
            }
            if (headers.tryAddInitialHeaders(page.slots) && page.nextKey != null) {
                preloadHeaders(page.nextKey);
            }
        });
    }

    private Page readPage(StoreSnapshot snapshot, ByteString startKey) {
        Page page = new Page();
        snapshot.scanRange(Table.HEADERS, startKey, StoreKeys.GROUP_END, false, (key, encodedHeader) -> {
            if (page.scannedCount++ == HEADERS_PER_PAGE) {
                page.nextKey = key;
                return false;
            }
            GroupHeader header = StoredMessages.parseMessage(GroupHeader.parser(), encodedHeader);
            HeaderCache.EncodedSlot slot = header.getLacksRows()
                    ? null
                    : HeaderCache.tryEncodeSlot(
                            ReplicaCodec.decodeReplica(
                                    header, StoreKeys.parseGroupId(key), StoreKeys.parseShard(key), site),
                            encodedHeader);
            if (slot != null) {
                page.slots.add(slot);
            }
            return true;
        });
        return page;
    }
}
