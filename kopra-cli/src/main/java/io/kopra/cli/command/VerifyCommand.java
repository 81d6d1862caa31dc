package io.kopra.cli.command;

import picocli.CommandLine.Command;

@Command(
        name = "verify",
        description = "Check the guarantees under faults.",
        subcommands = {SimulateCommand.class, FaultsCommand.class, RecordCommand.class, HistoryCommand.class})
public final class VerifyCommand {}
