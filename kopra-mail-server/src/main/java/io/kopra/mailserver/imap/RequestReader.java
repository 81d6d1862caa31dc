package io.kopra.mailserver.imap;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.ByteStreams;
import io.kopra.api.StreamedValue;
import io.kopra.mailserver.account.Spool;
import io.kopra.mailserver.net.Connection;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import org.apache.james.imap.api.display.HumanReadableText;
import org.apache.james.imap.decode.DecodingException;
import org.apache.james.imap.decode.ImapRequestLineReader;
import org.apache.james.imap.message.Literal;
import org.jspecify.annotations.Nullable;

/** Gives James's parser the characters and literals of one command. Closing it releases the literals. */
final class RequestReader extends ImapRequestLineReader implements AutoCloseable {
    /** Of a command without its message. Before authentication, the limit includes the message. */
    private static final int MAX_COMMAND_BYTES = 1 << 20;

    private static final int MAX_UNAUTHENTICATED_COMMAND_BYTES = 8 << 10;

    private final Connection connection;
    private final boolean isAuthenticated;
    private final List<Spool> literals = new ArrayList<>();
    private int remainingBytes;
    private boolean awaitsContinuation;
    private boolean isLiteralTooLarge;
    private boolean isAtLineEnd;

    /** Of the current line, without its CRLF. */
    private char lastChar;

    private char secondLastChar;

    /** James's parser turns every exception into a BAD response, also one after which no command can be read. */
    private @Nullable IOException failure;

    RequestReader(Connection connection, boolean isAuthenticated) {
        this.connection = connection;
        this.isAuthenticated = isAuthenticated;
        this.remainingBytes = isAuthenticated ? MAX_COMMAND_BYTES : MAX_UNAUTHENTICATED_COMMAND_BYTES;
    }

    /** Returns whether a literal was refused before the client sent it. */
    boolean isLiteralTooLarge() {
        return isLiteralTooLarge;
    }

    /**
     * Skips what the parser has left of the command.
     *
     * @throws ProtocolException if the start of the next command is unknown
     */
    void finishCommand() throws IOException {
        if (failure != null) {
            throw failure;
        }
        while (!isAtLineEnd) {
            readChar();
        }
        // The lines of the unread literal would run as commands.
        if (secondLastChar == '+' && lastChar == '}') {
            throw new ProtocolException(
                    isLiteralTooLarge ? "The literal is too large" : "The command before a literal is invalid");
        }
    }

    @Override
    public char nextChar() throws DecodingException {
        if (!nextSeen && failure == null) {
            if (isAtLineEnd) {
                throw new DecodingException(HumanReadableText.ILLEGAL_ARGUMENTS, "The command is incomplete");
            }
            try {
                readChar();
            } catch (IOException exception) {
                failure = exception;
            }
        }
        if (failure != null) {
            throw new DecodingException(HumanReadableText.SOCKET_IO_FAILURE, "Cannot read the command", failure);
        }
        return nextChar;
    }

    /** {@code isMessage} is true for the message of APPEND, which ends its command. */
    @Override
    public Literal read(int sizeBytes, boolean isMessage) throws IOException {
        if (isMessage && isAuthenticated) {
            isLiteralTooLarge = sizeBytes > StreamedValue.MAX_SIZE_BYTES;
        } else {
            isLiteralTooLarge = sizeBytes > remainingBytes;
            remainingBytes -= sizeBytes;
        }
        if (isLiteralTooLarge || sizeBytes < 0) {
            throw new DecodingException(HumanReadableText.ILLEGAL_ARGUMENTS, "The literal has " + sizeBytes + " bytes");
        }
        Spool spool = new Spool();
        literals.add(spool);
        try {
            receiveLiteral(spool, sizeBytes);
        } catch (IOException exception) {
            failure = exception;
            throw exception;
        }
        if (isMessage) {
            eol();
        }
        return new SpooledLiteral(spool);
    }

    /** Defers the request until {@link #read} has checked the literal's size. */
    @Override
    protected void commandContinuationRequest() {
        awaitsContinuation = true;
    }

    @Override
    public void close() {
        literals.forEach(Spool::close);
    }

    private void readChar() throws IOException {
        if (--remainingBytes < 0) {
            throw new ProtocolException("The command is too long");
        }
        nextChar = (char) connection.readByte();
        nextSeen = true;
        isAtLineEnd = nextChar == '\n';
        if (nextChar != '\r' && nextChar != '\n') {
            secondLastChar = lastChar;
            lastChar = nextChar;
        }
    }

    private void receiveLiteral(Spool spool, int sizeBytes) throws IOException {
        if (awaitsContinuation) {
            connection.getOutput().write("+ Ready\r\n".getBytes(US_ASCII));
            connection.getOutput().flush();
        }
        if (ByteStreams.limit(connection.getInput(), sizeBytes).transferTo(spool) < sizeBytes) {
            throw new EOFException("The client has closed the connection inside a literal");
        }
        awaitsContinuation = false;
        isAtLineEnd = false;
        nextSeen = false;
        lastChar = 0;
    }

    private record SpooledLiteral(Spool spool) implements Literal {
        @Override
        public long size() {
            return spool.size();
        }

        @Override
        public InputStream getInputStream() {
            return spool.getInputStream();
        }
    }
}
