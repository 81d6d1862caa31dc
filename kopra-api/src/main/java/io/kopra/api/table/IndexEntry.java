package io.kopra.api.table;

import io.kopra.api.Key;
import java.util.List;

/**
 * One entry of an index. Its values are String, ByteString and Long; a bool or an enum is its number.
 *
 * @param key the entry's own key, for {@link Selection#withCursor}
 * @param values those of the index's fields
 * @param primaryKey the values of the row's primary key
 * @param storedFields a row that has only the index's stored fields
 */
public record IndexEntry<R>(Key key, List<Object> values, List<Object> primaryKey, R storedFields) {}
