/** The latency of single operations, by client interface and group size. */
package io.kopra.bench.costs;
