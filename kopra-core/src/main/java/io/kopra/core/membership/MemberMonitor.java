package io.kopra.core.membership;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.Lane;
import io.kopra.core.membership.copy.MembershipSender;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.AdmissionRequest;
import io.kopra.core.proto.IndirectProbe;
import io.kopra.core.proto.MemberProbe;
import io.kopra.core.proto.MemberReport;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.runtime.NodeRuntime;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The controller's view of all members. It probes them, since most are not its peers and send it no heartbeats. */
final class MemberMonitor {
    /** The most lease durations between two probes of a settled cluster. */
    static final int IDLE_PROBE_LEASES = 15;

    private static final int LIVE_LEASES = 1;

    /** Long enough for a process to restart. */
    private static final int DOWN_LEASES = 5;

    private static final class MemberView {
        MemberReport report = MemberReport.getDefaultInstance();
        long liveUntilNanos;
        long lastProbeNanos;

        /** When the first unanswered probe was sent, or {@link Long#MAX_VALUE}. */
        long silentSinceNanos = Long.MAX_VALUE;

        /** What earlier controllers have counted of this silence. */
        long inheritedSilenceNanos;

        /** A probe has had no direct answer. */
        boolean isDirectReportPending;

        /** When a direct probe was last found unanswered. */
        long lastDirectFailureNanos = Long.MIN_VALUE;

        /** Whether the last probe has had no answer within the retry interval, and none has arrived since. */
        boolean isSilent;

        @Nullable
        AdmissionRequest admissionRequest;

        /** An empty node repeats its request, so one that it has not repeated by this time is from a stopped process. */
        long admissionExpiryNanos;

        long epochToken;

        /** The request of a member that was forced to start, and when it first and last arrived. */
        List<Integer> skippedIds = List.of();

        long firstSkipNanos;
        long lastSkipNanos;
    }

    private final NodeRuntime runtime;
    private final Topology topology;
    private final MembershipSender sender;
    private final Map<Integer, MemberView> views = new HashMap<>();

    /** By site, when all its members were last down. Their replacement delay starts no earlier. */
    private final Map<Integer, Long> outageEndNanosBySite = new HashMap<>();

    MemberMonitor(NodeRuntime runtime, Topology topology, MembershipSender sender) {
        this.runtime = runtime;
        this.topology = topology;
        this.sender = sender;
    }

    /** Forgets all observations. Silence counts only while there is a controller, and thus a majority. */
    void resetViews() {
        views.clear();
    }

    /** Continues the silences that the previous controller has counted, of the members that have not answered this one. */
    void inheritAbsences(Map<Integer, Long> millisByMemberId) {
        millisByMemberId.forEach((memberId, silenceMillis) -> {
            MemberView view = getView(memberId);
            if (view.liveUntilNanos == 0 && view.report.equals(MemberReport.getDefaultInstance())) {
                view.inheritedSilenceNanos = silenceMillis * 1_000_000;
            }
        });
    }

    /** Returns, by member id, the time that counts towards the replacement delay. */
    Map<Integer, Long> measureAbsenceMillis() {
        long nowNanos = runtime.getNowNanos();
        Map<Integer, Long> millisByMemberId = new TreeMap<>();
        views.forEach((memberId, view) -> {
            if (view.isSilent || view.inheritedSilenceNanos > 0) {
                millisByMemberId.put(memberId, measureAbsenceNanos(memberId, view, nowNanos) / 1_000_000);
            }
        });
        return millisByMemberId;
    }

    /** Sends the probes that are due, and returns whether there were any. A silent member is probed often. */
    boolean tryProbeMembers(boolean isConverged) {
        long nowNanos = runtime.getNowNanos();
        long retryNanos = runtime.intervals().getRetryNanos();
        long idleNanos = Math.min(IDLE_PROBE_LEASES * runtime.intervals().leaseNanos(), getReplacementNanos() / 4);
        views.keySet().removeIf(memberId -> topology.findMember(memberId) == null);
        views.values().stream()
                .filter(view -> nowNanos >= view.admissionExpiryNanos)
                .forEach(view -> view.admissionRequest = null);
        views.values().stream()
                .filter(view -> nowNanos - view.lastSkipNanos >= getLiveNanos())
                .forEach(view -> view.skippedIds = List.of());
        boolean hasApplicant =
                views.values().stream().anyMatch(view -> view.admissionRequest != null || !view.skippedIds.isEmpty());
        recordSiteOutages(nowNanos);
        long intervalNanos = !isConverged || hasApplicant ? retryNanos : idleNanos;
        Set<Integer> dueIds = new HashSet<>();
        for (Member member : topology.getShardMap().getMembersList()) {
            MemberView view = getView(member.getMemberId());
            boolean isUnanswered = view.silentSinceNanos != Long.MAX_VALUE;
            if (view.lastProbeNanos == 0
                    || nowNanos - view.lastProbeNanos >= (isUnanswered ? retryNanos : intervalNanos)) {
                dueIds.add(member.getMemberId());
                view.isSilent = isUnanswered;
                view.lastProbeNanos = nowNanos;
                view.silentSinceNanos = Math.min(view.silentSinceNanos, nowNanos);
                view.lastDirectFailureNanos = view.isDirectReportPending ? nowNanos : view.lastDirectFailureNanos;
                view.isDirectReportPending = false;
            }
        }
        if (!dueIds.isEmpty()) {
            sendProbes(dueIds, nowNanos);
        }
        return !dueIds.isEmpty();
    }

    /** Probes the relay of each subtree directly, and its other members through it. */
    private void sendProbes(Set<Integer> dueIds, long nowNanos) {
        List<List<Member>> subtrees = MemberTree.listSubtrees(topology.getShardMap(), runtime.settings());
        List<Integer> relayIds = subtrees.stream().map(this::chooseRelayId).toList();
        Map<Integer, IndirectProbe.Builder> probesByRelayId = new TreeMap<>();
        for (int index = 0; index < subtrees.size(); index++) {
            for (Member member : subtrees.get(index)) {
                int memberId = member.getMemberId();
                if (!dueIds.contains(memberId)) {
                    continue;
                }
                MemberView view = getView(memberId);
                Set<Integer> pathIds = new HashSet<>(Set.of(relayIds.get(index)));
                if (view.isSilent || view.lastDirectFailureNanos == nowNanos) {
                    pathIds.addAll(listAlternateRelayIds(memberId, relayIds, index));
                }
                if (pathIds.remove(memberId)) {
                    view.isDirectReportPending = true;
                    sender.sendMessage(
                            memberId,
                            Lane.CONTROL,
                            MembershipMessage.newBuilder().setMemberProbe(MemberProbe.getDefaultInstance()));
                }
                pathIds.forEach(relayId -> probesByRelayId
                        .computeIfAbsent(relayId, _ -> IndirectProbe.newBuilder())
                        .addMemberIds(memberId));
            }
        }
        probesByRelayId.forEach((relayId, probe) -> sender.sendMessage(
                relayId, Lane.CONTROL, MembershipMessage.newBuilder().setIndirectProbe(probe)));
    }

    /**
     * Returns the answering member whose direct link has not failed for the longest time, or the first if none answers. This node
     * is the relay of its own subtree, so one is left if all others have failed.
     */
    private int chooseRelayId(List<Member> subtree) {
        if (subtree.stream().anyMatch(member -> member.getMemberId() == topology.getMemberId())) {
            return topology.getMemberId();
        }
        return subtree.stream()
                .map(Member::getMemberId)
                .filter(memberId -> !getView(memberId).isSilent)
                .min(Comparator.comparingLong(memberId -> getView(memberId).lastDirectFailureNanos))
                .orElse(subtree.getFirst().getMemberId());
    }

    /** Returns other paths to a member, whose link to its relay or to this node may be down. */
    private List<Integer> listAlternateRelayIds(int memberId, List<Integer> relayIds, int subtreeIndex) {
        ShardMap shardMap = topology.getShardMap();
        if (relayIds.size() < shardMap.getMembersCount()) {
            return IntStream.range(0, relayIds.size())
                    .mapToObj(step -> relayIds.get((subtreeIndex + relayIds.size() / 2 + step) % relayIds.size()))
                    .filter(relayId -> !getView(relayId).isSilent)
                    .limit(1)
                    .toList();
        }
        // Frames to a peer already take a relay if its link is down.
        int ownId = topology.getMemberId();
        return memberId == ownId || topology.findPeer(memberId) != null
                ? List.of()
                : ShardRecords.getSystemShard(shardMap).getMemberIdsList().stream()
                        .filter(relayId -> relayId != ownId)
                        .toList();
    }

    private void recordSiteOutages(long nowNanos) {
        topology.getShardMap().getMembersList().stream()
                .collect(Collectors.toMap(
                        Member::getSite,
                        member -> isDown(getView(member.getMemberId()), nowNanos),
                        Boolean::logicalAnd))
                .forEach((site, isDown) -> {
                    if (isDown) {
                        outageEndNanosBySite.put(site, nowNanos);
                    }
                });
    }

    private boolean isDown(MemberView view, long nowNanos) {
        return view.silentSinceNanos
                <= nowNanos - DOWN_LEASES * runtime.intervals().leaseNanos();
    }

    private long measureAbsenceNanos(int memberId, MemberView view, long nowNanos) {
        Member member = topology.findMember(memberId);
        if (member == null) {
            return 0;
        }
        return nowNanos
                - Math.max(
                        Math.min(view.silentSinceNanos, nowNanos) - view.inheritedSilenceNanos,
                        outageEndNanosBySite.getOrDefault(member.getSite(), Long.MIN_VALUE));
    }

    void handleReport(int memberId, MemberReport report, boolean isDirect) {
        MemberView view = getView(memberId);
        view.isDirectReportPending &= !isDirect;
        view.report = report;
        view.liveUntilNanos = runtime.getNowNanos() + getLiveNanos();
        view.silentSinceNanos = Long.MAX_VALUE;
        view.inheritedSilenceNanos = 0;
        view.isSilent = false;
        view.admissionRequest = null;
        view.epochToken = 0;
    }

    void handleAdmissionRequest(AdmissionRequest request) {
        MemberView view = getView(request.getReplacedMemberId());
        if (view.admissionRequest == null || view.admissionRequest.getToken() != request.getToken()) {
            // The fault that emptied this node may also have stopped a member that has just reported.
            views.values().forEach(other -> {
                other.liveUntilNanos = 0;
                other.lastProbeNanos = 0;
            });
        }
        view.admissionRequest = request;
        view.admissionExpiryNanos = runtime.getNowNanos() + getLiveNanos();
        view.liveUntilNanos = 0;
    }

    void handleEpochRequest(int memberId, long token) {
        getView(memberId).epochToken = token;
    }

    void handleForcedStart(int memberId, List<Integer> skippedIds) {
        MemberView view = getView(memberId);
        view.lastSkipNanos = runtime.getNowNanos();
        if (!view.skippedIds.equals(skippedIds)) {
            view.skippedIds = skippedIds;
            view.firstSkipNanos = view.lastSkipNanos;
        }
    }

    Observations collectObservations() {
        long nowNanos = runtime.getNowNanos();
        Observations observations = new Observations(
                new HashMap<>(), new HashSet<>(), new HashSet<>(), new HashMap<>(), new HashMap<>(), new TreeMap<>());
        views.forEach((memberId, view) -> {
            if (!view.skippedIds.isEmpty()) {
                boolean isOverdue = view.lastSkipNanos - view.firstSkipNanos >= getLiveNanos();
                observations.skippedIds().put(memberId, isOverdue ? view.skippedIds : List.of());
            }
            if (view.epochToken != 0) {
                observations.epochTokens().put(memberId, view.epochToken);
            }
            if (view.admissionRequest != null) {
                observations.admissionRequests().put(memberId, view.admissionRequest);
            } else if (nowNanos < view.liveUntilNanos) {
                observations.liveReports().put(memberId, view.report);
            } else if (isDown(view, nowNanos)) {
                observations.downIds().add(memberId);
                if (measureAbsenceNanos(memberId, view, nowNanos) >= getReplacementNanos()) {
                    observations.deadIds().add(memberId);
                }
            }
        });
        return observations;
    }

    private long getLiveNanos() {
        return LIVE_LEASES * runtime.intervals().leaseNanos();
    }

    private long getReplacementNanos() {
        return runtime.settings().timing().replacementDelay().toNanos();
    }

    private MemberView getView(int memberId) {
        return views.computeIfAbsent(memberId, _ -> new MemberView());
    }
}
