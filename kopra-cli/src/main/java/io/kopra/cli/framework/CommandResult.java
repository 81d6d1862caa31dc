package io.kopra.cli.framework;

import com.google.gson.JsonObject;
import org.jspecify.annotations.Nullable;

/**
 * What a command prints, in both forms.
 *
 * @param text for standard output without {@code --json}; may be empty
 * @param error becomes the field {@code error} with {@code --json}, and goes to standard error without it
 */
public record CommandResult(
        ExitStatus exitStatus,
        JsonObject json,
        String text,
        @Nullable CommandError error) {
    /** {@code jsonValue} is a record, a map or a {@link JsonObject}. */
    public static CommandResult createSuccess(Object jsonValue, String text) {
        return new CommandResult(ExitStatus.SUCCESS, Json.convertToObject(jsonValue), text, null);
    }

    public static CommandResult createFailure(ExitStatus exitStatus, CommandError error) {
        return new CommandResult(exitStatus, new JsonObject(), "", error);
    }

    /** Returns a failure that keeps this result's output. */
    public CommandResult withError(ExitStatus newExitStatus, CommandError newError) {
        return new CommandResult(newExitStatus, json, text, newError);
    }
}
