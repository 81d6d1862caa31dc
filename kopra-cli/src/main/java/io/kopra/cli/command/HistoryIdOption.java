package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.gson.JsonObject;
import io.kopra.api.HistoryIds;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The history id that goes with a command's position option, as a picocli mixin. */
final class HistoryIdOption {
    @Option(
            names = "--history-id",
            paramLabel = "H",
            description = "The history id that came with position P. Required unless P is 0.")
    @Nullable
    String text;

    /** {@code position} is the value of the option {@code positionOptionName}, or null if that is absent. */
    long parseHistoryId(String positionOptionName, @Nullable Long position) {
        if (position == null) {
            checkArgument(text == null, "--history-id requires %s", positionOptionName);
            return HistoryIds.NONE;
        }
        checkArgument(position >= 0, "%s must not be negative, but is %s", positionOptionName, position);
        checkArgument(
                position == 0 || text != null,
                "%s %s requires --history-id, the history_id that came with that position",
                positionOptionName,
                position);
        return text == null ? HistoryIds.NONE : HistoryIds.parseId(text);
    }

    static void addPosition(JsonObject json, long position, long historyId) {
        json.addProperty("position", position);
        json.addProperty("history_id", HistoryIds.formatId(historyId));
    }
}
