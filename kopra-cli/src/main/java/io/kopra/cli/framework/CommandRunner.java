package io.kopra.cli.framework;

import io.grpc.StatusRuntimeException;
import io.kopra.api.KopraException;
import io.kopra.backup.storage.BackupException;
import io.kopra.client.config.ConfigException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.TypeConversionException;

/** Parses a command line, runs its command, and turns every outcome into output and an exit status. */
public final class CommandRunner {
    private static final double MAX_SECONDS = 1e6;

    /** What the JVM puts in an argument in place of bytes that are not UTF-8. */
    private static final char REPLACEMENT_CHARACTER = '\uFFFD';

    private CommandRunner() {}

    /** Returns the exit status. */
    public static int runCommandLine(
            CommandLine root, List<String> arguments, OutputStream output, PrintStream errorOutput) {
        boolean isJson =
                arguments.stream().takeWhile(argument -> !argument.equals("--")).anyMatch("--json"::equals);
        CheckedOutput checkedOutput = new CheckedOutput(output);
        Terminal terminal =
                new Terminal(new PrintStream(checkedOutput, false, StandardCharsets.UTF_8), errorOutput, isJson);
        CommandResult result;
        try {
            result = dispatchCommand(root, arguments, terminal);
        } catch (Throwable failure) {
            result = describeFailure(failure, terminal);
        }
        terminal.printResult(result);
        IOException outputFailure = checkedOutput.findFailure();
        if (outputFailure == null) {
            return result.exitStatus().getCode();
        }
        errorOutput.println("kopra: "
                + new CommandError("IO_ERROR", "Cannot write standard output: " + outputFailure.getMessage()));
        // A script would repeat a write that is reported as failed.
        return result.exitStatus() != ExitStatus.SUCCESS || isCommit(root)
                ? result.exitStatus().getCode()
                : ExitStatus.FAILURE.getCode();
    }

    private static boolean isCommit(CommandLine root) {
        return root.getParseResult().asCommandLineList().getLast().getCommand() instanceof KopraCommand command
                && command.isCommit();
    }

    private static CommandResult dispatchCommand(CommandLine root, List<String> arguments, Terminal terminal)
            throws Exception {
        if (arguments.stream().anyMatch(argument -> argument.indexOf(REPLACEMENT_CHARACTER) >= 0)) {
            throw new ParameterException(root, "An argument is not valid UTF-8; pass binary data with --hex");
        }
        // Keys and values are data: "@name" is not an argument file.
        ParseResult parsed = root.setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(100)
                .registerConverter(Duration.class, CommandRunner::parseSeconds)
                .parseArgs(expandHelpCommand(arguments).toArray(String[]::new));
        for (CommandLine level : parsed.asCommandLineList()) {
            if (level.isUsageHelpRequested()) {
                String help = level.getUsageMessage(Ansi.OFF).stripTrailing();
                return CommandResult.createSuccess(Map.of("help", help), help);
            }
        }
        if (root.isVersionHelpRequested()) {
            String version = String.valueOf(CommandRunner.class.getPackage().getImplementationVersion());
            return CommandResult.createSuccess(Map.of("version", version), "kopra " + version);
        }
        CommandLine leaf = parsed.asCommandLineList().getLast();
        if (leaf.getCommand() instanceof KopraCommand command) {
            return command.runCommand(terminal);
        }
        throw new ParameterException(
                leaf,
                "Expected one of the commands "
                        + String.join(", ", leaf.getSubcommands().keySet()));
    }

    /** {@code help COMMAND...} means {@code COMMAND... --help}. */
    private static Stream<String> expandHelpCommand(List<String> arguments) {
        return arguments.indexOf("help") == 0
                ? Stream.concat(arguments.stream().skip(1), Stream.of("--help")).distinct()
                : arguments.stream();
    }

    private static Duration parseSeconds(String text) {
        double seconds = text.matches("[0-9]*\\.?[0-9]+") ? Double.parseDouble(text) : 0;
        if (seconds < 0.001 || seconds > MAX_SECONDS) {
            throw new TypeConversionException(
                    "expected seconds from 0.001 to %.0f, found '%s'".formatted(MAX_SECONDS, text));
        }
        return Duration.ofMillis(Math.round(seconds * 1000));
    }

    private static CommandResult describeFailure(Throwable failure, Terminal terminal) {
        boolean isWrapper = failure instanceof ExecutionException
                || failure instanceof CompletionException
                || failure instanceof UncheckedIOException;
        Throwable cause = failure.getCause();
        if (isWrapper && cause != null) {
            return describeFailure(cause, terminal);
        }
        String message = String.valueOf(failure.getMessage());
        CommandError error = switch (failure) {
            case ParameterException exception ->
                new CommandError(
                        "USAGE",
                        "%s%nRun `%s --help` for the usage."
                                .formatted(
                                        message,
                                        exception
                                                .getCommandLine()
                                                .getCommandSpec()
                                                .qualifiedName()));
            case ConfigException _ -> new CommandError("INVALID_CONFIG", message);
            case IllegalArgumentException _ -> new CommandError("USAGE", message);
            case CommandException exception -> exception.getError();
            case BackupException exception -> new CommandError(exception.getCode(), message);
            case KopraException exception -> CommandError.fromRequestError(exception.getError());
            case StatusRuntimeException exception ->
                new CommandError(exception.getStatus().getCode().name(), message);
            case InterruptedException _, InterruptedIOException _, ClosedByInterruptException _ ->
                new CommandError("INTERRUPTED", "The command was interrupted");
            // The message of these is often only a path.
            case FileSystemException _ ->
                new CommandError("IO_ERROR", failure.getClass().getSimpleName() + ": " + message);
            case IOException _ -> new CommandError("IO_ERROR", message);
            default -> {
                terminal.printStackTrace(failure);
                yield new CommandError("INTERNAL", failure.toString());
            }
        };
        return CommandResult.createFailure(
                error.code().equals("USAGE") ? ExitStatus.USAGE_ERROR : ExitStatus.FAILURE, error);
    }
}
