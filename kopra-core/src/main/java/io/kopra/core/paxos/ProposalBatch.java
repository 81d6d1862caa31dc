package io.kopra.core.paxos;

import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.ChangeLog;
import io.kopra.core.coordinator.RecipientSites;
import io.kopra.core.proto.Ballot;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.runtime.TicketQueue;
import io.kopra.core.wire.BatchNotice;
import io.kopra.core.wire.ReplicaMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One voter's record of the proposals that a leader sent together to the same sites, for any number of groups. A {@link
 * BatchNotice} selects them by index. A proposal is <i>open</i>, and keeps its replica cached, until it is released.
 */
final class ProposalBatch {
    static final int MAX_PROPOSALS = Long.SIZE;

    /** The log of a group through {@code position}, as accepted in {@code ballot}. */
    static final class Proposal {
        final Replica replica;
        final Ballot ballot;
        final long position;

        /** At the leader, the batch of the group's previous proposal. */
        final long previousBatchId;

        /** See {@link ChangeLog#addAccept}. Set once the accept is durable. */
        long listTicket = TicketQueue.NO_TICKET;

        private Proposal(Replica replica) {
            this.replica = replica;
            ballot = replica.getAcceptedBallot();
            position = replica.getLastPosition();
            previousBatchId = replica.getTailBatchId();
        }
    }

    final long id;
    final VoterSet voters;
    final RecipientSites recipients;
    final int leaderSite;
    final long startNanos;

    private @Nullable Proposal[] proposals = new Proposal[8];
    private long openIndexes;

    ProposalBatch(long id, VoterSet voters, RecipientSites recipients, int leaderSite, long startNanos) {
        this.id = id;
        this.voters = voters;
        this.recipients = recipients;
        this.leaderSite = leaderSite;
        this.startNanos = startNanos;
    }

    /** Adds the end of the replica's log, which it has just accepted. */
    void addProposal(int index, Replica replica) {
        if (index >= proposals.length) {
            proposals = Arrays.copyOf(proposals, 2 * Integer.highestOneBit(index));
        }
        proposals[index] = new Proposal(replica);
        openIndexes |= 1L << index;
        replica.addOpenProposal();
    }

    boolean hasProposal(int index) {
        return index < proposals.length && proposals[index] != null;
    }

    /** Returns the proposal at the lowest of {@code indexes}. */
    Proposal getFirstProposal(long indexes) {
        return Objects.requireNonNull(proposals[Long.numberOfTrailingZeros(indexes)]);
    }

    long getOpenIndexes() {
        return openIndexes;
    }

    /** Returns whether this node still votes for the proposal's group, in the epoch of the batch. */
    boolean isInEpoch(Proposal proposal, LocalVoter localVoter) {
        VoterSet currentVoters = localVoter.findVoters(proposal.replica);
        return currentVoters != null && currentVoters.getEpoch() == voters.getEpoch();
    }

    /** Releases the proposals at {@code indexes}, which are open, after {@code settlement} has been applied to them. */
    void releaseSettledProposals(long indexes, BatchNotice.Settlement settlement, ReplicaCache replicas) {
        releaseProposals(indexes, replicas);
        for (long rest = settlement.isStable() ? 0 : indexes; rest != 0; rest &= rest - 1) {
            replicas.indexRetainedEntriesIfCold(getFirstProposal(rest).replica);
        }
    }

    /** Releases the open proposals among {@code indexes}. */
    void releaseProposals(long indexes, ReplicaCache replicas) {
        for (long rest = indexes & openIndexes; rest != 0; rest &= rest - 1) {
            Replica replica = getFirstProposal(rest).replica;
            replica.removeOpenProposal();
            replicas.markChanged(replica);
        }
        openIndexes &= ~indexes;
    }

    void prefetchProposals(long indexes) {
        List<Replica> replicas = new ArrayList<>(Long.bitCount(indexes));
        for (long rest = indexes; rest != 0; rest &= rest - 1) {
            replicas.add(getFirstProposal(rest).replica);
        }
        Replica.prefetchReplicas(replicas);
    }

    /** Like {@link #prefetchProposals}, for the replicas' own fields. */
    void prefetchFields(long indexes) {
        for (long rest = indexes; rest != 0; rest &= rest - 1) {
            getFirstProposal(rest).replica.prefetchFields();
        }
    }

    /** Returns what {@code notice} says of the proposal at {@code index}. */
    ReplicaMessage expandNotice(BatchNotice notice, int index) {
        Proposal proposal = Objects.requireNonNull(proposals[index]);
        return notice.expandNotice(index, proposal.replica.getGroupId(), proposal.ballot, proposal.position);
    }

    /** Passes what {@code notice} says of the released proposals to {@code receiver}. */
    void expandForReleased(BatchNotice notice, Consumer<ReplicaMessage> receiver) {
        for (long rest = notice.indexes() & ~openIndexes; rest != 0; rest &= rest - 1) {
            int index = Long.numberOfTrailingZeros(rest);
            if (hasProposal(index)) {
                receiver.accept(expandNotice(notice, index));
            }
        }
    }
}
