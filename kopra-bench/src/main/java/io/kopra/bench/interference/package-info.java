/** Heavy requests on groups of their own, beside which a workload must keep its latency budgets. */
package io.kopra.bench.interference;
