/** The faults of a run. A new fault is one method and one line in {@link io.kopra.verify.simulation.fault.FaultKind}. */
package io.kopra.verify.simulation.fault;
