package io.kopra.core.paxos;

import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.coordinator.ChangeLog;
import io.kopra.core.coordinator.LeaseGrantor;
import io.kopra.core.coordinator.RecipientSites;
import io.kopra.core.environment.Lane;
import io.kopra.core.model.SiteSets;
import io.kopra.core.paxos.ProposalBatch.Proposal;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.LogId;
import io.kopra.core.replica.Activity;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.LocalVoter;
import io.kopra.core.replica.Replica;
import io.kopra.core.wire.Accepted;
import io.kopra.core.wire.BatchNotice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Acknowledges accepts and marks. Each acknowledgement follows the sync of its record and, for an accept, its listing. */
public final class VoteSender {
    private final LocalVoter localVoter;
    private final Messenger messenger;
    private final BatchWriter batches;
    private final ChangeLog changeLog;
    private final LeaseGrantor grantor;

    public VoteSender(
            LocalVoter localVoter,
            Messenger messenger,
            BatchWriter batches,
            ChangeLog changeLog,
            LeaseGrantor grantor) {
        this.localVoter = localVoter;
        this.messenger = messenger;
        this.batches = batches;
        this.changeLog = changeLog;
        this.grantor = grantor;
    }

    /** Votes for the log that the replica has just accepted. The ballot's leader may be this node. */
    void sendVoteAfterSync(Replica replica, boolean hasEntries, RecipientSites recipients) {
        Ballot ballot = replica.getAcceptedBallot();
        long position = replica.getLastPosition();
        batches.runAfterSync(() -> sendVote(replica, ballot, position, hasEntries, recipients));
    }

    /** Sends the receipt for {@code mark}, which the replica has just logged or can account for. */
    void sendReceiptAfterSync(Replica replica, LogId mark) {
        replica.addPin();
        batches.runAfterSync(() -> {
            replica.removePin();
            sendAccepted(replica, mark.getBallot(), mark.getPosition(), null);
        });
    }

    /**
     * Lists the proposals at {@code indexes}, whose WAL batch has just been synced, and returns the vote for them. Those that
     * have been released, or whose epoch has ended, get a vote of their own instead.
     */
    BatchNotice createBatchVote(ProposalBatch batch, long indexes) {
        batch.prefetchFields(indexes);
        long votedIndexes = 0;
        long servedReadIndexes = 0;
        for (long rest = indexes; rest != 0; rest &= rest - 1) {
            long indexBit = Long.lowestOneBit(rest);
            Proposal proposal = batch.getFirstProposal(rest);
            if ((batch.getOpenIndexes() & indexBit) != 0 && batch.isInEpoch(proposal, localVoter)) {
                proposal.listTicket = changeLog.addAccept(
                        proposal.replica, proposal.ballot, proposal.position, true, batch.recipients);
                votedIndexes |= indexBit;
                servedReadIndexes |= pollServedRead(proposal.replica) ? indexBit : 0;
            } else {
                sendVote(proposal.replica, proposal.ballot, proposal.position, true, batch.recipients);
            }
        }
        int substituteSites = grantor.findSubstituteSites(batch.voters, batch.recipients);
        List<Integer> grantLeftMicros =
                measureGrants(batch.voters, batch.leaderSite, batch.recipients, substituteSites);
        return new BatchNotice(
                batch.id, votedIndexes, new BatchNotice.Vote(servedReadIndexes, substituteSites, grantLeftMicros));
    }

    private void sendVote(
            Replica replica, Ballot ballot, long position, boolean hasEntries, RecipientSites recipients) {
        replica.getActivity().acceptTicket = changeLog.addAccept(replica, ballot, position, hasEntries, recipients);
        sendAccepted(replica, ballot, position, recipients);
    }

    /** Sends a vote, or the receipt for a mark if {@code recipients} is null. */
    private void sendAccepted(Replica replica, Ballot ballot, long position, @Nullable RecipientSites recipients) {
        VoterSet voters = localVoter.findVoters(replica);
        if (voters == null) {
            return;
        }
        int substituteSites = recipients == null ? 0 : grantor.findSubstituteSites(voters, recipients);
        Accepted accepted = new Accepted(
                replica.getGroupId(),
                ballot,
                position,
                recipients == null,
                pollServedRead(replica),
                substituteSites,
                recipients == null ? List.of() : measureGrants(voters, ballot.getSite(), recipients, substituteSites));
        messenger.sendToSites(voters, SiteSets.of(ballot.getSite()), Lane.LIVE, accepted);
    }

    /** Returns {@link Accepted#grantLeftMicros}. */
    private List<Integer> measureGrants(
            VoterSet voters, int leaderSite, RecipientSites recipients, int substituteSites) {
        if ((SiteSets.remove(recipients.readerSites(), leaderSite) | substituteSites) == 0) {
            return List.of();
        }
        List<Integer> leftMicros = new ArrayList<>(voters.getSiteCount());
        for (int site = 0; site < voters.getSiteCount(); site++) {
            leftMicros.add((int) Math.ceilDiv(grantor.getGrantLeftNanos(voters, site), 1000));
        }
        return leftMicros;
    }

    private static boolean pollServedRead(Replica replica) {
        Activity activity = replica.findActivity();
        if (activity == null || !activity.hasServedRead) {
            return false;
        }
        activity.hasServedRead = false;
        return true;
    }
}
