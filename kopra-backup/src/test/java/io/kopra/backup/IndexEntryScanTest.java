package io.kopra.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.kopra.api.Key;
import io.kopra.api.ReadTransaction;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Row;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IndexEntryScanTest {
    private int scanCount;

    @Test
    void scanCountDoesNotGrowWithDistinctFirstElements() {
        assertThat(listIndexNames(IntStream.range(0, 5_000).mapToObj(id -> Key.fromElements("user" + id))))
                .isEmpty();
        assertThat(scanCount).isLessThanOrEqualTo(16);
    }

    @Test
    void scanFindsTheEntriesThatFollowALargeTable() {
        Stream<Key> keys = IntStream.range(0, 1_000)
                .boxed()
                .flatMap(id -> Stream.of(
                        Key.fromElements("account", "id" + id),
                        Key.fromElements("user:city", "Oslo", "shop", "id" + id),
                        Key.fromElements("user:name", "Bob", "shop", "id" + id)));

        assertThat(listIndexNames(keys)).containsExactly("user:city", "user:name");
    }

    private Set<String> listIndexNames(Stream<Key> keys) {
        List<Key> sortedKeys = keys.sorted().toList();
        return RestoredIndexes.listEntryIndexNames(Reflection.newProxy(
                ReadTransaction.class, (_, method, arguments) -> {
                    assertThat(method.getName()).isEqualTo("scanRows");
                    scanCount++;
                    Key start = Key.fromBytes(((KeyRange) arguments[0]).getStart());
                    return sortedKeys.stream()
                            .filter(key -> key.compareTo(start) >= 0)
                            .limit((int) arguments[1])
                            .map(key -> Row.newBuilder().setKey(key.bytes()).build())
                            .toList();
                }));
    }
}
