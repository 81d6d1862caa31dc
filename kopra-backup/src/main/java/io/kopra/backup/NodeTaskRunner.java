package io.kopra.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.grpc.Context;
import io.kopra.api.KopraException;
import io.kopra.api.Shards;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.BackupTask;
import io.kopra.api.proto.BackupTaskResult;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.RepositoryLocation;
import io.kopra.api.proto.ShardMap;
import io.kopra.backup.repository.Partition;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.client.AdminClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs each task on a voter of its groups. If that node fails, the voter in the next site repeats the task. */
public final class NodeTaskRunner implements TaskRunner {
    private static final int MAX_GROUPS_PER_TASK = 1_000;

    /** A node works on the others while one task finishes its largest group, and while the next is on its way. */
    private static final int TASKS_PER_NODE = 4;

    private static final int MIN_PARTITION_CONCURRENCY = 16;
    private static final int MAX_PARTITION_CONCURRENCY = 256;

    /** A task has no useful deadline, because a group may be large and the rate low. Its node is probed instead. */
    private static final Duration TASK_TIMEOUT = Duration.ofDays(1);

    private static final Duration FAILED_NODE_DELAY = Duration.ofSeconds(30);

    /** While a task runs, its node is probed, or sent renewed credentials, at this interval. */
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(5);

    /** The load and the failures of nodes, which the runners of one process may share. */
    public static final class NodeUsages {
        private final Map<Integer, NodeUsage> usagesByMemberId = new ConcurrentHashMap<>();
    }

    private static final class NodeUsage {
        final Semaphore permits = new Semaphore(TASKS_PER_NODE, true);
        volatile long retryNanos = System.nanoTime();
        volatile @Nullable BackupException lastFailure;
    }

    private final ClusterControl control;
    private final BackupTask template;
    private final Supplier<RepositoryLocation> locationSource;
    private final Consumer<String> progressPrinter;
    private final NodeUsages nodes;

    /** {@code template} has the limits of each task. {@code locationSource} gives the current credentials. */
    public NodeTaskRunner(
            ClusterControl control,
            BackupTask template,
            Supplier<RepositoryLocation> locationSource,
            NodeUsages nodes,
            Consumer<String> progressPrinter) {
        this.nodes = nodes;
        this.control = control;
        this.template = template;
        this.locationSource = locationSource;
        this.progressPrinter = progressPrinter;
    }

    @Override
    public int getPartitionConcurrency() {
        return Math.clamp(
                2L * control.getShardMap().getMembersCount(), MIN_PARTITION_CONCURRENCY, MAX_PARTITION_CONCURRENCY);
    }

    @Override
    public <T> List<BackupTaskResult> runTasks(
            List<Assignment<T>> assignments, Function<List<T>, BackupTask.Builder> createTask) {
        return runAtSites(
                assignments, createTask, new SiteFailover(control.getShardMap().getSitesCount()));
    }

    @Override
    public BackupTaskResult runPartitionTask(ClusterControl cluster, Partition partition, BackupTask.Builder task) {
        SiteFailover failover = new SiteFailover(cluster.getShardMap().getSitesCount());
        BackupTask mergedTask = task.mergeFrom(template).build();
        while (true) {
            Member member = ClusterControl.findVoter(
                    cluster.getShardMap(), partition.firstShard(), failover.selectSite(partition.index()));
            try {
                return runOnNode(member, mergedTask);
            } catch (BackupException exception) {
                failover = failover.handleFailure(member, exception, this::probeNode);
            }
        }
    }

    private <T> List<BackupTaskResult> runAtSites(
            List<Assignment<T>> assignments, Function<List<T>, BackupTask.Builder> createTask, SiteFailover failover) {
        ShardMap shardMap = control.getShardMap();
        Map<Integer, List<Assignment<T>>> assignmentsByMemberId = assignments.stream()
                .collect(Collectors.groupingBy(assignment -> shardMap.getShards(
                                Shards.computeShard(assignment.groupId(), shardMap.getShardsCount()))
                        .getMemberIds(failover.selectSite(assignment.site()))));
        List<Member> members = shardMap.getMembersList().stream()
                .filter(member -> assignmentsByMemberId.containsKey(member.getMemberId()))
                .toList();
        Queue<BackupTaskResult> results = new ConcurrentLinkedQueue<>();
        ConcurrentTasks.runForEach(members, members.size(), member -> {
            List<Assignment<T>> memberAssignments = requireNonNull(assignmentsByMemberId.get(member.getMemberId()));
            for (List<Assignment<T>> batch : Lists.partition(memberAssignments, MAX_GROUPS_PER_TASK)) {
                BackupTask.Builder task =
                        createTask.apply(batch.stream().map(Assignment::work).toList());
                try {
                    results.add(runOnNode(member, task.mergeFrom(template).build()));
                } catch (BackupException exception) {
                    results.addAll(
                            runAtSites(batch, createTask, failover.handleFailure(member, exception, this::probeNode)));
                }
            }
        });
        return List.copyOf(results);
    }

    /** Returns whether the node answers, and then stops skipping it. */
    private boolean probeNode(Member member) {
        try {
            ConcurrentTasks.callBlocking(control.getAdmin().getStatus(member.getAddress(), control.getTimeout())::get);
        } catch (KopraException _) {
            return false;
        }
        getUsage(member).lastFailure = null;
        return true;
    }

    private NodeUsage getUsage(Member member) {
        return nodes.usagesByMemberId.computeIfAbsent(member.getMemberId(), _ -> new NodeUsage());
    }

    private BackupTaskResult runOnNode(Member member, BackupTask task) {
        NodeUsage node = getUsage(member);
        return ConcurrentTasks.callWithPermits(node.permits, 1, () -> {
            BackupException lastFailure = node.lastFailure;
            if (lastFailure != null && System.nanoTime() - node.retryNanos < 0) {
                throw lastFailure;
            }
            BackupTaskResult result;
            try {
                result = callNode(member.getAddress(), task);
            } catch (KopraException exception) {
                BackupException failure = new BackupException(
                        exception.getCode().name(), exception.getError().getMessage());
                failure.initCause(exception);
                node.retryNanos = System.nanoTime() + FAILED_NODE_DELAY.toNanos();
                node.lastFailure = failure;
                progressPrinter.accept("Node %s is skipped: %s".formatted(member.getNodeName(), failure.getMessage()));
                throw failure;
            }
            if (!result.getErrorCode().isEmpty()) {
                throw new BackupException(
                        result.getErrorCode(), "Node %s: %s".formatted(member.getNodeName(), result.getErrorMessage()));
            }
            result.getNoticesList().forEach(progressPrinter);
            return result;
        });
    }

    /** Leaving this method cancels the call, and so stops the task. */
    private BackupTaskResult callNode(String address, BackupTask task) {
        AdminClient admin = control.getAdmin();
        RepositoryLocation firstLocation = locationSource.get();
        try (Context.CancellableContext context = Context.current().withCancellation()) {
            Context previous = context.attach();
            CompletableFuture<BackupTaskResult> call;
            try {
                call = admin.callMethod(
                        address,
                        AdminGrpc.getRunBackupTaskMethod(),
                        task.toBuilder().setLocation(firstLocation).build(),
                        TASK_TIMEOUT);
            } finally {
                context.detach(previous);
            }
            return ConcurrentTasks.callBlocking(() -> {
                RepositoryLocation sentLocation = firstLocation;
                while (true) {
                    try {
                        return call.get(PROBE_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
                    } catch (TimeoutException _) {
                        RepositoryLocation location = locationSource.get();
                        if (location.equals(sentLocation)) {
                            admin.getStatus(address, control.getTimeout()).get();
                        } else {
                            BackupTask renewal = BackupTask.newBuilder()
                                    .setLocation(location)
                                    .build();
                            admin.callMethod(address, AdminGrpc.getRunBackupTaskMethod(), renewal, control.getTimeout())
                                    .get();
                            sentLocation = location;
                        }
                    }
                }
            });
        }
    }
}
