package io.kopra.client;

import io.kopra.api.KeyRanges;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Timer;
import io.kopra.api.proto.Writes;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Resumes the suspended timers of one group, a page at a time. */
record TimerResumer(AsyncKopraClient client, String groupId, Duration timeout) {
    /** Returns {@code earlierCount} plus the suspended timers that it finds in {@code range}. */
    CompletableFuture<Long> resumeRange(KeyRange range, long earlierCount) {
        return client.listTimers(groupId, range, timeout)
                .thenCompose(page -> resumePage(page).thenCompose(pageCount -> {
                    long count = earlierCount + pageCount;
                    if (!page.hasMore()) {
                        return CompletableFuture.completedFuture(count);
                    }
                    Timer lastTimer = page.timers().get(page.timers().size() - 1);
                    return resumeRange(
                            KeyRanges.createRange(KeyRanges.computeSuccessor(lastTimer.getKey()), range.getEnd()),
                            count);
                }));
    }

    private CompletableFuture<Integer> resumePage(TimerPage page) {
        Writes.Builder writes = Writes.newBuilder();
        page.timers().stream()
                .filter(Timer::getIsSuspended)
                .forEach(timer -> writes.addTimerChangesBuilder().setResume(timer.getKey()));
        if (writes.getTimerChangesCount() == 0) {
            return CompletableFuture.completedFuture(0);
        }
        return client.commitWrites(groupId, writes.build(), timeout).thenApply(outcome -> {
            outcome.requireCommitted();
            return writes.getTimerChangesCount();
        });
    }
}
