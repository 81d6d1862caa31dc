package io.kopra.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Member;
import io.kopra.backup.storage.BackupException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class SiteFailoverTest {
    private final BackupException failure = new BackupException("UNAVAILABLE", "injected");

    @Test
    void returnsToARestartedNodeForABoundedNumberOfRounds() {
        failure.initCause(new KopraException(ErrorCode.UNAVAILABLE, "Network closed"));

        assertThat(listAttemptedSites(member -> member.getSite() == 1)).containsExactly(1, 2, 0, 1, 2, 0, 1, 2, 0);
    }

    @Test
    void triesEachSiteOnceIfNoNodeReturns() {
        failure.initCause(new KopraException(ErrorCode.UNAVAILABLE, "Network closed"));

        assertThat(listAttemptedSites(_ -> false)).containsExactly(1, 2, 0);
    }

    @Test
    void triesEachSiteOnceIfTheTaskItselfFails() {
        assertThat(listAttemptedSites(_ -> true)).containsExactly(1, 2, 0);
    }

    private List<Integer> listAttemptedSites(Predicate<Member> hasReturned) {
        List<Integer> sites = new ArrayList<>();
        SiteFailover failover = new SiteFailover(3);
        try {
            while (true) {
                sites.add(failover.selectSite(1));
                Member member = Member.newBuilder().setSite(sites.getLast()).build();
                failover = failover.handleFailure(member, failure, hasReturned);
            }
        } catch (BackupException exception) {
            assertThat(exception).isSameAs(failure);
            return sites;
        }
    }
}
