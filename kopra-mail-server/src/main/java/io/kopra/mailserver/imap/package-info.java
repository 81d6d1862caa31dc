/** Runs James's IMAP parser, processors and encoder on one virtual thread for each connection. */
package io.kopra.mailserver.imap;
