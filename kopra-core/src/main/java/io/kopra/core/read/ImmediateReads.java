package io.kopra.core.read;

import com.google.protobuf.ByteString;
import io.kopra.core.cluster.Topology;
import io.kopra.core.cluster.VoterSet;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.model.ClientPositions;
import io.kopra.core.proto.Authority;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.ClockEvidence;
import io.kopra.core.replica.IdleGroup;
import io.kopra.core.replica.Replica;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transaction.Authorities;
import io.kopra.core.transaction.RowSpace;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers the reads of a client's batch that wait for nothing: the replica is current, and the rows are in memory. They
 * need no pending call and no replica on the heap, and their processor cache misses overlap (journal/read-path.md).
 */
final class ImmediateReads {
    private final NodeRuntime runtime;
    private final Topology topology;
    private final ReplicaCache replicas;
    private final CurrentReads currentReads;

    private final CachedRows cachedRows;

    ImmediateReads(
            NodeRuntime runtime,
            Topology topology,
            ReplicaCache replicas,
            CurrentReads currentReads,
            CachedRows cachedRows) {
        this.runtime = runtime;
        this.topology = topology;
        this.replicas = replicas;
        this.currentReads = currentReads;
        this.cachedRows = cachedRows;
    }

    /** See {@code CallHandler.tryServeReads}. */
    List<@Nullable ByteString> tryServeReads(Call caller, List<SimpleRead> reads) {
        List<String> groupIds = new ArrayList<>(reads.size());
        List<byte[]> groupKeys = new ArrayList<>(reads.size());
        List<@Nullable VoterSet> voterSets = new ArrayList<>(reads.size());
        for (SimpleRead read : reads) {
            int shard = topology.computeShard(read.getGroupId());
            groupIds.add(read.getGroupId());
            groupKeys.add(StoreKeys.encodeGroupKey(shard, read.getGroupId()));
            voterSets.add(topology.findVotersIfVoting(shard));
        }
        Authority authority = Authorities.getAuthority(caller);
        List<@Nullable ByteString> responses = new ArrayList<>(reads.size());
        // Nothing in this block changes a replica, so one snapshot has the written effects of all.
        try (StoreSnapshot snapshot = runtime.environment().storage().acquireSnapshot()) {
            replicas.prefetchGroups(groupIds);
            snapshot.prefetchGroups(groupKeys);
            for (int index = 0; index < reads.size(); index++) {
                SimpleRead read = reads.get(index);
                VoterSet voters = voterSets.get(index);
                responses.add(
                        voters != null && Authorities.hasAccess(authority, read.getGroupId())
                                ? tryServeRead(read, groupKeys.get(index), voters, caller.getClockEvidence(), snapshot)
                                : null);
            }
        }
        return responses;
    }

    private @Nullable ByteString tryServeRead(
            SimpleRead read, byte[] groupKey, VoterSet voters, ClockEvidence evidence, StoreSnapshot snapshot) {
        long shardOffset = ClientPositions.computeShardOffset(topology.getShardMap(), voters.getRecord());
        Replica replica = replicas.findHeapReplica(read.getGroupId());
        IdleGroup group = replica == null ? replicas.findIdleGroup(read.getGroupId()) : null;
        CachedRows.Source source = null;
        if (replica != null && currentReads.isCurrent(replica, voters, evidence)) {
            long position =
                    ClientPositions.computePosition(replica.getCommitPosition(), shardOffset, replica.getState());
            source = CachedRows.Source.fromReplica(replica, groupKey, position);
        } else if (group != null && currentReads.isCurrent(group, voters, evidence)) {
            source = new CachedRows.Source(
                    groupKey, RowSpace.getUserSpace(group.usesAlternateRows()), shardOffset + group.position());
        }
        ByteString response = source == null
                ? null
                : cachedRows.tryExecuteQueries(snapshot, source, read.getRequestId(), read.getQueries());
        if (response == null) {
            return null;
        }
        runtime.countEvent(EventCounts.Event.REQUESTS);
        runtime.countEvent(EventCounts.Event.IMMEDIATE_READS);

        if (replica != null) {
            currentReads.countLocalRead(replica);
        } else if (group != null) {
            currentReads.countLocalRead(read.getGroupId(), group);
        }
        return response;
    }
}
