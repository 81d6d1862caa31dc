package io.kopra.core.transaction;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Row;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.RowQuotes;
import io.kopra.core.proto.TransactionRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks the quotes that {@link QuotedRows} has recorded against the rows of one export. It reads and scans a large row once for a
 * batch of consecutive records (journal/bugs/backup_rescans_quoted_rows.md).
 */
final class QuoteChecker {
    /** Bounds what a backup reads for one record. An output whose rows are larger counts as deleted data. */
    private static final int MAX_CHECKED_BYTES = 4 << 20;

    /** A row of at most this size, or of at most the output's size, is scanned for each record. */
    private static final int MAX_SMALL_ROW_BYTES = 4 << 10;

    /** Each has one bit for each byte of the batch's outputs. */
    private static final int MAX_SCANNED_ROWS = 256;

    private record ScannedRow(int valueBytes, LongPredicate containsHash) {}

    private final Function<ByteString, @Nullable ByteString> userValues;
    private final Set<ByteString> batchOutputs = new HashSet<>();
    private final Map<ByteString, ScannedRow> scannedRows = new HashMap<>();
    private SubstringIndex batchIndex = new SubstringIndex(ByteString.EMPTY);

    /** {@code userValues} must return the same value for a key each time. */
    QuoteChecker(Function<ByteString, @Nullable ByteString> userValues) {
        this.userValues = userValues;
    }

    /**
     * Returns whether {@code record} may quote bytes that its rows no longer have. An output that is too short for a substring may
     * be a counter, whose result must survive the next increment, so only the deletion of its row counts.
     *
     * @param nextRecordRows the records that the caller will check next
     */
    boolean quotesDeletedData(TransactionRecord record, Iterable<Row> nextRecordRows) {
        if (!record.hasQuotes()) {
            return false;
        }
        RowQuotes quotes = record.getQuotes();
        ByteString output = QuotedRows.getOutput(record);
        // A client's restore can stage any record.
        if (quotes.getIsIncomplete()
                || output.size() > QuotedRows.MAX_OUTPUT_BYTES
                || quotes.getSerializedSize() > 2 * QuotedRows.MAX_KEY_BYTES) {
            return true;
        }
        SubstringIndex substrings = new SubstringIndex(output);
        int maxSmallBytes = Math.max(MAX_SMALL_ROW_BYTES, output.size());
        int checkedBytes = 0;
        for (ByteString key : quotes.getKeysList()) {
            ScannedRow row = batchOutputs.contains(output) ? scannedRows.get(key) : null;
            if (row != null && row.valueBytes() > maxSmallBytes) {
                checkedBytes += row.valueBytes();
                substrings.markSubstrings(row.containsHash());
            } else {
                ByteString value = userValues.apply(key);
                if (value == null) {
                    return true;
                }
                checkedBytes += value.size();
                if (value.size() > maxSmallBytes) {
                    substrings.markSubstrings(scanRow(key, value, output, nextRecordRows));
                } else {
                    substrings.markSubstrings(value);
                }
            }
            if (checkedBytes > MAX_CHECKED_BYTES) {
                return true;
            }
        }
        return substrings.getMarkedChecksum() != quotes.getChecksum();
    }

    private LongPredicate scanRow(ByteString key, ByteString value, ByteString output, Iterable<Row> nextRecordRows) {
        if (!batchOutputs.contains(output)) {
            startBatch(output, nextRecordRows);
        }
        LongPredicate containsHash = batchIndex.findSubstrings(value);
        if (scannedRows.size() < MAX_SCANNED_ROWS) {
            scannedRows.put(key, new ScannedRow(value.size(), containsHash));
        }
        return containsHash;
    }

    private void startBatch(ByteString firstOutput, Iterable<Row> nextRecordRows) {
        scannedRows.clear();
        batchOutputs.clear();
        batchOutputs.add(firstOutput);
        int batchBytes = firstOutput.size();
        for (Row row : nextRecordRows) {
            TransactionRecord record = StoredMessages.parseMessage(TransactionRecord.parser(), row.getValue());
            ByteString output = QuotedRows.getOutput(record);
            if (record.getQuotes().getKeysCount() > 0 && !batchOutputs.contains(output)) {
                batchBytes += output.size();
                if (batchBytes > QuotedRows.MAX_OUTPUT_BYTES) {
                    break;
                }
                // A copy retains no buffer of the slice.
                batchOutputs.add(ByteString.copyFrom(output.asReadOnlyByteBuffer()));
            }
        }
        batchIndex = new SubstringIndex(ByteString.copyFrom(batchOutputs));
    }
}
