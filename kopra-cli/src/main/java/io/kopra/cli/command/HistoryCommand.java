package io.kopra.cli.command;

import io.kopra.cli.framework.CommandError;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.ExitStatus;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.testkit.history.check.HistoryChecker;
import io.kopra.testkit.history.check.HistoryReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "history", description = "Check the histories of all recorders that used one seed on one cluster.")
final class HistoryCommand implements KopraCommand {
    @Parameters(arity = "1..*", paramLabel = "FILE")
    List<Path> files = new ArrayList<>();

    @Override
    public CommandResult runCommand(Terminal terminal) throws IOException {
        return describeReport(HistoryChecker.checkFiles(files));
    }

    static CommandResult describeReport(HistoryReport report) {
        StringBuilder text = new StringBuilder();
        report.violations()
                .forEach(violation -> text.append(
                        "%s: %s%n".formatted(violation.guarantee(), Text.escapeLines(violation.message()))));
        text.append("%,d operations, %,d faults, %,d violations"
                .formatted(report.operationCount(), report.faultCount(), report.violationCount()));
        CommandResult result = CommandResult.createSuccess(report, text.toString());
        return report.violationCount() == 0
                ? result
                : result.withError(
                        ExitStatus.FAILURE,
                        new CommandError("VIOLATION", "Violations by guarantee: " + report.violationCounts()));
    }
}
