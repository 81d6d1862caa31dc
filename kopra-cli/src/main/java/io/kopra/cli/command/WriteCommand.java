package io.kopra.cli.command;

import com.google.gson.JsonObject;
import io.kopra.api.HistoryIds;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.cli.framework.CommandError;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.ExitStatus;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AsyncKopraClient;
import io.kopra.client.CommitOutcome;
import java.io.IOException;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that commits one transaction, and reports one of its three outcomes. */
abstract class WriteCommand implements KopraCommand {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Parameters(index = "0", paramLabel = "GROUP")
    String groupId = "";

    @Option(
            names = "--base-position",
            paramLabel = "P",
            description = "Commit directly after position P, or be refused. 0 requires a group with no commit.")
    @Nullable
    Long basePosition;

    @Mixin
    HistoryIdOption historyIdOption = new HistoryIdOption();

    @Option(
            names = "--transaction-id",
            paramLabel = "ID",
            description =
                    "Any text, or the id of a write whose outcome is unknown. A write that repeats such an id returns the first result.")
    @Nullable
    String transactionId;

    abstract void setAction(CommitRequest.Builder commit) throws IOException;

    /** Adds the transaction's return value to {@code json}, and returns its text. */
    String describeReturnValue(CommitOutcome.Committed committed, JsonObject json) {
        return "";
    }

    @Override
    public boolean isCommit() {
        return true;
    }

    @Override
    public final CommandResult runCommand(Terminal terminal) throws Exception {
        CommitRequest.Builder commit = CommitRequest.newBuilder();
        setAction(commit);
        commit.setHistoryId(historyIdOption.parseHistoryId("--base-position", basePosition));
        if (basePosition != null) {
            commit.setBasePosition(basePosition);
        }
        if (transactionId != null) {
            commit.setTransactionId(TransactionId.parseId(transactionId).bytes());
        }
        CompletableFuture<CommitOutcome> outcome;
        try (AsyncKopraClient client = connection.openClient()) {
            outcome = client.executeCommit(groupId, commit.build(), connection.getTimeout());
            try {
                outcome.get();
            } catch (InterruptedException _) {
                // Closing the client ends the commit with its true outcome, which may be unknown.
            }
        }
        return describeOutcome(outcome.join());
    }

    private CommandResult describeOutcome(CommitOutcome outcome) {
        String id = Objects.requireNonNullElse(
                transactionId, outcome.transactionId().toString());
        JsonObject json = new JsonObject();
        json.addProperty("outcome", outcome.getClass().getSimpleName().toLowerCase(Locale.ROOT));
        json.addProperty("transaction_id", id);
        return switch (outcome) {
            case CommitOutcome.Committed committed -> {
                HistoryIdOption.addPosition(json, committed.position(), committed.historyId());
                yield CommandResult.createSuccess(
                        json,
                        "committed at position "
                                + HistoryIds.formatPosition(committed.position(), committed.historyId())
                                + describeReturnValue(committed, json));
            }
            case CommitOutcome.Refused refused -> {
                if (refused.error().getCode() == ErrorCode.STALE_POSITION) {
                    json.addProperty("latest_position", refused.position());
                    json.addProperty("latest_history_id", HistoryIds.formatId(refused.historyId()));
                }
                yield CommandResult.createSuccess(json, "refused")
                        .withError(ExitStatus.FAILURE, CommandError.fromRequestError(refused.error()));
            }
            case CommitOutcome.Unknown unknown ->
                CommandResult.createSuccess(
                                json,
                                "unknown; to resolve it, repeat the command with --transaction-id "
                                        + Text.escapeText(id))
                        .withError(ExitStatus.OUTCOME_UNKNOWN, CommandError.fromRequestError(unknown.error()));
        };
    }
}
