package io.kopra.cli.framework;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** Formats text for a terminal, so that users' data cannot act as control characters. */
public final class Text {
    private Text() {}

    /** Returns {@code path} as one word of a POSIX shell. */
    public static String quoteForShell(Path path) {
        String text = path.toString();
        return text.matches("[\\w./+:@-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
    }

    /** Replaces each control character with {@code \xNN}. */
    public static String escapeText(String text) {
        StringBuilder escaped = new StringBuilder();
        text.codePoints().forEach(codePoint -> {
            if (Character.isISOControl(codePoint)) {
                escaped.append("\\x%02x".formatted(codePoint));
            } else {
                escaped.appendCodePoint(codePoint);
            }
        });
        return escaped.toString();
    }

    /** As {@link #escapeText}, but keeps line breaks. */
    public static String escapeLines(String text) {
        return text.lines().map(Text::escapeText).collect(Collectors.joining("\n"));
    }

    /** As {@link #escapeText}; if {@code bytes} is not UTF-8, also escapes each byte outside ASCII. */
    public static String escapeBytes(ByteString bytes) {
        if (bytes.isValidUtf8()) {
            return escapeText(bytes.toStringUtf8());
        }
        StringBuilder escaped = new StringBuilder();
        for (byte value : bytes) {
            escaped.append(value >= ' ' && value <= '~' ? Character.toString(value) : "\\x%02x".formatted(value));
        }
        return escaped.toString();
    }

    /** Aligns {@code rows} in columns below {@code header}. A null cell is a dash. */
    public static String formatTable(List<String> header, List<? extends List<?>> rows) {
        List<List<String>> lines = new ArrayList<>(List.of(header));
        rows.forEach(row -> lines.add(row.stream()
                .map(cell -> escapeText(Objects.toString(cell, "-")))
                .toList()));
        int[] widths = new int[header.size()];
        for (List<String> line : lines) {
            for (int column = 0; column < line.size(); column++) {
                widths[column] = Math.max(widths[column], line.get(column).length());
            }
        }
        List<String> formattedLines = new ArrayList<>();
        for (List<String> line : lines) {
            StringBuilder formatted = new StringBuilder();
            for (int column = 0; column < line.size(); column++) {
                formatted.append(Strings.padEnd(line.get(column), widths[column] + 2, ' '));
            }
            formattedLines.add(formatted.toString().stripTrailing());
        }
        return String.join("\n", formattedLines);
    }
}
