package io.kopra.testkit.history;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.kopra.testkit.history.Event.Start;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** A history as JSON lines. Each line is an {@link Event}, with the name of its record in {@code type}. Thread-safe. */
public final class HistoryFile implements AutoCloseable {
    private static final String TYPE_FIELD = "type";
    private static final Gson GSON = new GsonBuilder()
            .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
            .disableHtmlEscaping()
            .create();
    private static final Map<String, Class<?>> EVENT_TYPES =
            Maps.uniqueIndex(List.of(Event.class.getPermittedSubclasses()), Class::getSimpleName);

    private final BufferedWriter writer;
    private final Start start;
    private final long originNanos = System.nanoTime();

    /** Creates {@code file}, which must not exist, with a new recorder id. */
    public HistoryFile(Path file, long seed) throws IOException {
        if (Files.exists(file)) {
            throw new IOException("The history file " + file + " already exists");
        }
        writer = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
        start = new Start(HexFormat.of().toHexDigits(new SecureRandom().nextInt()), seed);
        appendEvent(start);
    }

    /** Reads a history. A malformed last line is ignored, since a recorder that is killed leaves one. */
    public static List<Event> readEvents(Path file) throws IOException {
        List<Event> events = new ArrayList<>();
        try (BufferedReader reader =
                new BufferedReader(new InputStreamReader(Files.newInputStream(file), StandardCharsets.UTF_8))) {
            IOException malformedLine = null;
            int lineNumber = 0;
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                lineNumber++;
                if (line.isBlank()) {
                    continue;
                }
                if (malformedLine != null) {
                    throw malformedLine;
                }
                try {
                    events.add(parseEvent(line));
                } catch (RuntimeException e) {
                    malformedLine = new IOException(
                            "%s, line %d is not a history event: %s"
                                    .formatted(
                                            file,
                                            lineNumber,
                                            Throwables.getRootCause(e).getMessage()),
                            e);
                }
            }
        }
        if (events.isEmpty() || !(events.getFirst() instanceof Start)) {
            throw new IOException(file + " is not a history: it does not begin with a Start event");
        }
        return events;
    }

    private static Event parseEvent(String line) {
        JsonObject json = JsonParser.parseString(line).getAsJsonObject();
        Class<?> type =
                json.has(TYPE_FIELD) ? EVENT_TYPES.get(json.get(TYPE_FIELD).getAsString()) : null;
        return (Event) GSON.fromJson(json, requireNonNull(type, "unknown type"));
    }

    public Start getStart() {
        return start;
    }

    /** Returns the monotonic time since this history began. */
    public long getNowNanos() {
        return System.nanoTime() - originNanos;
    }

    public void appendEvent(Event event) {
        JsonObject json = GSON.toJsonTree(event).getAsJsonObject();
        json.addProperty(TYPE_FIELD, event.getClass().getSimpleName());
        try {
            writer.write(GSON.toJson(json) + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }
}
