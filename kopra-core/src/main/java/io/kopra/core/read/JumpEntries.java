package io.kopra.core.read;

import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.core.runtime.NodeRuntime;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Asks the leaders of groups for the entry that applies their shard's latest position jump. */
final class JumpEntries {
    private final NodeRuntime runtime;
    private final BiConsumer<Call, Consumer<Response>> submitter;
    private final Set<String> requestedGroupIds = new HashSet<>();

    JumpEntries(NodeRuntime runtime, BiConsumer<Call, Consumer<Response>> submitter) {
        this.runtime = runtime;
        this.submitter = submitter;
    }

    /** Does nothing while an earlier request for the group is pending. A failed request does not run {@code onCommitted}. */
    void requestEntry(String groupId, Runnable onCommitted) {
        if (!requestedGroupIds.add(groupId)) {
            return;
        }
        // A leader proposes that entry before it handles any write, and this write adds no other.
        Call call = ReaderPromotion.createRefresh(groupId);
        runtime.timers()
                .scheduleAfter(
                        0,
                        () -> submitter.accept(
                                call,
                                response -> runtime.timers().scheduleAfter(0, () -> {
                                    requestedGroupIds.remove(groupId);
                                    if (!response.hasError()) {
                                        onCommitted.run();
                                    }
                                })));
    }
}
