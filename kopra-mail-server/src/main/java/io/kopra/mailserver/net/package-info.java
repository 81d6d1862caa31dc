/** Blocking sockets with TLS. */
package io.kopra.mailserver.net;
