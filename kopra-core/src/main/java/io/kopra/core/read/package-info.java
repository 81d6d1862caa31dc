/** Reads at each level of consistency, and the rule that makes a read current. */
package io.kopra.core.read;
