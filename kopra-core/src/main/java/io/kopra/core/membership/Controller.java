package io.kopra.core.membership;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.cluster.FailureDetector;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.membership.copy.MembershipSender;
import io.kopra.core.membership.startup.Runs;
import io.kopra.core.model.MapBranches;
import io.kopra.core.model.MapTransitions;
import io.kopra.core.model.ProvisionalMaps;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.AdmissionRequest;
import io.kopra.core.proto.EpochRequest;
import io.kopra.core.proto.JumpRequest;
import io.kopra.core.proto.MemberReport;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.runtime.NodeRuntime;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Drives the shard map toward its intended state, on the first live voter of the system shard. Two nodes may both act
 * as the controller for a while; that is safe, because each change is a transaction on the map that it was planned from.
 */
final class Controller {
    /** Each provisional map adds up to 8 s to a version that is ahead of the time. A larger lead than this shows a wrong clock. */
    private static final long MAX_VERSION_LEAD_MILLIS = OperatorChanges.FORCED_VERSION_STEP + (1 << 18);

    private final NodeRuntime runtime;
    private final Topology topology;
    private final FailureDetector detector;
    private final MapStore store;
    private final MemberMonitor monitor;
    private final Set<String> namesWithoutSpace = new TreeSet<>();
    private final AbsenceHandover absenceHandover;
    private final OversizedShards oversizedShards = new OversizedShards();
    private final GenerationRequests generationRequests;
    private final BackupChanges backupChanges = new BackupChanges();

    /** A change has failed, and may yet have committed a map that no node has adopted. */
    private boolean needsRead;

    private boolean needsPlan;
    private boolean isUpdating;
    private boolean isConverged;
    private long inspectedVersion;

    /** The last epoch of the system shard in which this node, as the executor of a recovery, has read the system group. */
    private long readableEpoch;

    private boolean isProbing;

    /** Each map goes to every node, so changes wait for this time, and share one. */
    private long nextUpdateNanos;

    /** When this node next tries to read the map, after a restart or a commit; never once it has. */
    private long nextReadNanos;

    Controller(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            FailureDetector detector,
            MapStore store,
            MembershipSender sender) {
        this.runtime = runtime;
        this.topology = topology;
        this.detector = detector;
        this.store = store;
        nextReadNanos = localVoter.incarnation() > 1 ? 0 : Long.MAX_VALUE;
        generationRequests = new GenerationRequests(runtime);
        monitor = new MemberMonitor(runtime, topology, sender);
        absenceHandover = new AbsenceHandover(runtime, topology, monitor);
    }

    void runTick() {
        readMapIfDue();
        boolean isController = isController();
        detector.setAbsences(absenceHandover.updateAbsences(isController));
        if (!isController) {
            monitor.resetViews();
            namesWithoutSpace.clear();
            return;
        }
        ShardMap shardMap = topology.getShardMap();
        if (inspectedVersion != shardMap.getVersion()) {
            inspectedVersion = shardMap.getVersion();
            isConverged = ShardMaps.isConverged(shardMap);
        }
        probeSystemGroup(shardMap);
        needsPlan |= monitor.tryProbeMembers(isConverged);
        if (isUpdating || runtime.getNowNanos() < nextUpdateNanos) {
            return;
        }
        if (needsRead || (needsPlan && !planMap(shardMap).equals(shardMap))) {
            needsRead = false;
            nextUpdateNanos = runtime.getNowNanos() + runtime.intervals().getAcceptTimeoutNanos();
            updateMap(
                    current -> topology.hasForcedSystemVoter()
                            ? requireBranch(current, planMap(current))
                            : planMap(current),
                    false,
                    _ -> {});
        }
        needsPlan = false;
    }

    /** The executor of an unfinished recovery hands the map over only to a system group that has its rows. */
    private void probeSystemGroup(ShardMap shardMap) {
        Shard shard = ShardRecords.getSystemShard(shardMap);
        if (shardMap.getRecoveryMemberId() == ShardRecords.NO_MEMBER
                || isProbing
                || readableEpoch == shard.getEpoch()
                || ShardRecords.countVoters(shard, _ -> true) < ShardRecords.getMajority(shard)) {
            return;
        }
        isProbing = true;
        store.probeGroup(error -> {
            isProbing = false;
            if (error == null) {
                readableEpoch = shard.getEpoch();
                needsPlan = true;
            }
        });
    }

    /** Called for each commit of the system group. Its proposer may never learn of it, and then publishes no map. */
    void scheduleRead() {
        nextReadNanos = runtime.getNowNanos() + runtime.intervals().leaseNanos();
    }

    /** The previous process may also have committed a map, and stopped before it saved or sent it. */
    private void readMapIfDue() {
        if (runtime.getNowNanos() >= nextReadNanos
                && detector.isHealthy()
                && topology.getShardMap().getRecoveryMemberId() == ShardRecords.NO_MEMBER) {
            nextReadNanos = Long.MAX_VALUE;
            store.updateMap(UnaryOperator.identity(), error -> {
                if (error != null) {
                    scheduleRead();
                }
            });
        }
    }

    boolean isController() {
        ShardMap shardMap = topology.getShardMap();
        if (shardMap.getRecoveryMemberId() != ShardRecords.NO_MEMBER) {
            return shardMap.getRecoveryMemberId() == topology.getMemberId();
        }
        VoterSet voters = topology.findVotersIfVoting(ShardRecords.computeSystemShard(shardMap));
        return voters != null
                && detector.isHealthy()
                && voters.hasLiveMajority()
                && Integer.numberOfTrailingZeros(voters.getLiveSites()) == topology.getSite();
    }

    Set<String> getNamesWithoutSpace() {
        return namesWithoutSpace;
    }

    private ShardMap planMap(ShardMap shardMap) {
        ShardMap renewed = generationRequests.planMap(shardMap);
        if (renewed.getVersion() > shardMap.getVersion()) {
            boolean mayHaveLostMaps = ShardRecords.getSystemShard(renewed).getGeneration()
                    != ShardRecords.getSystemShard(shardMap).getGeneration();
            // A node that only a lost branch has added may keep a forced map, whose version has the same margin.
            return mayHaveLostMaps
                    ? ProvisionalMaps.markProvisional(
                            shardMap, renewed, getWallMillis() + OperatorChanges.FORCED_VERSION_STEP)
                    : renewed;
        }
        Observations observations = monitor.collectObservations();
        namesWithoutSpace.clear();
        ShardMap planned = MapPlanner.planMap(
                shardMap,
                observations,
                oversizedShards.updateShards(shardMap, observations, runtime.getNowNanos()),
                readableEpoch == ShardRecords.getSystemShard(shardMap).getEpoch(),
                member -> namesWithoutSpace.add(member.getNodeName()));
        if (ProvisionalMaps.isProvisional(shardMap)) {
            return raiseVersionIfUnanswered(raiseVersionIfForced(shardMap, planned), observations);
        }
        if (planned.getVersion() > shardMap.getVersion()) {
            return raiseVersionIfForced(shardMap, planned);
        }
        // The map that finalized an upgrade may be lost, although members use its cluster version.
        ShardMap upgraded =
                UpgradeChanges.raiseVersion(shardMap, runtime.clusterVersion().getVersion());
        return upgraded.getVersion() > shardMap.getVersion()
                ? upgraded
                : backupChanges.endExpiredCut(shardMap, runtime.getNowNanos());
    }

    /** A map that is confirmed without some member must outrank a lost forced map there, whose version is ahead of the time. */
    private ShardMap raiseVersionIfUnanswered(ShardMap successor, Observations observations) {
        if (ProvisionalMaps.isProvisional(successor)
                || successor.getMembersList().stream().allMatch(member -> observations.isLive(member.getMemberId()))) {
            return successor;
        }
        return ProvisionalMaps.assignVersion(
                successor, Math.max(successor.getVersion(), getWallMillis() + OperatorChanges.FORCED_VERSION_STEP));
    }

    /** Executes an operator's change. This node need not be the controller. */
    void changeMembership(MembershipChange change, Consumer<@Nullable RequestError> onFinished) {
        if (isUpdating) {
            onFinished.accept(KopraException.createError(
                    ErrorCode.UNAVAILABLE, "Another change to the shard map is in progress"));
            return;
        }
        for (int memberId : change.getDeclareLost().getMemberIdsList()) {
            Peer peer = topology.findPeer(memberId);
            if (peer != null && peer.isSendingHeartbeats()) {
                onFinished.accept(KopraException.createError(
                        ErrorCode.UNAVAILABLE,
                        "Node %s runs with its data, so it is not lost"
                                .formatted(peer.getMember().getNodeName())));
                return;
            }
        }
        updateMap(
                shardMap -> applyChange(shardMap, change),
                ShardMaps.requiresForcedReconfiguration(topology.getShardMap(), change),
                onFinished);
    }

    /** A recovery needs all surviving members, so no later map exists then. Any other change could be replaced by one. */
    private ShardMap applyChange(ShardMap shardMap, MembershipChange change) {
        ShardMap changed =
                OperatorChanges.applyChange(shardMap, change, topology.getMemberId(), Runs.drawToken(runtime));
        if (changed.getVersion() == shardMap.getVersion()) {
            return shardMap;
        }
        if (!change.hasDeclareLost() && (ProvisionalMaps.isProvisional(shardMap) || !topology.isHistoryVerified())) {
            throw new KopraException(
                    ErrorCode.UNAVAILABLE,
                    "Nodes have restarted with no sync watermark, so a node that is down may have a later shard map."
                            + " Start a majority of each shard's voters, or run `kopra node recover`");
        }
        ShardMap successor = raiseVersionIfForced(shardMap, ProvisionalMaps.markConfirmed(changed));
        if (change.hasDeclareLost() && shardMap.getRecoveryMemberId() == ShardRecords.NO_MEMBER) {
            // It may resolve a forced start, of which only the voters of the system shard know.
            successor = requireBranch(shardMap, successor);
        }
        MapTransitions.checkOperatorChange(shardMap, successor);
        return successor;
    }

    /** Returns {@code successor} as the first map of a branch, unless it is that already, or is {@code previous}. */
    private ShardMap requireBranch(ShardMap previous, ShardMap successor) {
        if (successor.getVersion() == previous.getVersion() || successor.getBranchId() != previous.getBranchId()) {
            return successor;
        }
        long version =
                Math.max(successor.getVersion(), ProvisionalMaps.computeUnusedVersion(previous, getWallMillis()));
        return MapBranches.startBranch(previous, ProvisionalMaps.assignVersion(successor, version));
    }

    /** A forced map must also outrank a lost one whose version is a time. */
    private ShardMap raiseVersionIfForced(ShardMap previous, ShardMap successor) {
        if (successor.getVersion() - previous.getVersion() < OperatorChanges.FORCED_VERSION_STEP) {
            return successor;
        }
        return MapBranches.startBranch(
                previous,
                ProvisionalMaps.assignVersion(
                        ProvisionalMaps.markConfirmed(successor), computeForcedVersion(previous, getWallMillis())));
    }

    /**
     * Adds the margin to the time, and not to a version that has it already, so that branches have the order of their times
     * (journal/bugs/lost_forced_map_outranks_after_margin.md). Only a clock that is far behind {@code previous} gives no such order.
     */
    static long computeForcedVersion(ShardMap previous, long wallMillis) {
        long unusedVersion = ProvisionalMaps.computeUnusedVersion(previous, wallMillis);
        return previous.getVersion() - wallMillis > MAX_VERSION_LEAD_MILLIS
                ? unusedVersion + OperatorChanges.FORCED_VERSION_STEP
                : Math.max(unusedVersion, wallMillis + OperatorChanges.FORCED_VERSION_STEP);
    }

    private long getWallMillis() {
        return runtime.environment().clock().getWallMillis();
    }

    private void updateMap(
            UnaryOperator<ShardMap> change, boolean isForced, Consumer<@Nullable RequestError> onFinished) {
        isUpdating = true;
        Consumer<@Nullable RequestError> finishUpdate = error -> {
            isUpdating = false;
            needsRead |= error != null;
            onFinished.accept(error);
        };
        if (isForced) {
            store.forceMap(change, finishUpdate);
        } else {
            store.updateMap(change, finishUpdate);
        }
    }

    void handleReport(int memberId, MemberReport report, boolean isDirect) {
        monitor.handleReport(memberId, report, isDirect);
        needsPlan = true;
    }

    void handleEpochRequest(EpochRequest request) {
        monitor.handleEpochRequest(request.getMemberId(), request.getToken());
        needsPlan = true;
    }

    void handleGenerationRequest(JumpRequest request) {
        if (request.getSkippedMemberIdsCount() > 0) {
            monitor.handleForcedStart(request.getMemberId(), request.getSkippedMemberIdsList());
        } else {
            generationRequests.addRequest(request);
        }
        needsPlan = true;
    }

    void handleAdmissionRequest(AdmissionRequest request) {
        if (topology.findMember(request.getReplacedMemberId()) != null) {
            monitor.handleAdmissionRequest(request);
            needsPlan = true;
        }
    }
}
