/** Locates and describes the MIME parts of a stored message, without changing its bytes or keeping them in memory. */
package io.kopra.mailserver.mime;
