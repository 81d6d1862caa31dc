package io.kopra.core.scrub;

import io.kopra.api.proto.Divergence;
import io.kopra.core.cluster.FailureDetector;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.Placements;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.SiteSets;
import io.kopra.core.paxos.Learner;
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
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Compares the checksums of each group's full replicas once per scrub interval, and has a replica that differs from the
 * majority copy the rows again. The leader asks for the end of its log, which no replica can have passed, so a busy
 * group is compared as well as an idle one.
 *
 * <p>A voter whose disk has lost votes may have forked its groups before that was noticed. So all groups are also compared
 * after each rebuild of a lost voter, in about the time that the rebuild took.
 */
public final class Scrubber {
    private static final int MAX_COMPARISONS = 32;
    private static final int MAX_STARTS_PER_TICK = 256;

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
    private final ScrubRecords records;

    /** After a fork, two sites may each lead a group and reject the other's rows. The one with the lower index wins. */
    private final Map<String, Long> keptUntilNanosByGroupId = new HashMap<>();

    private int activeVisitCount;
    private long inspectedMapVersion;
    private boolean isPassRequested;

    public Scrubber(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            FailureDetector detector,
            GroupMessenger groupMessenger,
            BatchWriter batches,
            ReplicaCache replicas,
            ReplicaLog replicaLog,
            Learner learner,
            UploadCollector uploadCollector) {
        this.runtime = runtime;
        this.topology = topology;
        this.localVoter = localVoter;
        this.detector = detector;
        this.groupMessenger = groupMessenger;
        this.batches = batches;
        this.replicas = replicas;
        this.uploadCollector = uploadCollector;
        records = new ScrubRecords(runtime, batches);
        schedule = new ScrubSchedule(runtime, topology, replicas);
        responder = new ChecksumResponder(runtime, groupMessenger, replicas, replicaLog, learner);
    }

    /** Returns the latest differences that this node has found, oldest first. */
    public Collection<Divergence> getDivergences() {
        return records.getRecord().getDivergencesList();
    }

    public void runTick() {
        trackRebuilds();
        keptUntilNanosByGroupId.values().removeIf(untilNanos -> untilNanos <= runtime.getNowNanos());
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
                startUploadCollection(replica);
            });
        }
    }

    /** Ends the visit. If an upload has expired by this node's clock, another site's answer starts the deletions. */
    private void startUploadCollection(Replica replica) {
        if (topology.getSiteCount() == 1) {
            uploadCollector.collectUploads(replica, uploadCollector.computeUnsteppedMillis(), () -> activeVisitCount--);
            return;
        }
        String groupId = replica.getGroupId();
        uploadCollector.findExpiredUpload(replica, Long.MAX_VALUE, uploadId -> {
            activeVisitCount--;
            if (uploadId != null) {
                replicas.withReplica(groupId, current -> {
                    int sites = SiteSets.remove(Placements.getRowSites(current.getPlacement()), topology.getSite());
                    sendMessage(current, sites, ScrubMessage.newBuilder().setWallClockQuery(true));
                });
            }
        });
    }

    private void trackRebuilds() {
        if (inspectedMapVersion == topology.getShardMap().getVersion()) {
            return;
        }
        inspectedMapVersion = topology.getShardMap().getVersion();
        long wallMillis = runtime.environment().clock().getWallMillis();
        if (hasRebuildingShard()) {
            if (isPassRequested || !records.getRecord().hasRebuildStartMillis()) {
                isPassRequested = false;
                records.saveRecord(records.getRecord().toBuilder().setRebuildStartMillis(wallMillis));
            }
        } else if (records.getRecord().hasRebuildStartMillis() && !isPassRequested) {
            isPassRequested = true;
            schedule.requestPass(
                    Duration.ofMillis(wallMillis - records.getRecord().getRebuildStartMillis()), () -> {
                        if (isPassRequested) {
                            isPassRequested = false;
                            records.saveRecord(records.getRecord().toBuilder().clearRebuildStartMillis());
                        }
                    });
        }
    }

    private boolean hasRebuildingShard() {
        return IntStream.range(0, topology.getShardMap().getShardsCount())
                .filter(shard -> topology.findVoters(shard) != null)
                .mapToObj(topology.getShardMap()::getShards)
                .flatMap(shard -> shard.getJoinsList().stream())
                .anyMatch(join -> join.getFormerMemberId() == ShardRecords.NO_MEMBER && !join.getIsVacant());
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
        boolean isAsking = askingSite == topology.getSite() || records.hasUnrepairedDivergence(replica.getGroupId());
        if (isAsking && SiteSets.countSites(sites) > 1) {
            Comparison comparison = new Comparison(replica.getLastPosition(), sites, computeDeadlineNanos());
            comparisons.putState(replica, comparison);
            sendMessage(replica, sites, comparison, ScrubMessage.newBuilder().setQuery(true));
        }
    }

    private long computeDeadlineNanos() {
        return runtime.getNowNanos()
                + COMPARISON_TIMEOUT_LEASES * runtime.intervals().leaseNanos();
    }

    public void handleMessage(Replica replica, int site, ScrubMessage message) {
        switch (message.getKindCase()) {
            case QUERY -> responder.handleQuery(replica, site, message.getPosition());
            case REJECTION -> {
                if (site <= topology.getSite() || !keptUntilNanosByGroupId.containsKey(replica.getGroupId())) {
                    responder.handleRejection(replica, message.getPosition());
                }
            }
            case CHECKSUM, REFUSAL -> handleAnswer(replica, site, message);
            case WALL_CLOCK_QUERY ->
                sendMessage(
                        replica,
                        SiteSets.of(site),
                        ScrubMessage.newBuilder()
                                .setWallMillis(runtime.environment().clock().getWallMillis()));
            case WALL_MILLIS -> {
                activeVisitCount++;
                uploadCollector.collectUploads(replica, message.getWallMillis(), () -> activeVisitCount--);
            }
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
        boolean isComplete = answeredSites == Placements.getRowSites(replica.getPlacement());
        if (agreeingSets.size() > 1) {
            // Without a majority, the rows that current reads return are kept: those of the asking leader.
            int keptSites = agreeingSets.stream()
                    .filter(sites -> 2 * SiteSets.countSites(sites) > SiteSets.countSites(answeredSites))
                    .findFirst()
                    .or(() -> agreeingSets.stream()
                            .filter(sites -> isComplete && SiteSets.contains(sites, topology.getSite()))
                            .findFirst())
                    .orElse(answeredSites);
            reportDivergence(replica, comparison, answeredSites & ~keptSites);
        } else if (isComplete) {
            records.removeUnrepairedDivergence(replica.getGroupId());
        }
    }

    /** No rows are discarded before the report is durable. */
    private void reportDivergence(Replica replica, Comparison comparison, int rejectedSites) {
        runtime.countEvent(EventCounts.Event.DIVERGED_GROUPS);
        String groupId = replica.getGroupId();
        records.addDivergence(Divergence.newBuilder()
                .setGroupId(groupId)
                .setPosition(comparison.position)
                .addAllRepairedSites(topology.listSiteNames(rejectedSites))
                .build());
        batches.runAfterSync(() -> replicas.withReplica(groupId, current -> {
            boolean isKept = !SiteSets.contains(rejectedSites, topology.getSite());
            if (rejectedSites != 0 && localVoter.findVoters(current) != null && (current.hasRows() || !isKept)) {
                if (isKept) {
                    keptUntilNanosByGroupId.put(groupId, computeDeadlineNanos());
                }
                sendMessage(
                        current,
                        rejectedSites,
                        comparison,
                        ScrubMessage.newBuilder().setRejection(true));
            }
        }));
    }

    private void sendMessage(Replica replica, int sites, Comparison comparison, ScrubMessage.Builder message) {
        sendMessage(replica, sites, message.setPosition(comparison.position));
    }

    private void sendMessage(Replica replica, int sites, ScrubMessage.Builder message) {
        groupMessenger.sendLazily(
                replica, sites, replica.createMessage().setScrub(message).build());
    }
}
