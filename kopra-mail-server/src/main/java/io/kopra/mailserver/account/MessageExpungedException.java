package io.kopra.mailserver.account;

import java.io.EOFException;
import java.io.UncheckedIOException;

/** The stream of a large message has reached a chunk that an expunge has deleted. */
public final class MessageExpungedException extends UncheckedIOException {
    MessageExpungedException() {
        super(new EOFException("The message was expunged while it was read"));
    }
}
