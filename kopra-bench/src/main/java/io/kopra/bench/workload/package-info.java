/** The workloads: how each loads its groups, starts its transactions and verifies the answers. */
package io.kopra.bench.workload;
