/** The positional encoding of the messages and WAL records that every commit needs. Rare ones are protobuf messages. */
package io.kopra.core.wire;
