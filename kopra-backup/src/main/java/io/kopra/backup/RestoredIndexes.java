package io.kopra.backup;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.KopraException;
import io.kopra.api.ReadTransaction;
import io.kopra.api.Shards;
import io.kopra.api.Transaction;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.Row;
import io.kopra.api.table.IndexRegistration;
import io.kopra.api.table.StoredGlobalIndex;
import io.kopra.backup.repository.Partition;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.backup.task.GroupClient;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.client.TransactionResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Queues the entries that global indexes may lack because a group with rows, or one with entries, has been set back. */
public record RestoredIndexes(ClusterControl control, KopraClient client, Consumer<String> progressPrinter) {
    /** What the group's rows or the caller's certificate cause, so that a resumed restore would fail again. */
    private static final Set<ErrorCode> PERMANENT_ERRORS =
            Set.of(ErrorCode.PERMISSION_DENIED, ErrorCode.INVALID_REQUEST, ErrorCode.LIMIT_EXCEEDED);

    private static final int MAX_CONCURRENT_PARTITIONS = 8;
    private static final int MAX_CONCURRENT_GROUPS_PER_PARTITION = 4;
    private static final int ROWS_PER_COMMIT = 1_000;
    private static final int ROWS_PER_SEEK = 16;
    private static final int MAX_SEEKS = 16;

    /** {@code indexes} are those of the group's own rows. {@code entryIndexNames} are those of which it has entries. */
    record GroupIndexes(List<StoredGlobalIndex> indexes, Set<String> entryIndexNames, List<Row> registrations) {}

    GroupIndexes readIndexes(String groupId) {
        return client.runReadOnlyTransaction(groupId, ReadMode.CURRENT, getTimeout(), transaction -> {
            List<Row> registrations = new ArrayList<>();
            if (IndexRegistration.mayHaveRegistrations(groupId)) {
                transaction
                        .iterateRows(IndexRegistration.KEY_PREFIX.getPrefixRange())
                        .forEach(registrations::add);
            }
            return new GroupIndexes(
                    StoredGlobalIndex.listIndexes(transaction),
                    Character.isDigit(groupId.charAt(groupId.length() - 1))
                            ? listEntryIndexNames(transaction)
                            : Set.of(),
                    registrations);
        });
    }

    /**
     * {@code replacedGroups} has the result of {@link #readIndexes} from before the restore of each group. Returns the names of the
     * indexes that need the application's build job.
     */
    List<String> rebuildAfterRestore(Map<String, GroupIndexes> replacedGroups) {
        replacedGroups.forEach((groupId, replaced) -> keepRegistrations(groupId, replaced.registrations()));
        Set<String> skippedNames = new TreeSet<>();
        Set<String> entryIndexNames = new TreeSet<>();
        List<String> indexGroupIds = new ArrayList<>();
        replacedGroups.forEach((groupId, replaced) -> {
            GroupIndexes restored = readIndexes(groupId);
            skippedNames.addAll(rebuildGroup(groupId, restored.indexes(), replaced.indexes()));
            Set<String> names = Sets.union(replaced.entryIndexNames(), restored.entryIndexNames());
            if (names.isEmpty()) {
                return;
            }
            if (isExisting(groupId)) {
                entryIndexNames.addAll(names);
                indexGroupIds.add(groupId);
            } else {
                // Messages to a deleted group would become dead letters.
                skippedNames.addAll(names);
            }
        });
        if (!indexGroupIds.isEmpty()) {
            try {
                skippedNames.addAll(rebuildIndexes(
                        groupId -> !replacedGroups.containsKey(groupId),
                        (_, index) -> indexGroupIds.stream().anyMatch(index::hasGroup)));
            } catch (KopraException exception) {
                if (exception.getCode() != ErrorCode.PERMISSION_DENIED) {
                    throw exception;
                }
                skippedNames.addAll(entryIndexNames);
            }
        }
        return List.copyOf(skippedNames);
    }

    /**
     * Lists the cluster's groups, and builds the selected indexes of the selected groups again. Returns the names of the indexes that need the
     * application's build job. It needs an admin certificate.
     */
    public List<String> rebuildIndexes(
            Predicate<String> groupFilter, BiPredicate<String, StoredGlobalIndex> indexFilter) {
        Set<String> skippedNames = new ConcurrentSkipListSet<>();
        visitIndexes("Rebuilding global indexes", groupFilter, (groupId, index) -> {
            if (indexFilter.test(groupId, index)
                    && !runBuild(() -> {
                        // This precedes the check, since the build job skips a group whose index is marked as finished.
                        client.runTransaction(groupId, getTimeout(), index::restartBuild)
                                .requireCommitted();
                        return isRegistered(groupId, index) && finishBuild(groupId, index);
                    })) {
                skippedNames.add(index.getName());
            }
        });
        return List.copyOf(skippedNames);
    }

    /**
     * Returns the registrations of the selected groups, by the id of the group that stores them. After a failure the result is
     * partial, and {@link #rebuildIndexes} reports the indexes of the lost registrations.
     */
    Map<String, List<Row>> readRegistrations(Predicate<String> groupFilter) {
        ListMultimap<String, Row> registrations = Multimaps.synchronizedListMultimap(ArrayListMultimap.create());
        try {
            visitIndexes("Reading index registrations", groupFilter, (groupId, index) -> {
                var _ = runBuild(() -> {
                    IndexRegistration registration = index.getRegistration(groupId);
                    ByteString value = readRegistration(registration);
                    return value != null
                            && registrations.put(
                                    registration.groupId(),
                                    Row.newBuilder()
                                            .setKey(registration.key().bytes())
                                            .setValue(value)
                                            .build());
                });
            });
        } catch (KopraException exception) {
            progressPrinter.accept("Warning: could not read all index registrations: " + exception.getMessage());
        }
        return Multimaps.asMap(ImmutableListMultimap.copyOf(registrations));
    }

    /** Calls {@code visitor} concurrently, for each global index of each selected group. */
    private void visitIndexes(
            String stepName, Predicate<String> groupFilter, BiConsumer<String, StoredGlobalIndex> visitor) {
        PartitionLister lister = new PartitionLister(control);
        int shardCount = control.getShardMap().getShardsCount();
        List<Partition> partitions = Partition.listPartitions(
                shardCount, lister.chooseShardsPerPartition(ListGroupsRequest.getDefaultInstance()));
        ProgressBar progress = new ProgressBar(progressPrinter, stepName, shardCount, "shards");
        ConcurrentTasks.runForEach(partitions, MAX_CONCURRENT_PARTITIONS, partition -> {
            List<String> groupIds = lister.listExistingGroupIds(
                    partition,
                    client,
                    groupId -> !groupId.startsWith(Shards.SYSTEM_GROUP_PREFIX) && groupFilter.test(groupId));
            ConcurrentTasks.runForEach(groupIds, MAX_CONCURRENT_GROUPS_PER_PARTITION, groupId -> {
                for (StoredGlobalIndex index : client.runReadOnlyTransaction(
                        groupId, ReadMode.CURRENT, getTimeout(), StoredGlobalIndex::listIndexes)) {
                    visitor.accept(groupId, index);
                }
            });
            progress.addCompleted(partition.endShard() - partition.firstShard());
        });
        progress.finishStep();
    }

    /**
     * Scans the keys that start with an ASCII text. After each page, it skips the other keys with the last one's first element. An
     * index group has one first element for each index, so {@code MAX_SEEKS} only ends the scan of an application's own keys.
     */
    static Set<String> listEntryIndexNames(ReadTransaction transaction) {
        Set<String> names = new TreeSet<>();
        ByteString start = Key.fromElements("").bytes();
        ByteString end = Key.fromElements("\u007f").bytes();
        for (int seekCount = 0; seekCount < MAX_SEEKS; seekCount++) {
            List<Row> rows = transaction.scanRows(KeyRanges.createRange(start, end), ROWS_PER_SEEK);
            rows.stream()
                    .map(row -> Key.fromBytes(row.getKey()))
                    .filter(StoredGlobalIndex::isEntryKey)
                    .forEach(key -> names.add(key.getString(0)));
            if (rows.size() < ROWS_PER_SEEK) {
                break;
            }
            Key lastKey = Key.fromBytes(rows.getLast().getKey());
            start = lastKey.findElements()
                    .map(elements -> Key.fromElements(elements.getFirst())
                            .getPrefixRange()
                            .getEnd())
                    .orElseGet(() -> KeyRanges.computeSuccessor(lastKey.bytes()));
        }
        return names;
    }

    /** A registered group does not register again until its own reset, so a restore must not undo its registration. */
    void keepRegistrations(String groupId, List<Row> registrations) {
        if (registrations.isEmpty() || !isExisting(groupId)) {
            return;
        }
        for (List<Row> batch : Lists.partition(registrations, ROWS_PER_COMMIT)) {
            client.runTransaction(
                            groupId,
                            getTimeout(),
                            transaction -> batch.forEach(
                                    row -> transaction.putValue(Key.fromBytes(row.getKey()), row.getValue())))
                    .requireCommitted();
        }
    }

    /** Also builds those of {@code replacedIndexes} that the backup predates. Returns the names of the skipped indexes. */
    private List<String> rebuildGroup(
            String groupId, List<StoredGlobalIndex> restoredIndexes, List<StoredGlobalIndex> replacedIndexes) {
        List<String> skippedNames = new ArrayList<>();
        for (StoredGlobalIndex index : restoredIndexes) {
            if (!runBuild(() -> isRegistered(groupId, index) && finishBuild(groupId, index))) {
                skippedNames.add(index.getName());
            }
        }
        Set<String> restoredNames =
                restoredIndexes.stream().map(StoredGlobalIndex::getName).collect(Collectors.toSet());
        for (StoredGlobalIndex index : replacedIndexes) {
            if (!restoredNames.contains(index.getName())
                    && !runBuild(() -> isRegistered(groupId, index)
                            && runStep(groupId, index::addToSchema)
                            && finishBuild(groupId, index))) {
                skippedNames.add(index.getName());
            }
        }
        return skippedNames;
    }

    private boolean isRegistered(String groupId, StoredGlobalIndex index) {
        return readRegistration(index.getRegistration(groupId)) != null;
    }

    private @Nullable ByteString readRegistration(IndexRegistration registration) {
        return client.getValue(registration.groupId(), registration.key(), ReadMode.CURRENT, getTimeout())
                .value();
    }

    /** Returns true, for use in a condition. */
    private boolean finishBuild(String groupId, StoredGlobalIndex index) {
        boolean isFinished;
        do {
            isFinished = runStep(groupId, index::runBuildStep);
        } while (!isFinished);
        return true;
    }

    private boolean runStep(String groupId, Function<Transaction, Boolean> step) {
        TransactionResult<Boolean> result = client.computeInTransaction(groupId, getTimeout(), step);
        result.outcome().requireCommitted();
        return Boolean.TRUE.equals(result.value());
    }

    /** Returns the result of {@code build}, or false if it fails for a permanent reason. */
    private static boolean runBuild(BooleanSupplier build) {
        try {
            return build.getAsBoolean();
        } catch (IllegalArgumentException malformedRow) {
            return false;
        } catch (KopraException exception) {
            if (PERMANENT_ERRORS.contains(exception.getCode())) {
                return false;
            }
            throw exception;
        }
    }

    private boolean isExisting(String groupId) {
        return new GroupClient(client, getTimeout()).isExisting(groupId);
    }

    private Duration getTimeout() {
        return control.getTimeout();
    }
}
