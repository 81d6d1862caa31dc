/** An IMAP and LMTP server that keeps no state of its own. See docs/mail-server.md. */
package io.kopra.mailserver;
