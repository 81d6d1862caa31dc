package io.kopra.core.read;

import com.google.protobuf.ByteString;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.RowOverlay;
import io.kopra.core.replica.RowView;
import io.kopra.core.routing.CallStage;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Runs the reads of groups with many unwritten effects. A read must decode those effects, so such a group has one job at
 * a time, which answers all waiting reads and passes its overlay on to the next (journal/contention.md).
 */
final class ReadBatcher {
    /** Up to these limits, a read decodes the effects itself, in parallel with other reads. */
    private static final int MAX_UNSHARED_EFFECTS = 32;

    private static final int MAX_UNSHARED_BYTES = 64 << 10;

    /** Bounds the results that one job holds. */
    private static final int MAX_READS_PER_JOB = 64;

    /** Starts a read at the replica's commit position. */
    interface ReadStarter {
        /** Returns whether {@code job} must run, or false if its call has been answered or passed on. */
        boolean startRead(Replica replica, ReadJob job);
    }

    private static final class Batch {
        final ArrayDeque<ReadJob> waitingJobs = new ArrayDeque<>();
        RowOverlay overlay = new RowOverlay(new ArrayList<>());
        /** The replica's count of applied effects when {@link #overlay} was last extended. */
        long appliedEffectsCount;

        boolean isJobRunning;
    }

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final ReplicaCache replicas;
    private final ReadStarter starter;
    private final ActiveGroups<Batch> batches = new ActiveGroups<>();

    ReadBatcher(NodeRuntime runtime, LocalVoter localVoter, ReplicaCache replicas, ReadStarter starter) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.replicas = replicas;
        this.starter = starter;
    }

    /** Answers the call of {@code job} at the replica's commit position, or at a later one. */
    void executeRead(Replica replica, ReadJob job) {
        job.getCall().markExecuting();
        if (job.isLarge() || !replica.exceedsUnwrittenEffects(MAX_UNSHARED_EFFECTS, MAX_UNSHARED_BYTES)) {
            if (!job.getPermit().tryAcquire()) {
                long position = replica.getCommitPosition();
                job.getPermit().awaitGrant(job.getCall(), () -> resumeRead(job, position));
            } else if (starter.startRead(replica, job)) {
                submitJob(replica, job);
            } else {
                job.releasePermits();
            }
            return;
        }
        // The group's one job bounds these reads, and permits that waited for it would be lost to other groups.
        job.releasePermits();
        Batch batch = batches.findState(replica);
        if (batch == null) {
            batch = new Batch();
            batches.putState(replica, batch);
        }
        job.getCall().enterStage(CallStage.AWAITING_WORKER);
        batch.waitingJobs.add(job);
        startJob(replica, batch);
    }

    /** Continues a read that has waited since {@code position}. The replica may have been evicted or dropped since. */
    private void resumeRead(ReadJob job, long position) {
        replicas.withReplica(job.getCall().getRequest().getGroupId(), replica -> {
            if (localVoter.findVoters(replica) != null && replica.getCommitPosition() >= position) {
                executeRead(replica, job);
            } else {
                job.releasePermits();
                job.getCall().routeAgain();
            }
        });
    }

    private void submitJob(Replica replica, ReadJob job) {
        long position = replica.getCommitPosition();
        RowView rows = replicas.openRowView(replica);
        Supplier<ReadJob> execution = () -> {
            try (rows) {
                return job.executeQueries(rows);
            }
        };
        runtime.environment().workers().submitJob(execution, _ -> finishJob(job, position));
    }

    private void finishJob(ReadJob job, long position) {
        if (!job.finishAttempt()) {
            resumeRead(job, position);
        }
    }

    private void startJob(Replica replica, Batch batch) {
        if (batch.isJobRunning) {
            return;
        }
        // Set first, because answering a call can submit another read.
        batch.isJobRunning = true;
        List<ReadJob> jobs = new ArrayList<>();
        while (!batch.waitingJobs.isEmpty() && jobs.size() < MAX_READS_PER_JOB) {
            ReadJob job = batch.waitingJobs.remove();
            if (!job.getCall().isDone() && starter.startRead(replica, job)) {
                jobs.add(job);
            }
        }
        if (jobs.isEmpty()) {
            batch.isJobRunning = false;
            return;
        }
        extendOverlay(replica, batch);
        RowView rows =
                new RowView(runtime.environment().storage().acquireSnapshot(), replica.getGroupKey(), batch.overlay);
        long position = replica.getCommitPosition();
        runtime.environment().workers().submitJob(() -> executeJobs(rows, jobs), _ -> {
            jobs.forEach(job -> finishJob(job, position));
            batch.isJobRunning = false;
            startJob(replica, batch);
        });
    }

    /** Brings the overlay to the commit position. It is rebuilt when most of it has reached the store. */
    private static void extendOverlay(Replica replica, Batch batch) {
        long missingCount = replica.getAppliedEffectsCount() - batch.appliedEffectsCount;
        batch.appliedEffectsCount = replica.getAppliedEffectsCount();
        List<ByteString> effects = replica.copyUnwrittenEffects();
        if (missingCount >= effects.size() || batch.overlay.getEffectsCount() > 3L * effects.size()) {
            batch.overlay = new RowOverlay(effects);
        } else {
            effects.subList(effects.size() - (int) missingCount, effects.size()).forEach(batch.overlay::addEffects);
        }
    }

    private static List<ReadJob> executeJobs(RowView rows, List<ReadJob> jobs) {
        try (rows) {
            jobs.forEach(job -> job.executeQueries(rows));
            return jobs;
        }
    }

    /** Drops the overlays that are not in use. Called once per tick. */
    void removeIdleBatches() {
        batches.visitStates((replica, batch) -> {
            if (!batch.isJobRunning) {
                batches.removeState(replica);
            }
        });
    }
}
