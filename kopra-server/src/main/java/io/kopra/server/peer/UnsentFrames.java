package io.kopra.server.peer;

import io.kopra.core.environment.MemoryAccount;
import java.util.HashSet;
import java.util.Set;

/**
 * Bounds the frames that wait for all links together. Other accounts have admitted their content, so only the account's maximum
 * applies, and its use makes those accounts admit less. Confined to the event loop.
 */
final class UnsentFrames {
    /** A link that has less is not counted, so a prompt one costs nothing here. */
    private static final long MIN_BACKLOG_BYTES = 256 << 10;

    private final MemoryAccount account;
    private final Set<PeerLink> backloggedLinks = new HashSet<>();

    UnsentFrames(MemoryAccount account) {
        this.account = account;
    }

    /** The last quarter is for connected links without a backlog, so that slow and failed peers cannot starve a majority. */
    boolean tryAdmitFrame(PeerLink link, long frameBytes) {
        long queuedBytes = link.countQueuedBytes();
        if (queuedBytes + frameBytes < MIN_BACKLOG_BYTES) {
            return true;
        }
        updateAccount();
        boolean isPrompt = queuedBytes < MIN_BACKLOG_BYTES && link.isConnected();
        if (account.getUsedBytes() >= account.getMaxBytes() / 4 * (isPrompt ? 4 : 3)) {
            return false;
        }
        backloggedLinks.add(link);
        return true;
    }

    /** Subtracts what the links' threads have sent or dropped. */
    void updateAccount() {
        if (!backloggedLinks.isEmpty()) {
            backloggedLinks.removeIf(link -> link.countQueuedBytes() < MIN_BACKLOG_BYTES);
            account.setUsedBytes(backloggedLinks.stream()
                    .mapToLong(PeerLink::countQueuedBytes)
                    .sum());
        }
    }
}
