/**
 * The record of what clients sent and received. Every write appends a unique {@link io.kopra.testkit.history.Token} to a
 * list in its group, so the data alone gives the order of the writes, whatever positions the store reports.
 */
package io.kopra.testkit.history;
