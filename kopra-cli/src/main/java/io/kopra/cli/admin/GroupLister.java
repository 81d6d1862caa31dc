package io.kopra.cli.admin;

import com.google.protobuf.ByteString;
import io.kopra.api.KopraException;
import io.kopra.api.Shards;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ListGroupsRequest;
import io.kopra.api.proto.ListGroupsResponse;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.client.AdminClient;
import io.kopra.core.model.SiteSets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Lists every group of a cluster once. A node may lack groups that were created while it was
 * down, so this merges the nodes' lists shard by shard, and requires a majority of each shard's voters.
 */
public final class GroupLister {
    private static final int PAGE_GROUPS = 2_000;

    private final AdminClient admin;
    private final ShardMap shardMap;
    private final ListGroupsRequest filter;
    private final Duration timeout;
    private final Map<Integer, NodeCursor> cursors = new HashMap<>();

    public GroupLister(AdminClient admin, ShardMap shardMap, ListGroupsRequest filter, Duration timeout) {
        this.filter = filter;
        this.admin = admin;
        this.shardMap = shardMap;
        this.timeout = timeout;
        shardMap.getMembersList().forEach(member -> cursors.put(member.getMemberId(), new NodeCursor(member)));
    }

    /** Shards must be requested in ascending order. */
    public Set<String> listShard(int shardIndex) {
        Shard shard = shardMap.getShards(shardIndex);
        Set<String> groupIds = new TreeSet<>();
        List<String> failures = new ArrayList<>();
        for (int site = 0; site < shard.getMemberIdsCount(); site++) {
            NodeCursor cursor = Objects.requireNonNull(cursors.get(shard.getMemberIds(site)));
            cursor.collectShard(shardIndex, groupIds);
            if (cursor.failure != null) {
                failures.add(cursor.failure);
            } else if (SiteSets.contains(shard.getJoiningSites(), site)) {
                failures.add("Node " + cursor.member.getNodeName() + " is still copying the shard");
            }
        }
        if (failures.size() > shard.getMemberIdsCount() / 2) {
            throw new KopraException(
                    ErrorCode.NO_MAJORITY, "Too few voters listed shard " + shardIndex + ": " + failures);
        }
        return groupIds;
    }

    /** One node's groups in shard order, read one page ahead. */
    private final class NodeCursor {
        private final Member member;
        private final ArrayDeque<String> groupIds = new ArrayDeque<>();
        private @Nullable CompletableFuture<ListGroupsResponse> nextPage;
        private @Nullable String failure;

        NodeCursor(Member member) {
            this.member = member;
            this.nextPage = requestPage(ByteString.EMPTY);
        }

        void collectShard(int shardIndex, Set<String> shardGroupIds) {
            while (hasNextGroup()) {
                int shard = Shards.computeShard(groupIds.element(), shardMap.getShardsCount());
                if (shard > shardIndex) {
                    return;
                }
                String groupId = groupIds.remove();
                if (shard == shardIndex && !groupId.startsWith(Shards.SYSTEM_GROUP_PREFIX)) {
                    shardGroupIds.add(groupId);
                }
            }
        }

        private boolean hasNextGroup() {
            while (groupIds.isEmpty() && nextPage != null) {
                try {
                    ListGroupsResponse page = nextPage.join();
                    groupIds.addAll(page.getGroupIdsList());
                    nextPage = page.getNextPageToken().isEmpty() ? null : requestPage(page.getNextPageToken());
                } catch (CompletionException exception) {
                    if (exception.getCause() instanceof KopraException refusal
                            && refusal.getCode() == ErrorCode.PERMISSION_DENIED) {
                        throw refusal;
                    }
                    failure = String.valueOf(exception.getCause());
                    nextPage = null;
                }
            }
            return !groupIds.isEmpty();
        }

        private CompletableFuture<ListGroupsResponse> requestPage(ByteString pageToken) {
            ListGroupsRequest request = filter.toBuilder()
                    .setPageToken(pageToken)
                    .setLimit(PAGE_GROUPS)
                    .build();
            return admin.listGroups(member.getAddress(), request, timeout);
        }
    }
}
