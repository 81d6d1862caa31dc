package io.kopra.client;

import com.google.common.collect.Iterables;
import com.google.protobuf.Message;
import io.kopra.api.Key;
import io.kopra.api.KopraException;
import io.kopra.api.RowIterator;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.table.GlobalIndex;
import io.kopra.api.table.GlobalIndex.Reference;
import io.kopra.api.table.Selection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Queries a global index. Each entry is checked against a current read of its row, so no result is outdated. A row whose
 * entry is still queued is missing. Thread-safe. A failed read throws {@link KopraException}.
 */
public final class GlobalIndexReader<R extends Message> {
    /** A row, its group, and the key of its entry, for {@link Selection#withCursor}. */
    public record Match<R>(String groupId, R row, Key entryKey) {}

    /** Bounds the rows in flight to 100 MiB. */
    private static final int MAX_CONCURRENT_READS = 100;

    private final KopraClient client;
    private final GlobalIndex<R> index;

    public GlobalIndexReader(KopraClient client, GlobalIndex<R> index) {
        this.client = client;
        this.index = index;
    }

    /** Returns the rows in the order of the index's values, their group ids and their primary keys. */
    public List<Match<R>> readRows(Selection selection, Duration readTimeout) {
        List<Match<R>> matches = new ArrayList<>();
        Iterable<Row> entries =
                iterateEntries(index.computeGroupId(selection), index.createScan(selection), readTimeout);
        int batchSize = Math.max(1, Math.min(selection.getLimit(), MAX_CONCURRENT_READS));
        for (List<Row> batch : Iterables.partition(entries, batchSize)) {
            checkEntries(batch, readTimeout, (reference, row) -> {
                if (row != null && !index.isSuperseded(reference, row) && matches.size() < selection.getLimit()) {
                    matches.add(new Match<>(reference.groupId(), row, reference.entryKey()));
                }
            });
            if (matches.size() == selection.getLimit()) {
                break;
            }
        }
        return matches;
    }

    /**
     * Deletes the entries that match no row, as the deletion or the restore of a group leaves them. It reads every entry
     * and its row, and is safe beside writes. Returns the number of deleted entries.
     *
     * @param timeout of each read and each transaction
     */
    public long deleteStaleEntries(Duration timeout) {
        long deletedCount = 0;
        for (String groupId : index.listGroupIds()) {
            Iterable<Row> entries = iterateEntries(groupId, index.createScan(Selection.ALL), timeout);
            for (List<Row> batch : Iterables.partition(entries, MAX_CONCURRENT_READS)) {
                deletedCount += deleteIfStale(groupId, findStaleEntries(batch, timeout), timeout);
            }
        }
        return deletedCount;
    }

    /** The entry of a row that returns after its check is applied after the transaction's position, so it stays. */
    private int deleteIfStale(String groupId, List<Row> candidates, Duration timeout) {
        if (candidates.isEmpty()) {
            return 0;
        }
        TransactionResult<Integer> result = client.computeInTransaction(groupId, timeout, transaction -> {
            // This read fixes the position before the rows are checked again.
            var unused = transaction.getPosition();
            List<Row> staleEntries = findStaleEntries(candidates, timeout);
            staleEntries.forEach(entry -> transaction.deleteRow(Key.fromBytes(entry.getKey())));
            return staleEntries.size();
        });
        result.outcome().requireCommitted();
        return Objects.requireNonNull(result.value());
    }

    private List<Row> findStaleEntries(List<Row> entries, Duration readTimeout) {
        List<Row> staleEntries = new ArrayList<>();
        checkEntries(entries, readTimeout, (reference, row) -> {
            if (row == null) {
                staleEntries.add(
                        Row.newBuilder().setKey(reference.entryKey().bytes()).build());
            }
        });
        return staleEntries;
    }

    /** Passes each entry, in order, with its row, or with null if it is stale. */
    private void checkEntries(List<Row> entries, Duration readTimeout, BiConsumer<Reference, @Nullable R> consumer) {
        List<Reference> references = entries.stream()
                .map(entry -> index.parseReference(entry.getKey()))
                .toList();
        List<CompletableFuture<ValueResult>> reads = references.stream()
                .map(reference -> client.getAsyncClient()
                        .getValue(reference.groupId(), reference.rowKey(), ReadMode.CURRENT, readTimeout))
                .toList();
        for (int position = 0; position < reads.size(); position++) {
            CompletableFuture<ValueResult> read = reads.get(position);
            Reference reference = references.get(position);
            consumer.accept(
                    reference,
                    index.parseMatchingRow(
                            reference, client.awaitResult(() -> read).value()));
        }
    }

    private Iterable<Row> iterateEntries(String groupId, Scan firstScan, Duration readTimeout) {
        return () -> new RowIterator(
                firstScan,
                scan -> client.scanPage(groupId, scan, ReadMode.CURRENT, readTimeout)
                        .getResults(0));
    }
}
