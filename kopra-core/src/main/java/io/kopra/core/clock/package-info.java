/**
 * The clocks of other machines. A lease is used only while it is valid by the holder's clock and by the clock of the
 * request's sender, and counts as ended only when a majority's clocks say so. One clock that stops or runs fast
 * therefore causes no stale read. In these second checks, the node's own clock only orders events.
 */
package io.kopra.core.clock;
