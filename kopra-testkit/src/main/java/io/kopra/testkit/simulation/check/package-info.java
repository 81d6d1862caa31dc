/**
 * The safety checks. Each sees only what leaves a node (frames, synced WAL batches and responses), shares no logic with
 * the protocol, and throws {@link io.kopra.testkit.simulation.cluster.Violation} at the event that breaks a promise.
 */
package io.kopra.testkit.simulation.check;
