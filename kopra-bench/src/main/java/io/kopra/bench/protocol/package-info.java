/** Measures the protocol alone: five nodes on one thread, with no socket, disk or real time. */
package io.kopra.bench.protocol;
