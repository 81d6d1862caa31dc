package io.kopra.mailserver.imap;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Longs;
import io.kopra.api.StreamedValue;
import io.kopra.mailserver.account.Spool;
import io.kopra.mailserver.net.Connection;
import io.kopra.mailstore.UidBlocks;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.james.imap.api.display.HumanReadableText;
import org.apache.james.imap.api.display.ModifiedUtf7;
import org.apache.james.imap.api.message.IdRange;
import org.apache.james.imap.api.message.request.DayMonthYear;
import org.apache.james.imap.api.process.ImapSession;
import org.apache.james.imap.decode.DecodingException;
import org.apache.james.imap.decode.ImapRequestLineReader;
import org.apache.james.imap.message.Literal;
import org.jspecify.annotations.Nullable;

/** Gives James's parser the characters and literals of one command. Closing it releases the literals. */
final class RequestReader extends ImapRequestLineReader implements AutoCloseable {
    /** Of a command without its message. Before authentication, the limit includes the message. */
    private static final int MAX_COMMAND_BYTES = 1 << 20;

    private static final int MAX_UNAUTHENTICATED_COMMAND_BYTES = 64 << 10;

    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');

    /** James's decoder replaces an {@code &-} that follows a Base64 run. No run spans this boundary. */
    private static final Pattern AMPERSAND_BOUNDARY = Pattern.compile("(?<=-)(?=&-)");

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

    /** Whether the current line has an opening brace after its last space. An atom has none. */
    private boolean hasBraceInLastWord;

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

    /** Throws a failed read of a literal's file, for which James answers NO. */
    void rethrowLiteralFailure() throws Spool.FileException {
        for (Spool literal : literals) {
            literal.rethrowReadFailure();
        }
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
        if (hasBraceInLastWord && secondLastChar == '+' && lastChar == '}') {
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

    /** James takes no quotes. */
    @Override
    public DayMonthYear date() throws DecodingException {
        boolean isQuoted = nextWordChar() == '"';
        if (isQuoted) {
            consume();
        }
        DayMonthYear date = super.date();
        if (isQuoted) {
            consumeChar('"');
        }
        return date;
    }

    /** James refuses a parenthesis after most numbers, and overflows. */
    @Override
    public long number(boolean stopsAtParenthesis) throws DecodingException {
        nextWordChar();
        String digits = readUntil(DIGITS.negate());
        Long number = Longs.tryParse(digits);
        if (number == null) {
            throw CommandParsers.createError("A number below 2^63 is expected");
        }
        return number;
    }

    /** Leaves the ranges unmerged, because James's merge drops some. There is no {@code $}, which belongs to SEARCHRES. */
    @Override
    public IdRange[] parseIdRange(@Nullable ImapSession session) throws DecodingException {
        List<IdRange> ranges = new ArrayList<>();
        for (String range : Splitter.on(',').split(consumeWord(MessageSetCharValidator.INSTANCE, true))) {
            List<String> bounds = Splitter.on(':').limit(2).splitToList(range);
            long first = parseId(bounds.getFirst());
            long last = parseId(bounds.getLast());
            ranges.add(new IdRange(Math.min(first, last), Math.max(first, last)));
        }
        return ranges.toArray(IdRange[]::new);
    }

    @Override
    public String mailbox() throws DecodingException {
        return decodeName(mailboxUTF7());
    }

    @Override
    public String consumeLiteral(@Nullable Charset charset) throws DecodingException {
        return super.consumeLiteral(Objects.requireNonNullElse(charset, UTF_8));
    }

    /** James loses a character that spans two of its buffers. */
    @Override
    protected String consumeQuoted(@Nullable Charset charset) throws DecodingException {
        consumeChar('"');
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (char next = consume(); next != '"'; next = consume()) {
            if (next == '\\') {
                next = consume();
                CommandParsers.checkSyntax(isQuotedSpecial(next), "A backslash must precede a quote or a backslash");
            }
            bytes.write(next);
        }
        Charset actualCharset = Objects.requireNonNullElse(charset, UTF_8);
        try {
            return actualCharset
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes.toByteArray()))
                    .toString();
        } catch (CharacterCodingException _) {
            throw CommandParsers.createError("A string is not in " + actualCharset);
        }
    }

    /** Decodes a folder's name or a pattern from the modified UTF-7 of RFC 3501. */
    static String decodeName(String encodedName) throws DecodingException {
        try {
            String name = AMPERSAND_BOUNDARY
                    .splitAsStream(encodedName)
                    .map(ModifiedUtf7::decodeModifiedUTF7)
                    .collect(Collectors.joining());
            if (CharMatcher.ascii().matchesAllOf(encodedName)
                    && (name.indexOf('\uFFFD') < 0
                            || ResponseComposer.encodeName(name).equals(encodedName))) {
                return name;
            }
        } catch (Error error) {
            // Charset.decode wraps the failure of an unterminated Base64 run.
            if (!(error.getCause() instanceof CharacterCodingException)) {
                throw error;
            }
        }
        throw CommandParsers.createError("A name is not in modified UTF-7, in which an ampersand is &-");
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

    private static long parseId(String text) throws DecodingException {
        Long id = Longs.tryParse(text);
        if (id != null && id >= 1 && id <= UidBlocks.MAX_UID) {
            return id;
        }
        CommandParsers.checkSyntax(text.equals("*"), "A set has numbers from 1 to " + UidBlocks.MAX_UID + ", or *");
        return Long.MAX_VALUE;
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
            hasBraceInLastWord = nextChar == '{' || (hasBraceInLastWord && nextChar != ' ');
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
