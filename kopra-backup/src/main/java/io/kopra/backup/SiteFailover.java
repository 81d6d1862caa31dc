package io.kopra.backup;

import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Member;
import io.kopra.backup.storage.BackupException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The state of one task's attempts. A round tries each site once. Another follows if a node that was unreachable in it
 * has returned, as in a rolling restart.
 */
record SiteFailover(int siteCount, int attemptIndex, List<Member> unreachableMembers) {
    /** Bounds the harm of a task that crashes its node. */
    static final int MAX_ROUND_COUNT = 3;

    SiteFailover(int siteCount) {
        this(siteCount, 0, List.of());
    }

    int selectSite(int preferredSite) {
        return (preferredSite + attemptIndex) % siteCount;
    }

    /**
     * Returns the next attempt, or throws {@code failure} if there is none.
     *
     * @param failure has a {@link KopraException} as its cause if the call to {@code member} failed, and not its task
     */
    SiteFailover handleFailure(Member member, BackupException failure, Predicate<Member> hasReturned) {
        int nextIndex = attemptIndex + 1;
        if (Thread.currentThread().isInterrupted() || nextIndex == MAX_ROUND_COUNT * siteCount) {
            throw failure;
        }
        List<Member> members = failure.getCause() instanceof KopraException cause
                        && cause.getCode() == ErrorCode.UNAVAILABLE
                ? Stream.concat(unreachableMembers.stream(), Stream.of(member)).toList()
                : unreachableMembers;
        if (nextIndex % siteCount != 0) {
            return new SiteFailover(siteCount, nextIndex, members);
        }
        if (members.stream().noneMatch(hasReturned)) {
            throw failure;
        }
        return new SiteFailover(siteCount, nextIndex, List.of());
    }
}
