package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.RowReader;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Scan;
import io.kopra.api.table.Table;
import io.kopra.core.proto.RowQuotes;
import io.kopra.core.proto.TransactionRecordOrBuilder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows whose values a procedure's result or error quotes, so that a backup can omit that output once the quoted bytes
 * have left those rows (journal/bugs/backup_keeps_deleted_row_in_result.md). An instance collects the rows of one call.
 */
final class QuotedRows {
    /** Bounds the index of an output. A larger one is assumed to quote deleted values, if its call has used any row. */
    static final int MAX_OUTPUT_BYTES = 64 << 10;

    /** The same holds for an output that needs more keys. A record must stay within {@code MAX_TRANSACTION_RECORD_BYTES}. */
    static final int MAX_KEY_BYTES = 32 << 10;

    /** An upper bound of the bytes that a key's tag and length add to a record. */
    private static final int KEY_OVERHEAD_BYTES = 3;

    private final Map<ByteString, ByteString> writtenValues = new LinkedHashMap<>();

    /** The call's read meter accounts for these. */
    private final Map<ByteString, ByteString> readValues = new LinkedHashMap<>();

    RowReader trackReads(RowReader userRows) {
        return new RowReader() {
            @Override
            public @Nullable ByteString getValue(ByteString key) {
                ByteString value = userRows.getValue(key);
                if (value != null) {
                    addReadValue(key, value);
                }
                return value;
            }

            @Override
            public QueryResult scanRows(Scan scan) {
                QueryResult page = userRows.scanRows(scan);
                page.getRowsList().forEach(row -> addReadValue(row.getKey(), row.getValue()));
                return page;
            }
        };
    }

    /** A procedure may read on threads of its own. */
    private synchronized void addReadValue(ByteString key, ByteString value) {
        readValues.put(key, value);
    }

    void addMutation(Mutation mutation) {
        if (mutation.hasPut()) {
            writtenValues.put(mutation.getPut().getKey(), mutation.getPut().getValue());
        }
    }

    /** Returns null if the output of {@code record} quotes no row. */
    synchronized @Nullable RowQuotes findQuotes(TransactionRecordOrBuilder record) {
        ByteString output = getOutput(record);
        if (output.isEmpty() || (writtenValues.isEmpty() && readValues.isEmpty())) {
            return null;
        }
        RowQuotes.Builder quotes = RowQuotes.newBuilder();
        // A DUPLICATE_KEY text has formatted index keys, which no comparison with values finds.
        if (output.size() > MAX_OUTPUT_BYTES
                || record.getError().getRefusalCode().equals(Table.DUPLICATE_KEY)) {
            return quotes.setIsIncomplete(true).build();
        }
        SubstringIndex substrings = new SubstringIndex(output);
        int keyBytes = 0;
        // Written values come first, so bytes that the call has moved or rewritten belong to their new row.
        for (Map<ByteString, ByteString> values : List.of(writtenValues, readValues)) {
            for (Map.Entry<ByteString, ByteString> row : values.entrySet()) {
                boolean isShortQuote = output.size() < SubstringIndex.SUBSTRING_BYTES
                        && quotes.getKeysCount() == 0
                        && output.equals(row.getValue());
                if (isShortQuote || substrings.markSubstrings(row.getValue())) {
                    keyBytes += row.getKey().size() + KEY_OVERHEAD_BYTES;
                    if (keyBytes > MAX_KEY_BYTES) {
                        return quotes.clearKeys().setIsIncomplete(true).build();
                    }
                    quotes.addKeys(row.getKey());
                }
            }
        }
        return quotes.getKeysCount() == 0
                ? null
                : quotes.setChecksum(substrings.getMarkedChecksum()).build();
    }

    static ByteString getOutput(TransactionRecordOrBuilder record) {
        return record.hasError() ? record.getError().toByteString() : record.getResult();
    }
}
