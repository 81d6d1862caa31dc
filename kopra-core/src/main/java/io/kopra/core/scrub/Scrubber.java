package io.kopra.core.scrub;

import io.kopra.api.proto.Divergence;
import io.kopra.core.cluster.FailureDetector;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.ScrubMessage;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/**
 * Compares the checksums of each group's full replicas once per scrub interval, and has a replica that differs from the
 * majority copy the rows again. The leader asks for the end of its log, which no replica can have passed, so a busy
 * group is compared as well as an idle one.
 */
public final class Scrubber {
    private static final int MAX_COMPARISONS = 32;
    private static final int MAX_STARTS_PER_TICK = 256;
    private static final int MAX_REPORTED_DIVERGENCES = 16;

    /** Long enough to read a group of several gigabytes. */
    private static final int COMPARISON_TIMEOUT_LEASES = 30;

    private static final class Comparison {
        final long position;
        final long deadlineNanos;
        final Map<Long, Integer> sitesByChecksum = new TreeMap<>();
        int awaitedSites;

        Comparison(long position, int awaitedSites, long deadlineNanos) {
            this.position = position;
            this.awaitedSites = awaitedSites;
            this.deadlineNanos = deadlineNanos;
        }
    }

    private final NodeRuntime runtime;
    private final Topology topology;
    private final LocalVoter localVoter;
    private final FailureDetector detector;
    private final GroupMessenger groupMessenger;
    private final BatchWriter batches;
    private final ReplicaCache replicas;
    private final ScrubSchedule schedule;
    private final ChecksumResponder responder;
    private final UploadCollector uploadCollector;
    private final ActiveGroups<Comparison> comparisons = new ActiveGroups<>();
    private final ArrayDeque<Divergence> divergences = new ArrayDeque<>();
    private int activeVisitCount;

    public Scrubber(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            FailureDetector detector,
            GroupMessenger groupMessenger,
            BatchWriter batches,
            ReplicaCache replicas,
            ReplicaLog replicaLog,
            UploadCollector uploadCollector) {
        this.runtime = runtime;
        this.topology = topology;
        this.localVoter = localVoter;
        this.detector = detector;
        this.groupMessenger = groupMessenger;
        this.batches = batches;
        this.replicas = replicas;
        this.uploadCollector = uploadCollector;
        schedule = new ScrubSchedule(runtime, topology, replicas);
        responder = new ChecksumResponder(runtime, groupMessenger, replicas, replicaLog);
    }

    /** Returns the latest differences that this process has found, oldest first. */
    public Collection<Divergence> getDivergences() {
        return divergences;
    }

    public void runTick() {
        responder.expireQueries();
        comparisons.visitStates((replica, comparison) -> {
            if (runtime.getNowNanos() >= comparison.deadlineNanos || localVoter.findVoters(replica) == null) {
                finishComparison(replica, comparison);
            }
        });
        for (int count = 0; count < MAX_STARTS_PER_TICK && hasCapacity(); count++) {
            String groupId = schedule.pollGroupId();
            if (groupId == null) {
                return;
            }
            activeVisitCount++;
            replicas.withReplica(groupId, replica -> {
                startComparison(replica);
                uploadCollector.collectUploads(replica, () -> activeVisitCount--);
            });
        }
    }

    private boolean hasCapacity() {
        return comparisons.getGroupCount() + activeVisitCount < MAX_COMPARISONS
                && detector.isHealthy()
                && !batches.isBacklogged();
    }

    private void startComparison(Replica replica) {
        VoterSet voters = localVoter.findVoters(replica);
        if (voters == null || comparisons.findState(replica) != null) {
            return;
        }
        int sites = Placements.getRowSites(replica.getPlacement()) & voters.getLiveSites();
        int leaderSite = replica.getPromisedBallot().getSite();
        int askingSite = SiteSets.contains(sites, leaderSite) ? leaderSite : Integer.numberOfTrailingZeros(sites);
        if (askingSite == topology.getSite() && SiteSets.countSites(sites) > 1) {
            long deadlineNanos = runtime.getNowNanos()
                    + COMPARISON_TIMEOUT_LEASES * runtime.intervals().leaseNanos();
            Comparison comparison = new Comparison(replica.getLastPosition(), sites, deadlineNanos);
            comparisons.putState(replica, comparison);
            sendMessage(replica, sites, comparison, ScrubMessage.newBuilder().setQuery(true));
        }
    }

    public void handleMessage(Replica replica, int site, ScrubMessage message) {
        switch (message.getKindCase()) {
            case QUERY -> responder.handleQuery(replica, site, message.getPosition());
            case REJECTION -> responder.handleRejection(replica, message.getPosition());
            case CHECKSUM, REFUSAL -> handleAnswer(replica, site, message);
            case KIND_NOT_SET -> {}
        }
    }

    private void handleAnswer(Replica replica, int site, ScrubMessage answer) {
        Comparison comparison = comparisons.findState(replica);
        if (comparison == null
                || comparison.position != answer.getPosition()
                || !SiteSets.contains(comparison.awaitedSites, site)) {
            return;
        }
        comparison.awaitedSites = SiteSets.remove(comparison.awaitedSites, site);
        if (answer.hasChecksum()) {
            comparison.sitesByChecksum.merge(answer.getChecksum(), SiteSets.of(site), (left, right) -> left | right);
        }
        if (comparison.awaitedSites == 0) {
            finishComparison(replica, comparison);
        }
    }

    private void finishComparison(Replica replica, Comparison comparison) {
        comparisons.removeState(replica);
        Collection<Integer> agreeingSets = comparison.sitesByChecksum.values();
        int answeredSites = agreeingSets.stream().reduce(0, (left, right) -> left | right);
        if (SiteSets.countSites(answeredSites) > 1) {
            runtime.countEvent(EventCounts.Event.SCRUBBED_GROUPS);
        }
        if (agreeingSets.size() > 1) {
            int majoritySites = agreeingSets.stream()
                    .filter(sites -> 2 * SiteSets.countSites(sites) > SiteSets.countSites(answeredSites))
                    .findFirst()
                    .orElse(answeredSites);
            int rejectedSites = answeredSites & ~majoritySites;
            sendMessage(
                    replica,
                    rejectedSites,
                    comparison,
                    ScrubMessage.newBuilder().setRejection(true));
            recordDivergence(replica, comparison.position, rejectedSites);
        }
    }

    private void recordDivergence(Replica replica, long position, int rejectedSites) {
        runtime.countEvent(EventCounts.Event.DIVERGED_GROUPS);
        divergences.add(Divergence.newBuilder()
                .setGroupId(replica.getGroupId())
                .setPosition(position)
                .addAllRepairedSites(topology.listSiteNames(rejectedSites))
                .build());
        if (divergences.size() > MAX_REPORTED_DIVERGENCES) {
            divergences.remove();
        }
    }

    private void sendMessage(Replica replica, int sites, Comparison comparison, ScrubMessage.Builder message) {
        groupMessenger.sendLazily(
                replica,
                sites,
                replica.createMessage()
                        .setScrub(message.setPosition(comparison.position))
                        .build());
    }
}
