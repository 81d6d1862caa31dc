package io.kopra.core.node;

import com.google.protobuf.ByteString;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListGroupsResponse;
import io.kopra.api.proto.ListedGroup;
import io.kopra.api.proto.ShardRange;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.environment.Table;
import io.kopra.core.membership.copy.HeaderCheckpoints;
import io.kopra.core.model.GroupExistence;
import io.kopra.core.model.HistoryChain;
import io.kopra.core.model.HistoryPoints;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.GroupState;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transaction.GroupExport;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Lists the groups in the shards of this node, from their stored headers. */
record GroupListing(NodeRuntime runtime, Topology topology, ReplicaCache replicas, HeaderCheckpoints checkpoints) {
    private static final int MAX_LISTED_GROUPS = 10_000;

    void listGroups(ListGroupsRequest request, Consumer<ListGroupsResponse> onPage) {
        if (request.hasShards() && !isVoting(request.getShards())) {
            throw new KopraException(
                    ErrorCode.UNAVAILABLE,
                    "The node does not vote in shards %d to %d with shard map version %d"
                            .formatted(
                                    request.getShards().getFirstShard(),
                                    request.getShards().getEndShard() - 1,
                                    request.getShards().getMinShardMapVersion()));
        }
        Runnable readPage = () -> runtime.queryStore(
                snapshot -> readPage(snapshot, request), page -> onPage.accept(finishPage(request, page)));
        // A backup needs every page complete, also if this node has restarted or copied the shard since the first.
        if (request.getOmitsChangesSinceMap()) {
            checkpoints.runOnceStored(readPage);
        } else if (request.getPageToken().isEmpty() || request.hasShards()) {
            replicas.storeAllReplicas(readPage);
        } else {
            readPage.run();
        }
    }

    private boolean isVoting(ShardRange shards) {
        return topology.getShardMap().getVersion() >= shards.getMinShardMapVersion()
                && shards.getFirstShard() >= 0
                && shards.getFirstShard() < shards.getEndShard()
                && shards.getEndShard() <= topology.getShardMap().getShardsCount()
                && IntStream.range(shards.getFirstShard(), shards.getEndShard())
                        .allMatch(shard -> topology.findVotersIfVoting(shard) != null);
    }

    private ListGroupsResponse finishPage(ListGroupsRequest request, ListGroupsResponse page) {
        if (request.hasShards()) {
            // A shard that has moved away during the read may be partly deleted. The request for the next page fails.
            return isVoting(request.getShards())
                    ? page
                    : ListGroupsResponse.newBuilder()
                            .setNextPageToken(findStartKey(request))
                            .build();
        }
        List<String> groupIds = page.getGroupsList().stream()
                .map(ListedGroup::getGroupId)
                .filter(groupId -> topology.findVoters(topology.computeShard(groupId)) != null)
                .toList();
        return page.toBuilder().clearGroups().addAllGroupIds(groupIds).build();
    }

    private static ByteString findStartKey(ListGroupsRequest request) {
        return request.getPageToken().isEmpty()
                ? StoreKeys.createShardKey(request.getShards().getFirstShard())
                : request.getPageToken();
    }

    /** Examines up to the request's limit of stored headers, and returns the selected ones as {@code groups}. Blocks. */
    static ListGroupsResponse readPage(StoreSnapshot snapshot, ListGroupsRequest request) {
        int limit = request.getLimit() <= 0 ? MAX_LISTED_GROUPS : Math.min(request.getLimit(), MAX_LISTED_GROUPS);
        AtomicInteger headerCount = new AtomicInteger();
        ByteString endKey = request.hasShards()
                ? StoreKeys.createShardKey(request.getShards().getEndShard())
                : StoreKeys.GROUP_END;
        ListGroupsResponse.Builder page = ListGroupsResponse.newBuilder();
        snapshot.scanRange(Table.HEADERS, findStartKey(request), endKey, false, (key, value) -> {
            if (headerCount.getAndIncrement() == limit) {
                page.setNextPageToken(key);
                return false;
            }
            GroupHeader header = StoredMessages.parseMessage(GroupHeader.parser(), value);
            GroupState state = header.getState();
            boolean hasUndecidedEntries = header.getLastPosition() > header.getCommitPosition();
            // A group with only a promise here may have an entry at a voter that is unreachable.
            boolean isCandidate = !GroupExistence.isUnwritten(state)
                    || hasUndecidedEntries
                    || request.getOnlyWithBeforeImages()
                    || request.hasShards();
            boolean hasLostRows = HistoryPoints.hasLostRows(state) && !state.getIsDeleted();
            if (isCandidate
                    && (!request.getOnlyWithLostRows() || (request.hasShards() ? state.hasLastRecovery() : hasLostRows))
                    && (matchesFilters(request, state) || (hasUndecidedEntries && request.getIncludesUndecided()))) {
                page.addGroupsBuilder()
                        .setGroupId(StoreKeys.parseGroupId(key))
                        .setLastPosition(header.getLastPosition())
                        .setCommitPosition(header.getCommitPosition())
                        .setHistoryId(HistoryChain.getHistoryId(header.getCommitPosition(), state))
                        .setIsAbsent(GroupExistence.isAbsent(state))
                        .setHasLostRows(hasLostRows)
                        .setHomeSite(state.getPlacement().getHomeSite());
            }
            return true;
        });
        return page.build();
    }

    private static boolean matchesFilters(ListGroupsRequest request, GroupState state) {
        boolean isSelected = request.getRequiresDeadLetters()
                ? state.getDeadLetterCount() > 0
                : request.getIncludesDeleted() || !state.getIsDeleted();
        return isSelected
                && (!request.getOnlyWithStagedRows() || GroupExport.hasStagedRows(state))
                && (!request.getOnlyWithBeforeImages() || state.getCut().getHasSavedRows());
    }
}
