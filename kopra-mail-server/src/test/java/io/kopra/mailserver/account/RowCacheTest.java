package io.kopra.mailserver.account;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowCacheTest {
    private static final int KEY_COUNT = 20;

    @Test
    void answersOnlyWithAPrefixOfTheStoredRows() {
        Random random = new Random(1);
        int hitCount = 0;
        for (int round = 0; round < 500; round++) {
            List<Row> rows = IntStream.range(0, KEY_COUNT)
                    .filter(_ -> random.nextBoolean())
                    .mapToObj(index -> Row.newBuilder()
                            .setKey(encodeKey(index))
                            .setValue(encodeKey(-index))
                            .build())
                    .toList();
            RowCache cache = new RowCache();
            for (int step = 0; step < 12; step++) {
                Query query = generateQuery(random);
                QueryResult expected = executeQuery(rows, query);
                QueryResult cached = cache.findResult(query);
                if (cached == null) {
                    cache.addResults(List.of(query), List.of(expected));
                    assertThat(cache.findResult(query)).isEqualTo(expected);
                } else if (cached.getHasMore()) {
                    assertThat(expected.getRowsList())
                            .startsWith(cached.getRowsList().toArray(Row[]::new));
                } else {
                    assertThat(cached).isEqualTo(expected);
                    hitCount++;
                }
            }
        }
        assertThat(hitCount).isGreaterThan(500);
    }

    private static Query generateQuery(Random random) {
        int start = random.nextInt(KEY_COUNT);
        return random.nextBoolean()
                ? Query.newBuilder().setGet(encodeKey(start)).build()
                : Queries.createScanQuery(Scan.newBuilder()
                        .setRange(KeyRanges.createRange(encodeKey(start), encodeKey(start + random.nextInt(1, 10))))
                        .setLimit(random.nextInt(1, 6))
                        .build());
    }

    private static QueryResult executeQuery(List<Row> rows, Query query) {
        QueryResult.Builder result = QueryResult.newBuilder();
        if (query.hasGet()) {
            rows.stream()
                    .filter(row -> row.getKey().equals(query.getGet()))
                    .forEach(row -> result.setValue(row.getValue()));
            return result.build();
        }
        Scan scan = query.getScan();
        rows.stream()
                .filter(row -> KeyRanges.containsKey(scan.getRange(), row.getKey()))
                .limit(scan.getLimit())
                .forEach(result::addRows);
        return result.setHasMore(result.getRowsCount() == scan.getLimit()).build();
    }

    private static ByteString encodeKey(int index) {
        return Key.fromElements(index).bytes();
    }
}
