package io.kopra.core.read;

import com.google.protobuf.ByteString;
import io.kopra.api.HistoryIds;
import io.kopra.api.KopraException;
import io.kopra.api.ReadVersion;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.core.catchup.Repairer;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.execution.JobQueue;
import io.kopra.core.execution.MeteredReader;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.SiteSets;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.paxos.LeaderChoice;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.LogId;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.routing.CallTable;
import io.kopra.core.routing.Forwarder;
import io.kopra.core.routing.PendingCall;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transaction.GroupExport;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Serves a read from the local rows if its consistency allows, and otherwise passes it to a site that can. */
public final class ReadService {
    private static final int MIN_SMALL_READ_PERMITS = 64;
    private static final int MAX_SMALL_READ_PERMITS = 256;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final LocalVoter localVoter;
    private final CurrentReads currentReads;
    private final LeaderChoice leaderChoice;
    private final Forwarder forwarder;
    private final Repairer repairer;
    private final ReaderPromotion promotion;
    private final Pins pins;
    private final CachedRows cachedRows = new CachedRows();
    private final ImmediateReads immediateReads;
    private final ReadBatcher batcher;
    private final JobQueue smallReads;
    private final JobQueue largeReads;

    public ReadService(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            ReplicaCache replicas,
            CurrentReads currentReads,
            LeaderChoice leaderChoice,
            Forwarder forwarder,
            Repairer repairer,
            ReaderPromotion promotion) {
        this.runtime = runtime;
        this.topology = topology;
        this.localVoter = localVoter;
        this.currentReads = currentReads;
        this.leaderChoice = leaderChoice;
        this.forwarder = forwarder;
        this.repairer = repairer;
        this.promotion = promotion;
        long maxBytes = runtime.settings().capacity().maxBufferedBytes() / 2;
        pins = new Pins(runtime, localVoter);
        smallReads = new JobQueue(
                "reads",
                Math.clamp(maxBytes / MeteredReader.SMALL_JOB_BYTES, MIN_SMALL_READ_PERMITS, MAX_SMALL_READ_PERMITS));
        largeReads = JobQueue.createForLargeJobs("large reads", runtime);
        immediateReads = new ImmediateReads(runtime, topology, replicas, currentReads, cachedRows);
        batcher = new ReadBatcher(runtime, localVoter, replicas, this::startRead);
    }

    /** See {@link ImmediateReads}. */
    public void serveSimpleReads(Call caller, List<SimpleRead> reads, SimpleRead.Receiver receiver) {
        immediateReads.serveReads(caller, reads, receiver);
    }

    public void serveRead(Replica replica, VoterSet voters, PendingCall call) {
        ReadRequest read = call.getRequest().getRead();
        Consistency consistency = read.getConsistency();
        boolean hasPosition = consistency == Consistency.AT_LEAST || consistency == Consistency.EXACT;
        // After a loss of data, a replica at that position still has each earlier write that has survived.
        boolean isReached = hasPosition && read.getPosition() <= localVoter.getClientPosition(replica);
        if (replica.hasRows() && (isReached || consistency == Consistency.SNAPSHOT)) {
            executeRead(replica, call);
        } else if (consistency == Consistency.SNAPSHOT && replica.isChangingRowSites()) {
            // This choice falls back on the demoted sites.
            forwardRead(replica, voters, call, leaderChoice.chooseLeaderSite(replica, voters, call.getDeclinedSites()));
        } else if (consistency == Consistency.SNAPSHOT) {
            forwarder.forwardToFullSite(call, voters, replica.getPlacement());
        } else if (!call.tryAwaitGeneration()) {
            serveCurrentRead(replica, voters, call);
        }
    }

    private void serveCurrentRead(Replica replica, VoterSet voters, PendingCall call) {
        LogId mark = replica.getMark();
        // After a leader change that this replica missed, it is probably no longer a reader.
        boolean hasMissedBallot = mark != null && Ballots.isHigher(mark.getBallot(), replica.getAcceptedBallot());
        promotion.countRead(replica, call.getOrigin().site());
        // A local read would fetch the missed puts into the disk reserve.
        boolean lacksSpace = mark != null && runtime.isDiskFull();
        if (hasMissedBallot || lacksSpace || !currentReads.canReadLocally(replica, voters, call)) {
            if (!voters.hasReadableMajority()) {
                CallTable.failWithoutMajority(call, voters);
                return;
            }
            if (mark != null && replica.hasRows()) {
                repairer.repairEarly(replica);
            }
            int declinedSites = call.getDeclinedSites();
            int site = leaderChoice.chooseLeaderSite(replica, voters, declinedSites);
            promotion.promoteIfUseful(replica, voters, site);
            int responsiveSites = voters.getResponsiveSites();
            if (site != LeaderChoice.NO_SITE && !SiteSets.contains(responsiveSites, site)) {
                // Any full replica can serve the read by asking a majority, so it need not wait for a suspicion.
                int otherSite = leaderChoice.chooseLeaderSite(replica, voters, declinedSites | ~responsiveSites);
                site = otherSite == LeaderChoice.NO_SITE ? site : otherSite;
            }
            if (site != topology.getSite() && (site != LeaderChoice.NO_SITE || !replica.hasRows())) {
                forwardRead(replica, voters, call, site);
                return;
            }
        }
        currentReads.awaitCurrent(replica, voters, call, () -> executeRead(replica, call));
    }

    private void forwardRead(Replica replica, VoterSet voters, PendingCall call, int site) {
        if (site == LeaderChoice.NO_SITE) {
            repairer.markLaggingReplicas(replica);
            call.handBack(ErrorCode.UNAVAILABLE, "No full replica of the group is reachable");
        } else {
            forwarder.forwardToSite(call, voters, site);
        }
    }

    /** Answers {@code call} at the replica's commit position: at once if its rows are cached, or else from a worker. */
    private void executeRead(Replica replica, PendingCall call) {
        ReadRequest read = call.getRequest().getRead();
        ByteString response = !read.getCreatesPin() && checkRead(read, call.getCall(), replica) == null
                ? cachedRows.tryExecuteRequest(
                        runtime.environment().storage(), replica, localVoter.getReadVersion(replica), call.getRequest())
                : null;
        if (response != null) {
            call.sendResponse(StoredMessages.parseMessage(Response.parser(), response));
        } else {
            batcher.executeRead(replica, createJob(call));
        }
    }

    private ReadJob createJob(PendingCall call) {
        return new ReadJob(call, pins, smallReads, largeReads);
    }

    private boolean startRead(Replica replica, ReadJob job) {
        PendingCall call = job.getCall();
        if (!replica.hasRows()) {
            call.routeAgain();
            return false;
        }
        ReadRequest read = call.getRequest().getRead();
        Response.Builder response = localVoter.getReadVersion(replica).createResponse();
        RequestError error = checkRead(read, call.getCall(), replica);
        if (error != null) {
            call.sendResponse(response.setError(error).build());
            return false;
        }
        if (read.getCreatesPin()) {
            response.setPinId(pins.createPin(replica, call));
        }
        if (read.getQueriesCount() == 0) {
            call.sendResponse(response.build());
            return false;
        }
        job.prepareAttempt(replica.getState(), response.build());
        return true;
    }

    private @Nullable RequestError checkRead(ReadRequest read, Call call, Replica replica) {
        if (read.getConsistency() == Consistency.EXACT) {
            ReadVersion version = localVoter.getReadVersion(replica);
            if (!version.matchesPosition(read.getPosition(), read.getHistoryId())) {
                return KopraException.createError(
                        ErrorCode.STALE_POSITION,
                        "The group is at position %s, not %s"
                                .formatted(
                                        HistoryIds.formatPosition(version.position(), version.historyId()),
                                        HistoryIds.formatPosition(read.getPosition(), read.getHistoryId())));
            }
        }
        if (read.getCreatesPin() && !pins.tryMakeRoom(replica, call)) {
            return KopraException.createError(
                    ErrorCode.OVERLOADED,
                    "The node holds too many read-only transactions, in total or for this connection or certificate");
        }
        return GroupExport.checkCutEpoch(read, topology.getShardMap());
    }

    /** Needs no vote in the shard and no replica, because a pin is a snapshot of the store. */
    public void servePinnedRead(PendingCall call) {
        servePinnedRead(createJob(call));
    }

    private void servePinnedRead(ReadJob job) {
        PendingCall call = job.getCall();
        ReadRequest read = call.getRequest().getRead();
        int memberId = Pins.getPinMemberId(read.getPinId());
        Pins.Pin pin = pins.findPin(read.getPinId(), call.getRequest().getGroupId());
        if (pin != null) {
            pins.recordUse(pin, call);
            queryPin(pin, job);
            return;
        }
        job.releasePermits();
        if (memberId == topology.getMemberId() || topology.findMember(memberId) == null) {
            call.sendError(
                    ErrorCode.POSITION_TOO_OLD,
                    "Pin %d has expired, or its node has restarted or left the cluster".formatted(read.getPinId()));
        } else if (!forwarder.tryForwardToMember(call, memberId)) {
            call.sendError(ErrorCode.UNAVAILABLE, "Member %d, which holds the pin, is unreachable".formatted(memberId));
        }
    }

    private void queryPin(Pins.Pin pin, ReadJob job) {
        PendingCall call = job.getCall();
        ReadRequest read = call.getRequest().getRead();
        Response header = pin.version.createResponse().setPinId(read.getPinId()).build();
        if (pin.hasLargeEffects()) {
            job.markLarge();
        }
        if (read.getQueriesCount() == 0) {
            releasePinIfRequested(read);
            call.sendResponse(header);
        } else if (job.getPermit().tryAcquire()) {
            job.prepareAttempt(pin.state, header);
            pins.queryPin(pin, job::executeQueries, _ -> {
                if (job.finishAttempt()) {
                    releasePinIfRequested(read);
                } else {
                    servePinnedRead(job);
                }
            });
        } else {
            job.getPermit().awaitGrant(call, () -> servePinnedRead(job));
        }
    }

    private void releasePinIfRequested(ReadRequest read) {
        if (read.getReleasesPin()) {
            pins.releasePin(read.getPinId());
        }
    }

    /** Ends the read-only transactions of a group whose rows the scrubber has rejected. */
    public void releaseGroupPins(String groupId) {
        pins.releaseGroupPins(groupId);
    }

    /** Keeps the pins of these client connections, which another node may have accepted. */
    public void recordOpenConnections(Collection<Long> connectionIds) {
        pins.recordOpenConnections(Set.copyOf(connectionIds));
    }

    public void releaseAllPins() {
        pins.releaseAllPins();
    }

    /** Called once per tick. */
    public void releaseIdleState() {
        pins.expirePins();
        batcher.removeIdleBatches();
        smallReads.removeExpiredWaiters();
        largeReads.removeExpiredWaiters();
    }
}
