package io.kopra.cli.job;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.ReadTransaction;
import io.kopra.api.Transaction;
import io.kopra.api.proto.Row;
import io.kopra.cli.framework.CommandException;
import io.kopra.cli.framework.Json;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.client.TransactionResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The jobs and their progress, as JSON rows of one group. Thread-safe. */
public record JobStore(KopraClient client, Duration timeout) {
    public static final String GROUP_ID = "kopra-jobs";

    private static final String ERASED_ERROR = "ERASED";

    /** What a job does. Each of its runs must name the same. */
    public record Task(String procedure, String argumentHex, String groupPrefix) {}

    /** {@code id} is random, and is part of each call's transaction id. */
    public record Job(String name, String id, Task task, int shardCount, int shardsPerPartition, int runCount) {}

    /** A partition whose groups have all been called. {@code failures} has the error codes by group id. */
    record PartitionResult(long finishedGroupCount, Map<String, String> failures) {}

    public record Progress(
            Job job, boolean isFinished, int visitedShardCount, long finishedGroupCount, Map<String, String> failures) {
        /** Returns a copy in which {@code errors}, by group id, replace the stored error codes. */
        public Progress replaceErrors(Map<String, String> errors) {
            return new Progress(
                    job,
                    isFinished,
                    visitedShardCount,
                    finishedGroupCount,
                    new TreeMap<>(Maps.transformEntries(failures, errors::getOrDefault)));
        }
    }

    /** Creates {@code newJob}, or counts another run of the job with its name. */
    Job startRun(Job newJob) {
        return runTransaction(transaction -> {
            Job stored = findJob(transaction, newJob.name());
            if (stored != null && !stored.task().equals(newJob.task())) {
                throw new CommandException(
                        "JOB_EXISTS",
                        "Job '%s' exists with %s; repeat those options, or choose another name"
                                .formatted(newJob.name(), Json.formatValue(stored.task())));
            }
            Job job = stored == null
                    ? newJob
                    : new Job(
                            stored.name(),
                            stored.id(),
                            stored.task(),
                            stored.shardCount(),
                            stored.shardsPerPartition(),
                            stored.runCount() + 1);
            transaction.putValue(Key.fromElements("job", job.name()), encodeValue(job));
            return job;
        });
    }

    /** Throws if the job has been deleted, which ends its run. */
    void saveResult(Job job, int partitionIndex, PartitionResult result) {
        runTransaction(transaction -> {
            if (!requireJob(transaction, job.name()).id().equals(job.id())) {
                throw new CommandException("NOT_FOUND", "Job '" + job.name() + "' has been replaced");
            }
            transaction.putValue(Key.fromElements("partition", job.name(), partitionIndex), encodeValue(result));
            return true;
        });
    }

    Map<Integer, PartitionResult> readResults(Job job) {
        return readRows(transaction -> readResults(transaction, job));
    }

    public Progress readProgress(String name) {
        return readRows(transaction -> computeProgress(transaction, requireJob(transaction, name)));
    }

    public List<Progress> listJobs() {
        return readRows(transaction -> {
            List<Progress> jobs = new ArrayList<>();
            for (Row row : transaction.iterateRows(Key.fromElements("job").getPrefixRange())) {
                jobs.add(computeProgress(
                        transaction, Json.parseValue(row.getValue().toStringUtf8(), Job.class)));
            }
            return jobs;
        });
    }

    public void deleteJob(String name) {
        runTransaction(transaction -> {
            requireJob(transaction, name);
            transaction.deleteRow(Key.fromElements("job", name));
            transaction.deleteRange(Key.fromElements("partition", name).getPrefixRange());
            return true;
        });
    }

    /** Overwrites each stored error, which may quote a deleted value. Its group stays failed. */
    public void eraseErrors() {
        for (Progress progress : listJobs()) {
            if (progress.failures().values().stream().allMatch(ERASED_ERROR::equals)) {
                continue;
            }
            runTransaction(transaction -> {
                readResults(transaction, progress.job()).forEach((partitionIndex, result) -> {
                    if (!result.failures().isEmpty()) {
                        result.failures().replaceAll((_, _) -> ERASED_ERROR);
                        transaction.putValue(
                                Key.fromElements("partition", progress.job().name(), partitionIndex),
                                encodeValue(result));
                    }
                });
                return true;
            });
        }
    }

    private static Progress computeProgress(ReadTransaction transaction, Job job) {
        int shardCount = 0;
        long groupCount = 0;
        Map<String, String> failures = new TreeMap<>();
        for (Map.Entry<Integer, PartitionResult> entry :
                readResults(transaction, job).entrySet()) {
            shardCount +=
                    Math.min(job.shardsPerPartition(), job.shardCount() - entry.getKey() * job.shardsPerPartition());
            groupCount += entry.getValue().finishedGroupCount();
            failures.putAll(entry.getValue().failures());
        }
        return new Progress(
                job, shardCount == job.shardCount() && failures.isEmpty(), shardCount, groupCount, failures);
    }

    private static Map<Integer, PartitionResult> readResults(ReadTransaction transaction, Job job) {
        Map<Integer, PartitionResult> results = new TreeMap<>();
        for (Row row : transaction.iterateRows(
                Key.fromElements("partition", job.name()).getPrefixRange())) {
            results.put(
                    (int) Key.fromBytes(row.getKey()).getLong(2),
                    Json.parseValue(row.getValue().toStringUtf8(), PartitionResult.class));
        }
        return results;
    }

    private static Job requireJob(ReadTransaction transaction, String name) {
        Job job = findJob(transaction, name);
        if (job == null) {
            throw new CommandException("NOT_FOUND", "No job is named '" + name + "'");
        }
        return job;
    }

    private static @Nullable Job findJob(ReadTransaction transaction, String name) {
        ByteString value = transaction.getValue(Key.fromElements("job", name));
        return value == null ? null : Json.parseValue(value.toStringUtf8(), Job.class);
    }

    private static ByteString encodeValue(Object value) {
        return ByteString.copyFromUtf8(Json.formatValue(value));
    }

    private <T> T readRows(Function<ReadTransaction, T> function) {
        return client.runReadOnlyTransaction(GROUP_ID, ReadMode.CURRENT, timeout, function);
    }

    private <T> T runTransaction(Function<Transaction, T> function) {
        TransactionResult<T> result = client.computeInTransaction(GROUP_ID, timeout, function);
        result.outcome().requireCommitted();
        return Objects.requireNonNull(result.value());
    }
}
