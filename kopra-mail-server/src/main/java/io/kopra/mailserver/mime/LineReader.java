package io.kopra.mailserver.mime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.InputStream;

/** Reads lines that end with LF, and keeps at most {@link #MAX_TEXT_BYTES} of the current one. */
final class LineReader {
    static final int MAX_TEXT_BYTES = 256 << 10;

    private static final int BUFFER_BYTES = 8 << 10;

    private final InputStream input;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private int bufferIndex;
    private int bufferedBytes;

    private byte[] text = new byte[128];
    private int textBytes;
    private long lineStart;
    private long lineEnd;
    private int terminatorBytes;
    private int previousTerminatorBytes;
    private long precedingLineCount;
    private boolean isEmpty;

    LineReader(ByteRange range) throws IOException {
        input = range.openStream();
        lineEnd = range.start();
    }

    /** Returns false at the end of the range, which is then the start of an empty line without a terminator. */
    boolean readLine() throws IOException {
        precedingLineCount += terminatorBytes > 0 ? 1 : 0;
        previousTerminatorBytes = terminatorBytes;
        lineStart = lineEnd;
        terminatorBytes = 0;
        textBytes = 0;
        isEmpty = true;
        byte lastByte = 0;
        while (terminatorBytes == 0 && fillBuffer()) {
            byte value = buffer[bufferIndex++];
            lineEnd++;
            if (value == '\n') {
                terminatorBytes = lastByte == '\r' ? 2 : 1;
            } else if (textBytes < MAX_TEXT_BYTES) {
                text = Bytes.ensureCapacity(text, textBytes + 1, textBytes);
                text[textBytes++] = value;
            }
            isEmpty &= value == '\r' || value == '\n';
            lastByte = value;
        }
        textBytes = (int) Math.min(textBytes, lineEnd - lineStart - terminatorBytes);
        return lineEnd > lineStart;
    }

    /** Returns one character for each byte, without the terminator. */
    String getText() {
        return new String(text, 0, textBytes, ISO_8859_1);
    }

    boolean startsWithHyphens() {
        return textBytes >= 2 && text[0] == '-' && text[1] == '-';
    }

    /** Returns whether the line ends a header. */
    boolean isEmpty() {
        return isEmpty;
    }

    boolean isContinuation() {
        return textBytes > 0 && (text[0] == ' ' || text[0] == '\t');
    }

    boolean hasTerminator() {
        return terminatorBytes > 0;
    }

    long getLineStart() {
        return lineStart;
    }

    long getLineEnd() {
        return lineEnd;
    }

    int getPreviousTerminatorBytes() {
        return previousTerminatorBytes;
    }

    /** Returns the number of LF bytes before {@link #getLineStart}. */
    long getPrecedingLineCount() {
        return precedingLineCount;
    }

    private boolean fillBuffer() throws IOException {
        if (bufferIndex == bufferedBytes) {
            bufferIndex = 0;
            bufferedBytes = Math.max(0, input.read(buffer));
        }
        return bufferedBytes > 0;
    }
}
