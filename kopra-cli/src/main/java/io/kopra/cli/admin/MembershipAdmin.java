package io.kopra.cli.admin;

import io.kopra.api.KopraException;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MemberState;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.NodeStatus;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.framework.CommandException;
import io.kopra.client.AdminClient;
import io.kopra.client.AdminClient.NodeResult;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.model.MapConflicts;
import io.kopra.core.model.ShardRecords;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Submits changes to a cluster's members, and follows their progress. */
public final class MembershipAdmin {
    public static final String SAFE_REPEAT_ADVICE = "repeating the command is safe";

    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RETRY_DELAY = Duration.ofMillis(300);

    /** A node that was started just before a command answers within this time. */
    private static final Duration NODE_START_TIMEOUT = Duration.ofSeconds(20);

    /** The newest map that any member has, and the status of each member that answered, by member id. */
    public record View(ShardMap shardMap, Map<Integer, NodeStatus> statuses) {
        /** Returns whether the node at the member's address has that member's data. */
        public boolean hasData(Member member) {
            return getStatus(member).getMemberId() == member.getMemberId();
        }

        public boolean isRunning(Member member) {
            return hasData(member) && getStatus(member).getState() == NodeState.RUNNING;
        }

        /** Returns whether the member runs, and waits for no shard generation. */
        public boolean isServing(Member member) {
            return isRunning(member) && getStatus(member).getWaitingReason().isEmpty();
        }

        /** Throws if a node reports a conflict, since {@code shardMap} may then be from a branch that is to be discarded. */
        public View requireOneBranch() {
            for (NodeStatus status : statuses.values()) {
                if (status.getConflictingMapAddressesCount() > 0) {
                    throw new CommandException(
                            "INVALID_REQUEST",
                            "Node %s %s".formatted(status.getNodeName(), describeMapConflict(status)));
                }
            }
            return this;
        }

        public NodeStatus getStatus(Member member) {
            return statuses.getOrDefault(member.getMemberId(), NodeStatus.getDefaultInstance());
        }
    }

    interface ForceStartSender {
        void sendForceStart(Member member) throws InterruptedException;
    }

    interface ViewFetcher {
        View fetchView() throws InterruptedException;
    }

    private final AdminClient admin;
    private final Duration timeout;
    private final BiConsumer<View, MembershipChange> precondition;

    public MembershipAdmin(AdminClient admin, Duration timeout) {
        this(admin, timeout, (_, _) -> {});
    }

    /** {@code precondition} runs before each attempt to commit a change, with that attempt's view, and throws to end them. */
    public MembershipAdmin(AdminClient admin, Duration timeout, BiConsumer<View, MembershipChange> precondition) {
        this.precondition = precondition;
        this.admin = admin;
        this.timeout = timeout;
    }

    public View fetchView() throws InterruptedException {
        ShardMap shardMap = ShardMapReader.fetchShardMap(admin, timeout);
        Map<Integer, NodeStatus> statuses = new HashMap<>();
        Member newest = null;
        long newestVersion = shardMap.getVersion();
        for (NodeResult<NodeStatus> result : admin.getStatuses(shardMap, NODE_TIMEOUT)) {
            NodeStatus status = result.value();
            if (status != null && status.getShardMapVersion() > newestVersion) {
                newest = result.member();
                newestVersion = status.getShardMapVersion();
            }
            statuses.compute(result.member().getMemberId(), (_, _) -> status);
        }
        if (newest != null) {
            ShardMap fetched = fetchMapIfAvailable(newest.getAddress());
            shardMap = fetched.getVersion() > shardMap.getVersion() ? fetched : shardMap;
            admin.getStatuses(shardMap, NODE_TIMEOUT)
                    .forEach(result -> statuses.compute(result.member().getMemberId(), (_, _) -> result.value()));
        }
        return new View(shardMap, statuses);
    }

    /** Returns a map of version 0 if the node has restarted, or has given up its map, since its status. */
    private ShardMap fetchMapIfAvailable(String address) throws InterruptedException {
        try {
            return fetchShardMap(address);
        } catch (KopraException e) {
            if (e.getCode() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
            return ShardMap.getDefaultInstance();
        }
    }

    public ShardMap fetchShardMap(String address) throws InterruptedException {
        return awaitCall(admin.fetchShardMap(address, timeout));
    }

    static String describeMapConflict(NodeStatus status) {
        return ("has a shard map that conflicts with that of the nodes at %s, and both sides keep their data."
                        + " Run `kopra node select-map` with %s to keep this map, or with one of those addresses to keep theirs")
                .formatted(status.getConflictingMapAddressesList(), status.getAddress());
    }

    /** Searches the members of {@code selected}, the nodes that they report, and the members of each conflicting map. */
    public List<String> listConflictingAddresses(ShardMap selected) throws InterruptedException {
        Set<String> visitedAddresses = new HashSet<>();
        List<String> conflictingAddresses = new ArrayList<>();
        List<String> nextAddresses = new ArrayList<>(
                selected.getMembersList().stream().map(Member::getAddress).toList());
        while (!nextAddresses.isEmpty()) {
            List<Member> nodes = nextAddresses.stream()
                    .filter(visitedAddresses::add)
                    .map(address -> Member.newBuilder().setAddress(address).build())
                    .toList();
            nextAddresses.clear();
            for (NodeResult<NodeStatus> result :
                    admin.callMembers(nodes, address -> admin.getStatus(address, NODE_TIMEOUT))) {
                NodeStatus status = result.value();
                if (status == null || !status.getClusterId().equals(selected.getClusterId())) {
                    continue;
                }
                nextAddresses.addAll(status.getConflictingMapAddressesList());
                ShardMap shardMap = fetchMapIfAvailable(result.member().getAddress());
                if (shardMap.getVersion() > 0 && MapConflicts.haveConflict(selected, shardMap)) {
                    conflictingAddresses.add(result.member().getAddress());
                    shardMap.getMembersList().forEach(member -> nextAddresses.add(member.getAddress()));
                }
            }
        }
        return conflictingAddresses;
    }

    /** Makes the nodes at {@code addresses} leave their branch for {@code selected}, whose members first request new reset tokens. */
    public void selectMap(ShardMap selected, List<String> addresses) throws InterruptedException {
        MembershipChange.Builder change = MembershipChange.newBuilder().setSelectMap(selected);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        if (!addresses.isEmpty()) {
            var _ = admin.callMembers(
                    selected.getMembersList().stream()
                            .filter(member -> !addresses.contains(member.getAddress()))
                            .toList(),
                    address -> callNode(address, change));
        }
        for (List<String> remaining = addresses; !remaining.isEmpty(); remaining = listConflictingAddresses(selected)) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new KopraException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "The nodes at %s still have a conflicting shard map; repeating the command is safe"
                                .formatted(remaining));
            }
            // A node that sets its data aside restarts, and may not answer.
            var _ = admin.callMembers(
                    remaining.stream()
                            .map(address ->
                                    Member.newBuilder().setAddress(address).build())
                            .toList(),
                    address -> callNode(address, change));
            Thread.sleep(RETRY_DELAY);
        }
    }

    /** Returns the name and address of each member of the node at {@code address}, which must be empty or already a member of this cluster. */
    public List<Member> fetchNewMembers(View view, String address) throws InterruptedException {
        admin.requireCluster(view.shardMap().getClusterId());
        NodeStatus status = awaitStatus(address);
        requireOwnAddress(status, address);
        List<Member> members = new ArrayList<>();
        members.add(Member.newBuilder()
                .setNodeName(status.getNodeName())
                .setAddress(address)
                .build());
        for (String siblingAddress : status.getSiblingAddressesList()) {
            members.addAll(fetchNewMembers(view, siblingAddress));
        }
        return members;
    }

    /** Retries until the timeout, because a process that was just started does not listen yet. */
    private NodeStatus awaitStatus(String address) throws InterruptedException {
        long lastAttemptNanos = System.nanoTime() + timeout.minus(RETRY_DELAY).toNanos();
        while (true) {
            try {
                return awaitCall(admin.getStatus(address, timeout));
            } catch (KopraException e) {
                if (e.getError().getIsFromOtherCluster()) {
                    throw new CommandException("CLUSTER_MISMATCH", e.getError().getMessage());
                }
                if (e.getCode() != ErrorCode.UNAVAILABLE || System.nanoTime() - lastAttemptNanos >= 0) {
                    throw e;
                }
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    /** A node finds itself in the shard map by its configured address, so any other that reaches it is wrong. */
    static void requireOwnAddress(NodeStatus status, String address) {
        if (!status.getAddress().equals(address)) {
            throw new CommandException(
                    "INVALID_REQUEST",
                    "Node %s at %s has the address %s in its configuration; use that address"
                            .formatted(status.getNodeName(), address, status.getAddress()));
        }
    }

    /** Commits {@code change} through a running member, retrying until the timeout, and returns the resulting map. */
    public ShardMap submitChange(View firstView, MembershipChange.Builder change) throws InterruptedException {
        return submitChange(firstView, change, SAFE_REPEAT_ADVICE);
    }

    /** {@code repeatAdvice} says how to go on if the outcome is unknown, for a command whose repeat could make another change. */
    public ShardMap submitChange(View firstView, MembershipChange.Builder change, String repeatAdvice)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (View view = firstView; ; view = fetchView()) {
            try {
                return sendChange(view, change);
            } catch (KopraException e) {
                if (e.getCode() != ErrorCode.UNAVAILABLE) {
                    throw e;
                }
                if (System.nanoTime() > deadlineNanos) {
                    throw new KopraException(
                            ErrorCode.OUTCOME_UNKNOWN,
                            "The change is not known to be committed; %s. %s"
                                    .formatted(repeatAdvice, e.getError().getMessage()));
                }
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    private ShardMap sendChange(View view, MembershipChange.Builder change) throws InterruptedException {
        precondition.accept(view, change.build());
        List<Member> members = view.shardMap().getMembersList();
        change.clearDownMemberIds();
        members.stream()
                .filter(member -> !view.isRunning(member))
                .forEach(member -> change.addDownMemberIds(member.getMemberId()));
        if (change.hasDeclareLost()) {
            // A survivor that has restarted waits for the lost members, until it too is told of them.
            MembershipChange.Builder notification = change.clone();
            notification.getDeclareLostBuilder().setIsNotification(true);
            admin.callMembers(
                    members.stream()
                            .filter(member -> view.getStatus(member).getState() == NodeState.STARTING)
                            .toList(),
                    address -> callNode(address, notification));
        }
        return awaitCall(callNode(chooseExecutor(view, change).getAddress(), change));
    }

    /** Without a majority the executor decides alone, so every attempt must choose the same one, with the newest map. */
    static Member chooseExecutor(View view, MembershipChange.Builder change) {
        ShardMap shardMap = view.shardMap();
        Member executor = ShardRecords.findMember(
                shardMap, member -> member.getMemberId() == shardMap.getRecoveryMemberId() && view.hasData(member));
        if (executor == null) {
            executor = ShardRecords.findMember(
                    shardMap,
                    change.hasDeclareLost()
                            ? member -> view.hasData(member)
                                    && view.getStatus(member).getShardMapVersion() >= shardMap.getVersion()
                            : view::isRunning);
        }
        if (executor == null
                || !view.isRunning(executor)
                || view.getStatus(executor).getShardMapVersion() < shardMap.getVersion()) {
            String reason = executor == null ? "" : view.getStatus(executor).getWaitingReason();
            throw new KopraException(
                    ErrorCode.UNAVAILABLE,
                    executor == null || reason.isEmpty()
                            ? "No node runs with the newest shard map"
                            : "Node %s must make the change, and does not run. %s"
                                    .formatted(executor.getNodeName(), reason));
        }
        return executor;
    }

    private CompletableFuture<ShardMap> callNode(String address, MembershipChange.Builder change) {
        return admin.callMethod(address, AdminGrpc.getChangeMembershipMethod(), change.build(), timeout);
    }

    /** Returns once every running member has the new reset tokens. */
    public View declareRollback() throws InterruptedException {
        long version = submitChange(
                        fetchView().requireOneBranch(),
                        MembershipChange.newBuilder().setDeclareRollback(true))
                .getVersion();
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            View view = fetchView();
            Member lagging = ShardRecords.findMember(
                    view.shardMap(),
                    member -> view.isRunning(member) && view.getStatus(member).getShardMapVersion() < version);
            if (lagging == null) {
                return view;
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new KopraException(
                        ErrorCode.UNAVAILABLE,
                        "The rollback is recorded in shard map version %d, but node %s has not received that yet"
                                .formatted(version, lagging.getNodeName()));
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    /** Tells the starting {@code members} to stop waiting for silent peers, and returns once they serve. */
    public View forceStart(List<Member> members) throws InterruptedException {
        MembershipChange.Builder change = MembershipChange.newBuilder().setForceStart(true);
        return forceStart(
                members, member -> awaitCall(callNode(member.getAddress(), change)), this::fetchView, timeout);
    }

    static View forceStart(List<Member> members, ForceStartSender sender, ViewFetcher fetcher, Duration timeout)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        List<String> sentNames = new ArrayList<>();
        try {
            for (Member member : members) {
                // A call that fails may still have arrived.
                sentNames.add(member.getNodeName());
                sender.sendForceStart(member);
            }
            return awaitServingMembers(members, fetcher, deadlineNanos);
        } catch (KopraException e) {
            throw new KopraException(
                    e.getCode(),
                    ("%s. The force-start is not undone: each of %s that has received it still starts without its silent"
                                    + " peers, and gives them up. To withdraw it, restart that node before it serves")
                            .formatted(e.getError().getMessage(), sentNames));
        }
    }

    private static View awaitServingMembers(List<Member> members, ViewFetcher fetcher, long deadlineNanos)
            throws InterruptedException {
        while (true) {
            View view = fetcher.fetchView();
            // A forced node may be rebuilt under a new member id.
            Member waiting = members.stream()
                    .map(member -> Objects.requireNonNullElse(
                            ShardRecords.findMemberByName(view.shardMap(), member.getNodeName()), member))
                    .filter(member -> !view.isServing(member))
                    .findFirst()
                    .orElse(null);
            if (waiting == null) {
                return view;
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                String reason = view.getStatus(waiting).getWaitingReason();
                throw new KopraException(
                        ErrorCode.UNAVAILABLE,
                        "Node %s does not serve yet. %s"
                                .formatted(
                                        waiting.getNodeName(),
                                        reason.isEmpty() ? "It does not answer with its data" : reason));
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    /** Returns once a map of at least {@code minVersion} has every shard at its intended voters. */
    public View awaitSettledMap(long minVersion, Consumer<String> onProgress) throws InterruptedException {
        return awaitView(minVersion, view -> ShardMaps.isConverged(view.shardMap()), onProgress);
    }

    /** Like {@link #awaitSettledMap}, but also returns once only nodes that the operator has yet to start can continue a recovery. */
    public View awaitRecovery(long minVersion, Consumer<String> onProgress) throws InterruptedException {
        long startDeadlineNanos = System.nanoTime() + NODE_START_TIMEOUT.toNanos();
        View result = awaitView(
                minVersion,
                view -> ShardMaps.isConverged(view.shardMap())
                        || (System.nanoTime() - startDeadlineNanos >= 0 && awaitsOnlyStoppedNodes(view)),
                onProgress);
        if (!ShardMaps.isConverged(result.shardMap())) {
            onProgress.accept(
                    "The recovery is unfinished. Start the nodes %s empty, or run `kopra node replace` for them"
                            .formatted(listInvitedMembers(result).stream()
                                    .map(Member::getNodeName)
                                    .toList()));
        }
        return result;
    }

    static boolean awaitsOnlyStoppedNodes(View view) {
        List<Member> invitedMembers = listInvitedMembers(view);
        return !invitedMembers.isEmpty()
                && invitedMembers.stream().noneMatch(member -> view.statuses().containsKey(member.getMemberId()))
                && view.shardMap().getShardsList().stream()
                        .allMatch(shard -> shard.getBackfillsCount() == 0
                                && ShardRecords.streamJoinerIds(shard).findAny().isEmpty());
    }

    private static List<Member> listInvitedMembers(View view) {
        return view.shardMap().getMembersList().stream()
                .filter(member -> member.getState() == MemberState.INVITED)
                .toList();
    }

    private View awaitView(long minVersion, Predicate<View> isFinal, Consumer<String> onProgress)
            throws InterruptedException {
        String lastProgress = "";
        while (true) {
            View view = fetchView();
            if (view.shardMap().getVersion() >= minVersion && isFinal.test(view)) {
                return view;
            }
            String progress = describeProgress(view);
            if (!progress.equals(lastProgress)) {
                onProgress.accept(progress);
                lastProgress = progress;
            }
            Thread.sleep(RETRY_DELAY.multipliedBy(3));
        }
    }

    private static String describeProgress(View view) {
        List<String> downNames = view.shardMap().getMembersList().stream()
                .filter(member -> !view.isRunning(member))
                .map(Member::getNodeName)
                .toList();
        return "%d shard replicas left to move".formatted(ShardMaps.countPendingMoves(view.shardMap()))
                + (downNames.isEmpty() ? "" : "; not running: " + String.join(", ", downNames));
    }

    private static <T> T awaitCall(CompletableFuture<T> call) throws InterruptedException {
        try {
            return call.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof KopraException failure ? failure : new IllegalStateException(e);
        }
    }
}
