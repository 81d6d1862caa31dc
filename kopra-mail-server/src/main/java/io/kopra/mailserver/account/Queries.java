package io.kopra.mailserver.account;

import io.kopra.api.proto.Query;
import io.kopra.api.proto.Scan;
import io.kopra.api.table.Selection;
import io.kopra.api.table.Table;

/** Creates the queries of {@link AccountGroup#prefetchRows}. */
public final class Queries {
    private Queries() {}

    public static Query createGetQuery(Table<?> table, Object... primaryKey) {
        return Query.newBuilder().setGet(table.createKey(primaryKey).bytes()).build();
    }

    public static Query createPrefixQuery(Table<?> table, Object... prefix) {
        return createScanQuery(table.createScan(Selection.matchPrefix(prefix)));
    }

    public static Query createScanQuery(Scan scan) {
        return Query.newBuilder().setScan(scan).build();
    }
}
