package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.gson.JsonObject;
import io.kopra.api.HistoryIds;
import io.kopra.api.proto.AcknowledgeForksRequest;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.ListSavedCopiesRequest;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.ReadSavedCopyRequest;
import io.kopra.api.proto.ReadSavedCopyResponse;
import io.kopra.api.proto.SavedCopy;
import io.kopra.api.proto.SavedWrite;
import io.kopra.cli.admin.MembershipAdmin;
import io.kopra.cli.framework.CommandError;
import io.kopra.cli.framework.CommandException;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.ExitStatus;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AdminClient;
import io.kopra.core.model.ShardRecords;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "fork",
        description = "List, read and acknowledge the rows that replicas discarded after a fork or damage.",
        subcommands = {ForkCommand.ListCopies.class, ForkCommand.Export.class, ForkCommand.Acknowledge.class})
public final class ForkCommand {
    private record CopyRow(
            String id,
            String node,
            String groupId,
            String cause,
            long position,
            String historyId,
            String content,
            String savedAt) {}

    /** The saved copies of the members that answered, and the failures of the others. */
    private record Inventory(Map<Member, List<SavedCopy>> copiesByMember, List<String> failures) {
        List<CopyRow> describeCopies() {
            return copiesByMember.entrySet().stream()
                    .flatMap(entry -> entry.getValue().stream().map(copy -> describeCopy(entry.getKey(), copy)))
                    .sorted(Comparator.comparing(CopyRow::groupId).thenComparing(CopyRow::node))
                    .toList();
        }
    }

    /** Refuses the removal of a node that has saved copies, since they do not move with its shards. */
    static void checkNoSavedCopies(MembershipAdmin.View view, String nodeName) {
        Member member = ShardRecords.findMemberByName(view.shardMap(), nodeName);
        if (member != null && view.getStatus(member).getSavedCopyCount() > 0) {
            throw new CommandException(
                    "INVALID_REQUEST",
                    "Node %s has saved copies of discarded rows. Export and acknowledge them first; see `kopra fork list`"
                            .formatted(nodeName));
        }
    }

    private static CopyRow describeCopy(Member member, SavedCopy copy) {
        return new CopyRow(
                HexFormat.of().toHexDigits(copy.getCopyId()),
                member.getNodeName(),
                copy.getGroupId(),
                copy.getCause().name().toLowerCase(Locale.ROOT),
                copy.getPosition(),
                HistoryIds.formatId(copy.getHistoryId()),
                copy.getPageCount() == 0 ? "erased" : copy.getHasAllRows() ? "rows" : "writes",
                Instant.ofEpochMilli(copy.getSavedMillis()).toString());
    }

    private static Inventory fetchInventory(
            AdminClient admin, Duration timeout, boolean includesUnreported, Predicate<SavedCopy> filter)
            throws InterruptedException {
        List<Member> members = new MembershipAdmin(admin, timeout)
                .fetchView().shardMap().getMembersList().stream()
                        .filter(member -> member.getState() != MemberState.INVITED)
                        .toList();
        Inventory inventory = new Inventory(new LinkedHashMap<>(), new ArrayList<>());
        for (var result : admin.callMembers(
                members, address -> fetchCopies(admin, address, timeout, includesUnreported, new ArrayList<>()))) {
            if (result.value() == null) {
                inventory.failures().add(String.valueOf(result.failure()));
            } else {
                inventory
                        .copiesByMember()
                        .put(
                                result.member(),
                                result.value().stream().filter(filter).toList());
            }
        }
        return inventory;
    }

    /** Appends the pages that follow {@code copies} to it. */
    private static CompletableFuture<List<SavedCopy>> fetchCopies(
            AdminClient admin, String address, Duration timeout, boolean includesUnreported, List<SavedCopy> copies) {
        ListSavedCopiesRequest request = ListSavedCopiesRequest.newBuilder()
                .setAfterCopyId(copies.isEmpty() ? 0 : copies.getLast().getCopyId())
                .setIncludesUnreported(includesUnreported)
                .build();
        return admin.callMethod(address, AdminGrpc.getListSavedCopiesMethod(), request, timeout)
                .thenCompose(page -> copies.addAll(page.getCopiesList())
                        ? fetchCopies(admin, address, timeout, includesUnreported, copies)
                        : CompletableFuture.completedFuture(copies));
    }

    private static CommandResult createResult(Inventory inventory) {
        List<CopyRow> rows = inventory.describeCopies();
        CommandResult result = CommandResult.createSuccess(
                Map.of("copies", rows),
                Text.formatTable(
                        List.of("ID", "NODE", "GROUP", "CAUSE", "POSITION", "CONTENT", "SAVED"),
                        rows.stream()
                                .map(row -> List.of(
                                        row.id(),
                                        row.node(),
                                        row.groupId(),
                                        row.cause(),
                                        row.position(),
                                        row.content(),
                                        row.savedAt()))
                                .toList()));
        return inventory.failures().isEmpty()
                ? result
                : result.withError(ExitStatus.FAILURE, new CommandError("UNAVAILABLE", describeFailures(inventory)));
    }

    private static String describeFailures(Inventory inventory) {
        return "Repeat the command when every node answers. " + String.join("; ", inventory.failures());
    }

    @Command(name = "list", description = "List the copies that nodes have saved.")
    static final class ListCopies implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Option(
                names = "--unreported",
                description = "Also those that matter only if a node has run from a snapshot of its memory.")
        boolean includesUnreported;

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            try (AdminClient admin = connection.openAdminClient()) {
                return createResult(fetchInventory(admin, connection.getTimeout(), includesUnreported, _ -> true));
            }
        }
    }

    @Command(
            name = "export",
            description = "Write a saved copy to a new file, with one JSON object for each row or change.")
    static final class Export implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Mixin
        DataEncoding encoding = new DataEncoding();

        @Parameters(index = "0", paramLabel = "ID", description = "From `kopra fork list`.")
        String id = "";

        @Parameters(index = "1", paramLabel = "FILE")
        Path outputFile = Path.of("");

        @Option(
                names = "--internal",
                description = "Also write internal rows, such as queued messages and chunks of streamed values.")
        boolean includesInternalRows;

        private long lineCount;

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            checkArgument(id.matches("\\p{XDigit}{16}"), "ID must have 16 hexadecimal digits, but is '%s'", id);
            long copyId = HexFormat.fromHexDigitsToLong(id);
            try (AdminClient admin = connection.openAdminClient()) {
                Inventory inventory =
                        fetchInventory(admin, connection.getTimeout(), true, copy -> copy.getCopyId() == copyId);
                for (var entry : inventory.copiesByMember().entrySet()) {
                    if (!entry.getValue().isEmpty()) {
                        return exportCopy(
                                admin, entry.getKey(), entry.getValue().getFirst());
                    }
                }
                throw inventory.failures().isEmpty()
                        ? new CommandException("INVALID_REQUEST", "No node has the saved copy " + id)
                        : new CommandException("UNAVAILABLE", describeFailures(inventory));
            }
        }

        private CommandResult exportCopy(AdminClient admin, Member member, SavedCopy copy) throws Exception {
            if (copy.getPageCount() == 0) {
                throw new CommandException(
                        "INVALID_REQUEST",
                        "The rows of copy %s were erased after the deletion of its group".formatted(id));
            }
            Files.createFile(
                    outputFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            try (Writer writer = Files.newBufferedWriter(outputFile)) {
                for (int pageIndex = 0; pageIndex < copy.getPageCount(); pageIndex++) {
                    ReadSavedCopyRequest request = ReadSavedCopyRequest.newBuilder()
                            .setCopyId(copy.getCopyId())
                            .setPageIndex(pageIndex)
                            .build();
                    writePage(
                            writer,
                            admin.callMethod(
                                            member.getAddress(),
                                            AdminGrpc.getReadSavedCopyMethod(),
                                            request,
                                            connection.getTimeout())
                                    .get());
                }
            } catch (Exception e) {
                Files.delete(outputFile);
                throw e;
            }
            return CommandResult.createSuccess(
                    Map.of("line_count", lineCount), "Wrote %d lines to %s".formatted(lineCount, outputFile));
        }

        private void writePage(Writer writer, ReadSavedCopyResponse page) throws IOException {
            if (page.getIsDeleted()) {
                throw new CommandException(
                        "INVALID_REQUEST", "The copy %s was deleted during the export".formatted(id));
            }
            for (SavedWrite write : page.getWritesList()) {
                writeMutations(writer, write.getPosition(), write.getMutationsList(), false);
                if (includesInternalRows) {
                    writeMutations(writer, write.getPosition(), write.getInternalMutationsList(), true);
                }
            }
        }

        private void writeMutations(Writer writer, long position, List<Mutation> mutations, boolean isInternal)
                throws IOException {
            for (Mutation mutation : mutations) {
                JsonObject json = encoding.describeMutation(mutation);
                json.addProperty("position", position);
                if (isInternal) {
                    json.addProperty("is_internal", true);
                }
                writer.write(json + "\n");
                lineCount++;
            }
        }
    }

    @Command(
            name = "acknowledge",
            description = "Delete a group's saved copies, and remove its repaired findings from `kopra status`.")
    static final class Acknowledge implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Parameters(paramLabel = "GROUP", arity = "0..1")
        String groupId = "";

        @Option(names = "--all", description = "Every group.")
        boolean isForAllGroups;

        @Option(
                names = "--accept-data-loss",
                description = "Without it, the command lists the copies and changes nothing.")
        boolean acceptsDataLoss;

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            checkArgument(groupId.isEmpty() == isForAllGroups, "Give either GROUP or --all");
            try (AdminClient admin = connection.openAdminClient()) {
                Inventory inventory = fetchInventory(
                        admin,
                        connection.getTimeout(),
                        false,
                        copy -> isForAllGroups || copy.getGroupId().equals(groupId));
                if (!acceptsDataLoss) {
                    return createResult(inventory)
                            .withError(
                                    ExitStatus.FAILURE,
                                    new CommandError(
                                            "CONFIRMATION_REQUIRED",
                                            "These may be the only copies of acknowledged commits. Export them, and then repeat the command with --accept-data-loss"));
                }
                // A node may have received a replica of a listed copy since it answered.
                AcknowledgeForksRequest request = createRequest(inventory.copiesByMember().values().stream()
                        .flatMap(List::stream)
                        .toList());
                admin
                        .callMembers(
                                List.copyOf(inventory.copiesByMember().keySet()),
                                address -> admin.callMethod(
                                        address,
                                        AdminGrpc.getAcknowledgeForksMethod(),
                                        request,
                                        connection.getTimeout()))
                        .stream()
                        .map(AdminClient.NodeResult::failure)
                        .filter(Objects::nonNull)
                        .forEach(inventory.failures()::add);
                return createResult(inventory);
            }
        }

        private AcknowledgeForksRequest createRequest(List<SavedCopy> copies) {
            return AcknowledgeForksRequest.newBuilder()
                    .setGroupId(groupId)
                    .addAllCopyIds(
                            copies.stream().map(SavedCopy::getCopyId).distinct().toList())
                    .build();
        }
    }
}
