/**
 * Sequence Paxos for each group: {@link io.kopra.core.paxos.Elections} makes a leader, {@link
 * io.kopra.core.paxos.Replicator} is that leader, {@link io.kopra.core.paxos.Acceptor} is every voter, and {@link
 * io.kopra.core.paxos.Retention} decides which entries may go. A role holds state for a group only while it has work.
 */
package io.kopra.core.paxos;
