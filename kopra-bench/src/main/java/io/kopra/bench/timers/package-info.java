/** Times the scheduling and the firing of timers on a running cluster. */
package io.kopra.bench.timers;
