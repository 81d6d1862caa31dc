/** The streams that carry logs and rows between members, and the transfer of a group's rows. */
package io.kopra.core.transfer;
