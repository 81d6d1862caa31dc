/** Tables of protobuf rows with indexes, on any {@link io.kopra.api.Transaction}. Start at {@link io.kopra.api.table.Table}. */
package io.kopra.api.table;
