package io.kopra.backup.task;

import com.google.common.util.concurrent.RateLimiter;
import io.kopra.api.HistoryIds;
import io.kopra.api.KopraException;
import io.kopra.api.RequestValidator;
import io.kopra.api.Shards;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.BackupTask;
import io.kopra.api.proto.BackupTaskResult;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.CopyGroups;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.GroupEntry;
import io.kopra.api.proto.PackRecord;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.backup.repository.PackWriter;
import io.kopra.backup.repository.Repository;
import io.kopra.backup.repository.StoredGroup;
import io.kopra.backup.storage.BackupException;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.backup.storage.MemoryBudget;
import io.kopra.client.KopraClient;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Executes the backup tasks of one process, within one budget of memory and bandwidth. Thread-safe. */
public final class TaskExecutor {
    /** This many small groups hide a round trip between sites. */
    private static final int MAX_CONCURRENT_GROUPS = 256;

    /** Each task fills a pack on the heap, which the garbage collector copies until it is full. */
    private static final int MAX_RUNNING_COPY_TASKS = 3;

    /** Exceeds the time that the repository's own timeouts and retries allow without progress. */
    private static final Duration COPY_PROGRESS_TIMEOUT = Duration.ofMinutes(10);

    /** Of all tasks, since a copy may wait for a thread or for bandwidth while others use them. */
    private final AtomicLong progressCount = new AtomicLong();

    private final Semaphore copyTaskPermits = new Semaphore(MAX_RUNNING_COPY_TASKS, true);
    private final Semaphore commitBytePermits = GroupClient.createCommitBytePermits();
    private final long minGroupBytes;
    private final MemoryBudget groupBudget;

    /** For the messages on {@link #copyThreads}. It is separate, because groups hold {@link #groupBudget} while they wait for a thread. */
    private final MemoryBudget copyBudget;

    private final RateLimiter byteLimiter = RateLimiter.create(Double.POSITIVE_INFINITY);
    private final TaskHost host;

    /** Platform threads, because the store keeps a buffer for each thread that reads it. */
    private final ExecutorService copyThreads;

    /** The size of a group is unknown before it is copied, so each copy may hold a few MiB of rows. */
    public TaskExecutor(TaskHost host, int maxConcurrentCopies) {
        this(host, maxConcurrentCopies, MemoryBudget.DEFAULT_BYTES);
    }

    TaskExecutor(TaskHost host, int maxConcurrentCopies, long memoryBudgetBytes) {
        this.host = host;
        minGroupBytes = memoryBudgetBytes / MAX_CONCURRENT_GROUPS;
        groupBudget = new MemoryBudget(memoryBudgetBytes);
        copyBudget = new MemoryBudget(memoryBudgetBytes);
        copyThreads = ConcurrentTasks.createThreadPool("kopra-backup-", maxConcurrentCopies);
    }

    /** Blocks until {@code task} is done. Verifying needs no client, and releasing no repository. */
    public BackupTaskResult executeTask(
            BackupTask task, Supplier<Repository> repositorySource, Supplier<KopraClient> clientSource) {
        double rate =
                task.getMaxBytesPerSecond() <= 0 ? Double.POSITIVE_INFINITY : (double) task.getMaxBytesPerSecond();
        if (rate != byteLimiter.getRate()) {
            byteLimiter.setRate(rate);
        }
        if (task.hasVerify()) {
            return processGroups(
                    task.getVerify().getGroupsList(),
                    StoredGroup::estimateHeapBytes,
                    (entry, reservation) -> verifyGroup(repositorySource.get(), entry, reservation));
        }
        if (task.hasCheckPacks()) {
            // A read holds the pack twice.
            return processGroups(
                    task.getCheckPacks().getPacksList(),
                    pack -> 2L * pack.getSizeBytes(),
                    (pack, _) -> checkPack(repositorySource.get(), pack));
        }
        GroupClient client = new GroupClient(
                clientSource.get(),
                Duration.ofMillis(task.getRequestTimeoutMillis()),
                byteCount -> {
                    awaitBandwidth(byteCount);
                    // A restore is urgent, and its own large commits would count as slow live traffic.
                    if (!task.hasRestore()) {
                        host.awaitBandwidth(byteCount);
                    }
                },
                commitBytePermits);
        return switch (task.getKindCase()) {
            case COPY ->
                ConcurrentTasks.callWithPermits(
                        copyTaskPermits, 1, () -> copyGroups(task.getCopy(), client, repositorySource.get()));
            case RESTORE ->
                processGroups(
                        task.getRestore().getGroupsList(),
                        group -> StoredGroup.estimateHeapBytes(group.getEntry()),
                        new GroupRestorer(client, repositorySource.get(), task.getRestore())::restoreGroup);
            case RELEASE ->
                processGroups(task.getRelease().getGroupsList(), _ -> 0, (entry, _) -> releaseGroup(client, entry));
            case VERIFY, CHECK_PACKS, COPY_PARTITION, RELEASE_PARTITION, KIND_NOT_SET ->
                throw new IllegalArgumentException("Unexpected backup task: kind=" + task.getKindCase());
        };
    }

    private void awaitBandwidth(int byteCount) {
        byteLimiter.acquire(Math.max(1, byteCount));
        progressCount.incrementAndGet();
    }

    private BackupTaskResult copyGroups(CopyGroups copy, GroupClient client, Repository repository) {
        PackWriter packs = new PackWriter(repository);
        long cutEpoch = copy.getCutEpoch();
        BackupTaskResult result = processGroups(copy.getGroupsList(), _ -> 0, (listed, _) -> {
            Response headResponse = client.readHead(listed.getGroupId(), cutEpoch);
            GroupChunk head = GroupClient.parseChunk(headResponse);
            if (head.getFullSites() == 0) {
                return BackupTaskResult.getDefaultInstance();
            }
            if (head.getLacksStagedMessages()) {
                throw new BackupException(
                        "RESTORE_UNFINISHED",
                        "Group %s has not enqueued all messages of a restore; run `kopra backup cancel`, and repeat the backup"
                                .formatted(listed.getGroupId()));
            }
            // Listings have the id of the last entry, also of a hidden one. The response has that of the last visible
            // one.
            long historyId = head.getHistoryId() == HistoryIds.NONE ? headResponse.getHistoryId() : head.getHistoryId();
            GroupEntry identified = listed.toBuilder()
                    .setHistoryId(head.hasCutPosition() ? HistoryIds.NONE : historyId)
                    .build();
            Callable<BackupTaskResult> copyGroup = () -> copyBudget.callWithReservation(0, reservation -> {
                GroupEntry entry = new ReplicaCopier(host, client, cutEpoch, repository, packs, reservation)
                        .copyGroup(identified, headResponse.getPosition(), head.getHistoryId());
                if (entry == null) {
                    entry = new GroupCopier(client, cutEpoch, packs, reservation)
                            .copyGroup(identified, head.getUsesQueues());
                }
                return BackupTaskResult.newBuilder()
                        .addAllGroups(Stream.ofNullable(entry).toList())
                        .build();
            });
            return runCopy(
                    listed.getGroupId(),
                    copyGroup,
                    repository.store()::getProgressCount,
                    COPY_PROGRESS_TIMEOUT.plus(client.timeout()));
        });
        packs.flushPack();
        return result.toBuilder()
                .setWrittenBytes(packs.getWrittenBytes())
                .addAllPacks(packs.getWrittenPacks())
                .build();
    }

    /** Cancels {@code copy} once neither a task nor the repository has made progress for {@code timeout}. */
    BackupTaskResult runCopy(
            String groupId, Callable<BackupTaskResult> copy, LongSupplier storeProgressCount, Duration timeout) {
        return ConcurrentTasks.callWithProgressTimeout(
                copyThreads,
                copy,
                () -> progressCount.get() + storeProgressCount.getAsLong(),
                timeout,
                "The copy of group " + groupId);
    }

    private BackupTaskResult checkPack(Repository repository, PackRecord pack) {
        awaitBandwidth(pack.getSizeBytes());
        host.awaitBandwidth(pack.getSizeBytes());
        String problem;
        try {
            if (repository.checkPack(pack)) {
                return BackupTaskResult.getDefaultInstance();
            }
            problem = "is damaged; the backups that use it cannot be restored in full";
        } catch (UncheckedIOException exception) {
            problem = "could not be checked, so this backup does not reuse it: " + exception.getMessage();
        }
        return BackupTaskResult.newBuilder()
                .addPacks(pack)
                .addNotices("Object %s %s".formatted(Repository.formatPackName(pack.getPackId()), problem))
                .build();
    }

    /** Checks all that a restore relies on. */
    private BackupTaskResult verifyGroup(
            Repository repository, GroupEntry entry, MemoryBudget.Reservation reservation) {
        RestoreChunk template = RestoreChunk.newBuilder().setGeneration(1).build();
        long rowCount = 0;
        try {
            validateGroupId(entry.getGroupId());
            StoredGroup stored = new StoredGroup(repository, entry);
            for (int index = 0; index < stored.getBatchCount(); index++) {
                GroupChunk chunk = stored.readBatch(index, reservation);
                awaitBandwidth(chunk.getSerializedSize());
                RequestValidator.validateRequest(Request.newBuilder()
                        .setGroupId(entry.getGroupId())
                        .setCommit(CommitRequest.newBuilder()
                                .setTransactionId(TransactionId.generateId(0).bytes())
                                .setRestoreChunk(GroupRestorer.createRequest(template, chunk, Map.of())))
                        .build());
                rowCount += chunk.getRowsCount();
            }
        } catch (KopraException exception) {
            throw BackupException.createDamageException(
                    repository.store(),
                    "group %s is invalid: %s".formatted(entry.getGroupId(), exception.getMessage()));
        }
        if (rowCount != entry.getRowCount()) {
            throw BackupException.createDamageException(
                    repository.store(),
                    "group %s has %d rows, not %d".formatted(entry.getGroupId(), rowCount, entry.getRowCount()));
        }
        return BackupTaskResult.getDefaultInstance();
    }

    /** Throws {@link KopraException} unless a backup may hold the group. */
    public static void validateGroupId(String groupId) {
        RequestValidator.validateGroupId(groupId);
        if (Shards.isNodeOwnedGroup(groupId)) {
            throw new KopraException(
                    ErrorCode.PERMISSION_DENIED,
                    "Group '%s' has the reserved prefix '%s'".formatted(groupId, Shards.SYSTEM_GROUP_PREFIX));
        }
    }

    /** Any entry deletes the before-images of an ended backup. */
    private static BackupTaskResult releaseGroup(GroupClient client, GroupEntry entry) {
        client.awaitBandwidth(0);
        client.appendEmptyEntry(entry.getGroupId());
        return BackupTaskResult.getDefaultInstance();
    }

    /** A group that exceeds the memory budget runs alone. */
    private <T> BackupTaskResult processGroups(
            List<T> groups,
            ToLongFunction<T> estimateHeapBytes,
            BiFunction<T, MemoryBudget.Reservation, BackupTaskResult> action) {
        BackupTaskResult.Builder result = BackupTaskResult.newBuilder();
        ConcurrentTasks.mapItems(
                        groups,
                        MAX_CONCURRENT_GROUPS,
                        group -> groupBudget.callWithReservation(
                                Math.max(minGroupBytes, estimateHeapBytes.applyAsLong(group)),
                                reservation -> action.apply(group, reservation)))
                .forEach(result::mergeFrom);
        return result.build();
    }
}
