package io.kopra.server.peer;

import io.kopra.core.environment.MemoryAccount;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Bounds the frames that wait for all links together. Other accounts have admitted their content, so only the account's maximum
 * applies, and its use makes those accounts admit less. Confined to the event loop.
 */
final class UnsentFrames {
    interface Link {
        long countQueuedBytes();

        boolean isConnected();

        /** Drops all unsent frames, also one that is partly sent. */
        void discardFrames();
    }

    /** A link that has less is not counted, so a prompt one costs nothing here. */
    private static final long MIN_BACKLOG_BYTES = 256 << 10;

    /** A link whose backlog has lasted this long counts as slow for {@link #SLOW_LINK_NANOS} after its end. */
    private static final long LONG_BACKLOG_NANOS = Duration.ofSeconds(2).toNanos();

    private static final long SLOW_LINK_NANOS = Duration.ofSeconds(10).toNanos();

    private final MemoryAccount account;
    private final LongSupplier monotonicClock;
    private final Map<Link, Long> backlogStartNanosByLink = new HashMap<>();
    private final Map<Link, Long> slowUntilNanosByLink = new HashMap<>();

    /** The links whose backlog began with a frame in the last quarter, oldest first. */
    private final Set<Link> lastQuarterLinks = new LinkedHashSet<>();

    UnsentFrames(MemoryAccount account, LongSupplier monotonicClock) {
        this.account = account;
        this.monotonicClock = monotonicClock;
    }

    /**
     * The last quarter is for connected links with no backlog, now or lately, so that slow and failed peers cannot starve a
     * majority. Slow links could otherwise fill it in turn, each as soon as it has sent its previous frame.
     */
    boolean tryAdmitFrame(Link link, long frameBytes) {
        long queuedBytes = link.countQueuedBytes();
        if (queuedBytes + frameBytes < MIN_BACKLOG_BYTES) {
            return true;
        }
        updateAccount();
        boolean isPrompt =
                queuedBytes < MIN_BACKLOG_BYTES && link.isConnected() && !slowUntilNanosByLink.containsKey(link);
        long sharedBytes = account.getMaxBytes() / 4 * 3;
        if (isPrompt) {
            reclaimLastQuarter();
        }
        if (account.getUsedBytes() >= (isPrompt ? account.getMaxBytes() : sharedBytes)) {
            return false;
        }
        if (isPrompt && account.getUsedBytes() >= sharedBytes) {
            lastQuarterLinks.add(link);
        }
        backlogStartNanosByLink.putIfAbsent(link, monotonicClock.getAsLong());
        return true;
    }

    /** While the account is full, discards the frames of links that took the last quarter and then proved to be slow. */
    private void reclaimLastQuarter() {
        for (Link link : List.copyOf(lastQuarterLinks)) {
            if (account.getUsedBytes() >= account.getMaxBytes() && slowUntilNanosByLink.containsKey(link)) {
                link.discardFrames();
                backlogStartNanosByLink.remove(link);
                updateAccount();
            }
        }
    }

    /** Subtracts what the links' threads have sent or dropped. */
    void updateAccount() {
        if (backlogStartNanosByLink.isEmpty() && slowUntilNanosByLink.isEmpty()) {
            return;
        }
        long nowNanos = monotonicClock.getAsLong();
        backlogStartNanosByLink.forEach((link, startNanos) -> {
            if (nowNanos - startNanos >= LONG_BACKLOG_NANOS) {
                slowUntilNanosByLink.put(link, nowNanos + SLOW_LINK_NANOS);
            }
        });
        slowUntilNanosByLink.values().removeIf(endNanos -> nowNanos - endNanos >= 0);
        backlogStartNanosByLink.keySet().removeIf(link -> link.countQueuedBytes() < MIN_BACKLOG_BYTES);
        lastQuarterLinks.retainAll(backlogStartNanosByLink.keySet());
        account.setUsedBytes(backlogStartNanosByLink.keySet().stream()
                .mapToLong(Link::countQueuedBytes)
                .sum());
    }
}
