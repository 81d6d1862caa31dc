/** Serves watches from the committed entries that pass through this node, as any voter sees them (journal/watch.md). */
package io.kopra.core.watch;
