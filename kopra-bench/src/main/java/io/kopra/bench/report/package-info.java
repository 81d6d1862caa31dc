/** The result of a run, its JSON and text forms, and the merging of several generators' results. */
package io.kopra.bench.report;
