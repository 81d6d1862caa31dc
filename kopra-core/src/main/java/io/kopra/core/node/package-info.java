/** Builds the roles of one node, and dispatches its frames, calls and ticks to them. */
package io.kopra.core.node;
