package io.kopra.core.replica;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.core.environment.Workers;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads all rows of a view with one worker job for each page, so that the event loop sees the progress and sets the pace. */
public final class RowScan implements AutoCloseable {
    private final Workers workers;
    private final RowView rows;

    /** Null after the last page. */
    private @Nullable ByteString nextKey = ByteString.EMPTY;

    public RowScan(Workers workers, RowView rows) {
        this.workers = workers;
        this.rows = rows;
    }

    public boolean hasNextPage() {
        return nextKey != null;
    }

    /** Makes the first page the next one. */
    public void restartScan() {
        nextKey = ByteString.EMPTY;
    }

    /** Applies {@code pageReader} to the next page on a worker. No other method may be called before {@code onResult}. */
    public <T> void readPage(Function<List<Row>, T> pageReader, Consumer<T> onResult) {
        Scan scan = Scan.newBuilder()
                .setRange(KeyRange.newBuilder().setStart(Objects.requireNonNull(nextKey)))
                .build();
        workers.submitJob(
                () -> {
                    QueryResult page = rows.createUncachedReader().scanRows(scan);
                    nextKey = page.getHasMore()
                            ? StoreKeys.createSuccessorKey(
                                    page.getRowsList().getLast().getKey())
                            : null;
                    return pageReader.apply(page.getRowsList());
                },
                onResult);
    }

    @Override
    public void close() {
        rows.close();
    }
}
