package io.kopra.core.replica;

import io.kopra.api.ReadVersion;
import io.kopra.api.proto.Shard;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.ClientPositions;
import io.kopra.core.model.HistoryChain;
import io.kopra.core.proto.Ballot;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** This process as a voter of groups: their other voters, its ballots, and the positions that it shows to clients. */
public record LocalVoter(Topology topology, ShardTerms terms, int incarnation, long runId) {
    public int getSite() {
        return topology.getSite();
    }

    /** Returns the replica's voters, or null if this node is not one of them now. */
    public @Nullable VoterSet findVoters(Replica replica) {
        return topology.findVotersIfVoting(replica.getShard());
    }

    /** Returns the voters of a replica that this node is known to vote for. */
    public VoterSet getVoters(Replica replica) {
        return Objects.requireNonNull(findVoters(replica));
    }

    /** See {@link ClientPositions#computeBaseOffset}. */
    public long getShardOffset(Replica replica) {
        return ClientPositions.computeBaseOffset(topology.getShardMap(), getShard(replica));
    }

    /** Prefers the record that equal shards share, which is in the processor's caches. */
    private Shard getShard(Replica replica) {
        VoterSet voters = topology.findVoters(replica.getShard());
        return voters == null ? topology.getShardMap().getShards(replica.getShard()) : voters.getRecord();
    }

    /** Returns the replica's commit position as requests and responses name it. */
    public long getClientPosition(Replica replica) {
        return ClientPositions.computePosition(
                replica.getCommitPosition(), getShardOffset(replica), replica.getState());
    }

    /** Returns what a read at the commit position tells its client. The replica must have rows. */
    public ReadVersion getReadVersion(Replica replica) {
        return ClientPositions.computeVersion(
                replica.getCommitPosition(),
                getShardOffset(replica),
                getShard(replica).getResetToken(),
                replica.getState());
    }

    /** Returns the {@code proposerHash} of {@link HistoryChain#computeEntryId} for a group that this process leads. */
    public long hashProposer(Replica replica) {
        return HistoryChain.mixValue(Ballots.hashBallot(replica.getPromisedBallot()), runId);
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
}
