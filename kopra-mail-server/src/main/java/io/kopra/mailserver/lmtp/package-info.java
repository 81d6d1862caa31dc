/** Runs James's LMTP command handlers, and delivers messages. */
package io.kopra.mailserver.lmtp;
