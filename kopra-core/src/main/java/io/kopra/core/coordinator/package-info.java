/**
 * Current reads without a round trip. Each voter lists its accepts to its peers and grants them leases; a commit waits
 * until every reader has the entry or has lost its leases; so a reader with leases from a majority knows of every
 * commit. Leases are between nodes, so their loss invalidates every group at once, with no work for any one of them.
 */
package io.kopra.core.coordinator;
