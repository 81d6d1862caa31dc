package io.kopra.testkit.model.learner;

import io.kopra.testkit.model.Model;
import io.kopra.testkit.model.learner.NodeState.Role;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One group on three full sites, with a planned move and rebuilds (journal/learner-model.md). Nodes 0 to 2 are the initial
 * voters of sites 0 to 2, and site 0 moves to node 3. The replacement of a lost disk reuses the node's index. A step is an
 * atomic exchange between nodes. Its first argument is the node that acts, and its second is the peer, position or site.
 */
final class LearnerModel implements Model<GroupState> {
    /**
     * The bounds of a search.
     *
     * @param positionCount at most 3
     * @param electionCount at most 2
     */
    record Scope(
            int initialLeader,
            int positionCount,
            int electionCount,
            int diskLossCount,
            boolean hasLease,
            boolean hasRecovery) {}

    static final int MOVE_SOURCE = 0;
    private static final int MOVE_TARGET = 3;
    private static final int SITE_COUNT = 3;
    private static final int NODE_COUNT = 4;
    private static final int MAJORITY = 2;

    private final Scope scope;
    private final Variant variant;
    private final List<Invariant> invariants;

    LearnerModel(Scope scope, Variant variant, List<Invariant> invariants) {
        this.scope = scope;
        this.variant = variant;
        this.invariants = invariants;
    }

    @Override
    public GroupState createInitialState() {
        GroupState state =
                new GroupState(createVoter(0, 0), createVoter(0, 0), createVoter(0, 0), new NodeState(Role.LEARNER));
        state.nodes[scope.initialLeader()].isLeader = true;
        state.isLeaseValid = scope.hasLease();
        return state;
    }

    private static NodeState createVoter(int history, int ballot) {
        NodeState voter = new NodeState(Role.VOTER);
        voter.installSnapshot(history);
        voter.promisedBallot = ballot;
        voter.acceptedBallot = ballot;
        return voter;
    }

    @Override
    public GroupState copyState(GroupState state) {
        return new GroupState(state);
    }

    @Override
    public long computeFingerprint(GroupState state) {
        return state.computeFingerprint();
    }

    @Override
    public @Nullable String findViolation(GroupState state) {
        for (Invariant invariant : invariants) {
            if (invariant.isViolated(state, variant)) {
                return invariant.name();
            }
        }
        return null;
    }

    @Override
    public List<Step<GroupState>> listSteps(GroupState state) {
        List<Step<GroupState>> steps = new ArrayList<>();
        for (int index = 0; index < NODE_COUNT; index++) {
            switch (state.nodes[index].role) {
                case VOTER -> addVoterSteps(state, index, steps);
                case LEARNER -> addLearnerSteps(state, steps);
                case CUTOVER_JOINER, REBUILD_JOINER -> addJoinSteps(state, index, steps);
                case RETAINED_COPY -> addReleaseStep(state, steps);
                case FORMER_VOTER, RELEASED -> {}
            }
            addFaultSteps(state, index, steps);
        }
        if (state.isLeaseValid) {
            steps.add(new Step<>("expireLease", MOVE_SOURCE, 0, next -> next.isLeaseValid = false));
        }
        if (state.isDegraded && isIntact(state, variant != Variant.STATUS_IGNORES_ROWS)) {
            steps.add(new Step<>("reportIntact", 0, 0, next -> next.isDegraded = false));
        }
        return steps;
    }

    private static int getSite(int index) {
        return index % SITE_COUNT;
    }

    private static boolean isIntact(GroupState state, boolean requiresRows) {
        return !state.hasNode(node -> node.role == Role.CUTOVER_JOINER
                || node.role == Role.REBUILD_JOINER
                || (requiresRows && node.role == Role.VOTER && !node.hasRows()));
    }

    private void addVoterSteps(GroupState state, int index, List<Step<GroupState>> steps) {
        if (state.nodes[index].isLeader) {
            addLeaderSteps(state, index, steps);
        }
        for (int peerIndex = 0; peerIndex < NODE_COUNT; peerIndex++) {
            addFetchStep(state, index, peerIndex, steps);
            if (peerIndex != index && state.nodes[peerIndex].role == Role.VOTER) {
                addElectionStep(state, index, peerIndex, steps);
                if (state.nodes[peerIndex].isLeader) {
                    addReplicationSteps(state, index, peerIndex, steps);
                }
            }
        }
    }

    private void addLeaderSteps(GroupState state, int index, List<Step<GroupState>> steps) {
        NodeState leader = state.nodes[index];
        if (variant.canEvaluateTransactions(leader) && leader.getLastPosition() < scope.positionCount()) {
            int log = Histories.appendEntry(leader.log, leader.acceptedBallot + 1);
            steps.add(new Step<>("propose", index, leader.getLastPosition() + 1, next -> next.nodes[index].log = log));
        }
        boolean isTrimmingSuspended = state.nodes[MOVE_TARGET].role == Role.CUTOVER_JOINER
                && variant != Variant.TRIMS_DURING_CUTOVER
                && !variant.movesWithoutRows();
        int position = leader.reportedPosition;
        if (leader.hasRows() && position > leader.stablePosition && !isTrimmingSuspended) {
            steps.add(new Step<>("trim", index, position, next -> next.nodes[index].stablePosition = position));
        }
    }

    private void addElectionStep(GroupState state, int index, int peerIndex, List<Step<GroupState>> steps) {
        boolean keepsRows = state.nodes[index].hasRows() && !state.nodes[index].needsSkip(state.nodes[peerIndex]);
        int electionCount = state.highestBallot - (state.isRecovered ? 1 : 0);
        if (electionCount < scope.electionCount() && (keepsRows || variant.electsWithoutRows())) {
            steps.add(new Step<>("elect", index, peerIndex, next -> {
                NodeState candidate = next.nodes[index];
                next.highestBallot++;
                next.nodes[peerIndex].raisePromise(next.highestBallot);
                candidate.raisePromise(next.highestBallot);
                candidate.raiseLog(next.nodes[peerIndex]);
                candidate.acceptedBallot = next.highestBallot;
                candidate.isLeader = true;
            }));
        }
    }

    private void addReplicationSteps(GroupState state, int index, int leaderIndex, List<Step<GroupState>> steps) {
        NodeState follower = state.nodes[index];
        NodeState leader = state.nodes[leaderIndex];
        if (follower.promisedBallot <= leader.acceptedBallot && leader.hasHigherLog(follower)) {
            steps.add(new Step<>("accept", index, leaderIndex, next -> {
                next.nodes[index].raisePromise(leader.acceptedBallot);
                next.nodes[index].raiseLog(leader);
                recordChoice(next, leader.log);
            }));
        }
        if (follower.acceptedBallot != leader.acceptedBallot) {
            return;
        }
        int position = follower.getLastPosition();
        if (position > leader.commitPosition
                && follower.promisedBallot == leader.acceptedBallot
                && !awaitsReader(state, leader, position)) {
            steps.add(new Step<>("commit", leaderIndex, position, next -> {
                recordChoice(next, follower.log);
                next.nodes[leaderIndex].commitEntries(position);
                next.acknowledgedPosition = Math.max(next.acknowledgedPosition, position);
            }));
        }
        steps.add(new Step<>("apply", index, leaderIndex, next -> {
            next.nodes[index].copyProgress(leader);
            if (follower.hasRows() || variant == Variant.STABLE_POSITION_IGNORES_ROWS) {
                next.nodes[leaderIndex].reportedPosition =
                        Math.clamp(next.nodes[index].commitPosition, leader.reportedPosition, leader.commitPosition);
            }
        }));
    }

    /** A grant counts for a site, so the vote of the site's current voter ends the wait. */
    private static boolean awaitsReader(GroupState state, NodeState leader, int position) {
        NodeState reader = state.nodes[state.nodes[MOVE_TARGET].role == Role.VOTER ? MOVE_TARGET : MOVE_SOURCE];
        return state.isLeaseValid
                && (reader.acceptedBallot != leader.acceptedBallot || reader.getLastPosition() < position);
    }

    private static void recordChoice(GroupState state, int history) {
        if (Histories.hasPrefix(history, state.chosenHistory)) {
            state.chosenHistory = history;
        } else if (!Histories.hasPrefix(state.chosenHistory, history)) {
            state.hasConflictingChoice = true;
        }
    }

    /** The voter installs the source's rows, and replays its own retained entries on them. */
    private void addFetchStep(GroupState state, int index, int sourceIndex, List<Step<GroupState>> steps) {
        NodeState voter = state.nodes[index];
        NodeState source = state.nodes[sourceIndex];
        if (!voter.hasRows()
                && source.isRowSource()
                && source.commitPosition <= voter.commitPosition
                && (source.commitPosition >= voter.stablePosition
                        || variant == Variant.FETCHES_ROWS_BELOW_STABLE_POSITION)) {
            steps.add(new Step<>("fetchRows", index, sourceIndex, next -> {
                next.nodes[index].rows = source.rows;
                next.nodes[index].commitPosition = Math.max(source.commitPosition, voter.stablePosition);
                next.nodes[index].commitEntries(voter.commitPosition);
            }));
        }
    }

    private void addLearnerSteps(GroupState state, List<Step<GroupState>> steps) {
        NodeState learner = state.nodes[MOVE_TARGET];
        NodeState source = state.nodes[MOVE_SOURCE];
        if (source.role != Role.VOTER) {
            return;
        }
        boolean needsSnapshot = !learner.hasRows() || learner.commitPosition < source.stablePosition;
        if (needsSnapshot && source.hasRows()) {
            steps.add(new Step<>("preCopy", MOVE_TARGET, MOVE_SOURCE, next -> {
                next.nodes[MOVE_TARGET].installSnapshot(source.rows);
                if (variant != Variant.SNAPSHOT_POSITION_IS_STABLE) {
                    next.nodes[MOVE_TARGET].stablePosition = source.stablePosition;
                }
                if (variant == Variant.LEARNER_COPIES_ACCEPTED_BALLOT) {
                    next.nodes[MOVE_TARGET].acceptedBallot = source.acceptedBallot;
                }
            }));
        }
        if (!needsSnapshot && learner.commitPosition < source.commitPosition && variant != Variant.NO_FORWARDING) {
            int position = learner.commitPosition + 1;
            steps.add(new Step<>("forward", MOVE_SOURCE, position, next -> {
                next.nodes[MOVE_TARGET].log =
                        Histories.appendEntry(learner.log, Histories.getEntry(source.log, position));
                next.nodes[MOVE_TARGET].commitEntries(position);
            }));
        }
        if (variant.movesWithoutRows() || (learner.hasRows() && isLearnerCurrent(state))) {
            steps.add(new Step<>("startCutover", MOVE_TARGET, MOVE_SOURCE, next -> {
                next.nodes[MOVE_TARGET].role = Role.CUTOVER_JOINER;
                next.nodes[MOVE_SOURCE].role = Role.FORMER_VOTER;
                next.nodes[MOVE_SOURCE].stopLeading();
            }));
        }
    }

    private boolean isLearnerCurrent(GroupState state) {
        int position = state.nodes[MOVE_TARGET].commitPosition;
        return switch (variant) {
            case NO_FORWARDING -> true;
            case LAG_MEASURED_IN_SITE -> position >= state.nodes[MOVE_SOURCE].commitPosition;
            default -> !state.hasNode(node -> node.stablePosition > position);
        };
    }

    private void addJoinSteps(GroupState state, int index, List<Step<GroupState>> steps) {
        NodeState joiner = state.nodes[index];
        boolean isCutover = joiner.role == Role.CUTOVER_JOINER;
        if (Integer.bitCount(joiner.listedSites) < MAJORITY
                && !(isCutover && variant == Variant.CUTOVER_WITHOUT_LISTING)) {
            for (int sourceIndex = 0; sourceIndex < NODE_COUNT; sourceIndex++) {
                NodeState source = state.nodes[sourceIndex];
                int siteBit = 1 << getSite(sourceIndex);
                if (variant.isListingSource(source) && (joiner.listedSites & siteBit) == 0) {
                    steps.add(new Step<>(
                            "list", index, sourceIndex, next -> copyListing(next.nodes[index], source, siteBit)));
                }
            }
        } else if (index != MOVE_TARGET || !state.isLeaseValid || variant == Variant.CUTOVER_WITHOUT_LEASE_WAIT) {
            steps.add(new Step<>("activate", index, getSite(index), next -> {
                next.nodes[index].role = Role.VOTER;
                next.nodes[index].listedSites = 0;
                if (index == MOVE_TARGET && next.nodes[MOVE_SOURCE].role == Role.FORMER_VOTER) {
                    next.nodes[MOVE_SOURCE].role = Role.RETAINED_COPY;
                }
            }));
        }
    }

    private void copyListing(NodeState joiner, NodeState source, int siteBit) {
        if (joiner.role != Role.CUTOVER_JOINER || variant != Variant.CUTOVER_OMITS_PROMISES) {
            joiner.raisePromise(source.promisedBallot);
        }
        if (Histories.hasPrefix(source.log, Histories.getPrefix(joiner.log, joiner.commitPosition))
                || variant == Variant.LISTING_REPLACES_COMMITS) {
            joiner.raiseLog(source);
        }
        joiner.copyProgress(source);
        joiner.listedSites |= siteBit;
    }

    private void addReleaseStep(GroupState state, List<Step<GroupState>> steps) {
        boolean canRelease = switch (variant) {
            case RELEASE_IGNORES_ROWS, MOVE_VOTES_AND_RELEASES_WITHOUT_ROWS -> isIntact(state, false);
            case RELEASE_IGNORES_OTHER_SITES -> state.nodes[MOVE_TARGET].isRowSource();
            default -> isIntact(state, true);
        };
        if (canRelease) {
            steps.add(new Step<>("release", MOVE_SOURCE, 0, next -> clearNode(next, MOVE_SOURCE, Role.RELEASED)));
        }
    }

    private static void clearNode(GroupState state, int index, Role role) {
        state.nodes[index] = new NodeState(role);
        if (index == MOVE_SOURCE) {
            state.isLeaseValid = false;
        }
    }

    private void addFaultSteps(GroupState state, int index, List<Step<GroupState>> steps) {
        Role role = state.nodes[index].role;
        if (role == Role.LEARNER) {
            // The loss of a learner is tolerated in addition to any other.
            steps.add(new Step<>("loseDisk", index, getSite(index), next -> clearNode(next, index, Role.LEARNER)));
        } else if (role != Role.RELEASED && !state.isDegraded && state.diskLossCount < scope.diskLossCount()) {
            boolean hasSuccessor = role == Role.FORMER_VOTER || role == Role.RETAINED_COPY;
            steps.add(new Step<>("loseDisk", index, getSite(index), next -> {
                clearNode(next, index, hasSuccessor ? Role.RELEASED : Role.REBUILD_JOINER);
                next.diskLossCount++;
                // After the scope's last loss the flag would only duplicate states.
                next.isDegraded = next.diskLossCount < scope.diskLossCount();
            }));
        }
        Role targetRole = state.nodes[MOVE_TARGET].role;
        if (scope.hasRecovery()
                && !state.isRecovered
                && state.nodes[index].isRowSource()
                && (targetRole == Role.LEARNER || targetRole == Role.CUTOVER_JOINER)) {
            steps.add(new Step<>("recover", index, getSite(index), next -> recoverGroup(next, index)));
        }
    }

    /** The other two sites lose their votes, and all three restart from the survivor's log. A cutover is cancelled. */
    private void recoverGroup(GroupState state, int survivorIndex) {
        int history = state.nodes[survivorIndex].log;
        state.isRecovered = true;
        state.isDegraded = false;
        state.isLeaseValid = false;
        state.highestBallot++;
        state.chosenHistory = history;
        state.acknowledgedPosition = Histories.getLength(history);
        for (int index = 0; index < SITE_COUNT; index++) {
            state.nodes[index] = createVoter(history, state.highestBallot);
        }
        state.nodes[survivorIndex].isLeader = true;
        NodeState learner = state.nodes[MOVE_TARGET];
        boolean keepsRows = variant == Variant.RECOVERY_KEEPS_LEARNER
                || (variant == Variant.RECOVERY_COMPARES_POSITIONS
                        && learner.commitPosition <= state.acknowledgedPosition);
        clearNode(state, MOVE_TARGET, Role.LEARNER);
        if (keepsRows && learner.hasRows()) {
            state.nodes[MOVE_TARGET].installSnapshot(learner.rows);
        }
    }
}
