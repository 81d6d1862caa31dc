package io.kopra.cli.framework;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Converts records to and from JSON. The component {@code liveNodeCount} is the field {@code live_node_count}. */
public final class Json {
    private static final Gson GSON = new GsonBuilder()
            .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
            .serializeNulls()
            .disableHtmlEscaping()
            .create();

    private Json() {}

    public static String formatValue(Object value) {
        return GSON.toJson(value);
    }

    public static <T> T parseValue(String text, Class<T> type) {
        return GSON.fromJson(text, type);
    }

    public static JsonObject convertToObject(Object value) {
        return GSON.toJsonTree(value).getAsJsonObject();
    }

    public static <T> T readFile(Path file, Class<T> type) throws IOException {
        try {
            T value = GSON.fromJson(Files.readString(file), type);
            if (value == null) {
                throw new IOException(file + " is empty");
            }
            return value;
        } catch (JsonParseException e) {
            throw new IOException("%s is damaged: %s".formatted(file, e.getMessage()), e);
        }
    }

    /** Replaces {@code file} atomically, so that another process never reads a part of it. */
    public static void writeFile(Path file, Object value) throws IOException {
        Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), ".", ".tmp");
        Files.writeString(temporaryFile, formatValue(value) + "\n");
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
