package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Scan;
import io.kopra.cli.admin.GroupLister;
import io.kopra.cli.framework.CommandError;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AdminClient;
import io.kopra.client.AsyncKopraClient;
import io.kopra.client.DeadLetterPage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
    record Entry(
            String groupId,
            String id,
            String senderGroupId,
            @Nullable String procedure,
            CommandError error) {}

    private static ByteString parseId(String text) {
        checkArgument(text.matches("(\\p{XDigit}{2})*"), "A dead letter's id is hexadecimal, but '%s' is not", text);
        return ByteString.fromHex(text);
    }

    @Command(
            name = "list",
            description = "List one page of a group's dead letters, or the oldest of each group that has any.")
    static final class ListEntries implements KopraCommand {
        private static final int MAX_CONCURRENT_READS = 32;

        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Parameters(
                paramLabel = "GROUP",
                arity = "0..1",
                description = "The receiver. Without it, an admin certificate is needed.")
        @Nullable
        String groupId;

        @Option(names = "--after", paramLabel = "ID", description = "The last id of the previous page.")
        String afterId = "";

        @Option(
                names = "--limit",
                paramLabel = "N",
                description = "Without GROUP: stop after N groups. Default: ${DEFAULT-VALUE}.")
        int maxGroupCount = 1_000;

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            checkArgument(groupId != null || afterId.isEmpty(), "--after needs GROUP");
            checkArgument(maxGroupCount > 0, "--limit must be positive, but is %s", maxGroupCount);
            try (AsyncKopraClient client = connection.openClient()) {
                return groupId == null ? listCluster(client, terminal) : listGroup(client, groupId, terminal);
            }
        }

        private CommandResult listCluster(AsyncKopraClient client, Terminal terminal) throws Exception {
            List<Entry> entries = new ArrayList<>();
            try (AdminClient admin = connection.openAdminClient()) {
                Iterator<List<String>> batches = Iterators.partition(
                        GroupLister.createLister(admin, connection.getTimeout()).listDeadLetterGroupIds(),
                        MAX_CONCURRENT_READS);
                while (entries.size() <= maxGroupCount && batches.hasNext()) {
                    for (var read : batches.next().stream()
                            .map(id -> readOldestEntry(client, id))
                            .toList()) {
                        entries.addAll(read.get());
                    }
                }
            }
            boolean hasMore = entries.size() > maxGroupCount;
            if (hasMore) {
                terminal.printProgress("The list stops at --limit " + maxGroupCount);
            }
            return createResult(entries.stream().limit(maxGroupCount).toList(), hasMore);
        }

        /** Yields no entry if the group was listed for a lagging replica or an undecided entry. */
        private CompletableFuture<List<Entry>> readOldestEntry(AsyncKopraClient client, String receiverId) {
            ReadRequest read = ReadRequest.newBuilder()
                    .addQueries(Query.newBuilder()
                            .setScanDeadLetters(Scan.newBuilder().setLimit(1)))
                    .build();
            return client.executeRead(receiverId, read, connection.getTimeout())
                    .thenApply(
                            response -> describeEntries(receiverId, DeadLetterPage.parsePage(response.getResults(0))));
        }

        private CommandResult listGroup(AsyncKopraClient client, String receiverId, Terminal terminal)
                throws Exception {
            DeadLetterPage page = client.listDeadLetters(receiverId, parseId(afterId), connection.getTimeout())
                    .get();
            List<Entry> entries = describeEntries(receiverId, page);
            if (page.hasMore()) {
                terminal.printProgress("More may follow; continue with --after "
                        + entries.getLast().id());
            }
            return createResult(entries, page.hasMore());
        }

        private static CommandResult createResult(List<Entry> entries, boolean hasMore) {
            return CommandResult.createSuccess(
                    Map.of("dead_letters", entries, "has_more", hasMore),
                    Text.formatTable(
                            List.of("GROUP", "ID", "SENDER", "PROCEDURE", "ERROR"),
                            entries.stream()
                                    .map(entry -> Arrays.<@Nullable Object>asList(
                                            entry.groupId(),
                                            entry.id(),
                                            entry.senderGroupId(),
                                            entry.procedure(),
                                            entry.error()))
                                    .toList()));
        }

        private static List<Entry> describeEntries(String receiverId, DeadLetterPage page) {
            return page.entries().stream()
                    .map(entry -> describeEntry(receiverId, entry))
                    .toList();
        }

        private static Entry describeEntry(String receiverId, DeadLetterPage.Entry entry) {
            QueueMessage message = entry.deadLetter().getMessage();
            return new Entry(
                    receiverId,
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
