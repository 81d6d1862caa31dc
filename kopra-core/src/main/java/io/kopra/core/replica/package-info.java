/**
 * The durable state of each group on this node. Every change is a {@code GroupRecord}: it is applied in memory and
 * appended to the WAL, and recovery applies the same records again. Headers and log entries reach the store only when
 * a group leaves the cache or its oldest record leaves the redo window, so most entries never do.
 */
package io.kopra.core.replica;
