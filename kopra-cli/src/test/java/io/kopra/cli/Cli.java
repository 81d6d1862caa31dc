package io.kopra.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Runs commands in this JVM. {@code commonArguments} follow each command's own. */
public record Cli(List<String> commonArguments) {
    public record Output(int exitStatus, String text, String errorText) {
        /** Fails unless standard output is exactly one object. */
        public JsonObject parseJson() {
            assertThat(text.lines()).as(errorText).hasSize(1);
            return JsonParser.parseString(text).getAsJsonObject();
        }

        public JsonObject requireSuccess() {
            assertThat(exitStatus).as(text + errorText).isZero();
            return parseJson();
        }

        public JsonObject requireError(int expectedExitStatus, String expectedCode, String... expectedMessageParts) {
            assertThat(exitStatus).as(text + errorText).isEqualTo(expectedExitStatus);
            JsonObject error = parseJson().getAsJsonObject("error");
            assertThat(error.get("code").getAsString()).as(text).isEqualTo(expectedCode);
            for (String part : expectedMessageParts) {
                assertThat(error.get("message").getAsString()).contains(part);
            }
            return parseJson();
        }
    }

    public static Cli createWithArguments(Object... commonArguments) {
        return new Cli(Stream.of(commonArguments).map(String::valueOf).toList());
    }

    public Output runText(Object... arguments) {
        var output = new ByteArrayOutputStream();
        var errorOutput = new ByteArrayOutputStream();
        int exitStatus = Main.runCommandLine(
                Stream.concat(Stream.of(arguments).map(String::valueOf), commonArguments.stream())
                        .toList(),
                new PrintStream(output, true, StandardCharsets.UTF_8),
                new PrintStream(errorOutput, true, StandardCharsets.UTF_8));
        return new Output(
                exitStatus, output.toString(StandardCharsets.UTF_8), errorOutput.toString(StandardCharsets.UTF_8));
    }

    public Output runJson(Object... arguments) {
        return runText(Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray());
    }

    /** Repeats a command until its JSON satisfies {@code condition}. The test's timeout bounds the wait. */
    public JsonObject waitUntil(Predicate<JsonObject> condition, Object... arguments) throws InterruptedException {
        while (true) {
            Output output = runJson(arguments);
            if (output.exitStatus() == 0 && condition.test(output.parseJson())) {
                return output.parseJson();
            }
            Thread.sleep(300);
        }
    }

    public JsonObject waitUntilFullyReplicated() throws InterruptedException {
        return waitUntil(status -> status.get("is_fully_replicated").getAsBoolean(), "status");
    }
}
