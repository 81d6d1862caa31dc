package io.kopra.core.paxos;

import io.kopra.core.clock.ClusterClocks;
import io.kopra.core.cluster.MessageSender;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.RecipientSites;
import io.kopra.core.environment.Lane;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.SiteSets;
import io.kopra.core.paxos.ProposalBatch.Proposal;
import io.kopra.core.proto.Placement;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.GroupMessenger;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.runtime.StageHistogram;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.Accepted;
import io.kopra.core.wire.BatchNotice;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.core.wire.StableNotice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of a {@link ProposalBatch}. Votes and reports touch only the batch. Each group is visited twice:
 * when its proposal commits, and when every live voter has it. A proposal that needs anything more, such as a resend or
 * a wait for a lease, leaves the batch with its votes (journal/proposal-batches.md).
 */
public final class BatchLeader {
    /** Continues with a proposal that cannot commit in its batch. */
    interface Fallback {
        /** Calls {@link #detachTail} if this node leads the group. {@code lateSites} have not voted in time. */
        void replicateSeparately(Replica replica, int lateSites);
    }

    /** What the proposals of a batch have in common. {@code standbySites} are not waited for, and {@code omittedSites} get no message. */
    record Recipients(VoterSet voters, RecipientSites sites, int rowSites, int standbySites, int omittedSites) {
        /** Returns the sites that get the batch's messages, this node's included. */
        int getAddressedSites() {
            return ~sites.skippedSites() & ~omittedSites;
        }
    }

    /** How the oldest uncommitted proposal of a group was sent. */
    record DetachedTail(long epoch, int skippedSites, long sentNanos) {}

    private static final class SentBatch {
        final ProposalBatch proposals;
        final Recipients recipients;
        /** That of the first proposal. The others have the same readers and successor. */
        final Placement placement;

        final BatchTally tally;
        int proposalCount;
        long committedIndexes;
        long progressNanos;
        boolean isOverdue;
        /** The batch must stay until it expires, to pass on the votes for those proposals. */
        boolean hasDetachedProposals;

        SentBatch(ProposalBatch proposals, Recipients recipients, Placement placement) {
            this.proposals = proposals;
            this.recipients = recipients;
            this.placement = placement;
            tally = new BatchTally(proposals.voters.getSiteCount());
            progressNanos = proposals.startNanos;
        }

        long getUncommittedIndexes() {
            return proposals.getOpenIndexes() & ~committedIndexes;
        }

        boolean hasMajority(long indexes) {
            return SiteSets.countSites(tally.getAcceptedSites(indexes)) >= proposals.voters.getMajority();
        }
    }

    private final NodeRuntime runtime;
    private final LocalVoter localVoter;
    private final Messenger messenger;
    private final BatchWriter batches;
    private final ReplicaCache replicas;
    private final ClusterClocks clocks;
    private final VoteSender votes;
    private final VoteScheduler voteScheduler;
    private final Retention retention;
    private final WriteWindow window;
    private final WitnessSkipping skipping;
    private final Fallback fallback;
    private final StageHistogram majorityDelays;

    /** By id, oldest first. */
    private final LinkedHashMap<Long, SentBatch> sentBatches = new LinkedHashMap<>();

    /** The batches whose records are in WAL batch {@link #fillingSequence}. Proposals join them while that is open. */
    private final List<SentBatch> fillingBatches = new ArrayList<>();

    private long fillingSequence;
    /** No proposal joins {@link #fillingBatches} later, because the delays of a batch count from its first proposal. */
    private long fillingEndNanos;

    /** Starts at a random value, so that no two processes use the same id. */
    BatchLeader(
            NodeRuntime runtime,
            GroupMessenger groupMessenger,
            BatchWriter batches,
            ReplicaCache replicas,
            ClusterClocks clocks,
            VoteSender votes,
            Retention retention,
            WriteWindow window,
            WitnessSkipping skipping,
            Fallback fallback) {
        this.runtime = runtime;
        localVoter = groupMessenger.localVoter();
        messenger = groupMessenger.messenger();
        this.batches = batches;
        this.replicas = replicas;
        this.clocks = clocks;
        this.votes = votes;
        voteScheduler = new VoteScheduler(batches, localVoter.getSite(), runtime.intervals());
        this.retention = retention;
        this.window = window;
        this.skipping = skipping;
        this.fallback = fallback;
        majorityDelays = runtime.stages().getHistogram("majority");
    }

    /** Returns whether the group's tail, if it has one, is in batches that leave out exactly {@code skippedSites}. */
    boolean canExtendTail(Replica replica, int skippedSites) {
        if (!replica.hasTail()) {
            return true;
        }
        SentBatch batch = sentBatches.get(replica.getTailBatchId());
        return batch != null && batch.recipients.sites().skippedSites() == skippedSites;
    }

    /** Sends {@code accept}, whose entries this node has just logged, as part of a batch. */
    void sendProposal(Replica replica, Recipients recipients, Accept accept) {
        SentBatch batch = findFillingBatch(recipients);
        if (batch == null) {
            batch = startBatch(recipients, replica.getPlacement());
        }
        int index = batch.proposalCount++;
        batch.proposals.addProposal(index, replica);
        replica.setTailBatchId(batch.proposals.id);
        messenger.sendToSites(
                recipients.voters(), getFollowerSites(batch), Lane.LIVE, accept.assignBatch(batch.proposals.id, index));
    }

    private @Nullable SentBatch findFillingBatch(Recipients recipients) {
        long nowNanos = runtime.getNowNanos();
        if (fillingSequence != batches.getOpenSequence() || nowNanos > fillingEndNanos) {
            fillingSequence = batches.getOpenSequence();
            fillingEndNanos = nowNanos + runtime.intervals().getStepNanos() / 2;
            fillingBatches.clear();
        }
        for (SentBatch batch : fillingBatches) {
            if (batch.proposalCount < ProposalBatch.MAX_PROPOSALS && batch.recipients.equals(recipients)) {
                return batch;
            }
        }
        return null;
    }

    private SentBatch startBatch(Recipients recipients, Placement placement) {
        ProposalBatch proposals = new ProposalBatch(
                runtime.requestIds().allocateId(),
                recipients.voters(),
                recipients.sites(),
                localVoter.getSite(),
                runtime.getNowNanos());
        SentBatch batch = new SentBatch(proposals, recipients, placement);
        sentBatches.put(proposals.id, batch);
        fillingBatches.add(batch);
        runtime.countEvent(EventCounts.Event.PROPOSAL_BATCHES);
        voteScheduler.scheduleVote(
                proposals,
                () -> recordVote(
                        batch,
                        localVoter.getSite(),
                        votes.createBatchVote(proposals, -1L >>> (Long.SIZE - batch.proposalCount))));
        long delayNanos = skipping.computeHedgeDelayNanos(
                recipients.voters(), ~recipients.sites().skippedSites(), recipients.standbySites());
        runtime.timers().scheduleAt(proposals.startNanos + delayNanos, () -> handleOverdueVotes(batch));
        return batch;
    }

    /**
     * Commits what the vote completes.
     *
     * @param onLocalRead gets each replica of which the sender has served a read
     * @param onDetachedVote gets the votes for the proposals that have left the batch
     */
    public void handleVote(
            MessageSender sender,
            BatchNotice notice,
            BatchNotice.Vote vote,
            Consumer<Replica> onLocalRead,
            Consumer<ReplicaMessage> onDetachedVote) {
        SentBatch batch = findBatch(sender, notice);
        if (batch == null) {
            return;
        }
        ProposalBatch proposals = batch.proposals;
        for (long rest = vote.servedReadIndexes() & notice.indexes() & proposals.getOpenIndexes();
                rest != 0;
                rest &= rest - 1) {
            onLocalRead.accept(proposals.getFirstProposal(rest).replica);
        }
        skipping.recordVoteDelay(proposals.voters, sender.site(), runtime.getNowNanos() - proposals.startNanos);
        // The first notice may have reached the sender while it was loading these groups.
        sendCommitNotice(
                batch,
                SiteSets.of(sender.site()),
                notice.indexes() & batch.committedIndexes,
                batch.placement.getReaderSites());
        recordVote(batch, sender.site(), notice);
        if (batch.hasDetachedProposals) {
            proposals.expandForReleased(notice, onDetachedVote);
        }
    }

    /** Returns false if {@code receipt} is not for the group's latest proposal, or that is in no batch of this epoch. */
    boolean tryRecordReceipt(Replica replica, int site, Accepted receipt) {
        SentBatch batch = sentBatches.get(replica.getTailBatchId());
        for (long rest = batch == null ? 0 : batch.getUncommittedIndexes();
                batch != null && rest != 0;
                rest &= rest - 1) {
            Proposal proposal = batch.proposals.getFirstProposal(rest);
            if (proposal.replica.equals(replica)
                    && proposal.position == receipt.position()
                    && Ballots.isSame(proposal.ballot, receipt.ballot())
                    && batch.proposals.isInEpoch(proposal, localVoter)) {
                long indexBit = Long.lowestOneBit(rest);
                batch.tally.recordReceipt(site, indexBit);
                if (batch.hasMajority(indexBit) && tryCommitProposals(batch, indexBit)) {
                    settleFinishedProposals(batch);
                }
                return true;
            }
        }
        return false;
    }

    public void handleApplied(MessageSender sender, BatchNotice notice) {
        SentBatch batch = findBatch(sender, notice);
        if (batch != null) {
            recordApplied(batch, sender.site(), notice.indexes());
        }
    }

    private @Nullable SentBatch findBatch(MessageSender sender, BatchNotice notice) {
        SentBatch batch = sentBatches.get(notice.batchId());
        return batch != null && sender.isVoterIn(batch.proposals.voters) ? batch : null;
    }

    private void recordVote(SentBatch batch, int site, BatchNotice notice) {
        boolean reportsGrants = notice.content() instanceof BatchNotice.Vote vote
                && !vote.grantLeftMicros().isEmpty();
        batch.tally.recordVote(site, notice, reportsGrants ? clocks.getLeaseNanos() : 0);
        VoterSet voters = batch.proposals.voters;
        for (long rest = notice.indexes() & batch.getUncommittedIndexes(); rest != 0; ) {
            long indexes = rest & batch.tally.findEquivalentIndexes(Long.numberOfTrailingZeros(rest));
            if (SiteSets.countSites(batch.tally.getAcceptedSites(indexes)) == voters.getMajority()) {
                long roundTripNanos = voters.getRoundTripMicros(localVoter.getSite(), site) * 1000L;
                long delayNanos = runtime.getNowNanos() - batch.proposals.startNanos - roundTripNanos;
                window.recordDelay(delayNanos, Long.bitCount(indexes));
                majorityDelays.recordDelay(delayNanos, Long.bitCount(indexes));
            }
            if (batch.hasMajority(indexes) && !tryCommitProposals(batch, indexes) && batch.isOverdue) {
                abandonProposals(batch, indexes);
            }
            rest &= ~indexes & batch.getUncommittedIndexes();
        }
        settleFinishedProposals(batch);
    }

    /** Applies the commit rule to proposals that have the same votes, from a majority. Returns false if a reader holds them up. */
    private boolean tryCommitProposals(SentBatch batch, long indexes) {
        ProposalBatch proposals = batch.proposals;
        proposals.prefetchProposals(indexes);
        long position = proposals.getFirstProposal(indexes).position;
        VoteTally tally = new VoteTally(proposals.voters.getSiteCount(), VoteTally.NO_POSITION);
        batch.tally.copyVotes(proposals, Long.numberOfTrailingZeros(indexes), tally);
        int readerSites = tally.findLocalReaders(batch.placement);
        if (tally.findUnconfirmedReaders(position, readerSites) != 0) {
            if (tally.computeLeaseWaitNanos(position, batch.placement, _ -> 0) != 0) {
                return false;
            }
            runtime.events().countEvents(EventCounts.Event.LEASE_WAITS, Long.bitCount(indexes));
        }
        long committedIndexes = commitProposals(proposals, indexes);
        batch.committedIndexes |= committedIndexes;
        batch.progressNanos = runtime.getNowNanos();
        sendCommitNotice(batch, getFollowerSites(batch), committedIndexes, readerSites);
        batches.runAfterLazySync(() -> recordApplied(batch, localVoter.getSite(), committedIndexes));
        abandonProposals(batch, indexes & ~committedIndexes);
        return true;
    }

    /** Returns those of {@code indexes} whose ballot and epoch are still current, after committing them. */
    private long commitProposals(ProposalBatch proposals, long indexes) {
        long committedIndexes = 0;
        long entryCount = 0;
        for (long rest = indexes; rest != 0; rest &= rest - 1) {
            Proposal proposal = proposals.getFirstProposal(rest);
            if (isLeadingIn(proposal) && proposals.isInEpoch(proposal, localVoter)) {
                entryCount += Math.max(0, proposal.position - proposal.replica.getCommitPosition());
                retention.logProgress(proposal.replica, proposal.position, 0);
                committedIndexes |= Long.lowestOneBit(rest);
            }
        }
        runtime.events().countEvents(EventCounts.Event.COMMITS, entryCount);
        runtime.events().countEvents(EventCounts.Event.BATCHED_COMMITS, entryCount);
        return committedIndexes;
    }

    private boolean isLeadingIn(Proposal proposal) {
        return Ballots.isSame(proposal.ballot, proposal.replica.getPromisedBallot())
                && localVoter.isLeading(proposal.replica);
    }

    /** Reads at {@code readerSites} wait for this notice. Witnesses take it from the settlement instead. */
    private void sendCommitNotice(SentBatch batch, int sites, long indexes, int readerSites) {
        BatchNotice notice = new BatchNotice(batch.proposals.id, indexes, BatchNotice.Progress.COMMITTED);
        messenger.sendNotice(batch.proposals.voters, sites & readerSites, notice);
        messenger.sendNoticeLazily(batch.proposals.voters, sites & batch.recipients.rowSites() & ~readerSites, notice);
    }

    private void recordApplied(SentBatch batch, int site, long indexes) {
        batch.tally.recordApplied(site, indexes);
        settleFinishedProposals(batch);
    }

    /** Settles the committed proposals that every live site has accepted and, if it holds rows, applied. */
    private void settleFinishedProposals(SentBatch batch) {
        ProposalBatch proposals = batch.proposals;
        long indexes = batch.committedIndexes & proposals.getOpenIndexes();
        if (indexes == 0) {
            return;
        }
        int rowSites = batch.recipients.rowSites();
        int liveSites = proposals.voters.getLiveSites()
                & ~proposals.recipients.skippedSites()
                & ~batch.recipients.standbySites();
        indexes &= batch.tally.findFinishedIndexes(liveSites, rowSites);
        if (indexes == 0) {
            return;
        }
        boolean isStable = (rowSites & ~batch.tally.getAppliedSites(indexes)) == 0;
        if (isStable || SiteSets.countSites(rowSites) == proposals.voters.getMajority()) {
            BatchNotice.Settlement settlement =
                    new BatchNotice.Settlement(batch.tally.getConfirmedSites(indexes), isStable);
            settleProposals(batch, indexes, settlement);
        } else {
            settleSeparately(batch, indexes);
        }
        if (proposals.getOpenIndexes() == 0 && !batch.hasDetachedProposals) {
            sentBatches.remove(proposals.id);
        }
    }

    private void settleProposals(SentBatch batch, long indexes, BatchNotice.Settlement settlement) {
        ProposalBatch proposals = batch.proposals;
        proposals.prefetchProposals(indexes);
        long settledIndexes = 0;
        for (long rest = indexes; rest != 0; rest &= rest - 1) {
            Proposal proposal = proposals.getFirstProposal(rest);
            if (proposals.isInEpoch(proposal, localVoter)) {
                retention.settleProposal(proposal, proposals.recipients, settlement);
                settledIndexes |= Long.lowestOneBit(rest);
            }
        }
        proposals.releaseSettledProposals(indexes, settlement, replicas);
        messenger.sendNoticeLazily(
                proposals.voters, getFollowerSites(batch), new BatchNotice(proposals.id, settledIndexes, settlement));
    }

    /** Settles committed proposals that a full replica has not applied, so that each group has its own stable position. */
    private void settleSeparately(SentBatch batch, long indexes) {
        ProposalBatch proposals = batch.proposals;
        for (long rest = indexes; rest != 0; rest &= rest - 1) {
            Proposal proposal = proposals.getFirstProposal(rest);
            if (proposals.isInEpoch(proposal, localVoter)) {
                long indexBit = Long.lowestOneBit(rest);
                retention.recordAppliedSites(
                        proposal.replica, proposals.voters, batch.tally.getAppliedSites(indexBit), proposal.position);
                StableNotice settled = new StableNotice(
                        proposal.replica.getGroupId(),
                        retention.computeStablePosition(proposal.replica, proposals.voters),
                        batch.tally.getAcceptedSites(indexBit),
                        Ballots.createMark(proposal.ballot, proposal.position));
                messenger.sendLazily(proposals.voters, batch.recipients.getAddressedSites(), settled);
            }
        }
        proposals.releaseProposals(indexes, replicas);
    }

    /** Hands over the proposals that now need the witnesses, or the end of a reader's leases. */
    private void handleOverdueVotes(SentBatch batch) {
        batch.isOverdue = true;
        for (long rest = batch.getUncommittedIndexes(); rest != 0; rest &= rest - 1) {
            long indexBit = Long.lowestOneBit(rest);
            if (batch.recipients.sites().skippedSites() != 0 || batch.hasMajority(indexBit)) {
                abandonProposals(batch, indexBit);
            }
        }
    }

    private void abandonProposals(SentBatch batch, long indexes) {
        for (long rest = indexes & batch.getUncommittedIndexes(); rest != 0; rest &= batch.getUncommittedIndexes()) {
            long indexBit = Long.lowestOneBit(rest);
            Proposal proposal = batch.proposals.getFirstProposal(rest);
            Replica replica = proposal.replica;
            if (isLeadingIn(proposal) && proposal.position > replica.getCommitPosition()) {
                int silentSites = ~batch.recipients.sites().skippedSites() & ~batch.tally.getAcceptedSites(indexBit);
                fallback.replicateSeparately(replica, batch.hasMajority(indexBit) ? 0 : silentSites);
            } else if (replica.getTailBatchId() == batch.proposals.id) {
                replica.setTailBatchId(Accept.NO_BATCH);
            }
            batch.proposals.releaseProposals(indexBit, replicas);
        }
    }

    /**
     * Removes the uncommitted proposals of a group that this node leads from their batches, and records their votes in {@code
     * tally}. Returns null if there were none. The caller must discard the votes if the epoch has changed.
     */
    @Nullable
    DetachedTail detachTail(Replica replica, VoteTally tally) {
        DetachedTail tail = null;
        for (SentBatch batch; (batch = sentBatches.get(replica.getTailBatchId())) != null; ) {
            ProposalBatch proposals = batch.proposals;
            long indexes = 0;
            for (long rest = batch.getUncommittedIndexes(); rest != 0; rest &= rest - 1) {
                Proposal proposal = proposals.getFirstProposal(rest);
                if (proposal.replica.equals(replica)
                        && isLeadingIn(proposal)
                        && proposal.position > replica.getCommitPosition()) {
                    batch.tally.copyVotes(proposals, Long.numberOfTrailingZeros(rest), tally);
                    indexes |= Long.lowestOneBit(rest);
                }
            }
            if (indexes == 0) {
                break;
            }
            tail = new DetachedTail(
                    proposals.voters.getEpoch(), proposals.recipients.skippedSites(), proposals.startNanos);
            replica.setTailBatchId(proposals.getFirstProposal(indexes).previousBatchId);
            batch.hasDetachedProposals = true;
            proposals.releaseProposals(indexes, replicas);
        }
        replica.setTailBatchId(Accept.NO_BATCH);
        return tail;
    }

    /** Ends the proposals that have made no progress for the retry time. Called once per tick. */
    void expireBatches() {
        long nowNanos = runtime.getNowNanos();
        long cutoffNanos = nowNanos - runtime.intervals().getRetryNanos();
        List<SentBatch> oldBatches = sentBatches.values().stream()
                .takeWhile(batch -> batch.proposals.startNanos <= cutoffNanos)
                .toList();
        for (SentBatch batch : oldBatches) {
            abandonProposals(batch, batch.getUncommittedIndexes());
            if (batch.progressNanos <= cutoffNanos) {
                settleSeparately(batch, batch.proposals.getOpenIndexes());
                if (!batch.hasDetachedProposals
                        || nowNanos - batch.progressNanos >= runtime.intervals().leaseNanos()) {
                    sentBatches.remove(batch.proposals.id);
                }
            }
        }
    }

    private int getFollowerSites(SentBatch batch) {
        return SiteSets.remove(batch.recipients.getAddressedSites(), localVoter.getSite());
    }
}
