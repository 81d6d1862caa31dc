package io.kopra.core.erasure;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Visits the stored groups whose header a filter selects, one page of headers per tick. The first failure ends the pass. */
final class GroupPass {
    private static final int MAX_PAGE_HEADERS = 2_048;
    private static final int MAX_PAGE_GROUPS = 64;

    interface Visitor {
        /** Passes null, or the reason for a failure, to {@code onFinished}. */
        void visitGroup(String groupId, Consumer<@Nullable String> onFinished);
    }

    /** {@code nextKey} is null after the last page. */
    private record Page(List<String> groupIds, @Nullable ByteString nextKey) {}

    private final NodeRuntime runtime;
    private final Predicate<GroupHeader> filter;
    private final int maxPendingCount;
    private final Visitor visitor;
    private final Consumer<@Nullable String> onFinished;
    private @Nullable ByteString nextKey = ByteString.EMPTY;
    private int pendingCount;
    private @Nullable String failure;

    /** The pass reads no page while {@code maxPendingCount} visits are unfinished. */
    GroupPass(
            NodeRuntime runtime,
            Predicate<GroupHeader> filter,
            int maxPendingCount,
            Visitor visitor,
            Consumer<@Nullable String> onFinished) {
        this.runtime = runtime;
        this.filter = filter;
        this.maxPendingCount = maxPendingCount;
        this.visitor = visitor;
        this.onFinished = onFinished;
    }

    void advancePass() {
        ByteString startKey = failure == null ? nextKey : null;
        if (startKey == null && pendingCount == 0) {
            onFinished.accept(failure);
        } else if (startKey == null || pendingCount >= maxPendingCount) {
            scheduleAdvance();
        } else {
            runtime.queryStore(snapshot -> readPage(snapshot, startKey), page -> {
                nextKey = page.nextKey();
                pendingCount += page.groupIds().size();
                page.groupIds().forEach(groupId -> visitor.visitGroup(groupId, this::finishGroup));
                scheduleAdvance();
            });
        }
    }

    private void scheduleAdvance() {
        runtime.timers().scheduleAfter(runtime.intervals().getTickNanos(), this::advancePass);
    }

    private void finishGroup(@Nullable String groupFailure) {
        pendingCount--;
        failure = failure == null ? groupFailure : failure;
    }

    private Page readPage(StoreSnapshot snapshot, ByteString startKey) {
        List<ByteString> keys = new ArrayList<>();
        List<String> groupIds = new ArrayList<>();
        snapshot.scanRange(Table.HEADERS, startKey, StoreKeys.GROUP_END, false, (key, value) -> {
            keys.add(key);
            if (filter.test(StoredMessages.parseMessage(GroupHeader.parser(), value))) {
                groupIds.add(StoreKeys.parseGroupId(key));
            }
            return keys.size() < MAX_PAGE_HEADERS && groupIds.size() < MAX_PAGE_GROUPS;
        });
        return new Page(groupIds, keys.isEmpty() ? null : StoreKeys.createSuccessorKey(keys.getLast()));
    }
}
