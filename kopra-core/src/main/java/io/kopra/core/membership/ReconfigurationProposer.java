package io.kopra.core.membership;

import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.environment.Lane;
import io.kopra.core.membership.copy.MembershipSender;
import io.kopra.core.membership.copy.ShardCopier;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.MapTransitions;
import io.kopra.core.model.ProvisionalMaps;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.FallbackReply;
import io.kopra.core.proto.FallbackRequest;
import io.kopra.core.proto.FallbackState;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides the next map when the system shard cannot commit it. A site has no voter while its member joins, so one failure
 * may leave that shard too few voters to make the member one. Its sources, the former voter among them, are still a
 * majority, and run one Paxos instance for the map that ends the shard's epoch (journal/map-fallback.md).
 *
 * <p>A site whose voter's data is lost has no source. Its joining member votes for it once its copy is complete, but only
 * in its own attempts, so that no vote outlives a process whose disk may return to a state before that copy.
 */
final class ReconfigurationProposer {
    /** The newest map wins. Of two with one version, that is the committed one, or else the one of the higher ballot. */
    private static final Comparator<FallbackReply> LOGGED_MAP_ORDER = Comparator.<FallbackReply>comparingLong(
                    reply -> reply.getLoggedMap().getVersion())
            .thenComparing(FallbackReply::getIsLoggedMapCommitted)
            .thenComparing(FallbackReply::getLogBallot, Ballots::compareBallots);

    private final NodeRuntime runtime;
    private final Topology topology;
    private final LocalVoter localVoter;
    private final MembershipSender sender;
    private final ReconfigurationAcceptor acceptor;
    private final ShardCopier copier;
    private final MapStore store;
    private final Map<Integer, FallbackReply> repliesByMemberId = new TreeMap<>();

    /** The request of the current phase, or null between attempts. */
    private @Nullable FallbackRequest request;

    private int highestRound;
    private long nextAttemptNanos = Long.MAX_VALUE;

    ReconfigurationProposer(
            NodeRuntime runtime,
            Topology topology,
            LocalVoter localVoter,
            MembershipSender sender,
            ReconfigurationAcceptor acceptor,
            ShardCopier copier,
            MapStore store) {
        this.runtime = runtime;
        this.topology = topology;
        this.localVoter = localVoter;
        this.sender = sender;
        this.acceptor = acceptor;
        this.copier = copier;
        this.store = store;
    }

    /** A member that has finished its copy proposes; so does a source that has promised, in case that member has failed. */
    void runTick() {
        VoterSet voters = topology.findVoters(getSystemShardIndex());
        boolean isBlocked = voters != null && hasCopied(getShardMap()) && !voters.hasLiveMajority();
        if ((!isBlocked && !acceptor.hasPromised()) || getShardMap().getRecoveryMemberId() != ShardRecords.NO_MEMBER) {
            nextAttemptNanos = Long.MAX_VALUE;
            cancelAttempt();
        } else if (nextAttemptNanos == Long.MAX_VALUE) {
            scheduleAttempt();
        } else if (runtime.getNowNanos() >= nextAttemptNanos) {
            scheduleAttempt();
            startPhase(FallbackRequest.newBuilder()
                    .setEpoch(getSystemShard().getEpoch())
                    .setBallot(createBallot()));
        }
    }

    /** A source need not be a peer, and then detects no repeated incarnation. A random one makes the ballot unique. */
    private Ballot createBallot() {
        return localVoter.createBallot(++highestRound, 0).toBuilder()
                .setIncarnation(runtime.environment().random().nextInt(1, Integer.MAX_VALUE))
                .build();
    }

    /** The delay is random, so that proposers rarely compete. */
    private void scheduleAttempt() {
        long leaseNanos = runtime.intervals().leaseNanos();
        nextAttemptNanos =
                runtime.getNowNanos() + runtime.environment().random().nextLong(leaseNanos, 2 * leaseNanos);
    }

    private void cancelAttempt() {
        request = null;
        repliesByMemberId.clear();
    }

    /** The member is restarting, and its disk may have lost its vote. */
    void discardVote(int memberId) {
        if (ShardRecords.streamSourceIds(getSystemShard()).anyMatch(sourceId -> sourceId == memberId)) {
            cancelAttempt();
        }
    }

    private void startPhase(FallbackRequest.Builder next) {
        request = next.build();
        repliesByMemberId.clear();
        streamAcceptorIds()
                .forEach(memberId -> sender.sendMessage(
                        memberId, Lane.CONTROL, MembershipMessage.newBuilder().setFallbackRequest(next)));
    }

    private IntStream streamAcceptorIds() {
        Shard shard = getSystemShard();
        boolean votesForOwnSite = ShardRecords.getSourceId(shard, topology.getSite()) == ShardRecords.NO_MEMBER
                && hasCopied(getShardMap());
        return IntStream.concat(
                ShardRecords.streamSourceIds(shard),
                votesForOwnSite ? IntStream.of(topology.getMemberId()) : IntStream.empty());
    }

    void handleReply(int memberId, FallbackReply reply) {
        FallbackRequest current = request;
        FallbackState state = reply.getState();
        highestRound = Math.max(highestRound, state.getPromisedBallot().getRound());
        if (current == null
                || state.getEpoch() != current.getEpoch()
                || state.getEpoch() != getSystemShard().getEpoch()
                || !current.getBallot()
                        .equals(current.hasProposedMap() ? state.getAcceptedBallot() : state.getPromisedBallot())) {
            return;
        }
        repliesByMemberId.put(memberId, reply);
        if (repliesByMemberId.size() < ShardRecords.getMajority(getSystemShard())) {
            return;
        }
        if (current.hasProposedMap()) {
            cancelAttempt();
            runtime.countEvent(EventCounts.Event.MAP_FALLBACKS);
            runtime.timers().scheduleAfter(0, () -> store.publishMap(current.getProposedMap()));
        } else {
            startPhase(current.toBuilder().setProposedMap(chooseMap()));
        }
    }

    private ShardMap chooseMap() {
        return repliesByMemberId.values().stream()
                .map(FallbackReply::getState)
                .filter(FallbackState::hasAcceptedMap)
                .max(Comparator.comparing(FallbackState::getAcceptedBallot, Ballots::compareBallots))
                .map(FallbackState::getAcceptedMap)
                .orElseGet(this::planMap);
    }

    /** A logged map may be committed and in use, so the result is that map or its successor. */
    private ShardMap planMap() {
        ShardMap logged =
                Collections.max(repliesByMemberId.values(), LOGGED_MAP_ORDER).getLoggedMap();
        ShardMap base = logged.getVersion() > getShardMap().getVersion() ? logged : getShardMap();
        if (ShardRecords.getSystemShard(base).getEpoch() != getSystemShard().getEpoch()) {
            return base;
        }
        MapEditor editor = new MapEditor(base);
        if (hasCopied(base)) {
            editor.finishJoin(getSystemShardIndex(), topology.getSite());
        } else {
            editor.renewEpoch(getSystemShardIndex());
        }
        // A provisional map that the system group commits later must not undo this one.
        ShardMap successor = ProvisionalMaps.markConfirmed(editor.buildMap());
        MapTransitions.checkTransition(base, successor);
        return successor;
    }

    private boolean hasCopied(ShardMap shardMap) {
        long joinEpoch = ShardRecords.getJoinEpoch(
                ShardRecords.getSystemShard(shardMap), topology.getSite(), topology.getMemberId());
        return joinEpoch != 0 && copier.getCopiedJoinEpochs().getOrDefault(getSystemShardIndex(), 0L) == joinEpoch;
    }

    private ShardMap getShardMap() {
        return topology.getShardMap();
    }

    private Shard getSystemShard() {
        return ShardRecords.getSystemShard(getShardMap());
    }

    private int getSystemShardIndex() {
        return ShardRecords.computeSystemShard(getShardMap());
    }
}
