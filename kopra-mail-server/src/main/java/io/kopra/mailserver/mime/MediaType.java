package io.kopra.mailserver.mime;

import com.google.common.base.Ascii;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A Content-Type, with {@code type} and {@code subtype} in upper case. */
public record MediaType(String type, String subtype, Map<String, String> parameters) {
    public static final MediaType TEXT = new MediaType("TEXT", "PLAIN", Map.of());
    public static final MediaType MESSAGE = new MediaType("MESSAGE", "RFC822", Map.of());
    public static final MediaType BINARY = new MediaType("APPLICATION", "OCTET-STREAM", Map.of());

    /** Returns {@code defaultType} for an absent or malformed field, as RFC 2045 recommends. */
    public static MediaType parseField(@Nullable String field, MediaType defaultType) {
        ParameterizedValue parsed = ParameterizedValue.parseField(field);
        String[] names = Ascii.toUpperCase(parsed.value()).split(" ?/ ?", 2);
        return names.length < 2 || names[0].isEmpty() || names[1].isEmpty()
                ? defaultType
                : new MediaType(names[0], names[1], parsed.parameters());
    }

    MimePart.Kind getKind() {
        return switch (type) {
            case "TEXT" -> MimePart.Kind.TEXT;
            case "MULTIPART" -> MimePart.Kind.MULTIPART;
            case "MESSAGE" -> subtype.equals(MESSAGE.subtype) ? MimePart.Kind.MESSAGE : MimePart.Kind.OTHER;
            default -> MimePart.Kind.OTHER;
        };
    }
}
