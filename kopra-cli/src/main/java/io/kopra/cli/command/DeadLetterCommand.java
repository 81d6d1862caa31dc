package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.QueueMessage;
import io.kopra.cli.framework.CommandError;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AsyncKopraClient;
import io.kopra.client.DeadLetterPage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "dead-letter",
        description = "List, replay and discard the messages that a group could not apply.",
        subcommands = {
            DeadLetterCommand.ListEntries.class,
            DeadLetterCommand.Replay.class,
            DeadLetterCommand.Discard.class
        })
public final class DeadLetterCommand {
    /** {@code procedure} is null for a conditional write. */
    record Entry(String id, String senderGroupId, @Nullable String procedure, CommandError error) {}

    private static ByteString parseId(String text) {
        checkArgument(text.matches("(\\p{XDigit}{2})*"), "A dead letter's id is hexadecimal, but '%s' is not", text);
        return ByteString.fromHex(text);
    }

    @Command(name = "list", description = "List one page of a group's dead letters.")
    static final class ListEntries implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Parameters(paramLabel = "GROUP", description = "The receiver.")
        String groupId = "";

        @Option(names = "--after", paramLabel = "ID", description = "The last id of the previous page.")
        String afterId = "";

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            DeadLetterPage page;
            try (AsyncKopraClient client = connection.openClient()) {
                page = client.listDeadLetters(groupId, parseId(afterId), connection.getTimeout())
                        .get();
            }
            List<Entry> entries =
                    page.entries().stream().map(ListEntries::describeEntry).toList();
            if (page.hasMore()) {
                terminal.printProgress("More may follow; continue with --after "
                        + entries.getLast().id());
            }
            return CommandResult.createSuccess(
                    Map.of("dead_letters", entries, "has_more", page.hasMore()),
                    Text.formatTable(
                            List.of("ID", "SENDER", "PROCEDURE", "ERROR"),
                            entries.stream()
                                    .map(entry -> Arrays.<@Nullable Object>asList(
                                            entry.id(), entry.senderGroupId(), entry.procedure(), entry.error()))
                                    .toList()));
        }

        private static Entry describeEntry(DeadLetterPage.Entry entry) {
            QueueMessage message = entry.deadLetter().getMessage();
            return new Entry(
                    DataEncoding.formatHex(entry.id()),
                    entry.deadLetter().getSenderGroupId(),
                    message.hasProcedureCall() ? message.getProcedureCall().getName() : null,
                    CommandError.fromRequestError(entry.deadLetter().getError()));
        }
    }

    @Command(name = "replay", description = "Apply a dead letter and remove it, in one transaction.")
    static final class Replay extends WriteCommand {
        @Parameters(index = "1", paramLabel = "ID")
        String id = "";

        @Override
        void setAction(CommitRequest.Builder commit) {
            commit.getResolveDeadLetterBuilder().setDeadLetterId(parseId(id));
        }
    }

    @Command(name = "discard", description = "Remove a dead letter without applying it.")
    static final class Discard extends WriteCommand {
        @Parameters(index = "1", paramLabel = "ID")
        String id = "";

        @Override
        void setAction(CommitRequest.Builder commit) {
            commit.getResolveDeadLetterBuilder().setDeadLetterId(parseId(id)).setIsDiscarded(true);
        }
    }
}
