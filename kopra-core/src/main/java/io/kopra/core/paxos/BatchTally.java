package io.kopra.core.paxos;

import io.kopra.core.model.SiteSets;
import io.kopra.core.wire.Accepted;
import io.kopra.core.wire.BatchNotice;
import java.util.ArrayList;
import java.util.List;

/** What each site has accepted and applied of a {@link ProposalBatch}. Sets of proposals are bit masks by index. */
final class BatchTally {
    /** {@code receivedNanos} is in lease time, and matters only if the vote reports grants. */
    private record ReceivedVote(int site, BatchNotice notice, long receivedNanos) {}

    private final List<ReceivedVote> votes;
    private final long[] acceptedIndexes;
    private final long[] appliedIndexes;

    /** The proposals that a site could not accept, and has durably marked. */
    private final long[] markedIndexes;

    BatchTally(int siteCount) {
        votes = new ArrayList<>(siteCount);
        acceptedIndexes = new long[siteCount];
        appliedIndexes = new long[siteCount];
        markedIndexes = new long[siteCount];
    }

    void recordVote(int site, BatchNotice notice, long receivedNanos) {
        votes.add(new ReceivedVote(site, notice, receivedNanos));
        acceptedIndexes[site] |= notice.indexes();
    }

    void recordReceipt(int site, long indexes) {
        markedIndexes[site] |= indexes;
    }

    void recordApplied(int site, long indexes) {
        appliedIndexes[site] |= indexes;
    }

    /** Returns the proposals that are in exactly the same votes and receipts as the one at {@code index}. */
    long findEquivalentIndexes(int index) {
        long indexes = -1;
        for (ReceivedVote vote : votes) {
            long votedIndexes = vote.notice().indexes();
            indexes &= (votedIndexes >>> index & 1) != 0 ? votedIndexes : ~votedIndexes;
        }
        for (long siteIndexes : markedIndexes) {
            indexes &= (siteIndexes >>> index & 1) != 0 ? siteIndexes : ~siteIndexes;
        }
        return indexes;
    }

    /** Records the votes and receipts for the proposal at {@code index} in {@code groupTally}. */
    void copyVotes(ProposalBatch batch, int index, VoteTally groupTally) {
        for (ReceivedVote vote : votes) {
            if ((vote.notice().indexes() >>> index & 1) != 0) {
                groupTally.recordAccepted(
                        vote.site(), (Accepted) batch.expandNotice(vote.notice(), index), vote.receivedNanos());
            }
        }
        for (int site = 0; site < markedIndexes.length; site++) {
            if ((markedIndexes[site] >>> index & 1) != 0) {
                groupTally.recordConfirmed(site, batch.getFirstProposal(1L << index).position);
            }
        }
    }

    /** Returns the sites that have accepted all of {@code indexes}. */
    int getAcceptedSites(long indexes) {
        return selectSites(acceptedIndexes, indexes);
    }

    /** Returns the sites that have accepted or have marked all of {@code indexes}, and so need not hear of them. */
    int getConfirmedSites(long indexes) {
        return getAcceptedSites(indexes) | selectSites(markedIndexes, indexes);
    }

    /** Returns the sites that have applied all of {@code indexes}. */
    int getAppliedSites(long indexes) {
        return selectSites(appliedIndexes, indexes);
    }

    /** Returns the proposals that all of {@code sites} have accepted, and those among {@code rowSites} have applied. */
    long findFinishedIndexes(int sites, int rowSites) {
        long indexes = -1;
        for (int rest = sites; rest != 0; rest &= rest - 1) {
            int site = Integer.numberOfTrailingZeros(rest);
            indexes &= acceptedIndexes[site] & (SiteSets.contains(rowSites, site) ? appliedIndexes[site] : -1);
        }
        return indexes;
    }

    private static int selectSites(long[] indexesBySite, long indexes) {
        int sites = 0;
        for (int site = 0; site < indexesBySite.length; site++) {
            sites |= (indexes & ~indexesBySite[site]) == 0 ? SiteSets.of(site) : 0;
        }
        return sites;
    }
}
