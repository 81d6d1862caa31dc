package io.kopra.core.membership.copy;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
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
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares this node's copy of one shard with the present sources before it is discarded, and saves each group whose commits they
 * lack. It may be the last copy of one side of a fork (journal/unequal-forks.md), or of commits that the sources have lost.
 */
final class ReleaseCheck {
    /** The number of shards that a node compares at a time. */
    static final int MAX_CHECKS = 32;

    private static final int JOINER_TIMEOUT_LEASES = 10;
    private static final int MAX_PAGE_GROUPS = 256;
    private static final int MAX_SCANNED_HEADERS = 4096;

    /**
     * @param isStored tells whether the store has the current headers of a shard, and otherwise starts to write them
     * @param onFinished gets the shard
     * @param retainsAllTails the node may have missed the end of its logs, so their tails are not the voters' last proposals
     */
    record Context(
            NodeRuntime runtime,
            ReplicaCache replicas,
            ReplicaSaver saver,
            Supplier<ShardMap> shardMap,
            IntPredicate isStored,
            BiConsumer<Member, CopyRequest.Builder> sender,
            IntConsumer onFinished,
            boolean retainsAllTails) {}

    /** {@code isRepeated} means that the sources have seemed to lack these groups in an earlier request. */
    private record Page(List<ListedHeader> headers, ByteString nextKey, boolean isRepeated) {}

    private final Context context;
    private final int shard;
    private final boolean comparesAllGroups;
    private final Map<Integer, List<ListedHeader>> repliesByMemberId = new HashMap<>();
    private final Set<Integer> answeredMemberIds = new HashSet<>();
    private final ArrayDeque<String> unsavedGroupIds = new ArrayDeque<>();
    private final ArrayDeque<String> tailGroupIds = new ArrayDeque<>();
    private ByteString startKey;

    /** Present while its groups are being compared. */
    private @Nullable Page page;

    private long requestId;
    private long nextRequestNanos;
    private long joinerDeadlineNanos = Long.MAX_VALUE;
    private boolean isBusy;

    /** Without {@code comparesAllGroups} the shard has lost no commit, so only groups that some site may have missed are compared. */
    ReleaseCheck(Context context, int shard, boolean comparesAllGroups) {
        this.context = context;
        this.shard = shard;
        this.comparesAllGroups = comparesAllGroups;
        startKey = StoreKeys.createShardKey(shard);
    }

    /** Takes the next step, or repeats one. Called once per tick, and after each step. */
    void advanceCheck() {
        if (isBusy) {
            return;
        }
        if (!unsavedGroupIds.isEmpty()) {
            saveNextGroup();
        } else if (!tailGroupIds.isEmpty()) {
            retainNextTail();
        } else if (page != null && hasEnoughReplies()) {
            comparePage(page);
        } else if (page != null) {
            requestHeaders(page);
        } else if (startKey.isEmpty()) {
            context.onFinished().accept(shard);
        } else if (context.isStored().test(shard)) {
            isBusy = true;
            ByteString firstKey = startKey;
            context.runtime().queryStore(snapshot -> readPage(snapshot, firstKey), this::startPage);
        }
    }

    private Page readPage(StoreSnapshot snapshot, ByteString firstKey) {
        List<ListedHeader> headers = new ArrayList<>();
        List<ByteString> keys = new ArrayList<>();
        snapshot.scanRange(Table.HEADERS, firstKey, StoreKeys.createShardKey(shard + 1), false, (key, value) -> {
            keys.add(key);
            GroupHeader header = StoredMessages.parseMessage(GroupHeader.parser(), value);
            String groupId = StoreKeys.parseGroupId(key);
            boolean hasRows = !header.getLacksRows() && header.getCommitPosition() > 0;
            if (!ShardRecords.isSystemGroup(groupId)
                    && (header.getStablePosition() < header.getCommitPosition()
                            || (retainsTails() && header.getCommitPosition() < header.getLastPosition())
                            || (hasRows
                                    && (comparesAllGroups || header.getState().getAbsentSites() != 0)))) {
                headers.add(ListedHeader.newBuilder()
                        .setGroupId(groupId)
                        .setHeader(header)
                        .build());
            }
            return headers.size() < MAX_PAGE_GROUPS && keys.size() < MAX_SCANNED_HEADERS;
        });
        boolean isLast = headers.size() < MAX_PAGE_GROUPS && keys.size() < MAX_SCANNED_HEADERS;
        return new Page(
                headers, isLast ? ByteString.EMPTY : keys.getLast().concat(ByteString.copyFrom(new byte[1])), false);
    }

    private void startPage(Page read) {
        isBusy = false;
        startKey = read.nextKey();
        page = read.headers().isEmpty() ? null : read;
        requestId = context.runtime().requestIds().allocateId();
        nextRequestNanos = context.runtime().getNowNanos()
                + (read.isRepeated() ? context.runtime().intervals().getRetryNanos() : 0);
        repliesByMemberId.clear();
        advanceCheck();
    }

    private void requestHeaders(Page compared) {
        long nowNanos = context.runtime().getNowNanos();
        if (nowNanos < nextRequestNanos) {
            return;
        }
        nextRequestNanos = nowNanos + context.runtime().intervals().leaseNanos();
        joinerDeadlineNanos = Math.min(
                joinerDeadlineNanos,
                nowNanos + JOINER_TIMEOUT_LEASES * context.runtime().intervals().leaseNanos());
        CopyRequest.Builder request = CopyRequest.newBuilder().setShard(shard).setRequestId(requestId);
        compared.headers()
                .forEach(listed -> request.getGetHeadersBuilder()
                        .addGroupIds(listed.getGroupId())
                        .addPoints(HistoryPoints.createPoint(listed.getHeader())));
        listUnansweredSources().forEach(source -> context.sender().accept(source, request));
    }

    /** Another branch of the map may have given this node's member id to a source, so only its address identifies it. */
    private List<Member> listUnansweredSources() {
        return ShardRecords.streamCopySourceIds(getRecord())
                .filter(memberId -> !repliesByMemberId.containsKey(memberId))
                .mapToObj(memberId -> Objects.requireNonNull(
                        ShardRecords.findMemberById(context.shardMap().get(), memberId)))
                .filter(source ->
                        !source.getAddress().equals(context.runtime().settings().address()))
                .toList();
    }

    /** Every majority without a backfill can rebuild the rows of each committed position. */
    private boolean hasEnoughReplies() {
        Shard record = getRecord();
        return (listUnansweredSources().stream().allMatch(source -> isSilentJoiner(source.getMemberId()))
                        && !awaitsBackfill(record))
                || (!record.getIsRecovering()
                        && ShardRecords.countIntactSources(record, repliesByMemberId::containsKey)
                                >= ShardRecords.getMajority(record));
    }

    /** A retained copy may have the rows that the other sources lack. No map replaces this source before that backfill ends. */
    private boolean awaitsBackfill(Shard record) {
        return !record.getIsRecovering()
                && record.getBackfillsList().stream()
                        .anyMatch(backfill -> record.getRetainedMemberIdsList().contains(backfill.getRowHolderId()))
                && context.shardMap().get().getMembersList().stream()
                        .anyMatch(member -> member.getAddress()
                                        .equals(context.runtime().settings().address())
                                && ShardRecords.getSourceId(record, member.getSite()) == member.getMemberId()
                                && ShardRecords.findBackfill(record, member.getSite()) == null);
    }

    /** A joiner of a recovery may have ended too, and wait for this node. Without its headers, more groups may be saved. */
    private boolean isSilentJoiner(int memberId) {
        return context.runtime().getNowNanos() >= joinerDeadlineNanos
                && !answeredMemberIds.contains(memberId)
                && ShardRecords.streamJoinerIds(getRecord()).anyMatch(id -> id == memberId);
    }

    private Shard getRecord() {
        return context.shardMap().get().getShards(shard);
    }

    void handleReply(int memberId, CopyReply reply) {
        if (page != null && reply.getRequestId() == requestId) {
            answeredMemberIds.add(memberId);
            repliesByMemberId.put(memberId, reply.getHeaderPage().getHeadersList());
            advanceCheck();
        }
    }

    /** The sources answer at different times, so entries may have been trimmed after one's answer and before another's. */
    private void comparePage(Page compared) {
        List<ListedHeader> lostHeaders = new ArrayList<>();
        for (int index = 0; index < compared.headers().size(); index++) {
            ListedHeader own = compared.headers().get(index);
            List<GroupHeader> headers = listRepliedHeaders(index);
            boolean isLost = isLost(own.getHeader(), headers);
            if (isLost) {
                lostHeaders.add(own);
            } else if (retainsTails() && mayHaveLostTail(own.getHeader(), headers)) {
                tailGroupIds.add(own.getGroupId());
            }
        }
        if (compared.isRepeated()) {
            lostHeaders.forEach(listed -> unsavedGroupIds.add(listed.getGroupId()));
        }
        startPage(new Page(compared.isRepeated() ? List.of() : lostHeaders, startKey, true));
    }

    private boolean retainsTails() {
        return comparesAllGroups || context.retainsAllTails();
    }

    private List<GroupHeader> listRepliedHeaders(int index) {
        return repliesByMemberId.values().stream()
                .map(reply -> reply.get(index).getHeader())
                .toList();
    }

    /** No header shows whether a source has the entries of a tail. Those of a group that was deleted since must not return. */
    private static boolean mayHaveLostTail(GroupHeader own, List<GroupHeader> headers) {
        long deletionPosition = own.getState().getLastDeletion().getPosition();
        return own.getCommitPosition() < own.getLastPosition()
                && headers.stream()
                        .allMatch(header -> header.getState().getLastDeletion().getPosition() <= deletionPosition);
    }

    /** Returns whether the sources with {@code headers} may lack a commit of {@code own}, in their rows and retained entries. */
    static boolean isLost(GroupHeader own, List<GroupHeader> headers) {
        HistoryPoint ownPoint = HistoryPoints.createPoint(own);
        if (headers.stream()
                .anyMatch(header -> HistoryPoints.areInConflict(ownPoint, HistoryPoints.createPoint(header))
                        || (HistoryPoints.hasLaterRecovery(header.getState(), own.getState())
                                && header.getState().getLastRecovery().getRowsPosition() < own.getCommitPosition()))) {
            // A source with the same state saves that itself, if its side is rejected.
            return headers.stream()
                    .noneMatch(header -> !header.getLacksRows()
                            && HistoryPoints.createPoint(header).getHistoryId() == ownPoint.getHistoryId());
        }
        long heldPosition = headers.stream()
                .filter(header -> !header.getLacksRows())
                .mapToLong(GroupHeader::getCommitPosition)
                .reduce(own.getLacksRows() ? own.getStablePosition() : 0, Math::max);
        for (GroupHeader header : headers.stream()
                .sorted(Comparator.comparingLong(GroupHeader::getStablePosition))
                .toList()) {
            if (header.getStablePosition() <= heldPosition) {
                heldPosition = Math.max(heldPosition, header.getLastPosition());
            }
        }
        return heldPosition < own.getCommitPosition();
    }

    private void retainNextTail() {
        isBusy = true;
        context.replicas().withReplica(tailGroupIds.remove(), replica -> {
            context.saver().retainTail(replica, replica.getCommitPosition() + 1);
            isBusy = false;
            advanceCheck();
        });
    }

    private void saveNextGroup() {
        isBusy = true;
        context.replicas()
                .withReplica(
                        unsavedGroupIds.element(),
                        replica -> context.saver().saveReleasedReplica(replica, isSaved -> {
                            isBusy = false;
                            if (isSaved) {
                                unsavedGroupIds.remove();
                                advanceCheck();
                            }
                        }));
    }
}
