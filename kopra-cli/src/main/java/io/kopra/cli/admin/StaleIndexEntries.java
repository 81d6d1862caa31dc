package io.kopra.cli.admin;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import io.kopra.api.Key;
import io.kopra.api.KopraException;
import io.kopra.api.RowIterator;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.table.GlobalIndex.Reference;
import io.kopra.api.table.IndexRegistration;
import io.kopra.api.table.RegisteredIndex;
import io.kopra.backup.storage.ConcurrentTasks;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.client.ValueResult;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Deletes the entries of global indexes that a registered group's deletion, or a reset of it or of an index group, has left without a row. */
public record StaleIndexEntries(GroupLister lister, KopraClient client, Duration timeout) {
    private static final int MAX_CONCURRENT_READS = 64;
    private static final int GROUPS_PER_BATCH = 1_000;
    private static final int ENTRIES_PER_TRANSACTION = 100;
    private static final int MAX_CACHED_GROUPS = 200_000;

    /** Which of a group's entries in one index group are stale. */
    private enum Staleness {
        NONE,
        ALL,
        DEPENDS_ON_ROW
    }

    public void deleteEntries() {
        Set<RegisteredIndex> indexes = listIndexes();
        if (indexes.isEmpty()) {
            return;
        }
        lister.listExistingGroupIds(client, "")
                .forEachRemaining(groupId -> indexes.stream()
                        .filter(index -> index.hasGroup(groupId))
                        .forEach(index -> deleteEntries(index, groupId)));
    }

    private Set<RegisteredIndex> listIndexes() {
        Set<RegisteredIndex> indexes = ConcurrentHashMap.newKeySet();
        Iterators.partition(
                        Iterators.filter(
                                lister.listExistingGroupIds(client, ""), IndexRegistration::mayHaveRegistrations),
                        GROUPS_PER_BATCH)
                .forEachRemaining(groupIds -> ConcurrentTasks.runForEach(groupIds, MAX_CONCURRENT_READS, groupId -> {
                    for (Row row : iterateRows(groupId, IndexRegistration.KEY_PREFIX.getPrefixRange())) {
                        RegisteredIndex.parseRegistration(groupId, row).ifPresent(indexes::add);
                    }
                }));
        return indexes;
    }

    private void deleteEntries(RegisteredIndex index, String indexGroupId) {
        LoadingCache<String, Staleness> cache = createCache(index, indexGroupId);
        for (List<Row> rows :
                Iterables.partition(iterateRows(indexGroupId, index.getEntryRange()), ENTRIES_PER_TRANSACTION)) {
            List<Reference> references = rows.stream()
                    .flatMap(row -> index.parseReference(Key.fromBytes(row.getKey())).stream())
                    .toList();
            List<Reference> candidates = findStaleEntries(index, references, cache::getUnchecked);
            if (!candidates.isEmpty()) {
                client.runTransaction(indexGroupId, timeout, transaction -> {
                            // The entry of a row that returns after its second check is applied after this position.
                            var _ = transaction.getPosition();
                            checkNoClusterRestore();
                            findStaleEntries(index, candidates, createCache(index, indexGroupId)::getUnchecked)
                                    .forEach(reference -> transaction.deleteRow(reference.entryKey()));
                        })
                        .requireCommitted();
            }
        }
    }

    /** Such a restore can return an entry before its row, and queues no entry again. */
    private void checkNoClusterRestore() {
        checkState(
                !lister.lister().control().fetchCurrentMap().getBackup().getIsRestoring(),
                "A restore of the cluster is unfinished");
    }

    private List<Reference> findStaleEntries(
            RegisteredIndex index, List<Reference> references, Function<String, Staleness> getStaleness) {
        return ConcurrentTasks.filterItems(references, MAX_CONCURRENT_READS, reference -> switch (getStaleness.apply(
                reference.groupId())) {
            case NONE -> false;
            case ALL -> true;
            case DEPENDS_ON_ROW ->
                !index.hasEntry(
                        reference,
                        readValue(reference.groupId(), reference.rowKey()).value());
        });
    }

    private LoadingCache<String, Staleness> createCache(RegisteredIndex index, String indexGroupId) {
        // A reset of the index group can return the entries of rows that were deleted since.
        boolean isIndexGroupReset =
                readValue(indexGroupId, index.getSchemaKey()).resetToken() != 0;
        return CacheBuilder.newBuilder()
                .maximumSize(MAX_CACHED_GROUPS)
                .build(CacheLoader.from(groupId -> readStaleness(index, indexGroupId, isIndexGroupReset, groupId)));
    }

    /**
     * A tenant can forge an entry that names any group. The result depends on that group's rows only if its schema names the
     * tenant's index group, so the deletion reveals nothing about other tenants.
     */
    private Staleness readStaleness(
            RegisteredIndex index, String indexGroupId, boolean isIndexGroupReset, String groupId) {
        try {
            IndexRegistration registration = index.getRegistration(groupId);
            if (readValue(registration.groupId(), registration.key()).value() == null) {
                return Staleness.NONE;
            }
            ValueResult schema = readValue(groupId, index.getSchemaKey());
            return switch (index.matchSchema(schema.value(), indexGroupId)) {
                case ABSENT -> Staleness.ALL;
                case OTHER_DEFINITION -> Staleness.NONE;
                case SAME_DEFINITION ->
                    isIndexGroupReset || schema.resetToken() != 0 ? Staleness.DEPENDS_ON_ROW : Staleness.NONE;
            };
        } catch (KopraException exception) {
            if (exception.getCode() == ErrorCode.INVALID_REQUEST || exception.getCode() == ErrorCode.LIMIT_EXCEEDED) {
                // No group can have this id.
                return Staleness.NONE;
            }
            throw exception;
        }
    }

    private ValueResult readValue(String groupId, Key key) {
        return client.getValue(groupId, key, ReadMode.CURRENT, timeout);
    }

    private Iterable<Row> iterateRows(String groupId, KeyRange range) {
        return () -> new RowIterator(
                Scan.newBuilder().setRange(range).build(),
                scan -> client.scanPage(groupId, scan, ReadMode.CURRENT, timeout)
                        .getResults(0));
    }
}
