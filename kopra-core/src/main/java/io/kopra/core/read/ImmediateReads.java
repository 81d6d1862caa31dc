package io.kopra.core.read;

import com.google.protobuf.ByteString;
import io.kopra.api.ReadVersion;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.model.ClientPositions;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.ClockEvidence;
import io.kopra.core.replica.IdleGroup;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transaction.Authorities;
import io.kopra.core.transaction.RowSpace;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Answers the reads of a client's batch that wait for nothing: the replica is current, and the rows are in memory. They
 * need no pending call and no replica on the heap. The event loop confirms their positions, and one job reads all their rows,
 * so that the processor's cache misses overlap (journal/read-path.md).
 */
final class ImmediateReads {
    /** Fewer reads take the event loop less time than waking a worker. */
    private static final int MIN_READS_PER_JOB = 6;

    /** Bounds the responses that jobs hold, and the reads that a stalled disk holds up. The event loop executes further batches. */
    private static final int MAX_RUNNING_JOBS = 16;

    /** A job reads files for this long, which suffices if the operating system has cached them. Later misses become calls. */
    private static final long FILE_READ_NANOS = Duration.ofMillis(2).toNanos();

    /** A job that takes this long suggests a slow disk, behind which cached reads must not wait. */
    private static final long SLOW_JOB_NANOS = Duration.ofMillis(20).toNanos();

    /** After a slow job, jobs read no files for this multiple of its duration. */
    private static final int SLOW_JOB_BACKOFF_FACTOR = 10;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final ReplicaCache replicas;
    private final CurrentReads currentReads;

    private final CachedRows cachedRows;

    /** For jobs. */
    private final Deque<CachedRows> spareCachedRows = new ArrayDeque<>();

    private int runningJobCount;

    /** Jobs read no files before this time. */
    private volatile long nextBlockingNanos;

    /** The last batch missed the cache, so even a small one is likely to need a worker. */
    private boolean hasMissedCache;

    ImmediateReads(
            NodeRuntime runtime,
            Topology topology,
            ReplicaCache replicas,
            CurrentReads currentReads,
            CachedRows cachedRows) {
        this.runtime = runtime;
        this.topology = topology;
        this.replicas = replicas;
        this.currentReads = currentReads;
        this.cachedRows = cachedRows;
    }

    /** {@code caller} has the fields that the calls of {@code reads} would have, besides their requests. */
    void serveReads(Call caller, List<SimpleRead> reads, SimpleRead.Receiver receiver) {
        List<String> groupIds = new ArrayList<>(reads.size());
        reads.forEach(read -> groupIds.add(read.getGroupId()));
        replicas.prefetchGroups(groupIds);
        Authority authority = Authorities.getAuthority(caller);
        ConfirmedReads confirmed = new ConfirmedReads(reads.size());
        List<SimpleRead> declinedReads = new ArrayList<>();
        for (SimpleRead read : reads) {
            if (!Authorities.hasAccess(authority, read.getGroupId())
                    || !tryConfirmRead(read, caller.getClockEvidence(), confirmed)) {
                declinedReads.add(read);
            }
        }
        if (declinedReads.size() < reads.size()) {
            executeReads(confirmed, receiver);
        }
        if (!declinedReads.isEmpty()) {
            receiver.declineReads(declinedReads);
        }
    }

    private boolean tryConfirmRead(SimpleRead read, ClockEvidence evidence, ConfirmedReads confirmed) {
        int shard = topology.computeShard(read.getGroupId());
        VoterSet voters = topology.findVotersIfVoting(shard);
        if (voters == null) {
            return false;
        }
        long shardOffset = ClientPositions.computeBaseOffset(topology.getShardMap(), voters.getRecord());
        long shardResetToken = voters.getRecord().getResetToken();
        Replica replica = replicas.findHeapReplica(read.getGroupId());
        if (replica != null) {
            CachedRows.Source source = CachedRows.Source.fromReplica(
                    replica,
                    ClientPositions.computeVersion(
                            replica.getCommitPosition(), shardOffset, shardResetToken, replica.getState()));
            if (source == null || !currentReads.isCurrent(replica, voters, evidence)) {
                return false;
            }
            confirmed.addRead(read, source, currentReads.recordLocalRead(replica));
            return true;
        }
        IdleGroup group = replicas.findIdleGroup(read.getGroupId());
        if (group == null || !currentReads.isCurrent(group, voters, evidence)) {
            return false;
        }
        runtime.countEvent(EventCounts.Event.IDLE_GROUP_READS);
        confirmed.addRead(
                read,
                new CachedRows.Source(
                        shard,
                        RowSpace.getUserSpace(group.usesAlternateRows()),
                        new ReadVersion(
                                shardOffset + group.position(),
                                group.historyId(),
                                shardResetToken ^ group.resetToken()),
                        List.of()),
                currentReads.recordLocalRead(read.getGroupId(), group));
        return true;
    }

    private void executeReads(ConfirmedReads confirmed, SimpleRead.Receiver receiver) {
        StoreSnapshot snapshot = runtime.environment().storage().acquireSnapshot();
        if ((confirmed.getReads().size() < MIN_READS_PER_JOB && !hasMissedCache)
                || runningJobCount == MAX_RUNNING_JOBS) {
            finishReads(confirmed, confirmed.executeReads(snapshot, cachedRows, () -> false), receiver);
            return;
        }
        runningJobCount++;
        CachedRows jobRows = Objects.requireNonNullElseGet(spareCachedRows.poll(), CachedRows::new);
        runtime.environment().workers().submitDeferrableJob(() -> runJob(confirmed, snapshot, jobRows), responses -> {
            runningJobCount--;
            spareCachedRows.push(jobRows);
            finishReads(confirmed, responses, receiver);
        });
    }

    /** Runs on a worker. */
    private List<@Nullable ByteString> runJob(ConfirmedReads confirmed, StoreSnapshot snapshot, CachedRows jobRows) {
        long startNanos = runtime.getNowNanos();
        if (startNanos < nextBlockingNanos) {
            return confirmed.executeReads(snapshot, jobRows, () -> false);
        }
        List<@Nullable ByteString> responses =
                confirmed.executeReads(snapshot, jobRows, () -> runtime.getNowNanos() - startNanos < FILE_READ_NANOS);
        long durationNanos = runtime.getNowNanos() - startNanos;
        if (durationNanos >= SLOW_JOB_NANOS) {
            nextBlockingNanos = startNanos + SLOW_JOB_BACKOFF_FACTOR * durationNanos;
        }
        return responses;
    }

    private void finishReads(
            ConfirmedReads confirmed, List<@Nullable ByteString> responses, SimpleRead.Receiver receiver) {
        for (int index = 0; index < responses.size(); index++) {
            if (responses.get(index) != null) {
                runtime.countEvent(EventCounts.Event.REQUESTS);
                runtime.countEvent(EventCounts.Event.IMMEDIATE_READS);
                currentReads.countLocalRead(confirmed.isAtFollower(index));
            }
        }
        hasMissedCache = confirmed.hasMissedCache();
        receiver.acceptResponses(confirmed.getReads(), responses);
    }
}
