package io.kopra.core.membership.copy;

import com.google.common.collect.Lists;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.CommitPage;
import io.kopra.core.proto.CopyRequest;
import io.kopra.core.proto.ForwardedCommit;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.PullCommits;
import io.kopra.core.replica.Replica;
import io.kopra.core.runtime.NodeRuntime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A learner's end of {@link CommitFeeds}: it polls its site's voter, and logs the entries that continue its replicas. */
final class CommitFollower {
    interface Listener {
        /** Returns whether a stream is raising logs of the shard. Its records depend on the commit positions in its request. */
        boolean isPullingLogs();

        /** An entry of {@code replica} has not followed its commit position. */
        void handleGap(Replica replica);

        /** The feed has started, or has lost entries of unknown groups. */
        void handleFeedStart();
    }

    private record DrainWaiter(long minRequestId, long deadlineNanos, Runnable action) {}

    private final CopyContext context;
    private final NodeRuntime runtime;
    private final int shard;
    private final Listener listener;
    private long feedId;
    private long nextIndex;
    private long sentRequestId;
    private long answeredRequestId;
    private long nextPollNanos;
    private boolean isApplying;
    private boolean isClosed;
    private @Nullable DrainWaiter drainWaiter;

    CommitFollower(CopyContext context, int shard, Listener listener) {
        this.context = context;
        this.shard = shard;
        this.listener = listener;
        runtime = context.runtime();
        answeredRequestId = runtime.requestIds().allocateId();
        nextPollNanos = runtime.getNowNanos();
    }

    void closeFollower() {
        isClosed = true;
    }

    /** Runs {@code action} once the voter's commits up to now are logged here, or after a lease duration. It replaces an earlier one. */
    void runAfterDrain(Runnable action) {
        drainWaiter = new DrainWaiter(
                runtime.requestIds().allocateId(),
                runtime.getNowNanos() + runtime.intervals().leaseNanos(),
                action);
        sendPoll();
    }

    void runTick() {
        if (runtime.getNowNanos() >= nextPollNanos) {
            sendPoll();
        }
        if (drainWaiter != null && runtime.getNowNanos() >= drainWaiter.deadlineNanos()) {
            finishDrain(drainWaiter);
        }
    }

    private void finishDrain(DrainWaiter waiter) {
        drainWaiter = null;
        waiter.action().run();
    }

    private void sendPoll() {
        int sourceId = ShardRecords.getSourceId(
                context.getRecord(shard), context.topology().getSite());
        if (!isApplying
                && sourceId != ShardRecords.NO_MEMBER
                && !context.rowFetcher().getStreams().isBacklogged()) {
            sentRequestId = runtime.requestIds().allocateId();
            nextPollNanos = runtime.getNowNanos() + runtime.intervals().getAcceptTimeoutNanos();
            context.sendRequest(
                    sourceId,
                    CopyRequest.newBuilder()
                            .setShard(shard)
                            .setRequestId(sentRequestId)
                            .setPullCommits(
                                    PullCommits.newBuilder().setFeedId(feedId).setNextIndex(nextIndex)));
        }
    }

    void handlePage(long requestId, CommitPage page) {
        if (isApplying || requestId <= answeredRequestId || requestId > sentRequestId) {
            return;
        }
        isApplying = true;
        answeredRequestId = requestId;
        List<ForwardedCommit> commits = page.getCommitsList().stream()
                .map(commit -> StoredMessages.parseMessage(ForwardedCommit.parser(), commit))
                .toList();
        context.replicas().withReplicas(Lists.transform(commits, ForwardedCommit::getGroupId), replicas -> {
            nextPollNanos = runtime.getNowNanos();
            if (isClosed || listener.isPullingLogs()) {
                isApplying = false;
                return;
            }
            for (int index = 0; index < commits.size(); index++) {
                logCommit(replicas.get(index), commits.get(index));
            }
            // The next poll acknowledges the page, which the source then discards.
            if (commits.isEmpty()) {
                finishPage(page);
            } else {
                context.batches().runAfterLazySync(() -> runtime.timers().scheduleAfter(0, () -> finishPage(page)));
            }
        });
    }

    private void logCommit(Replica replica, ForwardedCommit commit) {
        if (commit.getPosition() > replica.getCommitPosition() + 1
                || replica.conflictsWithEntries(commit.getPosition(), List.of(commit.getEntry()))) {
            listener.handleGap(replica);
        } else if (commit.getPosition() > replica.getCommitPosition()) {
            context.replicaLog()
                    .logRecord(
                            replica,
                            GroupRecord.newBuilder()
                                    .setPromisedBallot(commit.getPromisedBallot())
                                    .addLearnedEntries(commit.getEntry())
                                    .setStablePosition(replica.limitTrimming(commit.getStablePosition())));
        }
    }

    private void finishPage(CommitPage page) {
        if (isClosed) {
            return;
        }
        boolean hasStarted = page.getFeedId() != feedId || page.getFirstIndex() > nextIndex;
        isApplying = false;
        feedId = page.getFeedId();
        nextIndex = page.getFirstIndex() + page.getCommitsCount();
        if (hasStarted) {
            listener.handleFeedStart();
        }
        if (page.getIsLast() && drainWaiter != null && answeredRequestId > drainWaiter.minRequestId()) {
            finishDrain(drainWaiter);
        } else if (page.getCommitsCount() > 0 || drainWaiter != null) {
            sendPoll();
        }
    }
}
