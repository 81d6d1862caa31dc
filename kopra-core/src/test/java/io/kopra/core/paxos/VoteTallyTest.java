package io.kopra.core.paxos;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.core.model.Ballots;
import io.kopra.core.model.SiteSets;
import io.kopra.core.proto.Placement;
import io.kopra.core.wire.Accepted;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoteTallyTest {
    private static final int READER = 4;
    private final VoteTally votes = new VoteTally(5, VoteTally.NO_POSITION);

    private void recordAccept(int site, long position, long nowNanos, int grantLeftMicros) {
        Accepted accepted =
                new Accepted("", Ballots.NONE, position, false, false, 0, Collections.nCopies(5, grantLeftMicros));
        votes.recordAccepted(site, accepted, nowNanos);
    }

    /** Returns the wait at time 0, which is its deadline. */
    private long computeDeadline(long position) {
        return votes.computeLeaseWaitNanos(
                position,
                Placement.newBuilder().setReaderSites(SiteSets.of(READER)).build(),
                startNanos -> -startNanos);
    }

    @Test
    void findsHighestPositionOnMajority() {
        recordAccept(0, 9, 0, 0);
        recordAccept(1, 7, 0, 0);
        assertThat(votes.getMajorityPosition()).isEqualTo(VoteTally.NO_POSITION);
        recordAccept(2, 5, 0, 0);
        assertThat(votes.getMajorityPosition()).isEqualTo(5);
    }

    @Test
    void countsMarkAsConfirmationButNotAsVote() {
        recordAccept(0, 1, 0, 100);
        recordAccept(1, 1, 0, 100);
        votes.recordAccepted(READER, new Accepted("", Ballots.NONE, 1, true, false, 0, List.of()), 0);
        assertThat(computeDeadline(1)).isZero();
        assertThat(votes.getMajorityPosition()).isEqualTo(VoteTally.NO_POSITION);
    }

    @Test
    void waitsUntilGrantsEndAtMajority() {
        recordAccept(0, 1, 1000, 2);
        recordAccept(1, 1, 1000, 8);
        assertThat(computeDeadline(1)).isEqualTo(Long.MAX_VALUE);
        recordAccept(2, 1, 1000, 4);
        assertThat(computeDeadline(1)).isEqualTo(1000 + 8000);
        recordAccept(3, 1, 1000, 2);
        assertThat(computeDeadline(1)).isEqualTo(1000 + 4000);
    }

    @Test
    void waitsForSubstituteOnlyAtVotersThatNameIt() {
        Placement placement = Placement.newBuilder()
                .setReaderSites(SiteSets.of(0))
                .setSuccessorSites(SiteSets.of(READER))
                .build();
        recordAccept(0, 1, 0, 9);
        recordAccept(1, 1, 0, 9);
        votes.recordAccepted(
                2, new Accepted("g", Ballots.NONE, 1, false, false, SiteSets.of(READER), Collections.nCopies(5, 4)), 0);
        assertThat(votes.computeLeaseWaitNanos(1, placement, _ -> 0)).isEqualTo(4000);

        recordAccept(3, 1, 0, 9);
        assertThat(votes.computeLeaseWaitNanos(1, placement, _ -> 0)).isZero();
    }

    @Test
    void keepsFirstDeadlineOfEachPosition() {
        for (int site = 0; site < 3; site++) {
            recordAccept(site, 1, 0, 2);
            recordAccept(site, 1, 50_000, 2);
            recordAccept(site, 2, 90_000, 2);
        }
        assertThat(computeDeadline(1)).isEqualTo(2000);
        assertThat(computeDeadline(2)).isEqualTo(92_000);
    }
}
