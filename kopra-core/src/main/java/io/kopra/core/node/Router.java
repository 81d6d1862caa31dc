package io.kopra.core.node;

import com.google.common.collect.Lists;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.core.catchup.Repairer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.paxos.LeaderChoice;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Placement;
import io.kopra.core.read.ReadService;
import io.kopra.core.read.SimpleRead;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.routing.CallTable;
import io.kopra.core.routing.Forwarder;
import io.kopra.core.routing.LoadSampler;
import io.kopra.core.routing.PendingCall;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.watch.WatchService;
import io.kopra.core.write.WritePipeline;
import java.util.List;

/** Sends each admitted call to the part of this node, or to the other node, that serves it. */
public final class Router {
    private final NodeRuntime runtime;
    private final Topology topology;
    private final LocalVoter localVoter;
    private final ReplicaCache replicas;
    private final LeaderChoice leaderChoice;
    private final Forwarder forwarder;
    private final ReadService reads;
    private final WritePipeline writes;
    private final WatchService watches;
    private final Repairer repairer;
    private final LoadSampler loadSampler = new LoadSampler();

    public Router(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            ReplicaCache replicas,
            LeaderChoice leaderChoice,
            Forwarder forwarder,
            ReadService reads,
            WritePipeline writes,
            WatchService watches,
            Repairer repairer) {
        this.runtime = runtime;
        this.topology = topology;
        this.localVoter = localVoter;
        this.replicas = replicas;
        this.leaderChoice = leaderChoice;
        this.forwarder = forwarder;
        this.reads = reads;
        this.writes = writes;
        this.watches = watches;
        this.repairer = repairer;
    }

    public LoadSampler getLoadSampler() {
        return loadSampler;
    }

    /** See {@link CallHandler#serveSimpleReads}. */
    void serveSimpleReads(Call caller, List<SimpleRead> simpleReads, SimpleRead.Receiver receiver) {
        if (topology.getGenerationGate().blocksSnapshotReads()) {
            receiver.declineReads(simpleReads);
            return;
        }
        reads.serveSimpleReads(caller, simpleReads, (finishedReads, responses) -> {
            for (int index = 0; index < responses.size(); index++) {
                if (responses.get(index) != null) {
                    loadSampler.countRequest(finishedReads.get(index).getGroupId());
                }
            }
            receiver.acceptResponses(finishedReads, responses);
        });
    }

    void prefetchCalls(List<Call> calls) {
        replicas.prefetchGroups(Lists.transform(calls, call -> call.getRequest().getGroupId()));
    }

    public void routeCall(PendingCall call) {
        if (call.getRequest().getRead().getConsistency() == Consistency.PINNED) {
            reads.servePinnedRead(call);
        } else if (topology.findVotersIfVoting(call.getShard()) == null) {
            forwarder.forwardToShard(call);
        } else {
            // Only the client's site counts a request, so that the voters' rates add up to the group's.
            if (call.getOrigin().site() == topology.getSite()) {
                loadSampler.countRequest(call.getRequest().getGroupId());
            }
            if (!replicas.tryWithReplica(
                    call.getRequest().getGroupId(),
                    call.getCall().getSerializedSize(),
                    replica -> serveCall(replica, call))) {
                call.refuseForNodeOverload("Too many bytes of requests wait for their groups to be read from the disk");
            }
        }
    }

    private void serveCall(Replica replica, PendingCall call) {
        VoterSet voters = localVoter.findVoters(replica);
        if (call.isDone()) {
            return;
        }
        if (voters == null) {
            call.routeAgain();
        } else if (call.getRequest().hasRead()) {
            reads.serveRead(replica, voters, call);
        } else if (call.getRequest().hasWatch()) {
            routeWatch(replica, voters, call);
        } else {
            routeWrite(replica, voters, call);
        }
    }

    /** A site without rows or on standby does not get every entry, so it passes a watch to the nearest full site. */
    private void routeWatch(Replica replica, VoterSet voters, PendingCall call) {
        Placement placement = replica.getPlacement();
        int standbySites = voters.getStandbySites(replica.getShard());
        int caughtUpSites = Placements.getRowSites(placement) & voters.getLiveSites() & ~standbySites;
        boolean prefersOtherSite =
                SiteSets.contains(standbySites, topology.getSite()) && (caughtUpSites & ~call.getDeclinedSites()) != 0;
        // A demoted site ends its watches with an error later, so it is the last choice.
        boolean shouldServe = Placements.isRowSite(placement, topology.getSite())
                ? !prefersOtherSite
                : leaderChoice.mayHaveOnlyRows(replica, voters) && !watches.prefersRowSite(replica, call);
        if (!Placements.isAssigned(placement) || (shouldServe && replica.hasRows())) {
            watches.serveWatch(replica, voters, call);
            return;
        }
        // This choice falls back on the demoted sites, which may have the only rows.
        int site = replica.isChangingRowSites() && !replica.hasRows()
                ? leaderChoice.chooseLeaderSite(replica, voters, call.getDeclinedSites())
                : LeaderChoice.NO_SITE;
        if (!voters.hasLiveMajority()) {
            CallTable.failWithoutMajority(call, voters);
        } else if (site == LeaderChoice.NO_SITE) {
            forwarder.forwardToFullSite(call, voters, placement);
        } else {
            forwarder.forwardToSite(call, voters, site);
        }
    }

    /** Evaluating such a call would refuse it for good, or make a message a dead letter. */
    private boolean callsMissingProcedure(Call call) {
        ProcedureCall procedureCall = call.hasDelivery()
                ? call.getDelivery().getMessage().getProcedureCall()
                : call.getRequest().getCommit().getProcedureCall();
        return !procedureCall.getName().isEmpty()
                && !topology.getProcedureNames().contains(procedureCall.getName());
    }

    private void routeWrite(Replica replica, VoterSet voters, PendingCall call) {
        if (!voters.hasLiveMajority()) {
            CallTable.failWithoutMajority(call, voters);
            return;
        }
        int site = leaderChoice.chooseLeaderSite(replica, voters, call.getDeclinedSites());
        if (site == topology.getSite() || leaderChoice.canTakeBack(replica, voters)) {
            if (voters.mayLackProcedures() && callsMissingProcedure(call.getCall())) {
                call.sendError(ErrorCode.UNAVAILABLE, "The only site that can lead the group now lacks the procedure");
                return;
            }
            if (repairer.isFarBehindLeader(replica, voters)) {
                // The leader passed the call on before its election. The client's resend reaches it.
                repairer.repairReplica(replica);
                call.sendError(ErrorCode.UNAVAILABLE, "This site is catching up with the group's leader");
                return;
            }
            writes.submitWrite(replica, call);
            if (call.getRequest().hasCommit() && !call.isDone() && !localVoter.isLeading(replica)) {
                runtime.countEvent(EventCounts.Event.WRITES_AWAITING_ELECTION);
            }
        } else if (site == LeaderChoice.NO_SITE) {
            repairer.markLaggingReplicas(replica);
            call.handBack(ErrorCode.UNAVAILABLE, "No reachable site can lead the group");
        } else {
            if (replica.getMark() != null && replica.hasRows() && !runtime.isDiskFull()) {
                repairer.repairEarly(replica);
            }
            forwarder.forwardToSite(call, voters, site);
        }
    }
}
