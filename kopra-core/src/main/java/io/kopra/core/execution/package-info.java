/** Bounds the workers and the memory that requests use, and shares them fairly among groups. */
package io.kopra.core.execution;
