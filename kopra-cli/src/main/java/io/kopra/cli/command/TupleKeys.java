package io.kopra.cli.command;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.Strictness;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import java.util.Optional;
import java.util.Set;

/** Converts tuple keys to and from JSON arrays, such as {@code ["order",17,{"hex":"0a1b"}]}. */
final class TupleKeys {
    /** A lenient parser would take {@code 007} for a string. */
    private static final Gson STRICT_GSON =
            new GsonBuilder().setStrictness(Strictness.STRICT).create();

    private TupleKeys() {}

    /** Returns nothing if {@code key} is empty or no tuple. A tuple starts with a control character, so text is none. */
    static Optional<JsonArray> describeKey(ByteString key) {
        return Key.fromBytes(key)
                .findElements()
                .filter(elements -> !elements.isEmpty())
                .map(elements -> {
                    JsonArray array = new JsonArray();
                    for (Object element : elements) {
                        switch (element) {
                            case Long number -> array.add(number);
                            case ByteString bytes -> {
                                JsonObject object = new JsonObject();
                                object.addProperty("hex", DataEncoding.formatHex(bytes));
                                array.add(object);
                            }
                            default -> array.add((String) element);
                        }
                    }
                    return array;
                });
    }

    static ByteString parseKey(String text) {
        try {
            JsonArray array = STRICT_GSON.fromJson(text, JsonArray.class);
            if (array == null) {
                throw new JsonParseException("The text is empty");
            }
            return Key.fromElements(
                            array.asList().stream().map(TupleKeys::parseElement).toArray())
                    .bytes();
        } catch (JsonParseException | IllegalStateException | UnsupportedOperationException | NumberFormatException e) {
            throw new IllegalArgumentException(
                    "With --tuple, expected a JSON array of strings, 64-bit integers and {\"hex\": ...}, but got "
                            + text,
                    e);
        }
    }

    private static Object parseElement(JsonElement element) {
        if (element.isJsonObject() && element.getAsJsonObject().keySet().equals(Set.of("hex"))) {
            return ByteString.fromHex(element.getAsJsonObject().get("hex").getAsString());
        }
        return element.getAsJsonPrimitive().isString() ? element.getAsString() : Long.valueOf(element.getAsString());
    }
}
