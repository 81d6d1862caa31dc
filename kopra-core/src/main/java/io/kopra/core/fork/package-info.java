/** Ends the forks that a rolled-back voter has caused, and saves what a replica must discard until an operator acknowledges it. */
package io.kopra.core.fork;
