/**
 * Changes to the shard map: who decides them, how they are planned, and how they reach every node. A voter is replaced
 * in two epochs. In the first its successor copies the shard and does not vote; in the second it votes.
 */
package io.kopra.core.membership;
