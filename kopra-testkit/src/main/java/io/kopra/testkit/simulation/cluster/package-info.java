/**
 * Production nodes on simulated machines. One thread runs everything, in the order of one event queue, and every
 * choice comes from one seeded generator.
 */
package io.kopra.testkit.simulation.cluster;
