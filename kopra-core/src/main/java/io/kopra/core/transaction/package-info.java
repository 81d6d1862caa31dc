/**
 * The state machine of a group: what a write does to its rows, and what a query reads from them. Everything here is a
 * function of its arguments, and runs on worker threads.
 */
package io.kopra.core.transaction;
