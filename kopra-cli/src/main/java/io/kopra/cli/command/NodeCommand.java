package io.kopra.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Replacement;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Site;
import io.kopra.backup.ClusterControl;
import io.kopra.cli.admin.MembershipAdmin;
import io.kopra.cli.admin.MembershipAdmin.View;
import io.kopra.cli.admin.ProtocolVersions;
import io.kopra.cli.admin.RecoveredIndexes;
import io.kopra.cli.framework.CommandException;
import io.kopra.cli.framework.CommandResult;
import io.kopra.cli.framework.KopraCommand;
import io.kopra.cli.framework.Terminal;
import io.kopra.cli.framework.Text;
import io.kopra.client.AdminClient;
import io.kopra.client.KopraClient;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.model.MemberNames;
import io.kopra.core.model.ShardRecords;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = "Change the nodes of a running cluster.",
        subcommands = {
            NodeCommand.ListNodes.class,
            NodeCommand.Add.class,
            NodeCommand.Drain.class,
            NodeCommand.Decommission.class,
            NodeCommand.Replace.class,
            NodeCommand.SetAddress.class,
            EraseCommand.class,
            NodeCommand.ForceStart.class,
            NodeCommand.Recover.class,
            NodeCommand.DeclareRollback.class,
            SelectMapCommand.class
        })
public final class NodeCommand {
    private record NodeRow(
            String name,
            String site,
            String address,
            int memberId,
            String state,
            boolean isRunning,
            long votingShardCount,
            long joiningShardCount,
            int targetShardCount) {}

    private record NodeList(long shardMapVersion, boolean isSettled, long pendingMoveCount, List<NodeRow> nodes) {}

    private static CommandResult describeNodes(View view) {
        ShardMap shardMap = view.shardMap();
        List<NodeRow> nodes = shardMap.getMembersList().stream()
                .map(member -> describeNode(view, member))
                .sorted(Comparator.comparing(NodeRow::site).thenComparing(NodeRow::name))
                .toList();
        var list = new NodeList(
                shardMap.getVersion(), ShardMaps.isConverged(shardMap), ShardMaps.countPendingMoves(shardMap), nodes);
        String table = Text.formatTable(
                List.of("NODE", "SITE", "ADDRESS", "MEMBER", "STATE", "RUNNING", "VOTING", "JOINING", "TARGET"),
                nodes.stream()
                        .map(node -> List.of(
                                node.name(),
                                node.site(),
                                node.address(),
                                node.memberId(),
                                node.state(),
                                node.isRunning() ? "yes" : "no",
                                node.votingShardCount(),
                                node.joiningShardCount(),
                                node.targetShardCount()))
                        .toList());
        return CommandResult.createSuccess(
                list,
                "%s%nShard map version %d: %s"
                        .formatted(
                                table,
                                shardMap.getVersion(),
                                list.isSettled() ? "every shard is in place" : "a change is in progress"));
    }

    private static NodeRow describeNode(View view, Member member) {
        Map<Boolean, Long> shardCountsByIsVoting = view.shardMap().getShardsList().stream()
                .filter(shard -> shard.getMemberIds(member.getSite()) == member.getMemberId())
                .collect(Collectors.partitioningBy(
                        shard -> ShardRecords.findJoin(shard, member.getSite()) == null, Collectors.counting()));
        return new NodeRow(
                member.getNodeName(),
                view.shardMap().getSites(member.getSite()).getName(),
                member.getAddress(),
                member.getMemberId(),
                member.getState().name().toLowerCase(Locale.ROOT),
                view.isRunning(member),
                shardCountsByIsVoting.getOrDefault(true, 0L),
                shardCountsByIsVoting.getOrDefault(false, 0L),
                member.getShardCount());
    }

    @Command(name = "list", description = "Show each member, its state, and how many shards it has and is to have.")
    static final class ListNodes implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            try (AdminClient admin = connection.openAdminClient()) {
                return describeNodes(new MembershipAdmin(admin, connection.getTimeout()).fetchView());
            }
        }
    }

    /** Replaces the name of each node by those of its members. An unknown name stays. */
    private static List<String> expandNames(View view, Collection<String> names) {
        return names.stream()
                .flatMap(name -> {
                    List<Member> members = MemberNames.findMembers(view.shardMap(), name);
                    return members.isEmpty()
                            ? Stream.of(name)
                            : members.stream().map(Member::getNodeName);
                })
                .distinct()
                .toList();
    }

    /** Repeats the checks that protect data, since the cluster may change while a command retries. */
    static void checkChangeIsSafe(View view, MembershipChange change) {
        view.requireOneBranch();
        if (change.hasDecommission() || change.hasReplace()) {
            checkRemovalIsSafe(
                    view, change.hasReplace() ? change.getReplace().getNodeName() : change.getDecommission());
        }
        for (Member member : view.shardMap().getMembersList()) {
            if (change.getDeclareLost().getMemberIdsList().contains(member.getMemberId()) && view.hasData(member)) {
                throw createNotLostError(member.getNodeName());
            }
        }
    }

    private static CommandException createNotLostError(String nodeName) {
        return new CommandException(
                "INVALID_REQUEST", "Node %s answers and has its data, so it is not lost".formatted(nodeName));
    }

    /** Like {@link #expandNames}, with only the members that match {@code filter}, if the node has any. */
    private static List<String> selectNames(View view, Collection<String> names, Predicate<Member> filter) {
        return names.stream()
                .flatMap(name -> {
                    List<String> matchingNames = MemberNames.findMembers(view.shardMap(), name).stream()
                            .filter(filter)
                            .map(Member::getNodeName)
                            .toList();
                    return (matchingNames.isEmpty() ? expandNames(view, List.of(name)) : matchingNames).stream();
                })
                .distinct()
                .toList();
    }

    /** Describes the settings that continue from {@code shardMap}, although a map that is given up may have later ones. */
    static String describeRevertedSettings(ShardMap shardMap) {
        return ("The cluster goes on with procedure version %d and %d revoked keys. A later deployment, revocation or replica limit"
                        + " that only the given-up nodes know is undone: repeat it before clients reconnect.")
                .formatted(shardMap.getProcedures().getActiveNumber(), shardMap.getRevokedKeysCount());
    }

    private static void checkRemovalIsSafe(View view, String nodeName) {
        for (String memberName : expandNames(view, List.of(nodeName))) {
            checkRecoveryIsUnaffected(view, memberName);
            ForkCommand.checkNoSavedCopies(view, memberName);
        }
    }

    /** A recovery waits for each survivor, which may hold the only copy of a commit. Only another one gives that up. */
    static void checkRecoveryIsUnaffected(View view, String nodeName) {
        ShardMap shardMap = view.shardMap();
        Member member = ShardRecords.findMemberByName(shardMap, nodeName);
        if (member != null
                && !view.hasData(member)
                && (member.getMemberId() == shardMap.getRecoveryMemberId()
                        || shardMap.getShardsList().stream()
                                .filter(Shard::getIsRecovering)
                                .flatMap(shard -> Stream.concat(
                                        ShardRecords.streamSourceIds(shard).boxed(),
                                        shard.getRecoverySourceIdsList().stream()))
                                .anyMatch(memberId -> memberId == member.getMemberId()))) {
            throw new CommandException(
                    "INVALID_REQUEST",
                    "An unfinished recovery needs the data of node %s. Start it, or first give its data up with `kopra node recover %s`"
                            .formatted(nodeName, nodeName));
        }
    }

    abstract static class ChangeCommand implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Option(names = "--wait", description = "Return when the shards have moved. --timeout does not limit that.")
        boolean waits;

        abstract List<MembershipChange.Builder> createChanges(MembershipAdmin admin, View view)
                throws InterruptedException;

        /** Returns a line for each argument that the change leaves out. */
        List<String> describeSkippedArguments(View view) {
            return List.of();
        }

        View awaitResult(MembershipAdmin admin, long minVersion, Consumer<String> onProgress)
                throws InterruptedException {
            return admin.awaitSettledMap(minVersion, onProgress);
        }

        /** Runs last. {@code after} is the map of {@link #awaitResult}, or without {@code --wait} that of the change. */
        void finishChange(AdminClient admin, ShardMap before, ShardMap after, Consumer<String> onProgress)
                throws IOException {}

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            try (AdminClient client = connection.openAdminClient()) {
                MembershipAdmin admin =
                        new MembershipAdmin(client, connection.getTimeout(), NodeCommand::checkChangeIsSafe);
                View view = admin.fetchView().requireOneBranch();
                List<MembershipChange.Builder> changes = createChanges(admin, view);
                describeSkippedArguments(view).forEach(line -> terminal.printProgress(Text.escapeText(line)));
                ShardMap changed = view.shardMap();
                for (MembershipChange.Builder change : changes) {
                    changed = admin.submitChange(view, change);
                }
                Consumer<String> onProgress = line -> terminal.printProgress(Text.escapeText(line));
                View result = waits
                        ? awaitResult(admin, changed.getVersion(), onProgress)
                        : new View(changed, view.statuses());
                finishChange(client, view.shardMap(), result.shardMap(), onProgress);
                return describeNodes(result);
            }
        }
    }

    @Command(name = "add", description = "Give a started, empty node its share of a site's shards, or undo a drain.")
    static final class Add extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "SITE")
        String siteName = "";

        @Parameters(index = "1", paramLabel = "ADDRESS", description = "As in the node's configuration.")
        String address = "";

        @Override
        List<MembershipChange.Builder> createChanges(MembershipAdmin admin, View view) throws InterruptedException {
            List<String> siteNames =
                    view.shardMap().getSitesList().stream().map(Site::getName).toList();
            checkArgument(siteNames.contains(siteName), "Unknown site '%s'; the sites are %s", siteName, siteNames);
            return admin.fetchNewMembers(view, address).stream()
                    .map(member -> MembershipChange.newBuilder()
                            .setAdd(member.toBuilder().setSite(siteNames.indexOf(siteName))))
                    .toList();
        }
    }

    @Command(name = "drain", description = "Move a node's shards to the other nodes of its site. It stays a member.")
    static final class Drain extends ChangeCommand {
        @Parameters(paramLabel = "NODE")
        String nodeName = "";

        @Override
        List<MembershipChange.Builder> createChanges(MembershipAdmin admin, View view) {
            return List.of(MembershipChange.newBuilder().setDrain(nodeName));
        }
    }

    @Command(name = "decommission", description = "Drain a node, live or dead, and then remove it from the cluster.")
    static final class Decommission extends ChangeCommand {
        @Parameters(paramLabel = "NODE")
        String nodeName = "";

        @Override
        List<MembershipChange.Builder> createChanges(MembershipAdmin admin, View view) {
            checkRemovalIsSafe(view, nodeName);
            return List.of(MembershipChange.newBuilder().setDecommission(nodeName));
        }
    }

    @Command(name = "replace", description = "Move all shards of a node, live or dead, to a started, empty one.")
    static final class Replace extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "NODE")
        String nodeName = "";

        @Parameters(index = "1", paramLabel = "NEW_ADDRESS", description = "As in the new node's configuration.")
        String address = "";

        @Override
        List<MembershipChange.Builder> createChanges(MembershipAdmin admin, View view) throws InterruptedException {
            checkRemovalIsSafe(view, nodeName);
            List<Member> remaining = new ArrayList<>(MemberNames.findMembers(view.shardMap(), nodeName));
            if (remaining.isEmpty()) {
                throw new CommandException("INVALID_REQUEST", "The cluster has no node named " + nodeName);
            }
            int site = remaining.getFirst().getSite();
            List<MembershipChange.Builder> changes = new ArrayList<>();
            for (Member added : admin.fetchNewMembers(view, address)) {
                String replacedName = MemberNames.formatName(nodeName, changes.size());
                MembershipChange.Builder change = MembershipChange.newBuilder();
                changes.add(
                        remaining.removeIf(member -> member.getNodeName().equals(replacedName))
                                ? change.setReplace(Replacement.newBuilder()
                                        .setNodeName(replacedName)
                                        .setNewNodeName(added.getNodeName())
                                        .setNewAddress(added.getAddress()))
                                : change.setAdd(added.toBuilder().setSite(site)));
            }
            remaining.forEach(
                    member -> changes.add(MembershipChange.newBuilder().setDecommission(member.getNodeName())));
            return changes;
        }
    }

    @Command(name = "set-address", description = "Record the address at which a node has been started with its data.")
    static final class SetAddress extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "NODE")
        String nodeName = "";

        @Parameters(index = "1", paramLabel = "NEW_ADDRESS", description = "As in the node's configuration.")
        String address = "";

        @Override
        List<MembershipChange.Builder> createChanges(MembershipAdmin admin, View view) throws InterruptedException {
            List<Member> members = admin.fetchNewMembers(view, address);
            if (!members.getFirst().getNodeName().equals(nodeName)) {
                throw new CommandException(
                        "INVALID_REQUEST",
                        "The node at %s is %s, not %s"
                                .formatted(address, members.getFirst().getNodeName(), nodeName));
            }
            for (Member moved : members) {
                Member member = ShardRecords.findMemberByName(view.shardMap(), moved.getNodeName());
                if (member != null
                        && !member.getAddress().equals(moved.getAddress())
                        && view.hasData(member)
                        && view.getStatus(member).getAddress().equals(member.getAddress())) {
                    throw new CommandException(
                            "INVALID_REQUEST",
                            "Node %s still runs at %s; stop it first"
                                    .formatted(member.getNodeName(), member.getAddress()));
                }
            }
            // The process of a decommissioned member still runs beside the others.
            boolean isKnownNode =
                    !MemberNames.findMembers(view.shardMap(), nodeName).isEmpty();
            return members.stream()
                    .filter(member -> !isKnownNode
                            || ShardRecords.findMemberByName(view.shardMap(), member.getNodeName()) != null)
                    .map(member -> MembershipChange.newBuilder().setSetAddress(member))
                    .toList();
        }
    }

    @Command(
            name = "declare-rollback",
            description = "After restoring disks from copies, change every group's reset token.")
    static final class DeclareRollback implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            try (AdminClient client = connection.openAdminClient()) {
                return describeNodes(new MembershipAdmin(client, connection.getTimeout()).declareRollback());
            }
        }
    }

    @Command(
            name = "force-start",
            description = {
                "Let starting nodes vote without the peers that they wait for. Commits may be lost.",
                "Without --accept-data-loss it only says what is at risk."
            })
    static final class ForceStart implements KopraCommand {
        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        @Parameters(paramLabel = "NODE", arity = "1..*", description = "Nodes whose disks are known to be current.")
        Set<String> nodeNames = Set.of();

        @Option(names = "--accept-data-loss", description = "Give up any votes that their disks have lost.")
        boolean acceptsDataLoss;

        @Override
        public CommandResult runCommand(Terminal terminal) throws Exception {
            try (AdminClient client = connection.openAdminClient()) {
                MembershipAdmin admin = new MembershipAdmin(client, connection.getTimeout());
                List<Member> members = selectForcedMembers(admin.fetchView().requireOneBranch());
                View result = admin.forceStart(members);
                members.stream()
                        .filter(member -> !result.hasData(member))
                        .forEach(member -> terminal.printProgress(
                                Text.escapeText("Node %s has set its data aside, and is rebuilt from its peers"
                                        .formatted(member.getNodeName()))));
                return describeNodes(result);
            }
        }

        /** Returns the named members that do not serve, or throws if they must not be forced. */
        List<Member> selectForcedMembers(View view) {
            List<Member> members = selectNames(view, nodeNames, view::hasData).stream()
                    .map(name -> getMemberWithData(view, name))
                    .filter(member -> !view.isServing(member))
                    .toList();
            for (Member member : members) {
                String mismatch = ProtocolVersions.describeMismatch(view, member);
                if (mismatch != null) {
                    throw new CommandException(
                            "INVALID_REQUEST",
                            "Node %s cannot be forced: %s".formatted(member.getNodeName(), mismatch));
                }
            }
            if (!acceptsDataLoss && !members.isEmpty()) {
                throw new CommandException("CONFIRMATION_REQUIRED", describeRisk(view, members));
            }
            return members;
        }

        private static Member getMemberWithData(View view, String name) {
            Member member = ShardRecords.findMemberByName(view.shardMap(), name);
            if (member == null) {
                throw new CommandException("INVALID_REQUEST", "The cluster has no node named " + name);
            }
            if (!view.hasData(member)) {
                throw new CommandException("INVALID_REQUEST", "Node %s does not answer with its data".formatted(name));
            }
            return member;
        }

        private static String describeRisk(View view, List<Member> members) {
            String reasons = members.stream()
                    .map(member -> "- %s: %s"
                            .formatted(
                                    member.getNodeName(), view.getStatus(member).getWaitingReason()))
                    .collect(Collectors.joining("\n"));
            return """
                    Nothing was changed. These nodes wait:
                    %s
                    If one of their disks is an old copy or has lost synced writes, acknowledged commits may be lost and reads may be stale.
                    The peers that do not answer them are given up: if one returns, it sets its data aside and is rebuilt.
                    %s
                    If the disks are current, nothing is lost. To go on, add --accept-data-loss.""".formatted(reasons, describeRevertedSettings(view.shardMap()));
        }
    }

    @Command(
            name = "recover",
            description = {
                "Bring back shards that have lost a majority of their voters, or all current rows of a group, for good. Commits may be lost.",
                "Without --accept-data-loss it only says what is at risk."
            })
    static final class Recover extends ChangeCommand {
        @Parameters(paramLabel = "LOST_NODE", arity = "0..*", description = "Every node whose data is gone.")
        Set<String> lostNames = Set.of();

        @Option(names = "--accept-data-loss", description = "Give up the data of the lost nodes.")
        boolean acceptsDataLoss;

        @Override
        List<MembershipChange.Builder> createChanges(MembershipAdmin admin, View view) {
            ShardMap shardMap = view.shardMap();
            Set<Integer> lostIds = findLostIds(view);
            // An invited member has no data. A repeat of this command names only such members, and changes nothing.
            shardMap.getMembersList().stream()
                    .filter(member -> member.getState() == MemberState.INVITED)
                    .forEach(member -> lostIds.remove(member.getMemberId()));
            LostMembers.Builder lost = LostMembers.newBuilder().addAllMemberIds(lostIds);
            view.statuses()
                    .forEach((memberId, status) -> status.getLostRowsGroupIdsList()
                            .forEach(groupId -> lost.putLostRowsMemberIds(groupId, memberId)));
            MembershipChange.Builder change = MembershipChange.newBuilder().setDeclareLost(lost);
            Set<Integer> shards = new TreeSet<>(ShardRecords.listShardsLosingMajority(shardMap, lostIds));
            shards.addAll(
                    ShardMaps.selectRejoiningMembers(shardMap, lost.build()).keySet());
            IntStream.range(0, shardMap.getShardsCount())
                    .filter(shard -> shardMap.getShards(shard).getIsRecovering())
                    .forEach(shards::add);
            if (shards.isEmpty() && !ShardMaps.requiresForcedReconfiguration(shardMap, change.build())) {
                throw new CommandException(
                        "INVALID_REQUEST",
                        lostNames.isEmpty()
                                ? "No node reports lost rows. Name the nodes whose data is gone"
                                : "Every shard has a majority without these nodes. Restart them empty, or use `kopra node replace`");
            }
            if (!acceptsDataLoss) {
                throw new CommandException("CONFIRMATION_REQUIRED", describeRisk(shardMap, shards, lostIds));
            }
            return List.of(change);
        }

        @Override
        View awaitResult(MembershipAdmin admin, long minVersion, Consumer<String> onProgress)
                throws InterruptedException {
            return admin.awaitRecovery(minVersion, onProgress);
        }

        @Override
        void finishChange(AdminClient admin, ShardMap before, ShardMap after, Consumer<String> onProgress)
                throws IOException {
            try (KopraClient client = new KopraClient(connection.loadConfig())) {
                RecoveredIndexes.rebuildIndexes(
                        new ClusterControl(admin, after, connection.getTimeout()), client, before, onProgress);
            }
        }

        /** The map does not tell a node that has rejoined from a survivor that was admitted before the recovery. */
        @Override
        List<String> describeSkippedArguments(View view) {
            return view.shardMap().getMembersList().stream()
                    .filter(member ->
                            expandNames(view, lostNames).contains(member.getNodeName()) && view.hasData(member))
                    .map(member ->
                            "Node %s answers with its data, so it is not declared lost. To give that data up, stop the node first"
                                    .formatted(member.getNodeName()))
                    .toList();
        }

        /** A member that is neither reachable nor lost may hold a newer map or later commits than any that answers. */
        private Set<Integer> findLostIds(View view) {
            Set<Integer> lostIds = new TreeSet<>();
            boolean isRepeat =
                    expandNames(view, lostNames).stream().anyMatch(name -> isJoiningRecovery(view.shardMap(), name));
            for (String name : selectNames(view, lostNames, member -> !view.hasData(member))) {
                Member member = ShardRecords.findMemberByName(view.shardMap(), name);
                if (member != null && isRepeat && view.hasData(member) && member.getAdmissionToken() != 0) {
                    // The node may have rejoined since the first command, and finished its copy before the others.
                    continue;
                }
                if (member == null) {
                    throw new CommandException("INVALID_REQUEST", "The cluster has no node named " + name);
                }
                if (view.hasData(member)) {
                    throw createNotLostError(name);
                }
                lostIds.add(member.getMemberId());
            }
            for (Member member : view.shardMap().getMembersList()) {
                if (!view.hasData(member)
                        && member.getState() != MemberState.INVITED
                        && !lostIds.contains(member.getMemberId())) {
                    throw new CommandException(
                            "INVALID_REQUEST",
                            "Node %s does not answer with its data. Start it, or name it as lost too"
                                    .formatted(member.getNodeName()));
                }
            }
            return lostIds;
        }

        private static boolean isJoiningRecovery(ShardMap shardMap, String nodeName) {
            Member member = ShardRecords.findMemberByName(shardMap, nodeName);
            return member != null
                    && shardMap.getShardsList().stream()
                            .anyMatch(shard -> shard.getIsRecovering()
                                    && shard.getMemberIds(member.getSite()) == member.getMemberId()
                                    && ShardRecords.getVoterId(shard, member.getSite()) != member.getMemberId());
        }

        private static String describeRisk(ShardMap shardMap, Set<Integer> shards, Set<Integer> lostIds) {
            List<String> survivorNames = shardMap.getMembersList().stream()
                    .filter(member ->
                            member.getState() != MemberState.INVITED && !lostIds.contains(member.getMemberId()))
                    .map(Member::getNodeName)
                    .toList();
            long emptyCount = shards.stream()
                    .filter(shard ->
                            ShardRecords.countSources(shardMap.getShards(shard), id -> !lostIds.contains(id)) == 0)
                    .count();
            return """
                    Nothing was changed. %d of %d shards have lost a majority or current rows, and %d of them every replica. In those shards:
                    - acknowledged commits that only the lost nodes held are lost, and positions can repeat;
                    - a group whose full replicas are all lost comes back empty, and `kopra group list --lost-rows` then names it;
                    - queued messages to or from their groups may be lost or applied twice.
                    %s
                    The survivors are %s. If a node that you have added or used as a replacement is missing, start it and do not go on.
                    The lost nodes must stay stopped, or start with empty data directories. To go on, add --accept-data-loss.""".formatted(
                            shards.size(),
                            shardMap.getShardsCount(),
                            emptyCount,
                            describeRevertedSettings(shardMap),
                            survivorNames);
        }
    }
}
