package io.kopra.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.kopra.api.HistoryIds;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Redirect;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.SetPlacement;
import io.kopra.api.proto.Succession;
import io.kopra.api.proto.WatchRequest;
import io.kopra.core.model.NodeSettings.Capacity;
import io.kopra.core.model.NodeSettings.ReadPolicy;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SupportedVersions;
import io.kopra.core.proto.CopyReply;
import io.kopra.core.proto.CopyRequest;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.Accepted;
import io.kopra.core.wire.ControlMessage;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.storage.wal.WalSettings;
import io.kopra.testkit.simulation.cluster.ClusterObserver;
import io.kopra.testkit.simulation.cluster.ClusterSettings;
import io.kopra.testkit.simulation.cluster.Hardware;
import io.kopra.testkit.simulation.cluster.LinkRule;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.SeededRandom;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.Ledger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Five sites of one node each, with default timing, for tests that script a schedule. The safety checks are on. */
final class ScriptedCluster {
    static final int A = 0;
    static final int B = 1;
    static final int C = 2;
    static final int D = 3;
    static final int E = 4;
    static final String GROUP_ID = "g";
    static final long LEASE_NANOS = Timing.DEFAULT.leaseDuration().toNanos();
    static final long ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(90);

    private static final long TIMEOUT_NANOS = 10 * LEASE_NANOS;
    private static final long DEFAULT_BUFFERED_BYTES = 1 << 20;
    private static final int DEFAULT_SHARD_COUNT = 4;

    record SentMessage(int senderSite, int receiverSite, ReplicaMessage body) {
        /** Returns the content of a control message, or else only the group id. */
        GroupMessage message() {
            return body instanceof ControlMessage control
                    ? control.content()
                    : GroupMessage.newBuilder().setGroupId(body.groupId()).build();
        }

        boolean isAccept() {
            return body instanceof Accept;
        }

        boolean isAccepted() {
            return body instanceof Accepted;
        }

        boolean isAcceptedAt(long position) {
            return body instanceof Accepted accepted && accepted.position() == position;
        }
    }

    record SentCopyMessage(Machine sender, Machine receiver, CopyRequest request, CopyReply reply) {
        SentCopyMessage(Machine sender, Machine receiver, MembershipMessage message) {
            this(sender, receiver, message.getCopyRequest(), message.getCopyReply());
        }

        boolean isRowRequest() {
            return request.hasRowsGeneration();
        }

        boolean isRowChunk() {
            return reply.getChunk().getRowRangesCount() > 0;
        }
    }

    /** A request whose response may not have arrived. */
    final class PendingResponse {
        private final List<Response> responses = new ArrayList<>();

        private void addResponse(Request request, Response response) {
            responses.add(response);
            if (!response.hasError()) {
                historyIds.put(request.getGroupId(), response.getPosition(), response.getHistoryId());
            }
        }

        boolean isAnswered() {
            return !responses.isEmpty();
        }

        Response awaitResponse() {
            runUntil(this::isAnswered);
            return responses.getFirst();
        }
    }

    final Testbed testbed;
    final SimulatedCluster cluster;
    final List<SentMessage> sentMessages = new ArrayList<>();
    final List<SentCopyMessage> sentCopyMessages = new ArrayList<>();
    private final LivenessChecker liveness;
    private final Set<String> groupIds = new TreeSet<>();
    private final Table<String, Long, Long> historyIds = HashBasedTable.create();

    ScriptedCluster() {
        this(Timing.DEFAULT);
    }

    private ScriptedCluster(Timing timing) {
        this(timing, List.of(1, 1, 1, 1, 1));
    }

    /** Creates a cluster with {@code nodeCounts} nodes in its sites, and starts none. */
    ScriptedCluster(Timing timing, List<Integer> nodeCounts) {
        this(timing, nodeCounts, DEFAULT_BUFFERED_BYTES, DEFAULT_SHARD_COUNT);
    }

    ScriptedCluster(Timing timing, List<Integer> nodeCounts, long maxBufferedBytes, int shardCount) {
        this(timing, new ClusterSettings.Topology(nodeCounts, 0, shardCount), maxBufferedBytes);
    }

    ScriptedCluster(Timing timing, ClusterSettings.Topology topology, long maxBufferedBytes) {
        this(timing, topology, maxBufferedBytes, ReadPolicy.ADAPTIVE);
    }

    ScriptedCluster(Timing timing, ClusterSettings.Topology topology, long maxBufferedBytes, ReadPolicy readPolicy) {
        this(timing, topology, maxBufferedBytes, readPolicy, SupportedVersions.BUILD);
    }

    private ScriptedCluster(
            Timing timing,
            ClusterSettings.Topology topology,
            long maxBufferedBytes,
            ReadPolicy readPolicy,
            SupportedVersions build) {
        ClusterSettings settings = new ClusterSettings(
                topology,
                timing,
                new Capacity(1_000, maxBufferedBytes, 64 << 10, 64 << 10),
                readPolicy,
                new WalSettings(8 << 10, 64 << 10, 256 << 10),
                new ClusterSettings.Latency(ROUND_TRIP_NANOS, 2_000_000, 2_000_000, 200_000));
        testbed = Testbed.createTestbed(settings, new SeededRandom(1), build);
        cluster = testbed.cluster();
        liveness = new LivenessChecker(testbed);
        cluster.addObserver(new ClusterObserver() {
            @Override
            public void onFrameSent(Machine sender, Machine receiver, Frame frame) {
                frame.getNodeMessagesList().stream()
                        .map(NodeMessage::getMembership)
                        .filter(message -> message.hasCopyRequest() || message.hasCopyReply())
                        .forEach(message -> sentCopyMessages.add(new SentCopyMessage(sender, receiver, message)));
                cluster.getNetwork()
                        .getExpander()
                        .listMessages(frame)
                        .forEach(message ->
                                sentMessages.add(new SentMessage(sender.getSite(), receiver.getSite(), message)));
            }
        });
    }

    /** Returns a running cluster in which {@link #GROUP_ID} is at position 1, led by A, with full replicas at A to C. */
    static ScriptedCluster startWithGroup() {
        return startWithGroup(Timing.DEFAULT);
    }

    static ScriptedCluster startWithBuild(SupportedVersions build) {
        ScriptedCluster script = new ScriptedCluster(
                Timing.DEFAULT,
                new ClusterSettings.Topology(List.of(1, 1, 1, 1, 1), 0, DEFAULT_SHARD_COUNT),
                DEFAULT_BUFFERED_BYTES,
                ReadPolicy.ADAPTIVE,
                build);
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        script.createGroups(List.of(GROUP_ID));
        return script;
    }

    static ScriptedCluster startWithGroup(Timing timing) {
        return startWithGroup(timing, DEFAULT_BUFFERED_BYTES);
    }

    static ScriptedCluster startWithGroup(Timing timing, long maxBufferedBytes) {
        return startWithGroup(timing, maxBufferedBytes, DEFAULT_SHARD_COUNT);
    }

    /** Returns a running cluster with the default round trips of the benchmarks, and no group. */
    static ScriptedCluster startWithDefaultRoundTrips(List<Integer> nodeCounts, int shardCount) {
        ScriptedCluster script = new ScriptedCluster(Timing.DEFAULT, nodeCounts, DEFAULT_BUFFERED_BYTES, shardCount);
        int[][] roundTripMillis = {{}, {30}, {40, 35}, {70, 60, 45}, {90, 80, 65, 30}};
        for (int site = A; site <= E; site++) {
            for (int other = A; other < site; other++) {
                script.cluster
                        .getNetwork()
                        .setRoundTrip(site, other, TimeUnit.MILLISECONDS.toNanos(roundTripMillis[site][other]));
            }
        }
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        return script;
    }

    /** Returns the site that serves the groups of {@code homeSite} in each shard, as {@code machine} tells its clients. */
    int[] listServingSites(Machine machine, int homeSite) {
        List<Redirect> redirects = new ArrayList<>();
        machine.runOnNode(node -> redirects.add(node.getRedirect()));
        runUntil(() -> !redirects.isEmpty());
        int[] servingSites = new int[cluster.getMembership().getLatestMap().getShardsCount()];
        Arrays.fill(servingSites, homeSite);
        for (Succession succession : redirects.getFirst().getSuccessionsList()) {
            if (succession.getHomeSite().equals(ClusterSettings.Topology.formatSiteName(homeSite))) {
                Arrays.fill(
                        servingSites,
                        succession.getFirstShard(),
                        succession.getEndShard(),
                        succession.getServingSite().charAt(0) - 'a');
            }
        }
        return servingSites;
    }

    static ScriptedCluster startWithShards(int shardCount) {
        return startWithGroup(Timing.DEFAULT, DEFAULT_BUFFERED_BYTES, shardCount);
    }

    private static ScriptedCluster startWithGroup(Timing timing, long maxBufferedBytes, int shardCount) {
        ScriptedCluster script = new ScriptedCluster(timing, List.of(1, 1, 1, 1, 1), maxBufferedBytes, shardCount);
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        script.createGroups(List.of(GROUP_ID));
        return script;
    }

    void createGroups(List<String> newGroupIds) {
        SetPlacement placement = SetPlacement.newBuilder()
                .setHomeSite("a")
                .addAllFullSites(List.of("a", "b", "c"))
                .build();
        awaitSuccesses(newGroupIds.stream()
                .map(groupId -> execute(
                        A,
                        createRequest(groupId)
                                .setCommit(testbed.client()
                                        .createCommit(testbed.registry().allocateId())
                                        .setSetPlacement(placement))
                                .build()))
                .toList());
        runFor(LEASE_NANOS);
    }

    /** Reads at {@code site} until it serves current reads of the group locally. */
    void makeReader(String groupId, int site) {
        awaitSuccesses(IntStream.range(0, 40)
                .mapToObj(_ -> submit(site, createRead(groupId)))
                .toList());
        runFor(4 * ROUND_TRIP_NANOS);
        assertThat(describeReplica(groupId, site).getReaderSitesList())
                .contains(ClusterSettings.Topology.formatSiteName(site));
    }

    Machine getMachine(int site) {
        return cluster.getMachines().get(site);
    }

    Hardware getHardware(int site) {
        return getMachine(site).getHardware();
    }

    long getCounter(int site, String name) {
        return getMachine(site).sumCounters().get(name);
    }

    long getNowNanos() {
        return cluster.getScheduler().getNowNanos();
    }

    void runFor(long durationNanos) {
        cluster.getScheduler().runFor(durationNanos);
    }

    void runUntil(BooleanSupplier condition) {
        assertThat(cluster.getScheduler().runUntil(condition, 10 * TIMEOUT_NANOS))
                .as("the awaited condition")
                .isTrue();
    }

    Runnable addRule(LinkRule rule) {
        return cluster.getNetwork().addRule(rule);
    }

    Runnable isolateSites(Integer... sites) {
        return addRule(LinkRule.isolateMachines(cluster.getMachines(List.of(sites))));
    }

    /** Drops the group messages that match, and lets heartbeats and leases pass. */
    Runnable dropMessages(Predicate<SentMessage> isDropped) {
        return addRule(transmission -> transmission.dropGroupMessages(message -> isDropped.test(new SentMessage(
                transmission.getSender().getSite(), transmission.getReceiver().getSite(), message))));
    }

    /** Drops the matching messages of shard copies, learners and row transfers. */
    Runnable dropCopyMessages(Predicate<SentCopyMessage> isDropped) {
        return addRule(transmission -> transmission.dropMembershipMessages(message -> (message.hasCopyRequest()
                        || message.hasCopyReply())
                && isDropped.test(new SentCopyMessage(transmission.getSender(), transmission.getReceiver(), message))));
    }

    /** Removes terms and substitutions from the lease messages, so that leadership moves only by elections. */
    Runnable dropTakeovers() {
        return addRule(transmission -> {
            Frame.Builder frame = transmission.getFrame().toBuilder();
            for (NodeMessage.Builder message : frame.getNodeMessagesBuilderList()) {
                if (message.hasLeaseRequest()) {
                    message.getLeaseRequestBuilder().clearTerms().clearSubstitutedSites();
                } else if (message.hasLeaseReply()) {
                    message.getLeaseReplyBuilder().clearTerms();
                }
            }
            transmission.replaceFrame(frame.build());
        });
    }

    /** Cuts the power of {@code site} after {@code stepCount} more steps, for a tenth of a lease duration. */
    void cutPowerAfterSteps(int site, int stepCount) {
        Machine machine = getMachine(site);
        machine.interruptAfterSteps(
                stepCount, () -> cluster.getScheduler().scheduleAfter(LEASE_NANOS / 10, machine.cutPower()));
    }

    Request createWrite(String groupId) {
        return createWrite(groupId, testbed.registry().createAction());
    }

    Request createWrite(String groupId, Action action) {
        return createRequest(groupId)
                .setCommit(testbed.client().createCommit(action.id()).setProcedureCall(action.encodeProcedureCall()))
                .build();
    }

    Request createRead(String groupId) {
        return createRequest(groupId)
                .setRead(Ledger.createRead(Consistency.CURRENT))
                .build();
    }

    /** Returns the history id that came with {@code position} in the latest successful response that named it. */
    long getHistoryId(String groupId, long position) {
        return position == 0
                ? HistoryIds.NONE
                : Objects.requireNonNull(
                        historyIds.get(groupId, position), "No response has named position " + position);
    }

    /** Returns the number of generations that the system shard has had, without the initial 0. */
    long countGenerations() {
        return cluster.getMembership().listMaps().stream()
                .mapToLong(shardMap -> ShardRecords.getSystemShard(shardMap).getGeneration())
                .filter(generation -> generation != 0)
                .distinct()
                .count();
    }

    WatchRequest.Builder createWatchAfter(String groupId, long position) {
        return WatchRequest.newBuilder().setAfterPosition(position).setHistoryId(getHistoryId(groupId, position));
    }

    Request.Builder createRequest(String groupId) {
        groupIds.add(groupId);
        return Request.newBuilder().setGroupId(groupId);
    }

    /** Sends one copy to the node of {@code site}. */
    PendingResponse submit(int site, Request request) {
        PendingResponse pending = new PendingResponse();
        assertThat(testbed.client()
                        .submitCopy(
                                getMachine(site),
                                request,
                                TIMEOUT_NANOS,
                                response -> pending.addResponse(request, response)))
                .isTrue();
        return pending;
    }

    /** Sends {@code request} through a client in {@code site}, which retries and fails over. */
    PendingResponse execute(int site, Request request) {
        PendingResponse pending = new PendingResponse();
        testbed.client()
                .executeRequest(site, request, 5 * TIMEOUT_NANOS, response -> pending.addResponse(request, response));
        return pending;
    }

    /** Commits one write to {@link #GROUP_ID} through a client in {@code site}, and returns its position. */
    long commitWrite(int site) {
        return awaitSuccesses(List.of(execute(site, createWrite(GROUP_ID))))
                .getFirst()
                .getPosition();
    }

    /** Commits {@code writeCount} concurrent writes to each group, and returns how long that took. */
    long commitWrites(int site, List<String> writtenGroupIds, int writeCount) {
        long startNanos = getNowNanos();
        awaitSuccesses(writtenGroupIds.stream()
                .flatMap(groupId -> IntStream.range(0, writeCount).mapToObj(_ -> execute(site, createWrite(groupId))))
                .toList());
        return getNowNanos() - startNanos;
    }

    /** Returns the number of actions that the group has applied, from a current read through a client in {@code site}. */
    long readCount(String groupId, int site) {
        return Ledger.decodeCount(
                awaitSuccesses(List.of(execute(site, createRead(groupId)))).getFirst());
    }

    List<Response> awaitSuccesses(List<PendingResponse> pendingResponses) {
        List<Response> responses =
                pendingResponses.stream().map(PendingResponse::awaitResponse).toList();
        assertThat(responses).filteredOn(Response::hasError).isEmpty();
        return responses;
    }

    ReplicaStatus describeReplica(String groupId, int site) {
        return liveness.describeReplica(getMachine(site), groupId);
    }

    /** Checks that the healthy cluster converges with no request, and that every site then reads the model's rows. */
    void auditCluster() {
        liveness.checkConvergence(List.copyOf(groupIds));
        liveness.auditRows(List.copyOf(groupIds));
    }

    /** Submits an operator's change to the node of {@code site} once, and returns null or the error. */
    @Nullable
    RequestError changeMembership(int site, MembershipChange.Builder change) {
        List<Optional<RequestError>> errors = new ArrayList<>();
        getMachine(site).changeMembership(change.build(), error -> errors.add(Optional.ofNullable(error)));
        runUntil(() -> !errors.isEmpty());
        return errors.getFirst().orElse(null);
    }

    void awaitSettledMembers() {
        new MembershipChecker(cluster).awaitSettledMap();
    }

    static Timing createTiming(Duration replacementDelay, Duration scrubInterval) {
        Timing timing = Timing.DEFAULT;
        return new Timing(
                timing.leaseDuration(),
                timing.maxClockDrift(),
                timing.procedureTimeout(),
                timing.promotionDelay(),
                replacementDelay,
                timing.deduplicationWindow(),
                scrubInterval);
    }

    static List<String> listGroupIds(int groupCount) {
        return IntStream.range(0, groupCount).mapToObj(index -> "g" + index).toList();
    }
}
