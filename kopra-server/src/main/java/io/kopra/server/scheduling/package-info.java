/** The scheduling policies of a node's threads. */
package io.kopra.server.scheduling;
