package io.kopra.cli.framework;

import com.google.gson.JsonObject;
import java.io.PrintStream;

/** Standard output and standard error of one command. */
public final class Terminal {
    private final PrintStream output;
    private final PrintStream errorOutput;
    private final boolean isJson;

    public Terminal(PrintStream output, PrintStream errorOutput, boolean isJson) {
        this.output = output;
        this.errorOutput = errorOutput;
        this.isJson = isJson;
    }

    public boolean isJson() {
        return isJson;
    }

    public void printProgress(String line) {
        errorOutput.println(line);
    }

    /**
     * Prints output that cannot wait for the result. With {@code --json} it is progress.
     *
     * @return false if the write has failed, or the reader has closed the pipe
     */
    public boolean printLine(String line) {
        PrintStream stream = isJson ? errorOutput : output;
        stream.println(line);
        return !stream.checkError();
    }

    void printStackTrace(Throwable failure) {
        failure.printStackTrace(errorOutput);
    }

    void printResult(CommandResult result) {
        CommandError error = result.error();
        if (isJson) {
            JsonObject json = result.json();
            if (error != null) {
                json.add("error", Json.convertToObject(error));
            }
            output.println(Json.formatValue(json));
        } else {
            if (!result.text().isEmpty()) {
                output.println(result.text());
            }
            if (error != null) {
                errorOutput.println("kopra: " + Text.escapeLines(error.toString()));
            }
        }
        output.flush();
    }
}
