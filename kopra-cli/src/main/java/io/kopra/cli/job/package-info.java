/** Runs a procedure once on every group with a prefix, and keeps the progress in the cluster. */
package io.kopra.cli.job;
