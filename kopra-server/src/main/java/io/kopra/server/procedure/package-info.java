/** Loads users' procedures, and keeps their calls from stopping the node. */
package io.kopra.server.procedure;
