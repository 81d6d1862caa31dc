package io.kopra.core.read;

import io.kopra.core.NodeContext;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.paxos.LeaderChoice;
import io.kopra.core.replica.Replica;
import io.kopra.core.runtime.SiteSets;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;

/**
 * When a peer fails, takes over the recently written groups that it led and whose successor this node is, so that
 * their next write needs no election (journal/first-write.md).
 */
public final class GroupTakeover {
    private static final int MAX_RECENT_WRITES = 65_536;
    private static final int MAX_GROUPS_PER_TICK = 400;

    private final NodeContext context;
    private final LeaderChoice leaderChoice;
    private final ReaderPromotion promotion;
    private final ArrayDeque<String> recentGroupIds = new ArrayDeque<>();
    private final LinkedHashSet<String> pendingGroupIds = new LinkedHashSet<>();
    private long suspectedCount;

    public GroupTakeover(NodeContext context, LeaderChoice leaderChoice, ReaderPromotion promotion) {
        this.context = context;
        this.leaderChoice = leaderChoice;
        this.promotion = promotion;
        context.replicas().addCommitListener((replica, _) -> recordWrite(replica));
    }

    private void recordWrite(Replica replica) {
        if (replica.hasRows() && replica.getAcceptedBallot().getSite() != context.getSite()) {
            recentGroupIds.addFirst(replica.getGroupId());
            if (recentGroupIds.size() > MAX_RECENT_WRITES) {
                recentGroupIds.removeLast();
            }
        }
    }

    /** Called once per tick. */
    public void takeOverGroups() {
        long previousCount = suspectedCount;
        suspectedCount =
                context.topology().getPeers().stream().filter(Peer::isSuspected).count();
        if (suspectedCount > previousCount) {
            pendingGroupIds.addAll(recentGroupIds);
        }
        for (int count = 0; count < MAX_GROUPS_PER_TICK && !pendingGroupIds.isEmpty(); count++) {
            context.replicas().withReplica(pendingGroupIds.removeFirst(), this::takeOverGroup);
        }
    }

    private void takeOverGroup(Replica replica) {
        VoterSet voters = context.findVoters(replica);
        if (voters != null
                && voters.hasLiveMajority()
                && !SiteSets.contains(
                        voters.getLiveSites(), replica.getPromisedBallot().getSite())
                && leaderChoice.chooseLeaderSite(replica, voters, 0) == context.getSite()) {
            promotion.refreshPlacement(replica);
        }
    }
}
