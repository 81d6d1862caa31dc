package io.kopra.mail;

import io.kopra.api.KeyRanges;
import io.kopra.api.Limits;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.mail.MailClient.ReadResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads the first rows of consecutive scans at one position, however many pages they fill. */
final class RowListing {
    private final Function<ReadRequest, CompletableFuture<Response>> reader;
    private final Deque<Scan> remainingScans;
    private final int rowLimit;
    private final List<Row> rows = new ArrayList<>();

    private RowListing(Function<ReadRequest, CompletableFuture<Response>> reader, List<Scan> scans, int limit) {
        this.reader = reader;
        remainingScans = new ArrayDeque<>(scans);
        // As in a scan, the limit is unsigned, and 0 selects the default.
        rowLimit = limit == 0 ? Limits.DEFAULT_PAGE_ROWS : limit < 0 ? Integer.MAX_VALUE : limit;
    }

    /** Returns fewer than {@code limit} rows only if {@code scans} have no more. */
    static CompletableFuture<ReadResult<List<Row>>> listRows(
            Function<ReadRequest, CompletableFuture<Response>> reader, List<Scan> scans, int limit) {
        RowListing listing = new RowListing(reader, scans, limit);
        // Most lists fit in one response, and need no pin.
        return listing.readPages(ReadRequest.newBuilder())
                .thenCompose(response -> listing.isComplete()
                        ? CompletableFuture.completedFuture(listing.createResult(response))
                        : new RowListing(reader, scans, limit).readWithPin());
    }

    private CompletableFuture<ReadResult<List<Row>>> readWithPin() {
        return readPages(ReadRequest.newBuilder().setCreatesPin(true)).thenCompose(firstResponse -> {
            ReadRequest pinnedRead = ReadRequest.newBuilder()
                    .setConsistency(Consistency.PINNED)
                    .setPinId(firstResponse.getPinId())
                    .build();
            return readRemainingPages(pinnedRead, firstResponse).whenComplete((result, failure) -> {
                // A pin that this does not release expires.
                var unused =
                        reader.apply(pinnedRead.toBuilder().setReleasesPin(true).build());
            });
        });
    }

    private CompletableFuture<ReadResult<List<Row>>> readRemainingPages(ReadRequest pinnedRead, Response lastResponse) {
        return isComplete()
                ? CompletableFuture.completedFuture(createResult(lastResponse))
                : readPages(pinnedRead.toBuilder()).thenCompose(response -> readRemainingPages(pinnedRead, response));
    }

    /** Requests one page of each remaining scan. */
    private CompletableFuture<Response> readPages(ReadRequest.Builder read) {
        for (Scan scan : remainingScans) {
            read.addQueries(Query.newBuilder().setScan(scan.toBuilder().setLimit(rowLimit - rows.size())));
        }
        return reader.apply(read.build()).thenApply(response -> {
            addPages(response.getResultsList());
            return response;
        });
    }

    private void addPages(List<QueryResult> pages) {
        for (QueryResult page : pages) {
            rows.addAll(page.getRowsList().subList(0, Math.min(page.getRowsCount(), rowLimit - rows.size())));
            Scan continuation = KeyRanges.continueScan(remainingScans.remove(), page);
            if (continuation != null) {
                remainingScans.addFirst(continuation);
                return;
            }
        }
    }

    private boolean isComplete() {
        return rows.size() == rowLimit || remainingScans.isEmpty();
    }

    private ReadResult<List<Row>> createResult(Response response) {
        return new ReadResult<>(response.getPosition(), rows);
    }
}
