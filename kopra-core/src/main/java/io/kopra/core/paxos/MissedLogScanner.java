package io.kopra.core.paxos;

import com.google.protobuf.ByteString;
import io.kopra.core.environment.GroupRows;
import io.kopra.core.environment.MemoryUse;
import io.kopra.core.environment.ReadMode;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.Fetch;
import io.kopra.core.proto.Learn;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.runtime.NodeRuntime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the missed puts that a full disk should take. It reads a group's missed log without storing it, up to the
 * <i>target</i>: the group's deletion, or the first position at which the rows are smaller than now. If the puts before
 * the target fit in the spare space, the replica takes them. Otherwise it asks for a {@link FullDiskBypass}.
 */
final class MissedLogScanner {
    /** Bounds the memory and the traffic of the scans that need more than one reply. */
    private static final int MAX_LONG_SCANS = 8;

    /** Limits them to 8 MB/s together. */
    private static final long NANOS_PER_SCANNED_BYTE = 125;

    /** After a scan that has freed nothing, the group's next one waits this long, unless a delete arrives. */
    private static final int PAUSE_LEASES = 150;

    /** It always waits for this multiple of that scan's duration, so that other groups get a turn. */
    private static final int MIN_PAUSE_FACTOR = 2;

    private static final int TIMEOUT_LEASES = 4;

    interface FetchSender {
        void sendFetch(Replica replica, int site, Fetch.Builder fetch);
    }

    private static final class Scan {
        final long id;
        final long basePosition;
        final long startNanos;
        long scannedPosition;
        long scannedBytes;
        long maxReplyBytes;
        long lastReplyBytes;
        long requestNanos;
        boolean isLong;
        boolean hasDelete;

        /** The scan waits for the rate limit, or for a worker, which owns {@link #estimate} meanwhile. */
        boolean isBusy;

        final RowBytesEstimate estimate = new RowBytesEstimate();

        Scan(long id, long basePosition, long startNanos) {
            this.id = id;
            this.basePosition = basePosition;
            this.startNanos = startNanos;
            scannedPosition = basePosition;
        }
    }

    private static final class Pause {
        final long minEndNanos;
        boolean hasDelete;

        Pause(long minEndNanos) {
            this.minEndNanos = minEndNanos;
        }
    }

    private record CatchUp(long targetPosition, long reservedBytes) {}

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final FetchSender fetchSender;
    private final ActiveGroups<Scan> scans = new ActiveGroups<>();
    private final ActiveGroups<CatchUp> catchUps = new ActiveGroups<>();
    private final Map<String, Pause> pausesByGroupId = new HashMap<>();
    private int longScanCount;
    private long reservedBytes;

    MissedLogScanner(NodeRuntime runtime, LocalVoter localVoter, FetchSender fetchSender) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.fetchSender = fetchSender;
    }

    /** Returns the position through which the replica may take puts, or 0. */
    long getTargetPosition(Replica replica) {
        CatchUp catchUp = catchUps.findState(replica);
        return catchUp == null ? 0 : catchUp.targetPosition();
    }

    /** Notes that the leader has proposed a delete which the replica could not take. */
    void recordDelete(Replica replica) {
        Scan scan = scans.findState(replica);
        if (scan != null) {
            scan.hasDelete = true;
        }
        Pause pause = pausesByGroupId.get(replica.getGroupId());
        if (pause != null) {
            pause.hasDelete = true;
        }
    }

    /** Called with each background reply on a full disk, after the replica has taken what it may. */
    void handleLearn(Replica replica, int site, Learn learn) {
        if (getTargetPosition(replica) > replica.getCommitPosition()) {
            return;
        }
        removeCatchUp(replica);
        if (learn.getState().getLastDeletion().getLogPosition() > replica.getCommitPosition()) {
            recordDelete(replica);
        }
        Scan scan = scans.findState(replica);
        long knownCount =
                (scan == null ? replica.getCommitPosition() : scan.scannedPosition) + 1 - learn.getFirstPosition();
        if (knownCount < 0
                || knownCount >= learn.getEntriesCount()
                || !replica.hasRows()
                || runtime.getAccount(MemoryUse.MISSED_ENTRIES).isExhausted()) {
            return;
        }
        if (scan == null) {
            if (replica.countUnwrittenEffects() > 0 || isPaused(replica)) {
                return;
            }
            scan = new Scan(runtime.requestIds().allocateId(), replica.getCommitPosition(), runtime.getNowNanos());
            scans.putState(replica, scan);
        }
        if (!scan.isBusy) {
            measureEntries(replica, site, scan, learn, (int) knownCount);
        }
    }

    private void measureEntries(Replica replica, int site, Scan scan, Learn learn, int firstIndex) {
        List<Entry> entries = learn.getEntriesList().subList(firstIndex, learn.getEntriesCount());
        long deletionPosition = learn.getState().getLastDeletion().getLogPosition();
        long deletionCount = deletionPosition - scan.scannedPosition;
        ByteString groupKey = replica.getGroupKey();
        scan.isBusy = true;
        scan.lastReplyBytes = learn.getSerializedSize();
        scan.maxReplyBytes = Math.max(scan.maxReplyBytes, learn.getSerializedSize());
        runtime.getAccount(MemoryUse.MISSED_ENTRIES).addBytes(learn.getSerializedSize());
        runtime.queryStore(
                snapshot -> {
                    int count = 0;
                    try (GroupRows rows = snapshot.openGroup(groupKey.toByteArray(), ReadMode.UNCACHED)) {
                        do {
                            scan.estimate.addEffects(entries.get(count++).getEffects(), rows);
                        } while (count < entries.size() && count != deletionCount && !scan.estimate.freesSpace());
                    }
                    return count;
                },
                count -> {
                    runtime.getAccount(MemoryUse.MISSED_ENTRIES).addBytes(-learn.getSerializedSize());
                    scan.isBusy = false;
                    scan.scannedPosition += count;
                    scan.scannedBytes += Accepts.countBytes(entries.subList(0, count));
                    boolean isAtTarget = scan.estimate.freesSpace() || scan.scannedPosition == deletionPosition;
                    advanceScan(replica, site, scan, isAtTarget, scan.scannedPosition < learn.getCommitPosition());
                });
    }

    private void advanceScan(Replica replica, int site, Scan scan, boolean isAtTarget, boolean hasMoreEntries) {
        long spareBytes = runtime.environment().storage().getSpareBytes();
        long peakBytes = scan.estimate.getPeakBytes() + Learner.DISK_BYTES_PER_LEARNED_BYTE * scan.maxReplyBytes;
        Fetch.Builder fetch = Fetch.newBuilder().setIsBackground(true);
        if (!isValid(replica, scan)) {
            removeScan(replica, scan);
        } else if (peakBytes > spareBytes && (isAtTarget || scan.scannedBytes > FullDiskBypass.MAX_GROUP_BYTES)) {
            removeScan(replica, scan);
            pauseScans(replica, scan, isAtTarget);
            fetchSender.sendFetch(replica, site, fetch.setRefusedLogBytes(scan.scannedBytes));
        } else if (isAtTarget) {
            removeScan(replica, scan);
            if (peakBytes <= spareBytes - reservedBytes) {
                CatchUp catchUp = new CatchUp(scan.scannedPosition, peakBytes);
                catchUps.putState(replica, catchUp);
                reservedBytes += peakBytes;
                scheduleCatchUpTimeout(replica, catchUp);
                fetchSender.sendFetch(replica, site, fetch);
            }
        } else if (hasMoreEntries && (scan.isLong || longScanCount < MAX_LONG_SCANS)) {
            continueScan(replica, site, scan);
        } else {
            removeScan(replica, scan);
            if (scan.isLong) {
                pauseScans(replica, scan, false);
            }
        }
    }

    private boolean isValid(Replica replica, Scan scan) {
        return runtime.isDiskFull()
                && replica.hasRows()
                && replica.getCommitPosition() == scan.basePosition
                && localVoter.findVoters(replica) != null;
    }

    private void continueScan(Replica replica, int site, Scan scan) {
        if (!scan.isLong) {
            scan.isLong = true;
            longScanCount++;
            scheduleScanTimeout(replica, scan.id);
        }
        scan.isBusy = true;
        runtime.timers().scheduleAfter(scan.lastReplyBytes * longScanCount * NANOS_PER_SCANNED_BYTE, () -> {
            scan.isBusy = false;
            scan.requestNanos = runtime.getNowNanos();
            if (isValid(replica, scan)) {
                fetchSender.sendFetch(
                        replica,
                        site,
                        Fetch.newBuilder().setIsBackground(true).setCommitPosition(scan.scannedPosition));
            } else {
                removeScan(replica, scan);
            }
        });
    }

    private void removeScan(Replica replica, Scan scan) {
        scans.removeState(replica);
        longScanCount -= scan.isLong ? 1 : 0;
    }

    private void pauseScans(Replica replica, Scan scan, boolean isAtTarget) {
        long nowNanos = runtime.getNowNanos();
        long minNanos = runtime.intervals().getRetryNanos() + MIN_PAUSE_FACTOR * (nowNanos - scan.startNanos);
        Pause pause = new Pause(nowNanos + minNanos);
        pause.hasDelete = isAtTarget || scan.hasDelete;
        String groupId = replica.getGroupId();
        pausesByGroupId.put(groupId, pause);
        runtime.timers()
                .scheduleAfter(
                        pause.hasDelete
                                ? minNanos
                                : minNanos + PAUSE_LEASES * runtime.intervals().leaseNanos(),
                        () -> pausesByGroupId.remove(groupId, pause));
    }

    private boolean isPaused(Replica replica) {
        Pause pause = pausesByGroupId.get(replica.getGroupId());
        return pause != null && (!pause.hasDelete || runtime.getNowNanos() < pause.minEndNanos);
    }

    private void removeCatchUp(Replica replica) {
        CatchUp catchUp = catchUps.findState(replica);
        if (catchUp != null) {
            catchUps.removeState(replica);
            reservedBytes -= catchUp.reservedBytes();
        }
    }

    private void scheduleScanTimeout(Replica replica, long scanId) {
        long timeoutNanos = TIMEOUT_LEASES * runtime.intervals().leaseNanos();
        // The timer must not keep the estimate of a finished scan on the heap.
        runtime.timers().scheduleAfter(timeoutNanos, () -> {
            Scan scan = scans.findState(replica);
            if (scan != null && scan.id == scanId) {
                if (scan.isBusy || runtime.getNowNanos() - scan.requestNanos < timeoutNanos) {
                    scheduleScanTimeout(replica, scanId);
                } else {
                    removeScan(replica, scan);
                }
            }
        });
    }

    private void scheduleCatchUpTimeout(Replica replica, CatchUp catchUp) {
        long previousPosition = replica.getCommitPosition();
        runtime.timers().scheduleAfter(TIMEOUT_LEASES * runtime.intervals().leaseNanos(), () -> {
            if (catchUp.equals(catchUps.findState(replica))) {
                long position = replica.getCommitPosition();
                if (position > previousPosition && position < catchUp.targetPosition()) {
                    scheduleCatchUpTimeout(replica, catchUp);
                } else {
                    removeCatchUp(replica);
                }
            }
        });
    }
}
