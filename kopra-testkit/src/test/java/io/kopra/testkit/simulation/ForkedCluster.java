package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ListSavedCopiesRequest;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.NodeState;
import io.kopra.api.proto.ReadSavedCopyRequest;
import io.kopra.api.proto.ReadSavedCopyResponse;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.SavedCopy;
import io.kopra.api.proto.SavedWrite;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.node.Node;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.MachineData;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** C votes with A (and D), returns to a snapshot of its memory and disk, and then votes with B (and E). */
final class ForkedCluster {
    /** An acknowledged write. */
    record Commit(String groupId, long actionId, Response response) {}

    final ScriptedCluster script;
    final List<Integer> firstSites;
    final List<Integer> secondSites;
    final List<Commit> commits = new ArrayList<>();

    /** If false, each side writes at once, before it suspects the other. */
    boolean awaitsSuspicion = true;

    /** If true, {@link #listCopies} and its callers also see the copies that no status reports. */
    boolean includesUnreported;

    ForkedCluster(int siteCount) {
        this(new ScriptedCluster(Timing.DEFAULT, Collections.nCopies(siteCount, 1)));
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
    }

    /** {@code script} is running, with one node in each site. */
    ForkedCluster(ScriptedCluster script) {
        this.script = script;
        int siteCount = script.cluster.getMachines().size();
        firstSites = siteCount == 3 ? List.of(A) : List.of(A, D);
        secondSites = siteCount == 3 ? List.of(B) : List.of(B, E);
    }

    /** {@code fullSites} starts with the home. */
    void commitPlacement(String groupId, int clientSite, List<Integer> fullSites) {
        List<String> names =
                fullSites.stream().map(ClusterSettings.Topology::formatSiteName).toList();
        CommitRequest.Builder commit = createCommit();
        commit.getSetPlacementBuilder().setHomeSite(names.getFirst()).addAllFullSites(names);
        script.awaitSuccesses(List.of(script.execute(
                clientSite, script.createRequest(groupId).setCommit(commit).build())));
    }

    CommitRequest.Builder createCommit() {
        return script.testbed.client().createCommit(script.testbed.registry().allocateId());
    }

    /** Sends one copy of a write, and adds it to {@link #commits} if it is acknowledged. Returns its action id. */
    long submitWrite(String groupId, int site) {
        Action action = script.testbed.registry().createAction();
        var _ = script.testbed
                .client()
                .submitCopy(script.getMachine(site), script.createWrite(groupId, action), 5 * LEASE_NANOS, response -> {
                    if (!response.hasError()) {
                        commits.add(new Commit(groupId, action.id(), response));
                    }
                });
        return action.id();
    }

    /** Like {@link #submitWrite}, and retries until the write is acknowledged. */
    void commitWrite(String groupId, int site) {
        Action action = script.testbed.registry().createAction();
        Response response = script.awaitSuccesses(List.of(script.execute(site, script.createWrite(groupId, action))))
                .getFirst();
        commits.add(new Commit(groupId, action.id(), response));
    }

    /** Runs the writes of each side. The first sites are cut off until the returned action runs. */
    Runnable forkCluster(Runnable firstWrites, Runnable secondWrites) {
        List<Runnable> restarts = secondSites.stream()
                .map(site -> script.getMachine(site).killProcess())
                .toList();
        script.runFor(awaitsSuspicion ? 2 * LEASE_NANOS : 0);
        MachineData data = script.getMachine(C).getData();
        MachineData.Snapshot snapshot = data.createSnapshot();
        firstWrites.run();
        Runnable heal = script.isolateSites(firstSites.toArray(Integer[]::new));
        data.restoreSnapshot(snapshot).run();
        restarts.forEach(Runnable::run);
        script.runUntil(() -> script.cluster.getMachines().stream()
                .map(Machine::getStatus)
                .allMatch(status -> status != null && status.getState() == NodeState.RUNNING));
        script.runFor(awaitsSuspicion ? 3 * LEASE_NANOS : 0);
        secondWrites.run();
        return heal;
    }

    /** Returns the ids of the actions in the group's ledger, from a current read at {@code site}. */
    List<Long> readActionIds(String groupId, int site) {
        Request.Builder request = script.createRequest(groupId).setRead(Ledger.createRead(Consistency.CURRENT));
        request.getReadBuilder().addQueriesBuilder().getScanBuilder().setRange(Ledger.ROW_PREFIX.getPrefixRange());
        Response response = script.awaitSuccesses(List.of(script.execute(site, request.build())))
                .getFirst();
        return decodeActionIds(response.getResultsList().getLast().getRowsList().stream());
    }

    /** Returns the ids of the actions in all saved copies of the group. */
    List<Long> readSavedActionIds(String groupId) {
        return decodeActionIds(readSavedMutations(groupId).stream().map(Mutation::getPut));
    }

    List<Mutation> readSavedMutations(String groupId) {
        List<SavedWrite> writes = new ArrayList<>();
        for (Machine machine : script.cluster.getMachines()) {
            if (machine.getShardMap() == null) {
                continue;
            }
            for (SavedCopy copy : listCopies(machine)) {
                for (int pageIndex = 0;
                        copy.getGroupId().equals(groupId) && pageIndex < copy.getPageCount();
                        pageIndex++) {
                    ReadSavedCopyRequest request = ReadSavedCopyRequest.newBuilder()
                            .setCopyId(copy.getCopyId())
                            .setPageIndex(pageIndex)
                            .build();
                    ReadSavedCopyResponse page = callNode(
                            machine, (node, onPage) -> node.getSavedCopies().readPage(request, onPage));
                    writes.addAll(page.getWritesList());
                }
            }
        }
        return writes.stream()
                .flatMap(write -> write.getMutationsList().stream())
                .toList();
    }

    private static List<Long> decodeActionIds(Stream<Row> rows) {
        return rows.filter(Ledger::isLedgerRow)
                .map(row -> Ledger.decodeActionId(row.getValue()))
                .toList();
    }

    List<SavedCopy> listCopies(Machine machine) {
        return callNode(
                machine,
                (node, onResult) -> onResult.accept(node.getSavedCopies()
                        .listCopies(ListSavedCopiesRequest.newBuilder()
                                .setIncludesUnreported(includesUnreported)
                                .build())));
    }

    /** Returns the saved copies that the statuses of the running nodes report, without their replicas. */
    List<SavedCopy> listReportedCopies() {
        Set<Long> copyIds = new HashSet<>();
        return script.cluster.getMachines().stream()
                .map(Machine::getStatus)
                .filter(Objects::nonNull)
                .flatMap(status -> status.getSavedCopiesList().stream())
                .filter(copy -> copyIds.add(copy.getCopyId()))
                .toList();
    }

    <T> T callNode(Machine machine, BiConsumer<Node, Consumer<T>> call) {
        List<T> results = new ArrayList<>();
        machine.runOnNode(node -> call.accept(node, results::add));
        script.runUntil(() -> !results.isEmpty());
        return results.getFirst();
    }

    void assertLostCommitsAreSaved(String groupId) {
        script.awaitSettledMembers();
        List<Long> keptIds = readActionIds(groupId, A);
        List<Long> savedIds = readSavedActionIds(groupId);
        assertThat(readActionIds(groupId, B)).isEqualTo(keptIds);
        assertThat(commits)
                .filteredOn(commit -> !keptIds.contains(commit.actionId()))
                .isNotEmpty()
                .allMatch(commit -> savedIds.contains(commit.actionId()), "is in a saved copy")
                .allMatch(commit -> executeWriteOn(commit) == ErrorCode.STALE_POSITION, "is refused as a base");
    }

    /** Returns the error code of a write whose base is {@code commit}. */
    ErrorCode executeWriteOn(Commit commit) {
        Request.Builder request = script.createWrite(commit.groupId()).toBuilder();
        request.getCommitBuilder()
                .setBasePosition(commit.response().getPosition())
                .setHistoryId(commit.response().getHistoryId());
        return script.execute(A, request.build()).awaitResponse().getError().getCode();
    }
}
