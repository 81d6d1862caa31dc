package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.LostMembers;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.SetPlacement;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.MembershipHistory;
import io.kopra.testkit.simulation.cluster.SeededRandom;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The run of one seed in which a majority of three or five sites loses its disks under writes, messages, restores and
 * placement changes, and is recovered. Beside the safety checks, each group
 * must come back as a prefix of its log, with counts that match its rows, and with one history id at all sites.
 */
final class MajorityLossSimulation {
    private static final int GROUP_COUNT = 12;
    private static final long REQUEST_TIMEOUT_NANOS = 4 * LEASE_NANOS;

    private final SeededRandom random;
    private final ScriptedCluster script;
    private final List<Integer> sites;
    private final List<String> groupIds = new ArrayList<>();
    private final ListMultimap<String, Response> commits = ArrayListMultimap.create();

    /** By group id and ledger number, the actions that were acknowledged before the recovery. */
    private final Map<String, Map<Long, Long>> acknowledgedActionIds = new HashMap<>();

    private long lastActionIdBeforeRecovery = Long.MAX_VALUE;

    MajorityLossSimulation(long seed) {
        random = new SeededRandom(seed);
        int siteCount = random.drawChance(0.7) ? 5 : 3;
        sites = IntStream.range(0, siteCount).boxed().toList();
        script = new ScriptedCluster(Timing.DEFAULT, Collections.nCopies(siteCount, 1));
    }

    void runSimulation() {
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        createGroups();
        runWrites(LEASE_NANOS);
        loseMajority();
        declareLostMembers();
        for (int faultCount = random.nextInt(4); faultCount > 0; faultCount--) {
            int site = random.drawElement(sites);
            Runnable endFault = random.nextBoolean()
                    ? script.isolateSites(site)
                    : script.getMachine(site).cutPower();
            runWrites(random.nextLong(2 * LEASE_NANOS));
            endFault.run();
            script.runFor(random.nextLong(2 * LEASE_NANOS));
        }
        script.awaitSettledMembers();
        script.runFor(20 * LEASE_NANOS);

        groupIds.forEach(this::checkGroup);
        groupIds.forEach(this::checkPositions);
        script.runFor(2 * LEASE_NANOS);
        groupIds.forEach(this::checkGroup);
    }

    /** Some groups are restored, and some have a dead letter. */
    private void createGroups() {
        IntStream.range(0, GROUP_COUNT).forEach(_ -> submitPlacement(addGroup()));
        script.runFor(LEASE_NANOS);
        for (String groupId : random.drawElements(groupIds, GROUP_COUNT / 2)) {
            RestoreChunk.Builder chunk =
                    RestoreChunk.newBuilder().setRestoreId(1).setIsLast(true);
            awaitCommit(groupId, createCommit().setRestoreChunk(chunk));
        }
        List<String> deletedIds = random.drawElements(groupIds, 3);
        deletedIds.forEach(
                groupId -> awaitCommit(groupId, createCommit().setDeleteGroup(DeleteGroup.getDefaultInstance())));
        String senderId = addGroup();
        script.awaitSuccesses(List.of(script.execute(0, script.createWrite(senderId, createSender(deletedIds)))));
        script.runFor(LEASE_NANOS);
    }

    /** One site lags, and the disks are lost one after another, so witnesses have tails and joining members have parts. */
    private void loseMajority() {
        List<Integer> lostSites = random.drawElements(sites, sites.size() / 2 + 1);
        List<Integer> survivingSites =
                sites.stream().filter(site -> !lostSites.contains(site)).toList();
        Runnable heal = script.isolateSites(random.drawElement(random.nextBoolean() ? survivingSites : sites));
        IntStream.range(0, 2).forEach(_ -> submitPlacement(addGroup()));
        random.drawElements(groupIds, 4).forEach(this::submitPlacement);
        runWrites(random.drawLogUniform(LEASE_NANOS / 10, 4 * LEASE_NANOS));
        List<Runnable> restarts = new ArrayList<>();
        for (int site : lostSites) {
            if (random.drawChance(0.15)) {
                heal.run();
            }
            restarts.add(script.getMachine(site).getData().wipeDisks());
            if (random.drawChance(0.2)) {
                restarts.removeLast().run();
            }
            runWrites(random.drawChance(0.3) ? 1 : random.nextLong(3 * LEASE_NANOS));
        }
        script.runFor(2 * REQUEST_TIMEOUT_NANOS);
        heal.run();
        restarts.forEach(Runnable::run);
        script.runFor(10 * LEASE_NANOS);
    }

    private void declareLostMembers() {
        lastActionIdBeforeRecovery = script.testbed.registry().allocateId();
        MembershipHistory membership = script.cluster.getMembership();
        List<Integer> lostIds = membership.listLostMemberIds(membership.getLatestMap());
        int site = sites.stream()
                .filter(candidate -> script.getMachine(candidate).getData().getMemberId() != 0)
                .findFirst()
                .orElseThrow();
        MembershipChange.Builder change = MembershipChange.newBuilder()
                .setDeclareLost(LostMembers.newBuilder().addAllMemberIds(lostIds));
        if (script.changeMembership(site, change) != null) {
            // A survivor that restarted without a majority runs only after the first command.
            script.runFor(2 * LEASE_NANOS);
            assertThat(script.changeMembership(site, change)).isNull();
        }
    }

    private String addGroup() {
        groupIds.add("g" + groupIds.size());
        return groupIds.getLast();
    }

    private void submitPlacement(String groupId) {
        List<String> fullSites = random.drawElements(sites, sites.size() / 2 + 1).stream()
                .map(ClusterSettings.Topology::formatSiteName)
                .toList();
        SetPlacement.Builder placement =
                SetPlacement.newBuilder().setHomeSite(fullSites.getFirst()).addAllFullSites(fullSites);
        submitCommit(
                script.createRequest(groupId)
                        .setCommit(createCommit().setSetPlacement(placement))
                        .build(),
                0);
    }

    private void runWrites(long durationNanos) {
        for (long endNanos = script.getNowNanos() + durationNanos; script.getNowNanos() < endNanos; ) {
            Action action = random.drawChance(0.3)
                    ? createSender(random.drawElements(groupIds, 1 + random.nextInt(3)))
                    : script.testbed.registry().createAction();
            submitCommit(script.createWrite(random.drawElement(groupIds), action), action.id());
            script.runFor(LEASE_NANOS / 100);
        }
    }

    private Action createSender(List<String> receiverIds) {
        ActionRegistry registry = script.testbed.registry();
        return registry.createAction(new Action.Send(receiverIds, registry.createAction(), random.nextBoolean()));
    }

    private CommitRequest.Builder createCommit() {
        return script.testbed.client().createCommit(script.testbed.registry().allocateId());
    }

    /** {@code actionId} is 0 if the commit writes no ledger row. */
    private void submitCommit(Request request, long actionId) {
        script.testbed.client().executeRequest(random.drawElement(sites), request, REQUEST_TIMEOUT_NANOS, response -> {
            if (!response.hasError()) {
                commits.put(request.getGroupId(), response);
                if (actionId != 0 && actionId < lastActionIdBeforeRecovery) {
                    acknowledgedActionIds
                            .computeIfAbsent(request.getGroupId(), _ -> new HashMap<>())
                            .put(Ledger.decodeCommittedNumber(request.getCommit(), response), actionId);
                }
            }
        });
    }

    private void awaitCommit(String groupId, CommitRequest.Builder commit) {
        Response response = awaitSuccess(script.createRequest(groupId).setCommit(commit));
        commits.put(groupId, response);
    }

    private Response awaitSuccess(Request.Builder request) {
        return script.awaitSuccesses(List.of(script.execute(random.drawElement(sites), request.build())))
                .getFirst();
    }

    private void checkGroup(String groupId) {
        Scan.Builder ledgerScan =
                Scan.newBuilder().setRange(Ledger.ROW_PREFIX.getPrefixRange()).setLimit(10_000);
        ReadRequest.Builder read = Ledger.createRead(Consistency.CURRENT)
                .addQueries(Query.newBuilder().setScan(ledgerScan))
                .addQueries(Query.newBuilder().setScanDeadLetters(Scan.getDefaultInstance()));
        Response response = awaitSuccess(script.createRequest(groupId).setRead(read));
        List<Row> ledgerRows = response.getResults(2).getRowsList();
        assertThat(ledgerRows.stream().map(Ledger::decodeNumber))
                .as("the ledger numbers of %s", groupId)
                .containsExactlyElementsOf(LongStream.rangeClosed(1, Ledger.decodeCount(response))
                        .boxed()
                        .toList());
        checkOrderOfActions(groupId, ledgerRows);

        List<ReplicaStatus> replicas = sites.stream()
                .map(site -> script.describeReplica(groupId, site))
                .toList();
        List<ReplicaStatus> fullReplicas = replicas.stream()
                .filter(replica -> replica.getHasRows() && replica.getCommitPosition() > 0)
                .toList();
        assertThat(fullReplicas)
                .as("%s: %s", groupId, replicas)
                .hasSizeGreaterThanOrEqualTo(response.getPosition() == 0 ? 0 : sites.size() / 2 + 1)
                .allMatch(
                        replica ->
                                replica.getChecksum() == fullReplicas.getFirst().getChecksum(),
                        "equal rows")
                .allMatch(replica -> replica.getOutboxMessageCount() == 0, "an empty outbox")
                .allMatch(
                        replica -> replica.getDeadLetterCount()
                                == response.getResults(3).getRowsCount(),
                        "the count of its dead letters");
    }

    /** An acknowledged action that has survived has its number, and follows the same acknowledged actions as before. */
    private void checkOrderOfActions(String groupId, List<Row> ledgerRows) {
        Map<Long, Long> expectedIds = acknowledgedActionIds.getOrDefault(groupId, Map.of());
        boolean hasLostAction = false;
        for (Row row : ledgerRows) {
            Long expectedId = expectedIds.get(Ledger.decodeNumber(row));
            if (expectedId != null) {
                boolean isKept = expectedId == Ledger.decodeActionId(row.getValue());
                assertThat(isKept && hasLostAction)
                        .as("ledger row %d of %s follows a lost action", Ledger.decodeNumber(row), groupId)
                        .isFalse();
                hasLostAction |= !isKept;
            }
        }
    }

    /** Each site serves the current position and history id, and no other pair that a client holds. */
    private void checkPositions(String groupId) {
        long highestPosition = commits.get(groupId).stream()
                .mapToLong(Response::getPosition)
                .max()
                .orElse(0);
        awaitSuccess(script.createRequest(groupId)
                .setRead(Ledger.createRead(Consistency.AT_LEAST).setPosition(highestPosition)));
        Response current = awaitSuccess(script.createRead(groupId).toBuilder());
        script.awaitSuccesses(sites.stream()
                .map(site -> script.execute(site, createExactRead(groupId, current)))
                .toList());
        Response next = awaitSuccess(script.createWrite(groupId).toBuilder());
        assertThat(next.getPosition()).as("the next position of %s", groupId).isGreaterThan(current.getPosition());
        assertThat(commits.get(groupId).stream()
                        .map(commit -> script.execute(0, createExactRead(groupId, commit)))
                        .toList())
                .allMatch(read -> read.awaitResponse().getError().getCode() == ErrorCode.STALE_POSITION
                        || read.awaitResponse().getHistoryId() == current.getHistoryId());
    }

    private Request createExactRead(String groupId, Response version) {
        return script.createRequest(groupId)
                .setRead(Ledger.createRead(Consistency.EXACT)
                        .setPosition(version.getPosition())
                        .setHistoryId(version.getHistoryId()))
                .build();
    }
}
