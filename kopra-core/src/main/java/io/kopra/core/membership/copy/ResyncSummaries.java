package io.kopra.core.membership.copy;

import com.google.protobuf.ByteString;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.Lane;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.proto.ResyncScope;
import io.kopra.core.proto.ResyncSummary;
import io.kopra.core.replica.ShardTerms;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** Tells a member that resyncs which shards have a group in its scope, so that it lists only those. */
final class ResyncSummaries {
    private static final int MAX_HEADERS_PER_JOB = 1 << 15;

    /** One pass over the stored headers. The reply is kept for a repeated request. */
    private static final class HeaderScan {
        final ResyncScope scope;
        final ResyncSummary.Builder reply;
        final BitSet shards = new BitSet();
        boolean isFinished;

        HeaderScan(ResyncScope scope, ResyncSummary.Builder reply) {
            this.scope = scope;
            this.reply = reply;
        }
    }

    private final NodeRuntime runtime;
    private final Topology topology;
    private final ShardTerms terms;
    private final MembershipSender sender;
    private final HeaderCheckpoints checkpoints;
    private final Supplier<ResyncSummary.Builder> summaryFactory;
    private final Map<Integer, HeaderScan> scansByMemberId = new HashMap<>();

    ResyncSummaries(
            NodeRuntime runtime,
            Topology topology,
            ShardTerms terms,
            MembershipSender sender,
            HeaderCheckpoints checkpoints,
            Supplier<ResyncSummary.Builder> summaryFactory) {
        this.runtime = runtime;
        this.topology = topology;
        this.terms = terms;
        this.sender = sender;
        this.checkpoints = checkpoints;
        this.summaryFactory = summaryFactory;
    }

    /**
     * Returns whether a vote that the requester's disk may have lost could matter to this replica. If it has not changed
     * since the cursor and has no tail or unused promise, every decision in it was made before the cursor was saved.
     */
    static boolean isInScope(GroupHeader header, ResyncScope scope) {
        return header.getSequence() > scope.getCursor()
                || header.getLastPosition() > header.getCommitPosition()
                || header.hasPromisedBallot();
    }

    void handleRequest(int memberId, ResyncScope scope) {
        long mapVersion = topology.getShardMap().getVersion();
        boolean isDiskVerified = topology.isHistoryVerified();
        HeaderScan scan = scansByMemberId.get(memberId);
        if (scan != null && !scan.isFinished) {
            return;
        }
        if (scan != null && scan.scope.equals(scope) && scan.reply.getIsDiskVerified() == isDiskVerified) {
            sendReply(memberId, scan);
        } else if (!checkpoints.deferUnlessStored(scope, mapVersion, () -> handleRequest(memberId, scope))) {
            scan = new HeaderScan(
                    scope,
                    summaryFactory
                            .get()
                            .setRunId(scope.getRunId())
                            .setShardMapVersion(mapVersion)
                            .setTerms(terms.getTable())
                            .setIsDiskVerified(isDiskVerified));
            scansByMemberId.put(memberId, scan);
            ScopeIndex index =
                    checkpoints.findScopeIndex(scope, 0, topology.getShardMap().getShardsCount());
            if (index == null) {
                runtime.countEvent(EventCounts.Event.RESYNC_SCANS);
                continueScan(memberId, scan, StoreKeys.createShardKey(0));
            } else {
                searchIndex(memberId, scan, index);
            }
        }
    }

    private void searchIndex(int memberId, HeaderScan scan, ScopeIndex index) {
        runtime.queryStore(index::findShards, shards -> finishScan(memberId, scan, shards));
    }

    private void finishScan(int memberId, HeaderScan scan, BitSet shards) {
        scan.isFinished = true;
        scan.reply.setShards(ByteString.copyFrom(shards.toByteArray()));
        sendReply(memberId, scan);
    }

    private void continueScan(int memberId, HeaderScan scan, ByteString startKey) {
        if (startKey.isEmpty()) {
            finishScan(memberId, scan, scan.shards);
        } else {
            runtime.queryStore(
                    snapshot -> scanHeaders(snapshot, scan, startKey),
                    nextKey -> continueScan(memberId, scan, nextKey));
        }
    }

    /** Returns the key at which the next job starts, or an empty key after the last header. */
    private static ByteString scanHeaders(StoreSnapshot snapshot, HeaderScan scan, ByteString startKey) {
        ByteString[] nextKey = {ByteString.EMPTY};
        int[] headerCount = {0};
        snapshot.scanRange(Table.HEADERS, startKey, StoreKeys.GROUP_END, false, (key, value) -> {
            if (++headerCount[0] > MAX_HEADERS_PER_JOB) {
                nextKey[0] = key;
                return false;
            }
            int shard = StoreKeys.parseShard(key);
            if (!scan.shards.get(shard)
                    && isInScope(StoredMessages.parseMessage(GroupHeader.parser(), value), scan.scope)) {
                scan.shards.set(shard);
            }
            return true;
        });
        return nextKey[0];
    }

    private void sendReply(int memberId, HeaderScan scan) {
        sender.sendMessage(
                memberId, Lane.CONTROL, MembershipMessage.newBuilder().setResyncSummary(scan.reply));
    }
}
