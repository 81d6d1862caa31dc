/** The clients of a run, and the data that they write. */
package io.kopra.testkit.simulation.workload;
