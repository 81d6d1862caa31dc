package io.kopra.core.read;

import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.model.Placements;
import io.kopra.core.model.SiteSets;
import io.kopra.core.paxos.LeaderChoice;
import io.kopra.core.paxos.PlacementPolicy;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Placement;
import io.kopra.core.proto.PlacementRefresh;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.WorkKind;
import io.kopra.core.runtime.NodeRuntime;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Starts a placement change that no write carries: makes a site that reads the group often a reader, and moves the
 * group's leadership to where the reads are served, or back to its home.
 */
public final class ReaderPromotion {
    /** Bounds the elections and entries that reads cause, as when a site fails or returns. */
    private static final int MAX_REFRESHES_IN_FLIGHT = 1024;

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final LeaderChoice leaderChoice;
    private final PlacementPolicy policy;
    private final BiConsumer<Call, Consumer<Response>> submitter;
    private final Set<String> refreshingGroupIds = new HashSet<>();

    public ReaderPromotion(
            NodeRuntime runtime,
            LocalVoter localVoter,
            LeaderChoice leaderChoice,
            PlacementPolicy policy,
            BiConsumer<Call, Consumer<Response>> submitter) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.leaderChoice = leaderChoice;
        this.policy = policy;
        this.submitter = submitter;
    }

    /** Counts a current read that a client of {@code originSite} has sent. */
    void countRead(Replica replica, int originSite) {
        if (originSite != localVoter.getSite() && policy.countForwardedRead(replica, originSite)) {
            refreshPlacement(replica);
        }
    }

    /** Called for a read that this node cannot serve from its leases. {@code leaderSite} should lead the group. */
    void promoteIfUseful(Replica replica, VoterSet voters, int leaderSite) {
        Placement placement = replica.getPlacement();
        if (!Placements.isAssigned(placement)
                || SiteSets.contains(replica.getLatestPlacement().getReaderSites(), localVoter.getSite())
                || runtime.settings().readPolicy() == NodeSettings.ReadPolicy.QUORUM) {
            return;
        }
        // An election costs several times a forwarded read, and most groups are not read again soon.
        if (++replica.getActivity().nonLocalReadCount > 1
                && (leaderSite == localVoter.getSite() || leaderChoice.canTakeBack(replica, voters))) {
            refreshPlacement(replica);
        }
    }

    /**
     * Takes over the group if this node is its home and is ready. Called when no client is likely to wait for the
     * election: after a leader at another site has finished a write, and in the background.
     */
    public void reclaimLeadership(Replica replica) {
        if (WorkKind.NON_PREFERRED_LEADER.isIn(replica.getWorkKinds())
                && leaderChoice.canTakeBack(replica, localVoter.getVoters(replica))) {
            refreshPlacement(replica);
        }
    }

    private static Call createRefresh(String groupId) {
        return Call.newBuilder()
                .setRequest(Request.newBuilder().setGroupId(groupId))
                .setPlacementRefresh(PlacementRefresh.getDefaultInstance())
                .build();
    }

    private void refreshPlacement(Replica replica) {
        String groupId = replica.getGroupId();
        if (refreshingGroupIds.size() < MAX_REFRESHES_IN_FLIGHT && refreshingGroupIds.add(groupId)) {
            Call call = createRefresh(groupId);
            runtime.timers().scheduleAfter(0, () -> submitter.accept(call, _ -> refreshingGroupIds.remove(groupId)));
        }
    }
}
