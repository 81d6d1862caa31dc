package io.kopra.cli.command;

import com.google.common.collect.ImmutableMap;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import io.kopra.api.proto.Mutation;
import io.kopra.cli.framework.Text;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Converts keys and values between bytes and the command line, as a picocli mixin. */
sealed class DataEncoding permits KeyEncoding {
    @Option(names = "--hex", description = "Keys and values are hexadecimal instead of UTF-8, in and out.")
    boolean isHex;

    ByteString parseBytes(String text) {
        if (!isHex) {
            return ByteString.copyFromUtf8(text);
        }
        try {
            return ByteString.copyFrom(HexFormat.of().parseHex(text));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "With --hex, expected pairs of hexadecimal digits: " + e.getMessage(), e);
        }
    }

    /** Reads one byte more than {@code maxBytes} at most, which is enough to refuse a file of any size. */
    static ByteString readFile(Path file, int maxBytes) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return ByteString.copyFrom(input.readNBytes(maxBytes + 1));
        }
    }

    static String formatHex(ByteString bytes) {
        return HexFormat.of().formatHex(bytes.toByteArray());
    }

    String formatBytes(ByteString bytes) {
        return isHex ? formatHex(bytes) : Text.escapeBytes(bytes);
    }

    /** Like {@link #formatBytes}, but formats a tuple as {@code --tuple} takes it. */
    String formatKey(ByteString key) {
        return TupleKeys.describeKey(key)
                .filter(_ -> !isHex)
                .map(tuple -> Text.escapeText(tuple.toString()))
                .orElseGet(() -> formatBytes(key));
    }

    /** Like {@link #addField}. A tuple also gets the field {@code name_tuple}. */
    void addKeyField(JsonObject json, String name, ByteString key) {
        addField(json, name, key);
        TupleKeys.describeKey(key).ifPresent(tuple -> json.add(name + "_tuple", tuple));
    }

    /** Adds the field {@code name}. Bytes that are not UTF-8 also get the exact field {@code name_hex}. */
    void addField(JsonObject json, String name, @Nullable ByteString bytes) {
        json.addProperty(name, bytes == null ? null : isHex ? formatHex(bytes) : bytes.toStringUtf8());
        if (bytes != null && !isHex && !bytes.isValidUtf8()) {
            json.addProperty(name + "_hex", formatHex(bytes));
        }
    }

    JsonObject describeMutation(Mutation mutation) {
        JsonObject json = new JsonObject();
        json.addProperty("kind", getKind(mutation));
        getFields(mutation).forEach((name, bytes) -> {
            if (name.equals("value")) {
                addField(json, name, bytes);
            } else {
                addKeyField(json, name, bytes);
            }
        });
        return json;
    }

    static String getKind(Mutation mutation) {
        return mutation.getKindCase().name().toLowerCase(Locale.ROOT);
    }

    static ImmutableMap<String, ByteString> getFields(Mutation mutation) {
        return switch (mutation.getKindCase()) {
            case PUT ->
                ImmutableMap.of(
                        "key",
                        mutation.getPut().getKey(),
                        "value",
                        mutation.getPut().getValue());
            case DELETE -> ImmutableMap.of("key", mutation.getDelete());
            case DELETE_RANGE ->
                ImmutableMap.of(
                        "start",
                        mutation.getDeleteRange().getStart(),
                        "end",
                        mutation.getDeleteRange().getEnd());
            case KIND_NOT_SET -> ImmutableMap.of();
        };
    }
}
