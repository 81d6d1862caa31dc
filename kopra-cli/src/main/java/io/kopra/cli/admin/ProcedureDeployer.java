package io.kopra.cli.admin;

import io.kopra.api.KopraException;
import io.kopra.api.ProcedureVersions;
import io.kopra.api.proto.AdminGrpc;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.LoadProceduresRequest;
import io.kopra.api.proto.LoadProceduresResponse;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.ProcedureState;
import io.kopra.api.proto.ProcedureVersion;
import io.kopra.api.proto.ShardMap;
import io.kopra.cli.admin.MembershipAdmin.View;
import io.kopra.cli.framework.CommandException;
import io.kopra.client.AdminClient;
import io.kopra.client.KopraClient;
import io.kopra.core.model.ShardRecords;
import io.kopra.server.procedure.JarStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Stores jars, has the nodes load them, and then activates them in the shard map. An instance makes one change. */
public final class ProcedureDeployer {
    /** Covers a node's download, and its limit of 30 s for loading. */
    private static final Duration LOAD_TIMEOUT = Duration.ofMinutes(2);

    /** How long the other nodes may take once a majority of each shard has loaded the version. */
    private static final Duration MINORITY_TIMEOUT = Duration.ofSeconds(2);

    private record LoadResult(
            Member member,
            @Nullable LoadProceduresResponse response,
            @Nullable Throwable failure) {}

    private final AdminClient admin;
    private final KopraClient client;
    private final Duration timeout;
    private final MembershipAdmin membership;
    private final View view;

    public ProcedureDeployer(AdminClient admin, KopraClient client, Duration timeout) throws InterruptedException {
        this.admin = admin;
        this.client = client;
        this.timeout = timeout;
        membership = new MembershipAdmin(admin, timeout);
        view = AdminViews.fetchView(membership).requireOneBranch();
    }

    public ProcedureState getState() {
        return view.shardMap().getProcedures();
    }

    /** Stores {@code jars}, and returns the state in which they are active. */
    public ProcedureState uploadVersion(List<Path> jars) throws IOException {
        ProcedureVersion.Builder version = ProcedureVersion.newBuilder().setDeployedMillis(System.currentTimeMillis());
        for (Path jar : jars) {
            version.addJarNames(jar.getFileName().toString())
                    .addJarHashes(new JarStore(client, timeout).uploadJar(Files.readAllBytes(jar)));
        }
        return ProcedureVersions.addVersion(getState(), version.build());
    }

    /** Commits {@code next} once its active version is loaded, and returns that version's procedure names. */
    public List<String> activateState(ProcedureState next, boolean allowsRemoval, String repeatAdvice)
            throws InterruptedException {
        // Any other command that has uploaded a jar by now conflicts with this change.
        Runnable deleteOtherJars = new JarStore(client, timeout).prepareDeletion(listJarHashes(next));
        List<String> names = loadOnNodes(ProcedureVersions.getActiveVersion(next));
        if (!allowsRemoval) {
            requireNoRemoval(view, next, names);
        }
        MembershipChange.Builder change =
                MembershipChange.newBuilder().setSetProcedures(ProcedureVersions.addResetToken(view.shardMap(), next));
        ShardMap shardMap = membership.submitChange(view, change, repeatAdvice);
        if (!next.equals(getState()) && !shardMap.getBackup().getIsRestoring()) {
            deleteOtherJars.run();
        }
        return names;
    }

    /** Throws unless {@code names}, those of {@code next}, are known to include all active procedures. */
    static void requireNoRemoval(View view, ProcedureState next, List<String> names) {
        int activeNumber = view.shardMap().getProcedures().getActiveNumber();
        Set<String> removedNames = new TreeSet<>();
        view.statuses().values().stream()
                .filter(status ->
                        status.getState() == NodeState.RUNNING && status.getProcedureVersion() == activeNumber)
                .forEach(status -> removedNames.addAll(status.getProcedureNamesList()));
        // A node reports no name until it has loaded the version. Version 0 is always loaded.
        if (removedNames.isEmpty() && activeNumber != 0 && next.getActiveNumber() != activeNumber) {
            throw new CommandException(
                    "PROCEDURE_REMOVED",
                    ("No node has loaded the active version %d, so the new version may lack some of its procedures. Wait until"
                                    + " `kopra procedure list` shows them, or pass --allow-removal")
                            .formatted(activeNumber));
        }
        names.forEach(removedNames::remove);
        if (!removedNames.isEmpty()) {
            throw new CommandException(
                    "PROCEDURE_REMOVED",
                    ("The version lacks the active procedures %s, so their calls would fail and their queued messages would become"
                                    + " dead letters, unless a built-in procedure has that name. Pass --allow-removal to activate it")
                            .formatted(removedNames));
        }
    }

    private static Set<String> listJarHashes(ProcedureState state) {
        return state.getVersionsList().stream()
                .flatMap(version -> version.getJarHashesList().stream())
                .collect(Collectors.toSet());
    }

    /** Returns the names that each answering node has. Any node's refusal of the jars refuses the version. */
    private List<String> loadOnNodes(ProcedureVersion version) throws InterruptedException {
        LoadProceduresRequest request = LoadProceduresRequest.newBuilder()
                .addAllJarHashes(version.getJarHashesList())
                .build();
        List<Member> members = view.shardMap().getMembersList().stream()
                .filter(view::isRunning)
                .toList();
        BlockingQueue<LoadResult> results = new LinkedBlockingQueue<>();
        for (Member member : members) {
            var _ = admin.callMethod(member.getAddress(), AdminGrpc.getLoadProceduresMethod(), request, LOAD_TIMEOUT)
                    .whenComplete((response, failure) -> results.add(new LoadResult(member, response, failure)));
        }
        Map<Integer, List<String>> namesByMemberId = new HashMap<>();
        String lastFailure = "the other nodes are not running";
        long deadlineNanos = System.nanoTime() + LOAD_TIMEOUT.toNanos();
        for (int resultCount = 0; resultCount < members.size(); resultCount++) {
            LoadResult result = results.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (result == null) {
                break;
            }
            String nodeName = result.member().getNodeName();
            if (result.response() != null) {
                namesByMemberId.put(
                        result.member().getMemberId(), result.response().getProcedureNamesList());
                if (hasMajorityInEachShard(namesByMemberId.keySet())) {
                    deadlineNanos = Math.min(deadlineNanos, System.nanoTime() + MINORITY_TIMEOUT.toNanos());
                }
            } else if (result.failure() instanceof KopraException refusal
                    && refusal.getCode() == ErrorCode.INVALID_REQUEST) {
                throw new CommandException(
                        "INVALID_JAR",
                        "Node %s cannot load the jars: %s"
                                .formatted(nodeName, refusal.getError().getMessage()));
            } else {
                lastFailure = nodeName + " answered " + result.failure();
            }
        }
        if (!hasMajorityInEachShard(namesByMemberId.keySet())) {
            throw new CommandException(
                    ErrorCode.NO_MAJORITY.name(),
                    "Only %d nodes have loaded the version; %s".formatted(namesByMemberId.size(), lastFailure));
        }
        List<String> names = new ArrayList<>(namesByMemberId.values().iterator().next());
        namesByMemberId.values().forEach(names::retainAll);
        return names;
    }

    private boolean hasMajorityInEachShard(Set<Integer> memberIds) {
        return view.shardMap().getShardsList().stream()
                .allMatch(shard ->
                        ShardRecords.countSources(shard, memberIds::contains) >= ShardRecords.getMajority(shard));
    }
}
