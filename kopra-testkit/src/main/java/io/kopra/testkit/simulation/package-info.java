/** The deterministic simulator: docs/testing.md describes what a seed does and what is checked. */
package io.kopra.testkit.simulation;
