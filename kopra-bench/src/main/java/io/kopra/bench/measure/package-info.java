/** Latency budgets, and the recording of outcomes, CPU time and violations. */
package io.kopra.bench.measure;
