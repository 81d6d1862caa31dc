package io.kopra.core.routing;

import com.google.common.base.Equivalence;
import io.kopra.api.Limits;
import io.kopra.api.proto.Change;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.OverloadScope;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Shard;
import io.kopra.core.clock.ClusterClocks;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.environment.Lane;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.ForwardedCall;
import io.kopra.core.proto.ForwardedResponse;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.Placement;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Passes calls to other nodes. A write is passed on once: if no response comes, its outcome is unknown, and only the
 * client sends it again, flagged. A read is routed again, and so is any call that its receiver hands back.
 */
public final class Forwarder {
    /** The slowest transfer that a forward's timeout allows for: 1 MB/s. */
    private static final long NANOS_PER_BYTE = 1000;

    private static final int WATCH_TIMEOUT_LEASES = 5;
    private static final int MIN_REFUSABLE_RESPONSE_BYTES = 1 << 10;

    /**
     * @param hasFallback another site can serve the call as soon as the member is unresponsive
     * @param wasSuspected the member was chosen although its storage is stalled, because no healthy site can serve the call
     * @param isResponseInTransit the member has announced a large response, and no probe has shown that it is lost
     */
    private record Forward(
            PendingCall call,
            int memberId,
            long deadlineNanos,
            boolean hasFallback,
            boolean wasSuspected,
            boolean isResponseInTransit) {
        Forward withDeadline(long newDeadlineNanos, boolean isInTransit) {
            return new Forward(call, memberId, newDeadlineNanos, hasFallback, wasSuspected, isInTransit);
        }
    }

    /** Watches with equal results refer to the same changes, so those need not be compared. */
    private record SharedResponseKey(int memberId, long position, List<Equivalence.Wrapper<Change>> changes) {}

    private final NodeRuntime runtime;
    private final Topology topology;
    private final Messenger messenger;
    private final ClusterClocks clocks;
    private final Map<Long, Forward> forwards = new LinkedHashMap<>();
    /**
     * The members that are not peers, and so have no heartbeats, and that have let a call time out. Each gets probes, and
     * no call until it answers one, however late. All have this forward id.
     */
    private final Map<Integer, Long> probeIdsByMemberId = new TreeMap<>();

    private final Map<SharedResponseKey, ForwardedResponse.Builder> sharedResponses = new LinkedHashMap<>();
    private final ForwardWindows windows = new ForwardWindows();
    private long nextProbeNanos;

    private final AbandonedCalls abandonedCalls;

    public Forwarder(NodeRuntime runtime, Topology topology, Messenger messenger, ClusterClocks clocks) {
        this.runtime = runtime;
        this.topology = topology;
        this.messenger = messenger;
        this.clocks = clocks;
        abandonedCalls = new AbandonedCalls(runtime);
    }

    /** Passes {@code call} to the voter of {@code site}, which will not pass it back here. */
    public void forwardToSite(PendingCall call, VoterSet voters, int site) {
        forwardCall(call, voters.getMemberId(site), call.getDeclinedSites() | SiteSets.of(topology.getSite()));
    }

    /** Passes {@code call} to the nearest other site that holds rows in {@code placement}. */
    public void forwardToFullSite(PendingCall call, VoterSet voters, Placement placement) {
        int sites = SiteSets.remove(Placements.getRowSites(placement) & ~call.getDeclinedSites(), topology.getSite());
        int liveSites = sites & voters.getLiveSites();
        int otherSites = liveSites == 0 ? sites & voters.getReadableSites() : liveSites;
        int caughtUpSites = otherSites & ~voters.getStandbySites(call.getShard());
        int site = voters.findFastestSite(caughtUpSites == 0 ? otherSites : caughtUpSites);
        if (site < 0) {
            call.handBack(ErrorCode.UNAVAILABLE, "No full replica of the group is reachable");
        } else {
            forwardToSite(call, voters, site);
        }
    }

    /** Passes a call for a shard in which this node does not vote to a node that does, in this site if possible. */
    public void forwardToShard(PendingCall call) {
        Shard shard = topology.getShardMap().getShards(call.getShard());
        int siteCount = shard.getMemberIdsCount();
        for (int offset = 0; offset < siteCount; offset++) {
            int site = (topology.getSite() + offset) % siteCount;
            int memberId = shard.getMemberIds(site);
            if (!SiteSets.contains(shard.getJoiningSites() | call.getDeclinedSites(), site)
                    && isResponsive(memberId)
                    && (!call.isHandedBack() || mayReachSite(site))) {
                forwardCall(call, memberId, call.getDeclinedSites());
                return;
            }
        }
        call.handBack(ErrorCode.UNAVAILABLE, "No voter of shard %d is reachable".formatted(call.getShard()));
    }

    /** If this node is cut off too, a forward would turn a write's prompt refusal into an unknown outcome. */
    private boolean mayReachSite(int site) {
        return topology.getPeers().isEmpty()
                || topology.getPeers().stream().anyMatch(peer -> peer.getSite() == site && peer.isResponsive());
    }

    /** Passes a read that only {@code memberId} can serve, unless that member is known to be unreachable. */
    public boolean tryForwardToMember(PendingCall call, int memberId) {
        Peer peer = topology.findPeer(memberId);
        boolean isReachable = peer != null ? !peer.isSilent() : isResponsive(memberId);
        if (isReachable) {
            forwardCall(call, memberId, call.getDeclinedSites());
        }
        return isReachable;
    }

    private boolean isResponsive(int memberId) {
        Peer peer = topology.findPeer(memberId);
        return peer != null ? !peer.isSuspected() : !probeIdsByMemberId.containsKey(memberId);
    }

    private void forwardCall(PendingCall call, int memberId, int declinedSites) {
        if (!windows.tryAcquireSlot(memberId, call.getCall())) {
            call.sendResponse(ForwardWindows.REFUSAL);
            return;
        }
        long nowNanos = runtime.getNowNanos();
        int callBytes = call.getCall().getSerializedSize();
        // Long enough for a commit that waits out a lease, and short enough to retry after a lost frame.
        long leaseNanos = runtime.intervals().leaseNanos();
        // A procedure's timeout must also arrive in time. It takes about three of them in a child process.
        long procedureNanos = call.getRequest().getCommit().hasProcedureCall()
                ? 3 * runtime.settings().timing().procedureTimeout().toNanos()
                : 0;
        // A stale commit waits for as long as its last reservation took, and its next one ends by this timeout.
        CommitRequest commit = call.getRequest().getCommit();
        long reservationNanos = commit.getRequestsTurn()
                ? 2
                        * Math.min(
                                Integer.toUnsignedLong(commit.getReservationMillis()),
                                Limits.MAX_RESERVATION.toMillis())
                        * 1_000_000
                : 0;
        long maxNanos = call.getRequest().hasWatch()
                ? WATCH_TIMEOUT_LEASES * leaseNanos
                : Math.max(leaseNanos * 3 / 2, procedureNanos) + reservationNanos + callBytes * NANOS_PER_BYTE;
        long timeoutNanos = Math.min(call.getOrigin().deadlineNanos() - nowNanos, maxNanos);
        // An idle watch is answered at its timeout, and that answer must arrive before this node's own.
        long marginNanos = call.getRequest().hasWatch() ? Math.min(timeoutNanos, leaseNanos) / 2 : 0;
        call.setMayTakeEffect(call.isWrite());
        call.enterStage(CallStage.FORWARDED);
        long forwardId = runtime.requestIds().allocateUnorderedId(nowNanos);
        Peer peer = topology.findPeer(memberId);
        forwards.put(
                forwardId,
                new Forward(
                        call,
                        memberId,
                        nowNanos + timeoutNanos + runtime.intervals().getRetryNanos(),
                        hasFallback(call, memberId),
                        peer != null && peer.isSuspected(),
                        false));
        ForwardedCall.Builder forwarded = ForwardedCall.newBuilder()
                .setForwardId(forwardId)
                .setCall(call.getCall())
                .setTimeoutMillis(Math.clamp((timeoutNanos - marginNanos) / 1_000_000, 0, Integer.MAX_VALUE))
                .setOriginSite(call.getOrigin().site())
                .setDeclinedSites(declinedSites);
        if (peer == null) {
            forwarded.setClockEvidence(call.getOrigin().clockEvidence()); // Only a node of this site uses it.
        }
        runtime.countEvent(EventCounts.Event.FORWARDED_REQUESTS);
        sendMessage(
                memberId, NodeMessage.newBuilder().setForwardedCall(forwarded).build());
    }

    private boolean hasFallback(PendingCall call, int memberId) {
        Peer peer = topology.findPeer(memberId);
        ReadRequest read = call.getRequest().getRead();
        return call.getRequest().hasRead()
                && read.getConsistency() == Consistency.CURRENT
                && !read.getCreatesPin()
                && peer != null
                && peer.isResponsive();
    }

    public void handleCall(int memberId, ForwardedCall forwarded, CallTable calls) {
        long deadlineNanos = runtime.getNowNanos() + forwarded.getTimeoutMillis() * 1_000_000L;
        long forwardId = forwarded.getForwardId();
        PendingCall.Origin origin = new PendingCall.Origin(
                forwarded.getOriginSite(),
                forwarded.getDeclinedSites(),
                deadlineNanos,
                clocks.getForwardedEvidence(memberId, forwarded.getClockEvidence()),
                new PendingCall.Sender(
                        memberId,
                        forwardId,
                        (response, unableSites) -> handBackCall(memberId, forwardId, response, unableSites)));
        if (!forwarded.hasCall()) {
            messenger.sendToMember(
                    memberId,
                    forwarded.getFollowsResponse() ? Lane.BULK : Lane.LIVE,
                    NodeMessage.newBuilder()
                            .setForwardedResponse(ForwardedResponse.newBuilder().setForwardId(forwardId))
                            .build());
            return;
        }
        calls.admitCall(forwarded.getCall(), origin, response -> {
            ForwardedResponse.Builder reply =
                    ForwardedResponse.newBuilder().setForwardId(forwardId).setResponse(response);
            if (response.getChangesCount() > 0 && response.getChanges(0).getMutationsCount() > 0) {
                shareResponse(memberId, reply);
            } else {
                sendResponse(memberId, reply);
            }
        });
    }

    private void handBackCall(int memberId, long forwardId, Response response, int unableSites) {
        ForwardedResponse.Builder reply =
                ForwardedResponse.newBuilder().setForwardId(forwardId).setResponse(response);
        if (runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)) {
            reply.setUnableSites(unableSites | SiteSets.of(topology.getSite()));
        }
        sendResponse(memberId, reply);
    }

    /** One commit answers every watch of its group, and their member gets a single copy of the change. */
    private void shareResponse(int memberId, ForwardedResponse.Builder reply) {
        if (sharedResponses.isEmpty()) {
            runtime.timers().scheduleAfter(0, () -> {
                sharedResponses.forEach((key, sharedReply) -> sendResponse(key.memberId(), sharedReply));
                sharedResponses.clear();
            });
        }
        Response response = reply.getResponse();
        SharedResponseKey key = new SharedResponseKey(
                memberId,
                response.getPosition(),
                response.getChangesList().stream()
                        .map(Equivalence.identity()::wrap)
                        .toList());
        ForwardedResponse.Builder firstReply = sharedResponses.putIfAbsent(key, reply);
        if (firstReply != null) {
            firstReply.addOtherForwardIds(reply.getForwardId());
        }
    }

    /** A link drops every message while its queue is full, so a read or a watch that would fill it is refused instead. */
    private void sendResponse(int memberId, ForwardedResponse.Builder reply) {
        Response response = reply.getResponse();
        int byteCount = response.getSerializedSize();
        // The results of long scans are already encoded, as unknown fields.
        boolean hasRows = response.getResultsCount() + response.getChangesCount() > 0
                || response.getUnknownFields().hasField(Response.RESULTS_FIELD_NUMBER);
        if (byteCount >= MIN_REFUSABLE_RESPONSE_BYTES
                && hasRows
                && messenger.isBacklogged(memberId, Messenger.selectLane(byteCount))) {
            reply.setResponse(PendingCall.createErrorResponse(

                            // The client reaches the serving site itself after UNAVAILABLE, but a pin stays on this
                            // route.
                            response.getPinId() == 0 ? ErrorCode.UNAVAILABLE : ErrorCode.OVERLOADED,
                            "The link from the node that served the request is full")
                    .toBuilder()
                    .setPinId(response.getPinId()));
        }
        NodeMessage message =
                NodeMessage.newBuilder().setForwardedResponse(reply).build();
        if (Messenger.selectLane(message.getSerializedSize()) == Lane.BULK) {
            reply.clearResponse()
                    .setPendingBytes(messenger.countQueuedBytes(memberId, Lane.BULK) + message.getSerializedSize());
            sendMessage(
                    memberId,
                    NodeMessage.newBuilder().setForwardedResponse(reply).build());
        }
        sendMessage(memberId, message);
    }

    /**
     * Allows for the transfer of {@code pendingBytes}, but not beyond the client's deadline. Only the first node knows
     * that, so a node that has passed on another's call relays the notice.
     */
    private void extendDeadline(long forwardId, long pendingBytes) {
        Forward forward = forwards.get(forwardId);
        if (forward == null || forward.call().isDone()) {
            return;
        }
        PendingCall call = forward.call();
        long transferNanos = pendingBytes * NANOS_PER_BYTE;
        PendingCall.Sender sender = call.getOrigin().sender();
        if (sender != null) {
            call.extendDeadline(transferNanos);
            sendResponse(
                    sender.memberId(),
                    ForwardedResponse.newBuilder()
                            .setForwardId(sender.forwardId())
                            .setPendingBytes(pendingBytes));
        }
        long deadlineNanos = Math.min(
                forward.deadlineNanos() + transferNanos,
                call.getDeadlineNanos() + runtime.intervals().getRetryNanos());
        forwards.put(forwardId, forward.withDeadline(deadlineNanos, true));
    }

    /**
     * Extends the forwards whose announced response is almost overdue, as it is on a link below 1 MB/s. The answer to a probe
     * follows that response, so it arrives first only if the response is lost.
     */
    private void probeSlowResponses() {
        long retryNanos = runtime.intervals().getRetryNanos();
        long nowNanos = runtime.getNowNanos();
        List<Long> slowIds = new ArrayList<>();
        forwards.forEach((forwardId, forward) -> {
            if (forward.isResponseInTransit()
                    && forward.deadlineNanos() < nowNanos + retryNanos
                    && forward.call().isWithinRequestTimeout()) {
                slowIds.add(forwardId);
            }
        });
        for (long forwardId : slowIds) {
            ForwardedCall.Builder probe =
                    ForwardedCall.newBuilder().setForwardId(forwardId).setFollowsResponse(true);
            sendMessage(
                    Objects.requireNonNull(forwards.get(forwardId)).memberId(),
                    NodeMessage.newBuilder().setForwardedCall(probe).build());
            extendDeadline(forwardId, retryNanos / NANOS_PER_BYTE);
        }
    }

    public void handleResponse(ForwardedResponse response) {
        if (response.getPendingBytes() > 0) {
            extendDeadline(response.getForwardId(), response.getPendingBytes());
            response.getOtherForwardIdsList()
                    .forEach(forwardId -> extendDeadline(forwardId, response.getPendingBytes()));
            return;
        }
        if (!response.hasResponse()) {
            probeIdsByMemberId.values().remove(response.getForwardId());
            // A node that only relays the response answers a probe at once, and then extends the deadline by its
            // notices.
            forwards.computeIfPresent(
                    response.getForwardId(), (_, forward) -> forward.withDeadline(forward.deadlineNanos(), false));
            return;
        }
        finishForward(response.getForwardId(), response);
        response.getOtherForwardIdsList().forEach(forwardId -> finishForward(forwardId, response));
    }

    private void finishForward(long forwardId, ForwardedResponse reply) {
        Forward forward = forwards.remove(forwardId);
        if (forward == null) {
            return;
        }
        Response response = reply.getResponse();
        PendingCall call = forward.call();
        windows.recordResponse(forward.memberId(), call.getCall(), response);
        int unableSites = reply.getUnableSites();
        Peer peer = topology.findPeer(forward.memberId());
        if (peer != null
                && call.getRequest().hasWatch()
                && response.getError().getCode() == ErrorCode.POSITION_TOO_OLD) {
            unableSites |= SiteSets.of(peer.getSite()); // Sites retain different amounts of log.
        }
        // Each routing excludes another site, which bounds their number.
        if ((unableSites & ~call.getDeclinedSites()) != 0) {
            call.routeAround(unableSites, response);
        } else {
            call.sendResponse(addServingSite(forward, markOverloadAsRemote(response)));
        }
    }

    private Response addServingSite(Forward forward, Response response) {
        Request request = forward.call().getRequest();
        Peer peer = topology.findPeer(forward.memberId());
        boolean isServedByLeader =
                request.hasCommit() || (request.hasRead() && request.getRead().getConsistency() == Consistency.CURRENT);
        return isServedByLeader
                        && peer != null
                        && !response.hasError()
                        && response.getServingSiteBytes().isEmpty()
                ? response.toBuilder()
                        .setServingSite(topology.getSiteName(peer.getSite()))
                        .build()
                : response;
    }

    private static Response markOverloadAsRemote(Response response) {
        if (response.getError().getOverloadScope() == OverloadScope.OVERLOAD_SCOPE_WATCH_LIMIT) {
            // This node has room for the watches of other groups, and the client then asks the other full sites itself.
            return PendingCall.createErrorResponse(
                    ErrorCode.UNAVAILABLE, response.getError().getMessage());
        }
        if (response.getError().getOverloadScope() != OverloadScope.OVERLOAD_SCOPE_NODE) {
            return response;
        }
        Response.Builder builder = response.toBuilder();
        builder.getErrorBuilder().setOverloadScope(OverloadScope.OVERLOAD_SCOPE_REMOTE_NODE);
        return builder.build();
    }

    /** Gives up on the forwards that are overdue or went to a suspected peer. Called once per tick. */
    public void expireForwards() {
        long nowNanos = runtime.getNowNanos();
        if (runtime.clusterVersion().isAtLeast(ClusterVersions.RELEASE_0_7)) {
            probeSlowResponses();
        }
        List<Forward> expired = new ArrayList<>();
        forwards.values().removeIf(forward -> {
            Peer peer = topology.findPeer(forward.memberId());
            boolean hasFailed = peer != null
                    && ((forward.wasSuspected() ? !peer.canRead() : peer.isSuspected())
                            || (forward.hasFallback() && !peer.isResponsive()));
            return (nowNanos >= forward.deadlineNanos() || hasFailed) && expired.add(forward);
        });
        windows.finishTick();
        for (Forward forward : expired) {
            Peer peer = topology.findPeer(forward.memberId());
            windows.recordMissingResponse(
                    forward.memberId(),
                    forward.call().getCall(),
                    peer != null && peer.isResponsive() && !peer.isSuspected());
            probeIdsByMemberId.computeIfAbsent(
                    forward.memberId(), _ -> runtime.requestIds().allocateId());
            abandonedCalls.addCall(forward.call(), forward.memberId());
        }
        if (nowNanos >= nextProbeNanos) {
            nextProbeNanos = nowNanos + runtime.intervals().getRetryNanos();
            sendProbes();
        }
    }

    private void sendProbes() {
        probeIdsByMemberId
                .keySet()
                .removeIf(memberId -> topology.findPeer(memberId) != null || topology.findMember(memberId) == null);
        probeIdsByMemberId.forEach((memberId, probeId) -> sendMessage(
                memberId,
                NodeMessage.newBuilder()
                        .setForwardedCall(ForwardedCall.newBuilder().setForwardId(probeId))
                        .build()));
    }

    private void sendMessage(int memberId, NodeMessage message) {
        messenger.sendToMember(memberId, Messenger.selectLane(message.getSerializedSize()), message);
    }
}
