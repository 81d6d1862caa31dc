package io.kopra.mailserver.mime;

import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.InputStream;
import org.apache.james.mailbox.model.Content;

/** The bytes of {@code content} from the offset {@code start}, and before the offset {@code end}. */
public record ByteRange(Content content, long start, long end) {
    public long countBytes() {
        return end - start;
    }

    /** Returns at most {@code maxBytes} bytes from {@code offset}, which may be after the end. */
    public ByteRange sliceRange(long offset, long maxBytes) {
        long newStart = start + Math.min(offset, countBytes());
        return new ByteRange(content, newStart, newStart + Math.min(maxBytes, end - newStart));
    }

    public InputStream openStream() throws IOException {
        if (start == end) {
            return InputStream.nullInputStream();
        }
        InputStream input = content.getInputStream();
        input.skipNBytes(start);
        return ByteStreams.limit(input, countBytes());
    }
}
