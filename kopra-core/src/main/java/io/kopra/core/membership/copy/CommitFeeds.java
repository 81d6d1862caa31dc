package io.kopra.core.membership.copy;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Shard;
import io.kopra.core.cluster.ReplyQueue;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.Lane;
import io.kopra.core.environment.MemoryAccount;
import io.kopra.core.environment.MemoryUse;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.CommitPage;
import io.kopra.core.proto.CopyRequest;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.ForwardedCommit;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaLog;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the entries that this voter commits for the learners of its site, since a healthy group trims them at once. A learner
 * that misses one copies that group's rows again, so no rule of safety depends on a feed.
 */
final class CommitFeeds {
    private static final int FEED_TIMEOUT_LEASES = 30;
    private static final int TARGET_PAGE_BYTES = 1 << 20;
    /** The objects of a buffered entry. This also bounds the entry count of a page. */
    private static final int ENTRY_OVERHEAD_BYTES = 512;

    private static final class Feed {
        final long id;
        final int learnerId;
        final long shardGeneration;
        /** Encoded, because small effects share the memory of the frame that brought them. */
        final ArrayDeque<ByteString> commits = new ArrayDeque<>();

        long firstIndex;
        long lastRequestNanos;

        Feed(long id, int learnerId, long shardGeneration) {
            this.id = id;
            this.learnerId = learnerId;
            this.shardGeneration = shardGeneration;
        }
    }

    private final NodeRuntime runtime;
    private final Topology topology;
    private final MembershipSender sender;
    private final ReplyQueue replies;
    private final @Nullable Feed[] feedsByShard;
    private final BitSet openShards = new BitSet();
    private final MemoryAccount memory;

    CommitFeeds(
            NodeRuntime runtime,
            Topology topology,
            ReplicaLog replicaLog,
            MembershipSender sender,
            ReplyQueue replies) {
        this.runtime = runtime;
        memory = runtime.getAccount(MemoryUse.COMMIT_FEEDS);
        this.topology = topology;
        this.sender = sender;
        this.replies = replies;
        feedsByShard = new Feed[topology.getShardMap().getShardsCount()];
        replicaLog.addCommitListener(this::bufferCommit);
    }

    private void bufferCommit(Replica replica, Entry entry) {
        Feed feed = openShards.isEmpty() ? null : feedsByShard[replica.getShard()];
        if (feed == null || ShardRecords.isSystemGroup(replica.getGroupId())) {
            return;
        }
        feed.commits.add(ForwardedCommit.newBuilder()
                .setGroupId(replica.getGroupId())
                .setPosition(replica.getCommitPosition())
                .setEntry(entry)
                .setPromisedBallot(replica.getPromisedBallot())
                .setStablePosition(replica.getStablePosition())
                .build()
                .toByteString());
        memory.addBytes(measureCommit(feed.commits.getLast()));
        while (memory.getUsedBytes() > memory.getLimitBytes() && !feed.commits.isEmpty()) {
            removeCommits(feed, feed.firstIndex + 1);
        }
    }

    private static int measureCommit(ByteString commit) {
        return commit.size() + ENTRY_OVERHEAD_BYTES;
    }

    private void removeCommits(Feed feed, long endIndex) {
        for (; feed.firstIndex < endIndex && !feed.commits.isEmpty(); feed.firstIndex++) {
            memory.addBytes(-measureCommit(feed.commits.remove()));
        }
    }

    void handleRequest(int learnerId, CopyRequest request) {
        Feed feed = openFeed(request.getShard(), learnerId);
        feed.lastRequestNanos = runtime.getNowNanos();
        if (request.getPullCommits().getFeedId() == feed.id) {
            removeCommits(feed, request.getPullCommits().getNextIndex());
        }
        CommitPage.Builder page = CommitPage.newBuilder().setFeedId(feed.id).setFirstIndex(feed.firstIndex);
        int byteCount = 0;
        for (Iterator<ByteString> commits = feed.commits.iterator();
                commits.hasNext() && byteCount < TARGET_PAGE_BYTES; ) {
            ByteString commit = commits.next();
            page.addCommits(commit);
            byteCount += measureCommit(commit);
        }
        page.setIsLast(page.getCommitsCount() == feed.commits.size());
        MembershipMessage.Builder reply = MembershipMessage.newBuilder()
                .setCopyReply(CopySource.createReply(request).setCommitPage(page));
        replies.submitRequest(
                learnerId,
                new ReplyQueue.Request(
                        feed,
                        byteCount,
                        1,
                        permit -> {
                            sender.sendMessage(learnerId, Lane.BULK, reply);
                            permit.retainBytes(0);
                        },
                        () -> {}));
    }

    private Feed openFeed(int shard, int learnerId) {
        long generation = ShardRecords.getGeneration(topology.getShardMap().getShards(shard));
        Feed feed = feedsByShard[shard];
        if (feed == null || feed.learnerId != learnerId || feed.shardGeneration != generation) {
            closeFeed(shard);
            feed = new Feed(runtime.requestIds().allocateId(), learnerId, generation);
            feedsByShard[shard] = feed;
            openShards.set(shard);
        }
        return feed;
    }

    private void closeFeed(int shard) {
        Feed feed = feedsByShard[shard];
        if (feed != null) {
            removeCommits(feed, Long.MAX_VALUE);
        }
        feedsByShard[shard] = null;
        openShards.clear(shard);
    }

    /** A feed outlasts its learner's restart. Called once per tick. */
    void expireFeeds() {
        for (int shard : openShards.stream().toArray()) {
            Feed feed = Objects.requireNonNull(feedsByShard[shard]);
            Shard record = topology.getShardMap().getShards(shard);
            boolean isNeeded = ShardRecords.isLearner(record, feed.learnerId)
                    || ShardRecords.getJoinEpoch(record, topology.getSite(), feed.learnerId) != 0;
            if (!isNeeded
                    || runtime.getNowNanos() - feed.lastRequestNanos
                            > FEED_TIMEOUT_LEASES * runtime.intervals().leaseNanos()) {
                closeFeed(shard);
            }
        }
    }
}
