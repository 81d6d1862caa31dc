/** The framed stream of {@code stream.proto}, which clients and nodes share. Not part of the public Java API. */
package io.kopra.client.transport;
