package io.kopra.core.replica;

import io.kopra.core.cluster.FailureDetector;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.environment.Lane;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.ClientPositions;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.Intervals;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.ControlMessage;
import io.kopra.core.wire.ReplicaMessage;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What every protocol role of a running node works with. */
public record NodeContext(
        NodeRuntime runtime,
        Topology topology,
        FailureDetector detector,
        Messenger messenger,
        BatchWriter batches,
        ReplicaCache replicas,
        ReplicaLog replicaLog,
        ShardTerms terms,
        int incarnation) {
    public int getSite() {
        return topology.getSite();
    }

    public long getNowNanos() {
        return runtime.getNowNanos();
    }

    public Intervals getIntervals() {
        return runtime.intervals();
    }

    public boolean isDiskFull() {
        return runtime.environment().storage().isDiskFull();
    }

    public void countEvent(EventCounts.Event event) {
        runtime.events().countEvent(event);
    }

    /** Returns the replica's voters, or null if this node is not one of them now. */
    public @Nullable VoterSet findVoters(Replica replica) {
        return topology.findVotersIfVoting(replica.getShard());
    }

    /** Returns the voters of a replica that this node is known to vote for. */
    public VoterSet getVoters(Replica replica) {
        return Objects.requireNonNull(findVoters(replica));
    }

    /** See {@link ClientPositions#computeShardOffset}. */
    public long getShardOffset(Replica replica) {
        return ClientPositions.computeShardOffset(topology.getShardMap(), replica.getShard());
    }

    /** Returns what turns the replica's log positions into client positions. */
    public long getPositionOffset(Replica replica) {
        return ClientPositions.computeOffset(getShardOffset(replica), replica.getState());
    }

    /** Returns the replica's commit position as requests and responses name it. */
    public long getClientPosition(Replica replica) {
        return ClientPositions.computePosition(
                replica.getCommitPosition(), getShardOffset(replica), replica.getState());
    }

    public Ballot createBallot(int round, int term) {
        return Ballot.newBuilder()
                .setRound(round)
                .setTerm(term)
                .setSite(getSite())
                .setMemberId(topology.getMemberId())
                .setIncarnation(incarnation)
                .build();
    }

    /** Returns whether this process proposed {@code ballot}. */
    public boolean isOwnBallot(Ballot ballot) {
        return ballot.getMemberId() == topology.getMemberId() && ballot.getIncarnation() == incarnation;
    }

    /** Returns whether this process leads the group, as far as it knows. Leadership outlasts idleness and eviction. */
    public boolean isLeading(Replica replica) {
        return isOwnBallot(replica.getPromisedBallot())
                && Ballots.isSame(replica.getPromisedBallot(), replica.getAcceptedBallot())
                && replica.hasRows()
                && !terms.isFenced(replica.getShard(), replica.getPromisedBallot())
                && findVoters(replica) != null;
    }

    /** Returns a message about the replica's group, to which the caller adds the content. */
    public GroupMessage.Builder createMessage(Replica replica) {
        return GroupMessage.newBuilder().setGroupId(replica.getGroupId());
    }

    /** Sends {@code message} to the group's voter at {@code site}, if this node still votes. */
    public void sendMessage(Replica replica, int site, GroupMessage message) {
        sendMessage(replica, site, false, message);
    }

    /** Like {@link #sendMessage(Replica, int, GroupMessage)}. Returns the lane, which is BULK for background work. */
    public Lane sendMessage(Replica replica, int site, boolean isBackground, GroupMessage message) {
        return sendMessage(replica, site, isBackground, new ControlMessage(message));
    }

    public Lane sendMessage(Replica replica, int site, boolean isBackground, ReplicaMessage message) {
        Lane lane = isBackground ? Lane.BULK : Messenger.selectLane(message.getPayloadBytes());
        VoterSet voters = findVoters(replica);
        if (voters != null) {
            messenger.sendToSites(voters, SiteSets.of(site), lane, message);
        }
        return lane;
    }

    /** Sends a message that no client waits for to the group's voters at {@code sites}, if this node still votes. */
    public void sendLazily(Replica replica, int sites, GroupMessage message) {
        sendLazily(replica, sites, new ControlMessage(message));
    }

    public void sendLazily(Replica replica, int sites, ReplicaMessage message) {
        VoterSet voters = findVoters(replica);
        if (voters != null) {
            messenger.sendLazily(voters, sites, message);
        }
    }
}
