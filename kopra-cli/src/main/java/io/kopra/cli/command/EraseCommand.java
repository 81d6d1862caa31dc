package io.kopra.cli.command;

import io.grpc.MethodDescriptor;
import io.kopra.api.KopraException;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.EraseDeletedDataRequest;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.PrepareErasureRequest;
import io.kopra.api.proto.ShardMap;
import io.kopra.backup.BackupCreator;
import io.kopra.backup.ClusterControl;
import io.kopra.backup.storage.BackupException;
import io.kopra.cli.admin.GroupLister;
import io.kopra.cli.admin.MembershipAdmin;
import io.kopra.cli.admin.StaleIndexEntries;
import io.kopra.cli.framework.CommandException;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.cli.job.JobStore;
import io.kopra.client.AdminClient;
import io.kopra.client.KopraClient;
import io.kopra.core.model.ShardRecords;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "erase-deleted",
        description = {
            "Rewrite the files of every node without deleted data, one site at a time.",
            "It erases the stored results of all earlier transactions, which may contain deleted values.",
            "It then waits until every voter has applied all earlier deletions.",
            "--timeout limits only the wait for moving shards and unreachable nodes."
        })
final class EraseCommand implements KopraCommand {
    private static final Duration NODE_TIMEOUT = Duration.ofDays(2);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    /** The result of {@link #prepareErasure} for the members of {@code shardMap}. */
    record Preparation(ShardMap shardMap, List<String> failures) {}

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(
            names = "--wiped",
            paramLabel = "ADDRESS",
            split = ",",
            description =
                    "A removed node or replaced disk whose data no longer exists. Repeat an address for each one that had it.")
    List<String> wipedAddresses = new ArrayList<>();

    @Override
    public CommandResult runCommand(Terminal terminal) throws Exception {
        try (AdminClient admin = connection.openAdminClient();
                KopraClient client = new KopraClient(connection.loadConfig())) {
            MembershipAdmin membership = new MembershipAdmin(admin, connection.getTimeout());
            List<String> failures = new ArrayList<>();
            try {
                BackupCreator.releaseEndedBackups(
                        new ClusterControl(admin, membership.fetchView().shardMap(), connection.getTimeout()),
                        client,
                        terminal::printProgress);
            } catch (BackupException | KopraException exception) {
                failures.add(exception.getMessage());
            }
            if (failures.isEmpty()) {
                terminal.printProgress("Erasing the results of earlier transactions");
                failures.addAll(runPhase(
                                admin,
                                membership,
                                PrepareErasureRequest.newBuilder().setErasesResults(true))
                        .failures());
            }
            if (failures.isEmpty()) {
                failures.addAll(runPhase(
                                admin,
                                membership,
                                PrepareErasureRequest.newBuilder().setChecksDeadLetters(true))
                        .failures());
            }
            if (failures.isEmpty()) {
                try {
                    new JobStore(client, connection.getTimeout()).eraseErrors();
                } catch (RuntimeException exception) {
                    // A client can also write a malformed row into that group.
                    failures.add(
                            "The errors in group " + JobStore.GROUP_ID + " are not erased: " + exception.getMessage());
                }
            }
            if (failures.isEmpty()) {
                terminal.printProgress("Deleting the global index entries of deleted groups");
                try {
                    new StaleIndexEntries(
                                    GroupLister.createLister(admin, connection.getTimeout()),
                                    client,
                                    connection.getTimeout())
                            .deleteEntries();
                } catch (RuntimeException exception) {
                    failures.add("Global indexes may keep the values of deleted groups: " + exception.getMessage());
                }
            }
            terminal.printProgress("Waiting until every voter has applied the earlier deletions");
            Preparation preparation = runPhase(admin, membership, PrepareErasureRequest.newBuilder());
            failures.addAll(preparation.failures());
            if (!failures.isEmpty()) {
                terminal.printProgress("The erasure will be incomplete: " + Text.escapeText(failures.getFirst()));
            }
            // A shard that moves from now on is copied without the deleted values, so only these members can have any.
            ShardMap shardMap = preparation.shardMap();
            for (int site = 0; site < shardMap.getSitesCount(); site++) {
                terminal.printProgress("Erasing in site "
                        + Text.escapeText(shardMap.getSites(site).getName()));
                failures.addAll(eraseSite(admin, shardMap, site));
            }
            failures.addAll(describeKeptShards(shardMap));
            failures.addAll(describeRemovedNodes(shardMap, wipedAddresses));
            if (!failures.isEmpty()) {
                throw new CommandException(
                        "UNAVAILABLE",
                        "Deleted data may remain. Repeat the command when `kopra status` shows no problem, and no backup runs. "
                                + String.join("; ", failures));
            }
            return CommandResult.createSuccess(
                    Map.of("node_count", shardMap.getMembersCount()), "Erased the deleted data of every node");
        }
    }

    private Preparation runPhase(AdminClient admin, MembershipAdmin membership, PrepareErasureRequest.Builder request)
            throws Exception {
        return prepareErasure(
                () -> membership.fetchView().shardMap(),
                members -> callMembers(admin, members, AdminGrpc.getPrepareErasureMethod(), request.build()),
                connection.getTimeout());
    }

    /**
     * Runs {@code barrier}, which returns its failures, on all members. It is repeated until it succeeds with no change of a
     * shard's members, or {@code timeout} has passed since the first failure.
     */
    static Preparation prepareErasure(
            Callable<ShardMap> mapFetcher, Function<List<Member>, List<String>> barrier, Duration timeout)
            throws Exception {
        Preparation preparation = runBarrier(mapFetcher, barrier);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!preparation.failures().isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(RETRY_DELAY);
            preparation = runBarrier(mapFetcher, barrier);
        }
        return preparation;
    }

    private static Preparation runBarrier(Callable<ShardMap> mapFetcher, Function<List<Member>, List<String>> barrier)
            throws Exception {
        ShardMap shardMap = mapFetcher.call();
        long movingCount = shardMap.getShardsList().stream()
                .filter(ShardRecords::isInTransfer)
                .count();
        if (movingCount > 0) {
            return new Preparation(
                    shardMap,
                    List.of(
                            "%d shards are moving or being rebuilt, and no deletion reaches their former and joining voters"
                                    .formatted(movingCount)));
        }
        List<String> failures = barrier.apply(shardMap.getMembersList());
        if (failures.isEmpty() && !mapFetcher.call().getShardsList().equals(shardMap.getShardsList())) {
            return new Preparation(shardMap, List.of("The voters of a shard have changed during the command"));
        }
        return new Preparation(shardMap, failures);
    }

    /** No deletion reaches the shards that a member keeps after its release from them. */
    static List<String> describeKeptShards(ShardMap shardMap) {
        return shardMap.getMembersList().stream()
                .filter(Member::getKeepsRecoveredData)
                .map(member -> "Node " + member.getNodeName()
                        + " keeps its copy of the recovered shards until it is removed. Delete its set-aside/ then")
                .toList();
    }

    /** The cluster cannot know whether the data that a member kept at its removal has been deleted since. */
    static List<String> describeRemovedNodes(ShardMap shardMap, List<String> wipedAddresses) {
        List<String> addresses = new ArrayList<>(shardMap.getUnerasedAddressesList());
        addresses.addAll(shardMap.getRemovedAddressesList());
        wipedAddresses.forEach(addresses::remove);
        return addresses.isEmpty()
                ? List.of()
                : List.of(
                        "Nodes that were removed while they were stopped or with a set-aside/, and disks that an empty node has replaced, may keep their rows."
                                + " Delete their data, but not that of a current member at the same address, and add --wiped "
                                + String.join(",", addresses));
    }

    /** Returns the failures. */
    private static List<String> eraseSite(AdminClient admin, ShardMap shardMap, int site) {
        List<Member> members = shardMap.getMembersList().stream()
                .filter(member -> member.getSite() == site)
                .toList();
        return callMembers(
                admin, members, AdminGrpc.getEraseDeletedDataMethod(), EraseDeletedDataRequest.getDefaultInstance());
    }

    /** Returns the failures. */
    private static <Q> List<String> callMembers(
            AdminClient admin, List<Member> members, MethodDescriptor<Q, ?> method, Q request) {
        return admin.callMembers(members, address -> admin.callMethod(address, method, request, NODE_TIMEOUT)).stream()
                .map(AdminClient.NodeResult::failure)
                .filter(Objects::nonNull)
                .toList();
    }
}
