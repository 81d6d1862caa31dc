/** The workload that produces a history. It uses only the public client. */
package io.kopra.testkit.history.record;
