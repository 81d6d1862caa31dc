package io.kopra.mailserver.mime;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message, or a part of one.
 *
 * @param header includes its empty line
 * @param lineCount of the body of a {@link Kind#TEXT} or {@link Kind#MESSAGE}
 * @param children the parts of a {@link Kind#MULTIPART}, of which it has at least one, or the message in a {@link Kind#MESSAGE}
 */
public record MimePart(Kind kind, ByteRange header, ByteRange body, long lineCount, List<MimePart> children) {
    public enum Kind {
        TEXT,
        MULTIPART,
        MESSAGE,
        OTHER,

        /** A multipart or message beyond the limits of {@link MimeParser}. */
        UNPARSED
    }

    /** Returns the part of this message with the part numbers of RFC 3501, of which there is at least one. */
    public @Nullable MimePart findPart(List<Integer> numbers) {
        MimePart part = this;
        boolean isMessage = true;
        for (int number : numbers) {
            if (!isMessage && part.kind == Kind.MESSAGE) {
                part = part.children.getFirst();
                isMessage = true;
            }
            if (part.kind == Kind.MULTIPART && number <= part.children.size()) {
                part = part.children.get(number - 1);
            } else if (!isMessage || number != 1) {
                return null;
            }
            isMessage = false;
        }
        return part;
    }
}
