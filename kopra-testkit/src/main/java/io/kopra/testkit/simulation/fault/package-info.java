/** The faults of a run. A new fault is one method and one line in {@link io.kopra.testkit.simulation.fault.FaultKind}. */
package io.kopra.testkit.simulation.fault;
