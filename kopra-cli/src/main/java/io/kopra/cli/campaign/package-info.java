/** Injects seeded faults into a local cluster while a recorder loads it, and then waits for it to recover unaided. */
package io.kopra.cli.campaign;
