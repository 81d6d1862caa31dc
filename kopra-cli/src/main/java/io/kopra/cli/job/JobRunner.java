package io.kopra.cli.job;

import com.google.common.util.concurrent.RateLimiter;
import io.kopra.api.Shards;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.backup.ClusterControl;
import io.kopra.backup.PartitionLister;
import io.kopra.backup.ProgressBar;
import io.kopra.backup.repository.Partition;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.cli.framework.CommandException;
import io.kopra.cli.job.JobStore.Job;
import io.kopra.cli.job.JobStore.PartitionResult;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a job. It visits the partitions that have no result, and the groups that have failed. */
public final class JobRunner {
    /** Bounds the stored failures, and ends a job whose procedure is broken. */
    public static final int MAX_FAILED_GROUPS = 1_000;

    private static final int CONCURRENT_PARTITIONS = 8;

    /** With a round trip of 100 ms, all partitions together can make 20,000 calls a second. */
    private static final int CONCURRENT_GROUPS = 256;

    private final JobStore store;
    private final ClusterControl control;
    private final PartitionLister lister;
    private final AtomicInteger failureCount = new AtomicInteger();
    private final Map<String, String> errorsByGroupId = new ConcurrentHashMap<>();

    public JobRunner(JobStore store, ClusterControl control) {
        this.store = store;
        this.control = control;
        this.lister = new PartitionLister(control);
    }

    /** Returns the errors of this run by group id. The store has only their codes. */
    public Map<String, String> runJob(
            String name, JobStore.Task task, double callsPerSecond, Consumer<String> progressPrinter) {
        int shardCount = control.fetchCurrentMap().getShardsCount();
        int shardsPerPartition = lister.chooseShardsPerPartition(ListGroupsRequest.getDefaultInstance());
        Job job = store.startRun(new Job(name, UUID.randomUUID().toString(), task, shardCount, shardsPerPartition, 1));
        if (job.shardCount() != shardCount) {
            throw new CommandException(
                    "JOB_EXISTS",
                    "Job '%s' is of a cluster with %d shards, not %d".formatted(name, job.shardCount(), shardCount));
        }
        GroupCaller caller = new GroupCaller(store.client(), job, RateLimiter.create(callsPerSecond), store.timeout());
        Map<Integer, PartitionResult> results = store.readResults(job);
        if (job.runCount() > 1) {
            progressPrinter.accept(
                    "The job exists, so this run omits the groups that it has finished. To call them again, choose a new name");
        }
        ProgressBar progress = new ProgressBar(progressPrinter, "Running", shardCount, "shards");
        // Adjacent partitions have the same nodes. In bit-reversed order, those in progress are spread over all nodes.
        List<Partition> partitions = Partition.listPartitions(shardCount, job.shardsPerPartition()).stream()
                .sorted(Comparator.comparingInt(partition -> Integer.reverse(partition.index())))
                .toList();
        ConcurrentTasks.runForEach(partitions, CONCURRENT_PARTITIONS, partition -> {
            PartitionResult previous = results.get(partition.index());
            if (previous == null || !previous.failures().isEmpty()) {
                PartitionResult result = visitPartition(caller, partition, previous);
                // Concurrent transactions on the jobs' group would only conflict.
                synchronized (this) {
                    store.saveResult(job, partition.index(), result);
                }
            }
            progress.addCompleted(partition.endShard() - partition.firstShard());
        });
        progress.finishStep();
        return errorsByGroupId;
    }

    private PartitionResult visitPartition(
            GroupCaller caller, Partition partition, @Nullable PartitionResult previous) {
        List<String> groupIds = lister.listExistingGroupIds(
                partition,
                store.client(),
                id -> id.startsWith(caller.job().task().groupPrefix())
                        && !id.startsWith(Shards.SYSTEM_GROUP_PREFIX)
                        && !id.equals(JobStore.GROUP_ID)
                        && (previous == null || previous.failures().containsKey(id)));
        Map<String, String> failures = new ConcurrentHashMap<>();
        ConcurrentTasks.runForEach(
                groupIds,
                CONCURRENT_GROUPS,
                groupId -> caller.runSteps(groupId).ifPresent(error -> {
                    errorsByGroupId.put(groupId, error);
                    failures.put(groupId, GroupCaller.removeErrorText(error));
                    if (failureCount.incrementAndGet() > MAX_FAILED_GROUPS) {
                        throw new CommandException(
                                "JOB_FAILED",
                                "Over %,d groups have failed; remove the cause, and repeat the command. Group %s: %s"
                                        .formatted(MAX_FAILED_GROUPS, groupId, error));
                    }
                }));
        long earlierCount = previous == null ? 0 : previous.finishedGroupCount();
        return new PartitionResult(earlierCount + groupIds.size() - failures.size(), failures);
    }
}
