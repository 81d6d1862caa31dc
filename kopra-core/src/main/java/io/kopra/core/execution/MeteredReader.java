package io.kopra.core.execution;

import com.google.protobuf.ByteString;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.RowReader;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.core.replica.RowView;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rows that one request reads within the memory that is reserved for it. Past {@link #SMALL_JOB_BYTES} it takes
 * a permit for a large job, or else stops within one row and throws {@link LargeJobException}. Past {@link
 * Limits#MAX_READ_MEMORY_BYTES} it throws {@link KopraException}.
 */
public final class MeteredReader implements RowReader {
    public static final int SMALL_JOB_BYTES = 256 << 10;

    private static final String LIMIT_NAME =
            "Size in bytes of the rows read, with " + Limits.ROW_OVERHEAD_BYTES + " more for each row,";

    private final RowView rows;
    private final JobQueue.Permit largeJobPermit;
    private long returnedBytes;

    /** Includes the stored rows of the scan in progress. */
    private long allocatedBytes;

    /** The first size for which the permit was refused, or 0. */
    private long refusedBytes;

    public MeteredReader(RowView rows, JobQueue.Permit largeJobPermit) {
        this.rows = rows;
        this.largeJobPermit = largeJobPermit;
    }

    @Override
    public @Nullable ByteString getValue(ByteString key) {
        ByteString value = rows.getValue(key);
        if (value != null) {
            returnedBytes += countBytes(key, value);
        }
        checkReturnedBytes();
        return value;
    }

    @Override
    public QueryResult scanRows(Scan scan) {
        allocatedBytes = returnedBytes;
        QueryResult page =
                rows.scanRows(scan, (key, value) -> tryReserveBytes(allocatedBytes += countBytes(key, value)));
        for (Row row : page.getRowsList()) {
            returnedBytes += countBytes(row.getKey(), row.getValue());
        }
        checkReturnedBytes();
        return page;
    }

    /** Like a read of {@code byteCount}, for what a procedure has written. The limits of a transaction bound that. */
    public void reserveWriteBytes(long byteCount) {
        if (!tryReserveBytes(byteCount)) {
            throw new LargeJobException();
        }
    }

    /** Starts the count again, for a call that is repeated and has released the rows of its earlier attempt. */
    public void forgetReads() {
        returnedBytes = 0;
    }

    /** Returns the size that caused the {@link LargeJobException}. */
    public long getRefusedBytes() {
        return refusedBytes;
    }

    private void checkReturnedBytes() {
        if (!tryReserveBytes(returnedBytes)) {
            throw new LargeJobException();
        }
        Limits.checkLimit(LIMIT_NAME, returnedBytes, Limits.MAX_READ_MEMORY_BYTES);
    }

    /** A refusal is final, because it may have cut a page short. */
    private boolean tryReserveBytes(long byteCount) {
        if (refusedBytes == 0 && byteCount > SMALL_JOB_BYTES && !largeJobPermit.tryAcquire(byteCount)) {
            refusedBytes = byteCount;
        }
        return refusedBytes == 0;
    }

    private static long countBytes(ByteString key, ByteString value) {
        return (long) Limits.ROW_OVERHEAD_BYTES + key.size() + value.size();
    }
}
