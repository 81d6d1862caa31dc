package io.kopra.core.cluster;

import io.kopra.core.environment.Lane;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Absences;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.Heartbeat;
import io.kopra.core.proto.HeartbeatReply;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.Route;
import io.kopra.core.proto.StorageStall;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.Intervals;
import io.kopra.core.runtime.NodeRuntime;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges heartbeats with each peer, and decides which peers are suspected and which direct links work. Suspicion
 * only steers leadership and routing; no promise depends on it.
 */
public final class FailureDetector {
    private final NodeRuntime runtime;
    private final Topology topology;
    private final Messenger messenger;
    private final HeartbeatSchedule schedule = new HeartbeatSchedule();
    private final Supplier<StorageStall> stallSupplier;
    private final int incarnation;
    private final Standby standby;
    private List<VoterSet> voterSets = List.of();
    private long voterSetsVersion;
    private long lastCheckNanos;
    private long healthySinceNanos;
    private boolean isHealthy = true;
    private StorageStall storageStall = StorageStall.STORAGE_STALL_NONE;
    private boolean isResigning;
    private @Nullable Absences absences;

    public FailureDetector(
            NodeRuntime runtime,
            Topology topology,
            Messenger messenger,
            Supplier<StorageStall> stallSupplier,
            int incarnation) {
        this.runtime = runtime;
        this.topology = topology;
        this.messenger = messenger;
        this.stallSupplier = stallSupplier;
        this.incarnation = incarnation;
        lastCheckNanos = runtime.getNowNanos();
        healthySinceNanos = lastCheckNanos;
        standby = new Standby(topology);
        if (incarnation > 1) {
            standby.startStandby();
        }
    }

    private java.util.function.BooleanSupplier isBusy = () -> false;

    public void setBusyCheck(java.util.function.BooleanSupplier isBusy) {
        this.isBusy = isBusy;
    }

    /** While the cluster is busy, standbys and takeovers wait longer for a silent node. */
    private long getSuspicionNanos() {
        return runtime.intervals().getSuspicionNanos() * (isBusy.getAsBoolean() ? Integer.getInteger("suspicionFactor", 1) : 1);
    }

    public Standby getStandby() {
        return standby;
    }

    /** Returns whether this node has a two-way majority in some shard and working storage, and is not resigning. */
    public boolean isHealthy() {
        return isHealthy;
    }

    /** Returns the stall that this node reports to its peers. */
    public StorageStall getStorageStall() {
        return storageStall;
    }

    /** Returns whether this node has been healthy for so long that its peers have stopped suspecting it. */
    public boolean isStable() {
        return isHealthy
                && runtime.getNowNanos() - healthySinceNanos
                        > runtime.intervals().leaseNanos();
    }

    /** Reports this node as unhealthy from now on, so that other sites lead its groups. It still votes. */
    public void startResignation() {
        isResigning = true;
        updateSuspicions(runtime.getNowNanos());
        sendHeartbeats(runtime.getNowNanos());
    }

    /** Sets what the next heartbeats say about the replacement delay. */
    public void setAbsences(@Nullable Absences absences) {
        this.absences = absences;
    }

    public boolean isResigning() {
        return isResigning;
    }

    /** Returns whether some shard of this node has a live majority without it. */
    public boolean hasMajorityOfPeers() {
        return voterSets.stream().anyMatch(voters -> SiteSets.countSites(voters.getLiveSites()) > voters.getMajority());
    }

    /** Updates the suspicions, and sends a heartbeat to each peer if one is due. Returns whether it was. */
    public boolean runTick() {
        long nowNanos = runtime.getNowNanos();
        updateSuspicions(nowNanos);
        boolean hasEveryPeerReplied = isHealthy;
        for (Peer peer : topology.getPeers()) {
            hasEveryPeerReplied &= !peer.isSuspected
                    && nowNanos - peer.lastDirectReplyNanos
                            <= runtime.intervals().getTickNanos();
        }
        boolean isDue = schedule.advanceTick(messenger.getGroupMessageCount(), hasEveryPeerReplied);
        if (isDue) {
            sendHeartbeats(nowNanos);
        }
        return isDue;
    }

    private void sendHeartbeats(long nowNanos) {
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder()
                .setSentNanos(nowNanos)
                .setIsHealthy(isHealthy)
                .setStorageStall(storageStall)
                .setStandbyShardCount(standby.getShardCount())
                .setPeerRollbackMillis(topology.getPeerRollbackMillis())
                .addAllProcedureNames(topology.getProcedureNames())
                .addAllQuarantinedProcedureNames(topology.getQuarantinedProcedureNames())
                .setIsDiskFull(runtime.environment().storage().isDiskFull())
                .setTimedWriteCount(runtime.events().getCount(EventCounts.Event.TIMED_WRITES))
                .setLateWriteCount(runtime.events().getCount(EventCounts.Event.LATE_WRITES))
                .addAllDistanceMicros(Collections.nCopies(topology.getSiteCount(), 0));
        long walCapacityBytes = runtime.environment().storage().getWalCapacityBytes();
        if (walCapacityBytes != Long.MAX_VALUE) {
            heartbeat.setWalCapacityBytes(walCapacityBytes);
        }
        for (Peer peer : topology.getPeers()) {
            if (peer.isLinked) {
                heartbeat
                        .addLinkedMemberIds(peer.getMemberId())
                        .addLinkRoundTripMicros(peer.directRoundTrips.getMicros());
            }
            int siteMicros = heartbeat.getDistanceMicros(peer.getSite());
            if (peer.getDistanceMicros() > 0 && (siteMicros == 0 || peer.getDistanceMicros() < siteMicros)) {
                heartbeat.setDistanceMicros(peer.getSite(), peer.getDistanceMicros());
            }
        }
        if (runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)) {
            addDelays(heartbeat, nowNanos);
        }
        NodeMessage message = NodeMessage.newBuilder().setHeartbeat(heartbeat).build();
        for (Peer peer : topology.getPeers()) {
            messenger.sendToMember(peer.getMemberId(), Lane.CONTROL, message);
            if (peer.relay != null) {
                messenger.probeDirectLink(peer, message);
            }
        }
    }

    private void addDelays(Heartbeat.Builder heartbeat, long nowNanos) {
        for (Peer peer : topology.getPeers()) {
            if (peer.isSuspected && isHealthy) {
                heartbeat.putSuspectedMillis(peer.getMemberId(), (nowNanos - peer.lastUnsuspectedNanos) / 1_000_000);
            }
        }
        if (absences != null) {
            heartbeat.setAbsences(absences);
        }
    }

    /** A peer that has never answered this process has been suspected for as long as {@code heartbeat} says. */
    private void adoptSuspicionTimes(Heartbeat heartbeat) {
        heartbeat.getSuspectedMillisMap().forEach((memberId, suspectedMillis) -> {
            Peer peer = topology.findPeer(memberId);
            if (peer != null && peer.isSuspected && !peer.hasBeenLive) {
                peer.lastUnsuspectedNanos =
                        Math.min(peer.lastUnsuspectedNanos, runtime.getNowNanos() - suspectedMillis * 1_000_000);
            }
        });
    }

    private void updateSuspicions(long nowNanos) {
        Intervals intervals = runtime.intervals();
        if (nowNanos - lastCheckNanos > getSuspicionNanos()) {
            healthySinceNanos = nowNanos; // This process was paused, so its peers suspect it.
            if (!Boolean.getBoolean("postponesStandby") || !isBusy.getAsBoolean()) {
                standby.startStandby();
            }
        }
        lastCheckNanos = nowNanos;
        for (Peer peer : topology.getPeers()) {
            updateSuspicion(peer, nowNanos);
        }
        topology.getPeers().forEach(this::updateRelay);
        if (voterSetsVersion != topology.getShardMap().getVersion()) {
            voterSetsVersion = topology.getShardMap().getVersion();
            voterSets = topology.listVoterSets();
        }
        // Silence alone decides here. If reports counted, nodes that report each other unhealthy would never recover.
        Predicate<Peer> isReachable = peer -> nowNanos - peer.lastReplyNanos <= getSuspicionNanos();
        boolean hasMajority = voterSets.isEmpty()
                || voterSets.stream()
                        .anyMatch(
                                voters -> SiteSets.countSites(voters.selectSites(isReachable)) >= voters.getMajority());
        boolean isAvailable = hasMajority && topology.isDiskVerified() && !isResigning;
        storageStall = isAvailable ? stallSupplier.get() : StorageStall.STORAGE_STALL_NONE;
        isHealthy = isAvailable && storageStall == StorageStall.STORAGE_STALL_NONE;
        if (!isHealthy) {
            healthySinceNanos = nowNanos;
            standby.startStandby();
        }
        standby.updateVoterSets(voterSets);
    }

    private void updateRelay(Peer peer) {
        peer.relay = RelayChoice.chooseRelay(runtime, topology.getPeers(), peer);
    }

    private void updateSuspicion(Peer peer, long nowNanos) {
        Intervals intervals = runtime.intervals();
        peer.lastFrameNanos = peer.hasSentFrame ? nowNanos : peer.lastFrameNanos;
        peer.hasSentFrame = false;
        peer.isDisconnected = nowNanos - peer.lastFrameNanos > getSuspicionNanos();
        if (peer.isDisconnected) {
            // When it returns, its first reply may arrive before its first heartbeat.
            peer.standbyShardCount = topology.getShardMap().getShardsCount();
        }
        peer.isLinked = nowNanos - peer.lastDirectReplyNanos <= intervals.getLinkTimeoutNanos();
        peer.isResponsive = nowNanos - peer.lastReplyNanos <= intervals.getLinkTimeoutNanos();
        boolean hasTimedOut = nowNanos - peer.lastReplyNanos > getSuspicionNanos();
        peer.isSuspected = hasTimedOut || !peer.lastHeartbeat.getIsHealthy();
        peer.storageStall = hasTimedOut ? StorageStall.STORAGE_STALL_NONE : peer.lastHeartbeat.getStorageStall();
        if (!peer.isSuspected) {
            peer.lastUnsuspectedNanos = nowNanos;
            peer.hasBeenLive |= peer.hasSentHeartbeat;
        }
    }

    /** Called before the messages of each frame are handled, so that their replies are sent. */
    public void recordFrame(Peer peer, Frame frame) {
        peer.hasSkippedPeers = frame.getHasSenderSkippedPeers();
        peer.hasSentFrame = true;
        peer.isDisconnected = false;
    }

    public void handleHeartbeat(Peer peer, Heartbeat heartbeat, Frame frame) {
        boolean hasNewProcedures = !peer.hasSentHeartbeat
                || !heartbeat.getProcedureNamesList().equals(peer.lastHeartbeat.getProcedureNamesList());
        peer.lastHeartbeat = heartbeat;
        peer.standbyShardCount = heartbeat.getStandbyShardCount();
        peer.hasSentHeartbeat = true;
        adoptSuspicionTimes(heartbeat);
        standby.updateVoterSets(voterSets);
        if (hasNewProcedures) {
            topology.listVoterSets().forEach(topology::compareProcedures);
        }
        if (peer.isSuspected || !heartbeat.getIsHealthy()) {
            updateSuspicion(peer, runtime.getNowNanos());
        }
        HeartbeatReply.Builder reply = HeartbeatReply.newBuilder()
                .setSentNanos(heartbeat.getSentNanos())
                .setIncarnation(frame.getSenderIncarnation())
                .setWasDirect(frame.getRoute() == Route.DIRECT);
        messenger.sendToMember(
                peer.getMemberId(),
                Lane.CONTROL,
                NodeMessage.newBuilder().setHeartbeatReply(reply).build());
    }

    public void handleHeartbeatReply(Peer peer, HeartbeatReply reply) {
        long nowNanos = runtime.getNowNanos();
        long roundTripNanos = nowNanos - reply.getSentNanos();
        if (reply.getIncarnation() != incarnation
                || roundTripNanos > getSuspicionNanos()) {
            return;
        }
        peer.lastReplyNanos = nowNanos;
        peer.roundTrips.addSample(roundTripNanos);
        if (reply.getWasDirect()) {
            peer.directRoundTrips.addSample(roundTripNanos);
            peer.lastDirectReplyNanos = nowNanos;
            peer.minRoundTripNanos = Math.min(peer.minRoundTripNanos, roundTripNanos);
        }
        updateSuspicion(peer, nowNanos);
        updateRelay(peer);
        if (!isHealthy) {
            // Until its peers hear that it is healthy, their commits wait for a farther majority.
            updateSuspicions(nowNanos);
            if (isHealthy) {
                sendHeartbeats(nowNanos);
            }
        }
    }
}
