package io.kopra.core.paxos;

import io.kopra.core.cluster.MessageSender;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.RecipientSites;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.SiteSets;
import io.kopra.core.paxos.ProposalBatch.Proposal;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.HeapTails;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.BatchNotice;
import java.util.LinkedHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The follower's side of a {@link ProposalBatch}: one vote, and one visit to each group for the commit and for the trim. */
public final class BatchFollower {
    private static final class ReceivedBatch {
        final ProposalBatch proposals;

        /** The vote that waits for the latest WAL batch with one of the proposals. */
        @Nullable
        PendingVote vote;

        long committedIndexes;

        ReceivedBatch(ProposalBatch proposals) {
            this.proposals = proposals;
        }
    }

    /** The proposals in one WAL batch. A group that had to be loaded joins a later one than the others. */
    private final class PendingVote implements Runnable {
        final ProposalBatch proposals;
        final long walSequence = batches.getOpenSequence();
        long indexes;

        PendingVote(ProposalBatch proposals) {
            this.proposals = proposals;
        }

        @Override
        public void run() {
            messenger.sendNotice(
                    proposals.voters, SiteSets.of(proposals.leaderSite), votes.createBatchVote(proposals, indexes));
        }
    }

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final Messenger messenger;
    private final BatchWriter batches;
    private final ReplicaCache replicas;
    private final VoteSender votes;
    private final VoteScheduler voteScheduler;
    private final Retention retention;

    /** By id, oldest first. */
    private final LinkedHashMap<Long, ReceivedBatch> receivedBatches = new LinkedHashMap<>();

    public BatchFollower(
            NodeRuntime runtime,
            LocalVoter localVoter,
            Messenger messenger,
            BatchWriter batches,
            ReplicaCache replicas,
            VoteSender votes,
            Retention retention) {
        this.runtime = runtime;
        this.localVoter = localVoter;
        this.messenger = messenger;
        this.batches = batches;
        this.replicas = replicas;
        this.votes = votes;
        voteScheduler = new VoteScheduler(batches, localVoter.getSite(), runtime.intervals());
        this.retention = retention;
    }

    /** Has the batch of {@code accept} vote for its entries, which have just been logged. Returns false if it cannot. */
    boolean tryAddProposal(Replica replica, Accept accept, RecipientSites recipients) {
        VoterSet voters = localVoter.getVoters(replica);
        ReceivedBatch batch = receivedBatches.get(accept.batchId());
        if (batch == null) {
            batch = new ReceivedBatch(new ProposalBatch(
                    accept.batchId(), voters, recipients, accept.ballot().getSite(), runtime.getNowNanos()));
            receivedBatches.put(accept.batchId(), batch);
        } else if (batch.proposals.hasProposal(accept.batchIndex())
                || batch.proposals.voters.getEpoch() != voters.getEpoch()) {
            return false;
        }
        batch.proposals.addProposal(accept.batchIndex(), replica);
        if (batch.vote == null || batch.vote.walSequence != batches.getOpenSequence()) {
            batch.vote = new PendingVote(batch.proposals);
            voteScheduler.scheduleVote(batch.proposals, batch.vote);
        }
        batch.vote.indexes |= 1L << accept.batchIndex();
        return true;
    }

    /** Commits the selected proposals, and reports those that this node has applied once that is durable. */
    public void handleCommitted(MessageSender sender, BatchNotice notice) {
        ReceivedBatch batch = findBatch(sender, notice);
        if (batch == null) {
            return;
        }
        ProposalBatch proposals = batch.proposals;
        long indexes = notice.indexes() & proposals.getOpenIndexes() & ~batch.committedIndexes;
        batch.committedIndexes |= indexes;
        proposals.prefetchProposals(indexes);
        long appliedIndexes = 0;
        for (long rest = indexes; rest != 0; rest &= rest - 1) {
            Proposal proposal = proposals.getFirstProposal(rest);
            Replica replica = proposal.replica;
            if (proposals.isInEpoch(proposal, localVoter)
                    && Ballots.isSame(proposal.ballot, replica.getAcceptedBallot())) {
                retention.logProgress(replica, proposal.position, 0);
                if (retention.isFullReplica(replica) && replica.getCommitPosition() >= proposal.position) {
                    appliedIndexes |= Long.lowestOneBit(rest);
                }
            }
        }
        if (appliedIndexes != 0) {
            BatchNotice report = new BatchNotice(proposals.id, appliedIndexes, BatchNotice.Progress.APPLIED);
            batches.runAfterLazySync(
                    () -> messenger.sendNoticeLazily(proposals.voters, SiteSets.of(proposals.leaderSite), report));
        }
    }

    /** Retires the selected proposals, and passes their replicas to {@code onSettled}. */
    public void handleSettlement(
            MessageSender sender, BatchNotice notice, BatchNotice.Settlement settlement, Consumer<Replica> onSettled) {
        ReceivedBatch batch = findBatch(sender, notice);
        if (batch == null) {
            return;
        }
        ProposalBatch proposals = batch.proposals;
        long indexes = notice.indexes() & proposals.getOpenIndexes();
        proposals.prefetchProposals(indexes);
        for (long rest = indexes; rest != 0; rest &= rest - 1) {
            Proposal proposal = proposals.getFirstProposal(rest);
            if (proposals.isInEpoch(proposal, localVoter)) {
                retention.settleProposal(proposal, proposals.recipients, settlement);
                onSettled.accept(proposal.replica);
            }
        }
        proposals.releaseSettledProposals(indexes, settlement, replicas);
        if (proposals.getOpenIndexes() == 0) {
            receivedBatches.remove(proposals.id);
        }
    }

    private @Nullable ReceivedBatch findBatch(MessageSender sender, BatchNotice notice) {
        ReceivedBatch batch = receivedBatches.get(notice.batchId());
        return batch != null && sender.site() == batch.proposals.leaderSite && sender.isVoterIn(batch.proposals.voters)
                ? batch
                : null;
    }

    /** Ends the batches that are overdue, and leaves their unfinished groups to the work index. Called once per tick. */
    public void expireBatches() {
        long cutoffNanos = runtime.getNowNanos() - runtime.intervals().getAcceptTimeoutNanos();
        while (!receivedBatches.isEmpty()
                && receivedBatches.firstEntry().getValue().proposals.startNanos <= cutoffNanos) {
            ProposalBatch proposals = receivedBatches.pollFirstEntry().getValue().proposals;
            for (long rest = proposals.getOpenIndexes(); rest != 0; rest &= rest - 1) {
                Proposal proposal = proposals.getFirstProposal(rest);
                if (proposal.replica.getStablePosition() < proposal.position) {
                    replicas.indexOverdueWork(proposal.replica);
                }
            }
            proposals.releaseProposals(proposals.getOpenIndexes(), replicas);
        }
    }

    HeapTails getTails() {
        return replicas.getTails();
    }
}
