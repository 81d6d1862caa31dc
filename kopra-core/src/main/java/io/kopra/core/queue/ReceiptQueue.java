package io.kopra.core.queue;

import io.kopra.api.proto.Request;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.DeliveryReceipt;
import io.kopra.core.proto.OutboxCleanup;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The receipts of one sender whose outbox rows may still exist. Each is attached to the sender's next write, once. That
 * write may append nothing, so a cleanup call repeats the receipt later; it writes an entry only if a row remains.
 */
final class ReceiptQueue {
    /** How long a receipt waits for a write to carry it. A group whose outbox stays non-empty for a second is indexed. */
    private static final long CLEANUP_DELAY_NANOS = 500_000_000;

    private static final int MAX_ATTACHED_RECEIPTS = 256;
    private static final int MAX_CLEANUP_RECEIPTS = 4_096;
    private static final int MAX_QUEUED_RECEIPTS = 8 * MAX_CLEANUP_RECEIPTS;

    private record QueuedReceipt(DeliveryReceipt receipt, long dueNanos) {}

    private final String groupId;
    private final OutboxHost host;
    private final Runnable onCleanup;
    private final ArrayDeque<QueuedReceipt> attachedReceipts = new ArrayDeque<>(1);
    /** Newer than every attached receipt. */
    private final ArrayDeque<QueuedReceipt> unattachedReceipts = new ArrayDeque<>(1);

    private boolean isTimerSet;
    private boolean isCleaning;
    private boolean isClosed;

    /** {@code onCleanup} runs after each cleanup that succeeds. */
    ReceiptQueue(String groupId, OutboxHost host, Runnable onCleanup) {
        this.groupId = groupId;
        this.host = host;
        this.onCleanup = onCleanup;
    }

    boolean isEmpty() {
        return countReceipts() == 0 && !isCleaning;
    }

    boolean isFull() {
        return countReceipts() >= MAX_QUEUED_RECEIPTS;
    }

    void addReceipt(DeliveryReceipt receipt) {
        unattachedReceipts.add(new QueuedReceipt(receipt, host.getNowNanos() + CLEANUP_DELAY_NANOS));
        if (countReceipts() == MAX_CLEANUP_RECEIPTS) {
            host.scheduleAfter(0, this::startCleanupIfDue);
        }
        setTimer();
    }

    Call attachReceipts(Call call) {
        if (unattachedReceipts.isEmpty()) {
            return call;
        }
        Call.Builder extendedCall = call.toBuilder();
        for (int count = 0; count < MAX_ATTACHED_RECEIPTS && !unattachedReceipts.isEmpty(); count++) {
            attachedReceipts.add(unattachedReceipts.remove());
            extendedCall.addDeliveryReceipts(attachedReceipts.getLast().receipt());
        }
        return extendedCall.build();
    }

    void close() {
        isClosed = true;
        attachedReceipts.clear();
        unattachedReceipts.clear();
    }

    private int countReceipts() {
        return attachedReceipts.size() + unattachedReceipts.size();
    }

    private ArrayDeque<QueuedReceipt> getOldestReceipts() {
        return attachedReceipts.isEmpty() ? unattachedReceipts : attachedReceipts;
    }

    private void setTimer() {
        if (isTimerSet || isCleaning || countReceipts() == 0) {
            return;
        }
        isTimerSet = true;
        host.scheduleAfter(Math.max(0, getOldestReceipts().getFirst().dueNanos() - host.getNowNanos()), () -> {
            isTimerSet = false;
            startCleanupIfDue();
        });
    }

    /**
     * The youngest receipts of a group that is being written are left to its next write. Otherwise every cleanup of
     * such a group would append an entry.
     */
    private void startCleanupIfDue() {
        if (isCleaning || countReceipts() == 0) {
            return;
        }
        boolean isBatchFull = countReceipts() >= MAX_CLEANUP_RECEIPTS;
        if (!isBatchFull && getOldestReceipts().getFirst().dueNanos() > host.getNowNanos()) {
            setTimer();
            return;
        }
        boolean takesAll = isBatchFull || attachedReceipts.isEmpty();
        List<DeliveryReceipt> batch = new ArrayList<>();
        while (batch.size() < MAX_CLEANUP_RECEIPTS && countReceipts() > 0) {
            if (!takesAll && attachedReceipts.isEmpty()) {
                break;
            }
            batch.add(getOldestReceipts().remove().receipt());
        }
        startCleanup(batch, OutboxCleanup.getDefaultInstance());
    }

    /** Commits an entry in a group whose outbox has outlived a restore of the cluster. Only its true leader can. */
    void raiseGeneration() {
        if (!isCleaning) {
            startCleanup(List.of(), OutboxCleanup.newBuilder().setIsForced(true).build());
        }
    }

    private void startCleanup(List<DeliveryReceipt> batch, OutboxCleanup cleanup) {
        isCleaning = true;
        submitCleanup(Call.newBuilder()
                .setRequest(Request.newBuilder().setGroupId(groupId).setTimeoutMillis(Sender.CALL_TIMEOUT_MILLIS))
                .setIsPrivileged(true)
                .setOutboxCleanup(cleanup)
                .addAllDeliveryReceipts(batch)
                .build());
    }

    private void submitCleanup(Call call) {
        if (isClosed) {
            return;
        }
        host.submitCall(call, response -> {
            if (response.hasError()) {
                host.scheduleAfter(CLEANUP_DELAY_NANOS, () -> submitCleanup(call));
            } else if (!isClosed) {
                isCleaning = false;
                onCleanup.run();
                startCleanupIfDue();
            }
        });
    }
}
