package io.kopra.core.catchup;

import io.kopra.api.HistoryIds;
import io.kopra.api.Limits;
import io.kopra.api.Shards;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Peer;
import io.kopra.core.cluster.ReplyQueue;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.environment.Lane;
import io.kopra.core.proto.CatchUpMessage;
import io.kopra.core.proto.GroupPositions;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.Compression;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The peer's side of a {@link LogStream}. Workers answer the queries from the store, and load no replica. */
public final class LogStreamSource {
    private final NodeRuntime runtime;
    private final Topology topology;
    private final Messenger messenger;
    private final ReplicaCache replicas;
    private final EntryRetirer entryRetirer;

    public LogStreamSource(
            NodeRuntime runtime,
            Topology topology,
            Messenger messenger,
            ReplicaCache replicas,
            EntryRetirer entryRetirer) {
        this.runtime = runtime;
        this.topology = topology;
        this.messenger = messenger;
        this.replicas = replicas;
        this.entryRetirer = entryRetirer;
    }

    public void handlePageQuery(Peer peer, long shardMapVersion, CatchUpMessage query) {
        // The page has under twice its size, and the reader may hold one more entry, which it omits.
        long maxReplyBytes =
                2L * query.getPageQuery().getMaxBytes() + Limits.MAX_VALUE_BYTES / ReplyQueue.COMPRESSION_COPY_COUNT;
        messenger
                .getReplyQueues()
                .background()
                .submitRequest(
                        peer.getMemberId(),
                        new ReplyQueue.Request(
                                query,
                                maxReplyBytes,
                                ReplyQueue.COMPRESSION_COPY_COUNT,
                                permit -> answerQuery(
                                        peer,
                                        shardMapVersion,
                                        query,
                                        reader -> CatchUpMessage.newBuilder()
                                                .setPage(Compression.compressBytes(reader.readPage(
                                                                query.getPageQuery(),
                                                                query.getEndShard(),
                                                                peer.getSite())
                                                        .toByteString())),
                                        () -> permit.retainBytes(0)),
                                () -> {}));
    }

    public void handleAppliedQuery(Peer peer, long shardMapVersion, CatchUpMessage query) {
        int shardCount = topology.getShardMap().getShardsCount();
        answerQuery(
                peer,
                shardMapVersion,
                query,
                reader -> {
                    GroupPositions.Builder reply = GroupPositions.newBuilder();
                    for (String groupId : query.getAppliedQuery().getGroupIdsList()) {
                        reply.addPositions(reader.readAppliedPosition(
                                StoreKeys.createGroupKey(Shards.computeShard(groupId, shardCount), groupId)));
                    }
                    return CatchUpMessage.newBuilder().setAppliedReply(reply);
                },
                () -> {});
    }

    private void answerQuery(
            Peer peer,
            long shardMapVersion,
            CatchUpMessage query,
            Function<LogPageReader, CatchUpMessage.Builder> job,
            Runnable onFinished) {
        if (shardMapVersion != topology.getShardMap().getVersion()
                || IntStream.range(query.getFirstShard(), query.getEndShard())
                        .anyMatch(shard -> topology.findVotersIfVoting(shard) == null)) {
            onFinished.run();
            return;
        }
        int site = topology.getSite();
        runtime.queryStore(
                snapshot -> job.apply(new LogPageReader(snapshot, site)).setQueryId(query.getQueryId()), reply -> {
                    messenger.sendToMember(
                            peer.getMemberId(),
                            Lane.BULK,
                            NodeMessage.newBuilder().setCatchUp(reply).build());
                    onFinished.run();
                });
    }

    /** Drops the entries that the sender has found to be stable. */
    public void handleStableNotice(long shardMapVersion, GroupPositions notice) {
        for (int index = 0; index < notice.getGroupIdsCount() && !replicas.isBacklogged(); index++) {
            long stablePosition = notice.getPositions(index);
            long historyId = index < notice.getHistoryIdsCount() ? notice.getHistoryIds(index) : HistoryIds.NONE;
            replicas.withReplica(notice.getGroupIds(index), replica -> {
                VoterSet voters = topology.findVotersIfVoting(replica.getShard());
                if (voters != null && shardMapVersion >= voters.getEpoch()) {
                    entryRetirer.retireEntries(replica, stablePosition, historyId);
                    replicas.updateWorkIndex(replica);
                }
            });
        }
    }
}
