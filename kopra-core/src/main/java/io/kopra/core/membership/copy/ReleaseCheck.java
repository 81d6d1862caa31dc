package io.kopra.core.membership.copy;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Shard;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.fork.ReplicaSaver;
import io.kopra.core.model.HistoryPoints;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.CopyReply;
import io.kopra.core.proto.CopyRequest;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.HistoryPoint;
import io.kopra.core.proto.ListedHeader;
import io.kopra.core.proto.ResyncScope;
import io.kopra.core.replica.StoreKeys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares a former voter's copy of one shard with the present voters before it is deleted, and saves each group whose commits they
 * lack. It may be the last copy of one side of a fork (journal/unequal-forks.md). Only groups that some site may have missed are compared.
 */
final class ReleaseCheck {
    private static final int MAX_PAGE_GROUPS = 256;
    private static final int MAX_SCANNED_HEADERS = 4096;

    private record Page(List<ListedHeader> headers, ByteString nextKey) {}

    private final CopyContext context;
    private final HeaderCheckpoints checkpoints;
    private final ReplicaSaver saver;
    private final int shard;
    private final IntConsumer onFinished;
    private final Map<Integer, List<ListedHeader>> repliesByMemberId = new HashMap<>();
    private final ArrayDeque<String> unsavedGroupIds = new ArrayDeque<>();

    private ByteString startKey;
    /** Present while its groups are being compared. */
    private @Nullable Page page;

    private long requestId;
    private long nextRequestNanos;
    private boolean isBusy;

    /** {@code onFinished} gets {@code shard}. */
    ReleaseCheck(
            CopyContext context, HeaderCheckpoints checkpoints, ReplicaSaver saver, int shard, IntConsumer onFinished) {
        this.context = context;
        this.checkpoints = checkpoints;
        this.saver = saver;
        this.shard = shard;
        this.onFinished = onFinished;
        startKey = StoreKeys.createShardKey(shard);
    }

    /** Takes the next step, or repeats one. Called once per tick, and after each step. */
    void advanceCheck() {
        if (isBusy) {
            return;
        }
        if (!unsavedGroupIds.isEmpty()) {
            saveNextGroup();
        } else if (page != null) {
            requestHeaders(page);
        } else if (startKey.isEmpty()) {
            onFinished.accept(shard);
        } else if (!checkpoints.deferUnlessStored(
                ResyncScope.getDefaultInstance(), context.getRecord(shard).getEpoch(), () -> {})) {
            isBusy = true;
            long generation = ShardRecords.getGeneration(context.getRecord(shard));
            ByteString firstKey = startKey;
            context.runtime().queryStore(snapshot -> readPage(snapshot, firstKey, generation), this::startPage);
        }
    }

    /** A recovery or a forced start discards entries by design, so groups of an earlier generation are omitted. */
    private Page readPage(StoreSnapshot snapshot, ByteString firstKey, long generation) {
        List<ListedHeader> headers = new ArrayList<>();
        List<ByteString> keys = new ArrayList<>();
        snapshot.scanRange(Table.HEADERS, firstKey, StoreKeys.createShardKey(shard + 1), false, (key, value) -> {
            keys.add(key);
            GroupHeader header = StoredMessages.parseMessage(GroupHeader.parser(), value);
            String groupId = StoreKeys.parseGroupId(key);
            if (header.getState().getShardGeneration() == generation
                    && !ShardRecords.isSystemGroup(groupId)
                    && (header.getStablePosition() < header.getCommitPosition()
                            || (!header.getLacksRows() && header.getState().getAbsentSites() != 0))) {
                headers.add(ListedHeader.newBuilder()
                        .setGroupId(groupId)
                        .setHeader(header)
                        .build());
            }
            return headers.size() < MAX_PAGE_GROUPS && keys.size() < MAX_SCANNED_HEADERS;
        });
        boolean isLast = headers.size() < MAX_PAGE_GROUPS && keys.size() < MAX_SCANNED_HEADERS;
        return new Page(headers, isLast ? ByteString.EMPTY : keys.getLast().concat(ByteString.copyFrom(new byte[1])));
    }

    private void startPage(Page read) {
        isBusy = false;
        startKey = read.nextKey();
        page = read.headers().isEmpty() ? null : read;
        requestId = context.runtime().requestIds().allocateId();
        nextRequestNanos = context.runtime().getNowNanos();
        repliesByMemberId.clear();
        advanceCheck();
    }

    private void requestHeaders(Page compared) {
        long nowNanos = context.runtime().getNowNanos();
        if (nowNanos < nextRequestNanos) {
            return;
        }
        nextRequestNanos = nowNanos + context.runtime().intervals().leaseNanos();
        CopyRequest.Builder request = CopyRequest.newBuilder().setShard(shard).setRequestId(requestId);
        compared.headers().forEach(listed -> request.getGetHeadersBuilder().addGroupIds(listed.getGroupId()));
        ShardRecords.streamSourceIds(context.getRecord(shard))
                .filter(memberId -> !repliesByMemberId.containsKey(memberId))
                .forEach(memberId -> context.sendRequest(memberId, request));
    }

    void handleReply(int memberId, CopyReply reply) {
        if (page == null || reply.getRequestId() != requestId) {
            return;
        }
        repliesByMemberId.put(memberId, reply.getHeaderPage().getHeadersList());
        Shard record = context.getRecord(shard);
        if (ShardRecords.countSources(record, repliesByMemberId::containsKey) < ShardRecords.getMajority(record)) {
            return;
        }
        for (int index = 0; index < page.headers().size(); index++) {
            GroupHeader own = page.headers().get(index).getHeader();
            if (own.getState().getShardGeneration() == ShardRecords.getGeneration(record)
                    && isLost(own, index, repliesByMemberId.values())) {
                unsavedGroupIds.add(page.headers().get(index).getGroupId());
            }
        }
        page = null;
        advanceCheck();
    }

    /** Every majority has a log that reaches each committed position. */
    private static boolean isLost(GroupHeader own, int index, Collection<List<ListedHeader>> replies) {
        HistoryPoint ownPoint = HistoryPoints.createPoint(own);
        List<GroupHeader> headers =
                replies.stream().map(reply -> reply.get(index).getHeader()).toList();
        return headers.stream().allMatch(header -> header.getLastPosition() < own.getCommitPosition())
                || headers.stream()
                        .anyMatch(header -> HistoryPoints.areInConflict(ownPoint, HistoryPoints.createPoint(header)));
    }

    private void saveNextGroup() {
        isBusy = true;
        context.replicas()
                .withReplica(
                        unsavedGroupIds.element(),
                        replica -> saver.saveReleasedReplica(replica, isSaved -> {
                            isBusy = false;
                            if (isSaved) {
                                unsavedGroupIds.remove();
                                advanceCheck();
                            }
                        }));
    }
}
