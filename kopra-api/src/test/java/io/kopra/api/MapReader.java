package io.kopra.api;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Scan;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The reference model: rows in a map, with linear scans. */
final class MapReader implements RowReader {
    final NavigableMap<ByteString, ByteString> rows = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    int returnedRowCount;

    void applyMutation(Mutation mutation) {
        if (mutation.hasPut()) {
            rows.put(mutation.getPut().getKey(), mutation.getPut().getValue());
        } else if (mutation.hasDelete()) {
            rows.remove(mutation.getDelete());
        } else {
            rows.keySet().removeIf(key -> KeyRanges.containsKey(mutation.getDeleteRange(), key));
        }
    }

    @Override
    public ByteString getValue(ByteString key) {
        return rows.get(key);
    }

    @Override
    public QueryResult scanRows(Scan scan) {
        PageBuilder page = new PageBuilder(scan);
        for (Map.Entry<ByteString, ByteString> row : (scan.getIsReverse() ? rows.descendingMap() : rows).entrySet()) {
            if (KeyRanges.containsKey(scan.getRange(), row.getKey())) {
                returnedRowCount++;
                if (!page.addRow(row.getKey(), row.getValue())) {
                    break;
                }
            }
        }
        return page.build();
    }
}
