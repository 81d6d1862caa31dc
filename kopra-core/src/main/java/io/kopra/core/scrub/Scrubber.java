package io.kopra.core.scrub;

import io.kopra.api.proto.Divergence;
import io.kopra.core.cluster.FailureDetector;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.FindingTransfer;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.Placement;
import io.kopra.core.proto.ScrubMessage;
import io.kopra.core.replica.ActiveGroups;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares the checksums of each group's full replicas once per scrub interval, and has a replica that differs from the
 * majority copy the rows again. The leader asks for the end of its log, which no replica can have passed, so a busy
 * group is compared as well as an idle one. Every voter is asked, since the sides of a fork may have different full sites.
 *
 * <p>A voter whose disk has lost votes may have forked its groups before that was noticed. So all groups are also compared
 * after each rebuild of a lost voter, in about the time that the rebuild took.
 */
public final class Scrubber {
    private static final int MAX_COMPARISONS = 32;
    private static final int MAX_STARTS_PER_TICK = 256;

    /** A comparison ends when no awaited replica has reported progress for this many lease durations. */
    private static final int COMPARISON_TIMEOUT_LEASES = 30;

    /** What all replicas with rows have in common at one position, unless the group has forked or one is damaged. */
    private record Version(long checksum, Placement placement) {
        Version(ScrubMessage answer) {
            this(answer.getChecksum(), answer.getState().getPlacement());
        }
    }

    private static final class Comparison {
        final long position;
        long deadlineNanos;
        final Map<Integer, ScrubMessage> checksumsBySite = new TreeMap<>();
        int awaitedSites;
        int repliedSites;

        /** The live row sites when the comparison started. */
        int expectedSites;

        /** The sites that have an unrepaired finding, and whose logs are too short for a comparison of their own. */
        int laggingFinderSites;

        Comparison(long position, int awaitedSites, long deadlineNanos) {
            this.position = position;
            this.awaitedSites = awaitedSites;
            this.deadlineNanos = deadlineNanos;
        }

        int selectSites(Predicate<ScrubMessage> filter) {
            return checksumsBySite.entrySet().stream()
                    .filter(entry -> filter.test(entry.getValue()))
                    .mapToInt(entry -> SiteSets.of(entry.getKey()))
                    .reduce(0, (left, right) -> left | right);
        }

        int selectAgreeingSites(ScrubMessage answer) {
            Version version = new Version(answer);
            return selectSites(other -> new Version(other).equals(version));
        }
    }

    /** {@code minMillis} is the lowest {@link UploadClock} time among the sites that have answered. */
    private record ClockQuery(int awaitedSites, long minMillis, long deadlineNanos) {}

    private final NodeRuntime runtime;
    private final Topology topology;
    private final LocalVoter localVoter;
    private final FailureDetector detector;
    private final GroupMessenger groupMessenger;
    private final BatchWriter batches;
    private final ReplicaCache replicas;
    private final ScrubSchedule schedule;
    private final RecheckSchedule rechecks;
    private final SkippedGroups skippedGroups;
    private final ChecksumResponder responder;
    private final UploadCollector uploadCollector;
    private final ActiveGroups<Comparison> comparisons = new ActiveGroups<>();
    private final ScrubRecords records;
    private final UploadClock uploadClock;
    private final Map<String, ClockQuery> clockQueriesByGroupId = new HashMap<>();
    private final FindingTransfers transfers;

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
            Messenger messenger,
            GroupMessenger groupMessenger,
            BatchWriter batches,
            ReplicaCache replicas,
            ChecksumResponder responder,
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
        uploadClock = new UploadClock(
                runtime.environment().clock(), records.getRecord().getWallSampleMillisList());
        schedule = new ScrubSchedule(runtime, topology, replicas);
        rechecks = new RecheckSchedule(runtime);
        skippedGroups = new SkippedGroups(runtime, records);
        transfers = new FindingTransfers(runtime, topology, messenger, batches, records, rechecks);
        getDivergences().stream()
                .map(Divergence::getGroupId)
                .filter(records::hasUnrepairedDivergence)
                .forEach(rechecks::addGroup);
        this.responder = responder;
    }

    /** Returns the latest differences that this node has found, oldest first. */
    public Collection<Divergence> getDivergences() {
        return records.getRecord().getDivergencesList();
    }

    /** Returns some of the groups whose last comparison lacked the checksum of a live full replica. */
    public List<String> listSkippedGroupIds() {
        return skippedGroups.listReportedGroupIds();
    }

    /** Records that this node rejects the history of {@code rejectedSite}, and compares the group until all replicas are equal. */
    public void recordFork(Replica replica, int rejectedSite) {
        runtime.countEvent(EventCounts.Event.DIVERGED_GROUPS);
        Divergence unrepaired = Divergence.newBuilder()
                .setGroupId(replica.getGroupId())
                .setPosition(replica.getCommitPosition())
                .build();
        records.addDivergence(unrepaired.toBuilder()
                .addRepairedSites(topology.getSiteName(rejectedSite))
                .build());
        records.addDivergence(unrepaired);
        rechecks.addGroup(replica.getGroupId());
        // The rejected site has dropped any query.
        comparisons.removeState(replica);
    }

    /** Removes the repaired divergences of {@code groupId}, or of all groups if it is empty. */
    public void acknowledgeDivergences(String groupId) {
        records.removeDivergences(divergence -> divergence.getRepairedSitesCount() > 0
                && (groupId.isEmpty() || divergence.getGroupId().equals(groupId)));
    }

    public void handleFindingTransfer(int senderId, FindingTransfer transfer) {
        transfers.handleTransfer(senderId, transfer);
    }

    public void runTick() {
        trackRebuilds();
        transfers.sendDueTransfers();
        keptUntilNanosByGroupId.values().removeIf(untilNanos -> untilNanos <= runtime.getNowNanos());
        responder.expireQueries();
        updateUploadClock();
        clockQueriesByGroupId.values().removeIf(query -> query.deadlineNanos() <= runtime.getNowNanos());
        comparisons.visitStates((replica, comparison) -> {
            if (runtime.getNowNanos() >= comparison.deadlineNanos || localVoter.findVoters(replica) == null) {
                finishComparison(replica, comparison);
            }
        });
        for (int count = 0; count < MAX_STARTS_PER_TICK && hasCapacity(); count++) {
            String recheckedGroupId = rechecks.pollGroupId();
            String groupId = recheckedGroupId == null ? pollRegularGroupId() : recheckedGroupId;
            if (groupId == null) {
                return;
            }
            activeVisitCount++;
            replicas.withReplica(groupId, replica -> {
                startComparison(replica, recheckedGroupId != null);
                startUploadCollection(replica);
            });
        }
    }

    private void updateUploadClock() {
        if ((uploadClock.updateSamples() || records.getRecord().getWallSampleMillisCount() == 0)
                && runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)) {
            records.saveRecord(records.getRecord().toBuilder()
                    .clearWallSampleMillis()
                    .addAllWallSampleMillis(uploadClock.getSampleMillis()));
        }
    }

    private @Nullable String pollRegularGroupId() {
        String groupId = skippedGroups.pollGroupId();
        return groupId == null ? schedule.pollGroupId() : groupId;
    }

    /** Ends the visit. If an upload has expired by this node's clock, the other sites' answers start the deletions. */
    private void startUploadCollection(Replica replica) {
        int otherSites = SiteSets.remove(topology.getStorageSites(), topology.getSite());
        long expiryMillis = uploadClock.computeMillis();
        if (otherSites == 0) {
            uploadCollector.collectUploads(replica, expiryMillis, () -> activeVisitCount--);
            return;
        }
        String groupId = replica.getGroupId();
        uploadCollector.findExpiredUpload(replica, expiryMillis, uploadId -> {
            activeVisitCount--;
            if (uploadId != null) {
                replicas.withReplica(groupId, current -> {
                    clockQueriesByGroupId.put(
                            groupId, new ClockQuery(otherSites, expiryMillis, computeDeadlineNanos()));
                    sendMessage(current, otherSites, ScrubMessage.newBuilder().setWallClockQuery(true));
                });
            }
        });
    }

    private void handleClockAnswer(Replica replica, int site, long siteMillis) {
        ClockQuery query = clockQueriesByGroupId.remove(replica.getGroupId());
        if (query == null) {
            return;
        }
        int awaitedSites = SiteSets.remove(query.awaitedSites(), site);
        long minMillis = Math.min(query.minMillis(), siteMillis);
        if (awaitedSites == 0) {
            activeVisitCount++;
            uploadCollector.collectUploads(replica, minMillis, () -> activeVisitCount--);
        } else {
            clockQueriesByGroupId.put(
                    replica.getGroupId(), new ClockQuery(awaitedSites, minMillis, query.deadlineNanos()));
        }
    }

    private void trackRebuilds() {
        if (inspectedMapVersion == topology.getShardMap().getVersion()) {
            return;
        }
        inspectedMapVersion = topology.getShardMap().getVersion();
        long wallMillis = runtime.environment().clock().getWallMillis();
        if (!topology.listRebuildingShards().isEmpty()) {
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

    private boolean hasCapacity() {
        return comparisons.getGroupCount() + activeVisitCount < MAX_COMPARISONS
                && detector.isHealthy()
                && !batches.isBacklogged();
    }

    private void startComparison(Replica replica, boolean isRecheck) {
        VoterSet voters = localVoter.findVoters(replica);
        if (voters == null) {
            skippedGroups.removeGroup(replica.getGroupId());
            return;
        }
        if (comparisons.findState(replica) != null) {
            return;
        }
        int sites = getLiveRowSites(replica, voters);
        boolean hasFinding = records.hasUnrepairedDivergence(replica.getGroupId());
        boolean isAsking = isRegularAsker(replica, voters)
                || isRecheck
                || hasFinding
                || skippedGroups.isReported(replica.getGroupId());
        if (isAsking && SiteSets.countSites(sites) > 1) {
            int askedSites = sites | (voters.getLiveSites() & topology.getStorageSites());
            Comparison comparison = new Comparison(replica.getLastPosition(), askedSites, computeDeadlineNanos());
            comparison.expectedSites = sites;
            comparisons.putState(replica, comparison);
            GroupState state = GroupState.newBuilder()
                    .setPlacement(replica.getLatestPlacement())
                    .build();
            sendMessage(
                    replica,
                    askedSites,
                    comparison,
                    ScrubMessage.newBuilder().setQuery(true).setState(state).setHasFinding(hasFinding));
        } else {
            skippedGroups.removeGroup(replica.getGroupId());
        }
    }

    /** A site that backfills counts as down, so that its missing rows are not reported. A pass follows its rebuild. */
    private int getLiveRowSites(Replica replica, VoterSet voters) {
        int backfillingSites = topology.getShardMap().getShards(replica.getShard()).getBackfillsList().stream()
                .mapToInt(backfill -> SiteSets.of(backfill.getSite()))
                .sum();
        return Placements.getRowSites(replica.getPlacement()) & voters.getLiveSites() & ~backfillingSites;
    }

    private boolean isRegularAsker(Replica replica, VoterSet voters) {
        int sites = getLiveRowSites(replica, voters);
        int leaderSite = replica.getPromisedBallot().getSite();
        int askingSite = SiteSets.contains(sites, leaderSite) ? leaderSite : Integer.numberOfTrailingZeros(sites);
        return askingSite == topology.getSite();
    }

    private void handleQuery(Replica replica, int site, ScrubMessage query) {
        int rowSites = Placements.getRowSites(query.getState().getPlacement());
        if (replica.hasRows()
                && replica.getCommitPosition() > query.getPosition()
                && Placements.getRowSites(replica.getPlacement()) != rowSites) {
            // After a fork, no site that asks may have a log as long as this one.
            rechecks.addGroup(replica.getGroupId());
        }
        responder.handleQuery(replica, site, query.getPosition(), SiteSets.contains(rowSites, topology.getSite()));
        if (query.getHasFinding() && replica.getCommitPosition() > query.getPosition()) {
            compareForLaggingFinder(replica, site);
        }
    }

    /** Only the regular asker does this, or two followers of a busy group would trigger each other's queries forever. */
    private void compareForLaggingFinder(Replica replica, int site) {
        VoterSet voters = localVoter.findVoters(replica);
        if (voters != null && isRegularAsker(replica, voters) && hasCapacity()) {
            startComparison(replica, false);
        }
        Comparison comparison = comparisons.findState(replica);
        if (comparison != null) {
            comparison.laggingFinderSites |= SiteSets.of(site);
        }
    }

    /** A confirmation says nothing of rows that it has not compared, and a delayed one may precede the finding. */
    private void handleConfirmation(Replica replica, ScrubMessage confirmation) {
        if ((!replica.hasRows() || SiteSets.contains(confirmation.getKeptSites(), topology.getSite()))
                && records.hasUnrepairedDivergenceBefore(replica.getGroupId(), confirmation.getPosition())) {
            clearFinding(replica);
        }
    }

    private void clearFinding(Replica replica) {
        records.removeUnrepairedDivergence(replica.getGroupId());
        rechecks.removeGroup(replica.getGroupId());
    }

    private long computeDeadlineNanos() {
        return runtime.getNowNanos()
                + COMPARISON_TIMEOUT_LEASES * runtime.intervals().leaseNanos();
    }

    public void handleMessage(Replica replica, int site, ScrubMessage message) {
        switch (message.getKindCase()) {
            case QUERY -> handleQuery(replica, site, message);
            case REJECTION -> {
                if (!outranksSite(replica, site)) {
                    responder.handleRejection(replica, message);
                }
            }
            case STATE_CORRECTION -> {
                // Until the disk is verified, a resync may be storing rows.
                if (!outranksSite(replica, site) && topology.isDiskVerified()) {
                    responder.handleCorrection(replica, message);
                }
            }
            case CHECKSUM, REFUSAL, PROGRESS -> handleAnswer(replica, site, message);
            case CONFIRMATION -> handleConfirmation(replica, message);
            case WALL_CLOCK_QUERY ->
                sendMessage(
                        replica,
                        SiteSets.of(site),
                        ScrubMessage.newBuilder().setWallMillis(uploadClock.computeMillis()));
            case WALL_MILLIS -> handleClockAnswer(replica, site, message.getWallMillis());
            case KIND_NOT_SET -> {}
        }
    }

    private boolean outranksSite(Replica replica, int site) {
        return site > topology.getSite() && keptUntilNanosByGroupId.containsKey(replica.getGroupId());
    }

    private void handleAnswer(Replica replica, int site, ScrubMessage answer) {
        Comparison comparison = comparisons.findState(replica);
        if (comparison == null
                || comparison.position != answer.getPosition()
                || !SiteSets.contains(comparison.awaitedSites, site)) {
            return;
        }
        if (answer.hasProgress()) {
            comparison.deadlineNanos = computeDeadlineNanos();
            return;
        }
        comparison.awaitedSites = SiteSets.remove(comparison.awaitedSites, site);
        comparison.repliedSites |= SiteSets.of(site);
        if (answer.hasChecksum() && answer.hasState()) {
            comparison.checksumsBySite.put(site, answer);
        }
        if (comparison.awaitedSites == 0) {
            finishComparison(replica, comparison);
        }
    }

    private void finishComparison(Replica replica, Comparison comparison) {
        comparisons.removeState(replica);
        int answeredSites = comparison.selectSites(_ -> true);
        if (SiteSets.countSites(answeredSites) > 1) {
            runtime.countEvent(EventCounts.Event.SCRUBBED_GROUPS);
        }
        if ((comparison.expectedSites & ~answeredSites) == 0) {
            skippedGroups.removeGroup(replica.getGroupId());
        } else {
            skippedGroups.recordFailure(
                    replica.getGroupId(), (comparison.expectedSites & comparison.awaitedSites) != 0);
        }
        if (localVoter.findVoters(replica) == null) {
            rechecks.removeGroup(replica.getGroupId());
        }
        Collection<ScrubMessage> answers = comparison.checksumsBySite.values();
        if (answers.stream().anyMatch(answer -> comparison.selectAgreeingSites(answer) != answeredSites)) {
            reportDivergence(replica, comparison, chooseKeptAnswer(comparison));
        } else if (hasAllReplies(comparison)
                && answers.stream().anyMatch(answer -> hasAllChecksums(comparison, answer))) {
            clearFinding(replica);
            if (comparison.laggingFinderSites != 0 && localVoter.findVoters(replica) != null) {
                sendMessage(
                        replica,
                        comparison.laggingFinderSites,
                        comparison,
                        ScrubMessage.newBuilder().setConfirmation(true).setKeptSites(answeredSites));
            }
        }
    }

    private boolean hasAllReplies(Comparison comparison) {
        return (topology.getStorageSites() & ~comparison.repliedSites) == 0;
    }

    /** Returns whether every row site of the placement in {@code answer} has sent a checksum. */
    private static boolean hasAllChecksums(Comparison comparison, ScrubMessage answer) {
        return (getRowSites(answer) & ~comparison.selectSites(_ -> true)) == 0;
    }

    private static int getRowSites(ScrubMessage answer) {
        return Placements.getRowSites(answer.getState().getPlacement());
    }

    /** Without a majority, the rows that current reads return are kept: those of the asking leader. */
    private Optional<ScrubMessage> chooseKeptAnswer(Comparison comparison) {
        int answerCount = comparison.checksumsBySite.size();
        return comparison.checksumsBySite.values().stream()
                .filter(answer -> 2 * SiteSets.countSites(comparison.selectAgreeingSites(answer)) > answerCount)
                .findFirst()
                .or(() -> comparison.checksumsBySite.values().stream().filter(answer -> answer.getChecksum() == answer.getState().getRowDigest()).findFirst())
                .or(() -> Optional.ofNullable(comparison.checksumsBySite.get(topology.getSite()))
                        .filter(own -> hasAllChecksums(comparison, own) || isCompleteFork(comparison, own)))
                // Demoted sites drop their rows by themselves, so they must not hold the only copies.
                .filter(answer -> (comparison.selectAgreeingSites(answer) & getRowSites(answer)) != 0);
    }

    /** A row site of one side may be a witness of the other, and then never sends a checksum. */
    private boolean isCompleteFork(Comparison comparison, ScrubMessage own) {
        return hasAllReplies(comparison)
                && comparison.selectSites(other -> getRowSites(other) != getRowSites(own)) != 0;
    }

    /** No rows are discarded before the report is durable. */
    private void reportDivergence(Replica replica, Comparison comparison, Optional<ScrubMessage> keptAnswer) {
        runtime.countEvent(EventCounts.Event.DIVERGED_GROUPS);
        String groupId = replica.getGroupId();
        rechecks.addGroup(groupId);
        Divergence unrepaired = Divergence.newBuilder()
                .setGroupId(groupId)
                .setPosition(comparison.position)
                .build();
        if (keptAnswer.isEmpty()) {
            records.addDivergence(unrepaired);
            return;
        }
        ScrubMessage kept = keptAnswer.get();
        int keptSites = comparison.selectAgreeingSites(kept);
        int rejectedSites = comparison.selectSites(answer -> answer.getChecksum() != kept.getChecksum());
        boolean isKept = SiteSets.contains(keptSites, topology.getSite());
        records.addDivergence(unrepaired.toBuilder()
                .addAllRepairedSites(topology.listSiteNames(comparison.selectSites(_ -> true) & ~keptSites))
                .build());
        // A site that becomes a witness gets no later entries, so it could never confirm the repair.
        if (Placements.isRowSite(kept.getState().getPlacement(), topology.getSite())) {
            records.addDivergence(unrepaired);
        }
        batches.runAfterSync(() -> replicas.withReplica(groupId, current -> {
            boolean isStillKept =
                    current.hasRows() && (Placements.getRowSites(current.getPlacement()) & keptSites) != 0;
            if (localVoter.findVoters(current) != null && (isStillKept || !isKept)) {
                if (isKept) {
                    keptUntilNanosByGroupId.put(groupId, computeDeadlineNanos());
                }
                ScrubMessage.Builder message =
                        ScrubMessage.newBuilder().setState(kept.getState()).setKeptSites(keptSites);
                sendMessage(current, rejectedSites, comparison, message.setRejection(true));
                sendMessage(
                        current,
                        comparison.repliedSites & ~keptSites & ~rejectedSites,
                        comparison,
                        message.setStateCorrection(true));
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
