package io.kopra.server.rpc;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.kopra.core.environment.Admission;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Call;
import io.kopra.core.runtime.UsageShares;
import io.kopra.server.reactor.Flow;
import io.kopra.server.reactor.Priority;
import io.kopra.server.reactor.Reactor;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * The one queue in which new work waits for the event loop: clients' requests, forwarded calls and deliveries. The loop serves
 * it after the work that is already admitted, and in fair shares by {@link Flow}. What has waited too long is refused
 * (journal/admission.md). Thread-safe.
 */
public final class AdmissionQueue implements Admission {
    /** A request that has waited this long is refused; see {@link QueueDelayLimit}. */
    public static final long MAX_QUEUED_NANOS = Duration.ofSeconds(1).toNanos();

    /** About 12,000 small requests, which the event loop takes in well under a second. */
    static final long MAX_QUEUED_BYTES = 16 << 20;

    /** The cost of a call, in cached reads. */
    private static final int CALL_COST = 8;

    private static final int BYTES_PER_COST = 1024;

    /** A batch of this cost always takes its turn, so that a long series of them cannot delay other flows. */
    private static final int MAX_IMMEDIATE_COST = 512;

    /** While both wait, deliveries get a third of what one certificate gets. */
    private static final int DELIVERY_COST_FACTOR = 3;

    /** No client waits for a delivery, and a refused one is retried. This is below the timeout of its forward. */
    private static final long MAX_DELIVERY_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

    private static final long BACKLOG_WAIT_NANOS = Duration.ofMillis(100).toNanos();

    /** Long waits are a backlog once they have lasted this long. Those after a short pause of the node end sooner. */
    private static final long MIN_BACKLOG_NANOS = Duration.ofSeconds(1).toNanos();

    /** Requests of one flow that leave the queue together. */
    interface Batch {
        /** Called on the event loop. Executes the requests if {@code isAdmitted}, and otherwise refuses them. */
        void finishWait(long waitNanos, boolean isAdmitted);
    }

    /** Streams of small requests have a limit of their own, so that large requests cannot cause their refusal. */
    private static final class QueuedBytes {
        private final AtomicLong liveBytes = new AtomicLong();
        private final AtomicLong otherBytes = new AtomicLong();

        AtomicLong getCounter(boolean isLive) {
            return isLive ? liveBytes : otherBytes;
        }
    }

    private static final class CertificateLoad {
        final QueuedBytes bytes = new QueuedBytes();
        volatile boolean isBacklogged;

        // These two belong to the event loop.
        private boolean wasLastWaitLong;
        private long backlogStartNanos;

        void recordWait(long waitNanos, long nowNanos) {
            if (!wasLastWaitLong) {
                backlogStartNanos = nowNanos - waitNanos;
            }
            wasLastWaitLong = waitNanos >= BACKLOG_WAIT_NANOS;
            isBacklogged = wasLastWaitLong && nowNanos - backlogStartNanos >= MIN_BACKLOG_NANOS;
        }
    }

    private final Reactor reactor;
    private final QueueDelayLimit delayLimit;
    private final CertificateLimits limits;
    private final LimitedBatches limitedBatches;
    private final QueuedBytes totalBytes = new QueuedBytes();
    private final AtomicInteger batchCount = new AtomicInteger();

    /** Each queued batch refers to its value, so only an idle certificate's is collected. */
    private final LoadingCache<Long, CertificateLoad> loadsByCertificateId =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(CertificateLoad::new));

    public AdmissionQueue(Reactor reactor, LongSupplier maxQueuedNanos) {
        this.reactor = reactor;
        limits = new CertificateLimits(reactor::getBusyNanos, System.nanoTime());
        limitedBatches = new LimitedBatches(reactor, limits);
        delayLimit = new QueueDelayLimit(maxQueuedNanos);
    }

    static int computeCallCost(long byteCount) {
        return CALL_COST + (int) (byteCount / BYTES_PER_COST);
    }

    /** The call table bounds the bytes of these calls. */
    @Override
    public void submitForwardedCall(Call call, int senderMemberId, Runnable onAdmitted, Runnable onRefused) {
        if (ShardRecords.isSystemGroup(call.getRequest().getGroupId())) {
            onAdmitted.run();
            return;
        }
        submitBatch(
                new Flow(UsageShares.getOwnerId(call), -senderMemberId),
                computeCallCost(call.getSerializedSize()) * (call.hasDelivery() ? DELIVERY_COST_FACTOR : 1),
                0,
                /* isLive= */ true,
                System.nanoTime(),
                (waitNanos, isAdmitted) ->
                        (isAdmitted || toleratesWait(call, waitNanos) ? onAdmitted : onRefused).run());
    }

    private static boolean toleratesWait(Call call, long waitNanos) {
        return call.getRequest().hasWatch() || (call.hasDelivery() && waitNanos < MAX_DELIVERY_WAIT_NANOS);
    }

    /** Queues {@code batch}, which has waited since {@code arrivalNanos}. Without a backlog, the loop runs its own small ones at once. */
    void submitBatch(Flow flow, int cost, long byteCount, boolean isLive, long arrivalNanos, Batch batch) {
        if (limits.isLimited(flow.certificateId())) {
            holdBatch(flow.certificateId(), cost, byteCount, isLive, arrivalNanos, batch);
            return;
        }
        boolean canRunAtOnce = cost < MAX_IMMEDIATE_COST && reactor.isCurrentThread() && reactor.isKeepingUp();
        if (canRunAtOnce && isEmpty()) {
            long waitNanos = System.nanoTime() - arrivalNanos;
            reactor.dispatchEvent(Priority.CLIENT, () -> finishWait(flow, cost, batch, arrivalNanos, waitNanos));
            return;
        }
        CertificateLoad load = loadsByCertificateId.getUnchecked(flow.certificateId());
        batchCount.incrementAndGet();
        addBytes(load, isLive, byteCount);
        // A refusal is nearly free, so a flow reaches its recent requests soon.
        IntSupplier finalCost = () -> delayLimit.isWithinLimit(System.nanoTime() - arrivalNanos) ? cost : 1;
        reactor.submitClientEvent(flow, finalCost, () -> {
            long waitNanos = System.nanoTime() - arrivalNanos;
            load.recordWait(waitNanos, arrivalNanos + waitNanos);
            batchCount.decrementAndGet();
            if (limits.isLimited(flow.certificateId())) {
                holdBatch(flow.certificateId(), cost, byteCount, isLive, arrivalNanos, batch);
            } else {
                finishWait(flow, cost, batch, arrivalNanos, waitNanos);
            }
            addBytes(load, isLive, -byteCount);
        });
    }

    private void holdBatch(
            long certificateId, int cost, long byteCount, boolean isLive, long arrivalNanos, Batch batch) {
        CertificateLoad load = loadsByCertificateId.getUnchecked(certificateId);
        addBytes(load, isLive, byteCount);
        reactor.dispatchEvent(
                Priority.CLIENT,
                () -> limitedBatches.holdBatch(certificateId, cost, arrivalNanos, (waitNanos, isAdmitted) -> {
                    load.recordWait(waitNanos, arrivalNanos + waitNanos);
                    limits.recordRequests(
                            certificateId, isAdmitted ? cost : 0, reactor.isKeepingUp(), arrivalNanos + waitNanos);
                    // This wait says nothing about the load of the event loop.
                    batch.finishWait(0, isAdmitted);
                    addBytes(load, isLive, -byteCount);
                }));
    }

    private void finishWait(Flow flow, int cost, Batch batch, long arrivalNanos, long waitNanos) {
        boolean isAdmitted = delayLimit.admitRequests(waitNanos, arrivalNanos + waitNanos);
        // The calls that nodes start themselves have no certificate id.
        if (flow.certificateId() != 0 && flow.certificateId() != UsageShares.DELIVERIES_ID) {
            limits.recordRequests(
                    flow.certificateId(), isAdmitted ? cost : 0, reactor.isKeepingUp(), arrivalNanos + waitNanos);
        }
        if (waitNanos >= BACKLOG_WAIT_NANOS) {
            limits.recordExcess(flow.certificateId());
        }
        batch.finishWait(waitNanos, isAdmitted);
    }

    /** Returns whether the certificate has a {@linkplain CertificateLimits rate limit}. */
    boolean isLimited(long certificateId) {
        return limits.isLimited(certificateId);
    }

    /** Notes that the node had no capacity for an admitted request. Called on the event loop. */
    void recordOverload(long certificateId) {
        limits.recordExcess(certificateId);
    }

    private void addBytes(CertificateLoad load, boolean isLive, long byteCount) {
        load.bytes.getCounter(isLive).addAndGet(byteCount);
        totalBytes.getCounter(isLive).addAndGet(byteCount);
    }

    boolean isEmpty() {
        return batchCount.get() == 0;
    }

    /**
     * Returns whether a request of any size may follow the {@code pendingBytes} that its caller has yet to submit. Above {@link
     * #MAX_QUEUED_BYTES}, a quarter more is reserved for the certificates that hold little.
     */
    boolean hasSpace(long certificateId, boolean isLive, long pendingBytes) {
        long byteCount = totalBytes.getCounter(isLive).get() + pendingBytes;
        return byteCount < MAX_QUEUED_BYTES
                || (byteCount < MAX_QUEUED_BYTES + MAX_QUEUED_BYTES / 4
                        && loadsByCertificateId
                                                .getUnchecked(certificateId)
                                                .bytes
                                                .getCounter(isLive)
                                                .get()
                                        + pendingBytes
                                < MAX_QUEUED_BYTES / 8);
    }

    /** Returns whether a unary call with this certificate would probably wait for long. */
    boolean isBacklogged(long certificateId) {
        CertificateLoad load = loadsByCertificateId.getUnchecked(certificateId);
        return load.isBacklogged && load.bytes.getCounter(/* isLive= */ false).get() >= MAX_QUEUED_BYTES / 32;
    }
}
