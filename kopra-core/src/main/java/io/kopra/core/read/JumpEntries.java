package io.kopra.core.read;

import io.kopra.api.proto.Response;
import io.kopra.core.catchup.BackgroundRepair;
import io.kopra.core.proto.Call;
import io.kopra.core.runtime.NodeRuntime;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Asks the leaders of groups for the entry that applies their shard's latest position jump. */
final class JumpEntries implements BackgroundRepair.JumpEntryRequests {
    /** Queued requests start only while fewer are pending, so that they do not overload the node. */
    private static final int MAX_PENDING_REQUESTS = 256;

    private static final int MAX_QUEUED_REQUESTS = 16_384;

    private final NodeRuntime runtime;
    private final BiConsumer<Call, Consumer<Response>> submitter;
    private final Predicate<String> isStillNeeded;
    private final Consumer<String> onCommitted;
    private final Set<String> requestedGroupIds = new HashSet<>();
    private final SequencedSet<String> queuedGroupIds = new LinkedHashSet<>();

    /** The subset of {@link #requestedGroupIds} that no read has requested first. */
    private final Set<String> backgroundGroupIds = new HashSet<>();

    /**
     * @param isStillNeeded tests the group id of a queued request before it starts
     * @param onCommitted receives the group id of each successful request
     */
    JumpEntries(
            NodeRuntime runtime,
            BiConsumer<Call, Consumer<Response>> submitter,
            Predicate<String> isStillNeeded,
            Consumer<String> onCommitted) {
        this.runtime = runtime;
        this.submitter = submitter;
        this.isStillNeeded = isStillNeeded;
        this.onCommitted = onCommitted;
    }

    /** Does nothing while an earlier request for the group is pending. */
    void requestEntry(String groupId) {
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
                                    backgroundGroupIds.remove(groupId);
                                    if (!response.hasError()) {
                                        onCommitted.accept(groupId);
                                    }
                                    startQueuedRequests();
                                })));
    }

    /** Queues a request for which no call waits. If the queue is full or the request fails, {@link BackgroundRepair} repeats it. */
    void enqueueRequest(String groupId) {
        if (queuedGroupIds.isEmpty()) {
            runtime.timers().scheduleAfter(0, this::startQueuedRequests);
        }
        if (queuedGroupIds.size() < MAX_QUEUED_REQUESTS) {
            queuedGroupIds.add(groupId);
        }
    }

    private void startQueuedRequests() {
        while (!queuedGroupIds.isEmpty() && requestedGroupIds.size() < MAX_PENDING_REQUESTS) {
            String groupId = queuedGroupIds.removeFirst();
            // With no free space, these entries would fill the WAL.
            if (!runtime.isDiskFull()) {
                startBackgroundRequest(groupId);
            }
        }
    }

    @Override
    public void startBackgroundRequest(String groupId) {
        if (!requestedGroupIds.contains(groupId) && isStillNeeded.test(groupId)) {
            backgroundGroupIds.add(groupId);
            requestEntry(groupId);
        }
    }

    @Override
    public boolean hasCapacity() {
        return requestedGroupIds.size() < MAX_PENDING_REQUESTS;
    }

    @Override
    public int countBackgroundRequests() {
        return queuedGroupIds.size() + backgroundGroupIds.size();
    }
}
