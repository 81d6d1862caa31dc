package io.kopra.core.watch;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.WatchRequest;
import io.kopra.core.model.HistoryChain;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The waiting watches of a node. They are keyed by group id and refer to no replica, so a watched group may leave the
 * cache. Responses are collected as entries commit, and sent by {@link #sendResponses}. It runs on the event loop.
 */
public final class WatchRegistry {
    /** A replica's committed log: its first and last client position, and the last entry's history id and record offset. */
    public record LogEnd(long firstPosition, long position, long historyId, long historyOffset) {}

    /** At the limit, a watch that has waited this long, about 30 s by default, yields its slot. */
    static final int MIN_WAIT_TICKS = 160;

    private final ChangeHistory history;
    private final int maxWatchCount;
    /** The head of each group's doubly linked list. */
    private final Map<String, Watch> firstWatches = new HashMap<>();

    private final TreeSet<Watch> watchesByDeadline = new TreeSet<>(Watch.DEADLINE_ORDER);
    private final ArrayDeque<Watch> answeredWatches = new ArrayDeque<>();
    private final RangeSelector selector = new RangeSelector();
    private final LinkedHashMap<Watch, Long> startTicksByWatch = new LinkedHashMap<>();
    private final Map<Long, LinkedHashSet<Watch>> watchesByCertificate = new LinkedHashMap<>();
    private long nextWatchId;
    private long tickCount;

    public WatchRegistry(ChangeHistory history, int maxWatchCount) {
        this.history = history;
        this.maxWatchCount = maxWatchCount;
    }

    public int getWatchCount() {
        return watchesByDeadline.size();
    }

    /** Called once per tick. */
    public void advanceTick() {
        tickCount++;
        selector.refillBudget();
        history.refillDecodingBudget();
    }

    public boolean isWatched(String groupId) {
        return firstWatches.containsKey(groupId);
    }

    /** Responds now from the history if the replica is past the watched position; otherwise waits. */
    public void addWatch(
            String groupId,
            long certificateId,
            WatchRequest request,
            LogEnd logEnd,
            long deadlineNanos,
            Consumer<Response> onResponse) {
        Watch watch = new Watch(nextWatchId++, groupId, certificateId, request, deadlineNanos, onResponse);
        long actualHistoryId = findHistoryId(watch, logEnd);
        if (actualHistoryId != watch.getHistoryId() && actualHistoryId != HistoryChain.UNKNOWN_ID) {
            watch.reportOtherHistory(actualHistoryId);
        } else if (logEnd.position() > watch.getPosition() && watch.isPositionsOnly()) {
            watch.skipEntries(logEnd.position(), logEnd.historyId());
        } else if (logEnd.position() > watch.getPosition()) {
            readHistory(watch, logEnd);
        } else if (getWatchCount() >= maxWatchCount
                && !tryEndWatchOfLargestShare(certificateId)
                && !tryFinishOldestWatch()) {
            watch.reportWatchLimit(maxWatchCount);
        }
        if (watch.hasResponse()) {
            watch.sendResponse();
            return;
        }
        watchesByDeadline.add(watch);
        startTicksByWatch.put(watch, tickCount);
        watchesByCertificate
                .computeIfAbsent(certificateId, _ -> new LinkedHashSet<>())
                .add(watch);
        watch.next = firstWatches.put(groupId, watch);
        if (watch.next != null) {
            watch.next.previous = watch;
        }
    }

    /**
     * Records a committed entry, and returns the group's new history offset. Waiting watches receive the entry itself,
     * also if it is too large for the history.
     */
    public long handleCommit(String groupId, EntryLink link, long previousOffset, ByteString effects) {
        CommittedEntry entry = null;
        for (Watch watch = firstWatches.get(groupId); watch != null; watch = watch.next) {
            if (watch.getPosition() < link.position() && !watch.isPositionsOnly()) {
                entry = entry == null ? CommittedEntry.decodeEntry(link, effects, true) : entry;
                queueResponse(watch);
                watch.addEntry(entry, selector);
            }
        }
        return history.appendChange(groupId, link, previousOffset, effects);
    }

    /** Answers the watches of positions, and ends the others if the replica skipped an entry or installed a snapshot. */
    public void handleCommitPosition(String groupId, long commitPosition, long historyId) {
        for (Watch watch = firstWatches.get(groupId); watch != null; watch = watch.next) {
            if (watch.getPosition() < commitPosition) {
                queueResponse(watch);
                watch.skipEntries(commitPosition, historyId);
            }
        }
    }

    /** Ends the watches of one group that are below {@code commitPosition}. */
    public void failWatchesBelow(String groupId, long commitPosition, RequestError error) {
        for (Watch watch = firstWatches.get(groupId); watch != null; watch = watch.next) {
            if (watch.getPosition() < commitPosition) {
                queueResponse(watch);
                watch.reportError(error.getCode(), error.getMessage());
            }
        }
    }

    /** Ends the watches of one group that have collected no response. */
    public void failUnansweredWatches(String groupId, RequestError error) {
        for (Watch watch = firstWatches.get(groupId); watch != null; watch = watch.next) {
            if (!watch.hasResponse()) {
                queueResponse(watch);
                watch.reportError(error.getCode(), error.getMessage());
            }
        }
    }

    /** Ends each watch whose group matches {@code isAffected}. It visits every watch. */
    public void failWatches(Predicate<String> isAffected, ErrorCode code, String message) {
        for (Watch watch : watchesByDeadline) {
            if (isAffected.test(watch.getGroupId())) {
                queueResponse(watch);
                watch.reportError(code, message);
            }
        }
    }

    /** Sends the collected responses, and an empty one to each watch whose deadline is at or before the given time. */
    public void sendResponses(long expiryNanos) {
        while (!answeredWatches.isEmpty()) {
            finishWatch(answeredWatches.remove());
        }
        while (!watchesByDeadline.isEmpty() && watchesByDeadline.first().getDeadlineNanos() <= expiryNanos) {
            finishWatch(watchesByDeadline.first());
        }
    }

    /** Ends the newest watch of the certificate with the most, if that still has no fewer than {@code certificateId} then. */
    private boolean tryEndWatchOfLargestShare(long certificateId) {
        LinkedHashSet<Watch> ownWatches = watchesByCertificate.get(certificateId);
        LinkedHashSet<Watch> largestShare =
                Collections.max(watchesByCertificate.values(), Comparator.comparingInt(LinkedHashSet::size));
        if (largestShare.size() <= (ownWatches == null ? 0 : ownWatches.size()) + 1) {
            return false;
        }
        Watch watch = largestShare.getLast();
        if (!watch.hasResponse()) {
            watch.reportWatchLimit(maxWatchCount);
        }
        finishWatch(watch);
        return true;
    }

    /** Its caller may be gone, and its timeout may be days away. One that is still there gets no change, and polls again. */
    private boolean tryFinishOldestWatch() {
        Map.Entry<Watch, Long> oldest = startTicksByWatch.firstEntry();
        if (oldest == null || tickCount - oldest.getValue() < MIN_WAIT_TICKS) {
            return false;
        }
        finishWatch(oldest.getKey());
        return true;
    }

    /** Returns the group's history id at the position of {@code watch}, or {@link HistoryChain#UNKNOWN_ID}. */
    private long findHistoryId(Watch watch, LogEnd logEnd) {
        if (watch.getPosition() == logEnd.position()) {
            return logEnd.historyId();
        }
        return watch.getPosition() == 0 || watch.getPosition() > logEnd.position()
                ? HistoryChain.UNKNOWN_ID
                : history.findHistoryId(
                        watch.getGroupId(), logEnd.position(), logEnd.historyOffset(), watch.getPosition());
    }

    private void readHistory(Watch watch, LogEnd logEnd) {
        List<CommittedEntry> entries = history.readEntries(
                watch.getGroupId(),
                logEnd.position(),
                logEnd.historyOffset(),
                watch.getPosition() == 0 ? logEnd.firstPosition() - 1 : watch.getPosition(),
                Watch.MAX_RESPONSE_BYTES);
        if (entries == null) {
            watch.reportError(ErrorCode.OVERLOADED, "The node is decoding large changes for other watches");
            return;
        }
        entries.forEach(entry -> watch.addEntry(entry, selector));
        if (entries.isEmpty()) {
            watch.skipEntries(logEnd.position(), logEnd.historyId());
        }
    }

    /** Called just before the watch receives an entry or an error. */
    private void queueResponse(Watch watch) {
        if (!watch.hasResponse()) {
            answeredWatches.add(watch);
        }
    }

    private void finishWatch(Watch watch) {
        if (!watchesByDeadline.remove(watch)) {
            return;
        }
        startTicksByWatch.remove(watch);
        watchesByCertificate.computeIfPresent(watch.certificateId, (_, watches) -> {
            watches.remove(watch);
            return watches.isEmpty() ? null : watches;
        });
        Watch previous = watch.previous;
        Watch next = watch.next;
        if (next != null) {
            next.previous = previous;
        }
        if (previous != null) {
            previous.next = next;
        } else if (next != null) {
            firstWatches.put(watch.getGroupId(), next);
        } else {
            firstWatches.remove(watch.getGroupId());
        }
        watch.sendResponse();
    }
}
