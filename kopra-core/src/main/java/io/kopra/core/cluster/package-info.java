/** The other nodes: who votes for which shard, which of them are reachable, and how messages get there. */
package io.kopra.core.cluster;
