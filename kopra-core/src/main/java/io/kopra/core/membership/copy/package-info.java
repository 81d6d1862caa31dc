/**
 * Moves a shard's data to a joining member, and deletes it from a former one. The joining member lists a page of headers
 * at a majority of the sources, and pulls from the nearest what its own replicas lack. Each step only raises a replica,
 * so a copy can be repeated, interrupted, or run on top of data from an earlier membership.
 */
package io.kopra.core.membership.copy;
