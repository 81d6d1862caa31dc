package io.kopra.core.membership;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.membership.startup.Runs;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.JumpRequest;
import io.kopra.core.runtime.NodeRuntime;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** The members that have asked for a new generation of their shards. One map answers all of them. */
final class GenerationRequests {
    /** A member repeats its request, so an expired one has been answered or is from a stopped process. */
    private record Request(long token, boolean isForced, long expiryNanos) {}

    private final NodeRuntime runtime;
    private final Map<Integer, Request> requestsByMemberId = new HashMap<>();

    GenerationRequests(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    void addRequest(JumpRequest request) {
        requestsByMemberId.put(
                request.getMemberId(),
                new Request(
                        request.getToken(),
                        request.getIsForced(),
                        runtime.getNowNanos() + runtime.intervals().leaseNanos()));
    }

    /** Returns the map that answers the requests, or {@code shardMap} itself if it does. */
    ShardMap planMap(ShardMap shardMap) {
        requestsByMemberId.values().removeIf(request -> request.expiryNanos() <= runtime.getNowNanos());
        if (requestsByMemberId.isEmpty()) {
            return shardMap;
        }
        MapEditor editor = new MapEditor(shardMap);
        for (Member member : shardMap.getMembersList()) {
            Request request = requestsByMemberId.get(member.getMemberId());
            if (request != null && request.token() != member.getGenerationToken()) {
                editor.updateMember(member.toBuilder().setGenerationToken(request.token()));
                // A delayed request may be answered twice, so its token is no unused generation.
                long generation = Runs.drawToken(runtime);
                IntStream.range(0, shardMap.getShardsCount())
                        .filter(index -> ShardRecords.isStoredBy(
                                shardMap.getShards(index), member.getSite(), member.getMemberId()))
                        .forEach(index -> editor.startGeneration(index, generation, request.isForced()));
            }
        }
        return editor.buildMap();
    }
}
