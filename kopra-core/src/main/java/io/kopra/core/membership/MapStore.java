package io.kopra.core.membership;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.api.KopraException;
import io.kopra.api.Mutations;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Writes;
import io.kopra.core.cluster.Messenger;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.Environment;
import io.kopra.core.environment.Lane;
import io.kopra.core.model.ClusterVersions;
import io.kopra.core.model.MapBranches;
import io.kopra.core.model.MapConflicts;
import io.kopra.core.model.MapTransitions;
import io.kopra.core.model.ProvisionalMaps;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.MapNotice;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.MapEncoding;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Changes the shard map by a transaction on the system group, so that each version has one successor, and adopts a map
 * only once it is committed. The group has no row until the first change.
 */
final class MapStore {
    static final ByteString MAP_KEY = ByteString.copyFromUtf8("map");
    private static final int CALL_TIMEOUT_LEASES = 3;

    private final NodeRuntime runtime;
    private final Topology topology;
    private final BatchWriter batches;
    private final Membership.Host host;
    private final Messenger messenger;
    private long minTransactionMillis;

    MapStore(NodeRuntime runtime, Topology topology, Messenger messenger, BatchWriter batches, Membership.Host host) {
        this.runtime = runtime;
        this.topology = topology;
        this.batches = batches;
        this.host = host;
        this.messenger = messenger;
    }

    /**
     * Adopts the latest map, then commits and adopts what {@code change} makes of it. Passes null to {@code onFinished},
     * or the error, after which the change may still take effect unless {@code change} threw it.
     */
    void updateMap(UnaryOperator<ShardMap> change, Consumer<@Nullable RequestError> onFinished) {
        if (getShardMap().getRecoveryMemberId() == topology.getMemberId()) {
            forceMap(change, onFinished);
            return;
        }
        submitRequest(createRead(), false, onFinished, response -> {
            ShardMap stored = parseMap(response.getResults(0).getValue(), getShardMap());
            if (topology.hasForcedSystemVoter()
                    && stored.getVersion() > getShardMap().getVersion()
                    && stored.getBranchId() == getShardMap().getBranchId()) {
                branchStoredMap(stored, response, onFinished);
                return;
            }
            publishMap(stored);
            if (getShardMap().getVersion() < stored.getVersion()) {
                // This node was not able to adopt it, and a change to its own map would fork the versions.
                onFinished.accept(KopraException.createError(ErrorCode.UNAVAILABLE, "The node is no longer a member"));
                return;
            }
            if (getShardMap().getRecoveryMemberId() != ShardRecords.NO_MEMBER) {
                // That member commits nothing to the system group, and could give the next version to another map.
                onFinished.accept(KopraException.createError(
                        ErrorCode.UNAVAILABLE,
                        "Only member %d can change the shard map during its recovery"
                                .formatted(getShardMap().getRecoveryMemberId())));
                return;
            }
            ShardMap successor = tryChange(change, onFinished);
            if (successor != null) {
                boolean startsBranch = successor.getBranchId() != getShardMap().getBranchId();
                submitRequest(createCommit(successor, response), startsBranch, onFinished, _ -> {
                    publishMap(successor);
                    // A fallback may have given the version to another map, which every node then has instead.
                    onFinished.accept(
                            MapConflicts.selectMap(getShardMap(), successor).equals(successor)
                                    ? null
                                    : KopraException.createError(
                                            ErrorCode.UNAVAILABLE,
                                            "Another change to the shard map may have replaced this one"));
                });
            }
        });
    }

    /** A forced voter may have committed {@code stored} from a tail, although its lost vote has given that version to another map. */
    private void branchStoredMap(ShardMap stored, Response base, Consumer<@Nullable RequestError> onFinished) {
        long version = ProvisionalMaps.computeUnusedVersion(
                stored, runtime.environment().clock().getWallMillis());
        ShardMap branch = MapBranches.startBranch(getShardMap(), ProvisionalMaps.assignVersion(stored, version));
        submitRequest(createCommit(branch, base), true, onFinished, _ -> {
            publishMap(branch);
            onFinished.accept(KopraException.createError(
                    ErrorCode.UNAVAILABLE, "An earlier change to the shard map was committed first"));
        });
    }

    /** Passes null to {@code onFinished} if a current read of the system group succeeds, and otherwise its error. */
    void probeGroup(Consumer<@Nullable RequestError> onFinished) {
        submitRequest(createRead(), false, onFinished, _ -> onFinished.accept(null));
    }

    private static Request.Builder createRead() {
        return Request.newBuilder()
                .setRead(ReadRequest.newBuilder()
                        .setConsistency(Consistency.CURRENT)
                        .addQueries(Query.newBuilder().setGet(MAP_KEY)));
    }

    /**
     * Returns version 0 unless {@code value} is a map of the cluster that {@code current} describes, and has no conflict with it.
     * Earlier releases let an admin put any value in the row, which the next change overwrites.
     */
    static ShardMap parseMap(ByteString value, ShardMap current) {
        try {
            ShardMap stored = MapBranches.migrateMap(ShardMap.parseFrom(MapEncoding.decompressMap(value)));
            return stored.getClusterId().equals(current.getClusterId()) && !MapConflicts.haveConflict(current, stored)
                    ? stored
                    : ShardMap.getDefaultInstance();
        } catch (InvalidProtocolBufferException _) {
            return ShardMap.getDefaultInstance();
        }
    }

    /** Changes the map on this node's own authority. It saves the result first, so a restart cannot reuse the version. */
    void forceMap(UnaryOperator<ShardMap> change, Consumer<@Nullable RequestError> onFinished) {
        ShardMap successor = tryChange(change, onFinished);
        if (successor != null) {
            host.raiseClusterVersion(ClusterVersions.getVersion(successor));
            batches.saveShardMap(successor);
            batches.runAfterSync(() -> {
                publishMap(successor);
                onFinished.accept(null);
            });
        }
    }

    /** Returns the changed map, or calls {@code onFinished} and returns null if there is nothing to save. */
    private @Nullable ShardMap tryChange(UnaryOperator<ShardMap> change, Consumer<@Nullable RequestError> onFinished) {
        RequestError refusal = null;
        try {
            ShardMap successor = change.apply(getShardMap());
            if (successor.getVersion() > getShardMap().getVersion()) {
                MapTransitions.checkTransition(getShardMap(), successor);
                return successor;
            }
        } catch (KopraException e) {
            refusal = e.getError();
        }
        onFinished.accept(refusal);
        return null;
    }

    private Request.Builder createCommit(ShardMap shardMap, Response base) {
        Environment environment = runtime.environment();
        TransactionId id = TransactionId.generateId(
                Math.max(minTransactionMillis, environment.clock().getWallMillis()), environment.random());
        return Request.newBuilder()
                .setCommit(CommitRequest.newBuilder()
                        .setTransactionId(id.bytes())
                        .setBasePosition(base.getPosition())
                        .setHistoryId(base.getHistoryId())
                        .setWrites(Writes.newBuilder()
                                .addMutations(Mutations.createPut(MAP_KEY, MapEncoding.encodeMap(shardMap)))));
    }

    private void submitRequest(
            Request.Builder request,
            boolean startsBranch,
            Consumer<@Nullable RequestError> onError,
            Consumer<Response> onSuccess) {
        request.setGroupId(ShardRecords.SYSTEM_GROUP_ID).setTimeoutMillis((int)
                (CALL_TIMEOUT_LEASES * runtime.intervals().leaseNanos() / 1_000_000));
        Call call = Call.newBuilder()
                .setRequest(request)
                .setIsPrivileged(true)
                .setStartsMapBranch(startsBranch)
                .build();
        // A response arrives in the middle of protocol work, where the map must not change.
        host.submitCall(
                call,
                response -> runtime.timers().scheduleAfter(0, () -> {
                    if (response.hasError()) {
                        minTransactionMillis = Math.max(
                                minTransactionMillis, response.getError().getMinTransactionTimeMillis());
                        onError.accept(response.getError());
                    } else {
                        onSuccess.accept(response);
                    }
                }));
    }

    /** Adopts {@code committed} if it is newer, and sends it to every member: the peer graph may be disconnected. */
    void publishMap(ShardMap committed) {
        ShardMap previous = getShardMap();
        ShardMap shardMap = MapConflicts.selectMap(previous, committed);
        if (shardMap.getVersion() <= previous.getVersion()) {
            return;
        }
        // A member that adopts its removal sets its data aside, which the others need until one of them has the map.
        if (ShardRecords.findMemberById(shardMap, topology.getMemberId()) == null) {
            runtime.timers().scheduleAfter(runtime.intervals().leaseNanos(), () -> publishMap(shardMap));
            for (List<Member> subtree : MemberTree.listSubtrees(shardMap, runtime.settings())) {
                messenger.sendShardMap(subtree.getFirst().getAddress(), shardMap);
                // A node answers an older map with its own, which this member then adopts.
                messenger.sendShardMap(subtree.getFirst().getAddress(), previous);
            }
            return;
        }
        host.adoptShardMap(shardMap);
        previous.getMembersList().stream()
                .filter(member -> topology.findMember(member.getMemberId()) == null)
                .forEach(removed -> messenger.sendToAddress(removed.getAddress(), createNotice(List.of())));
        // The subtree of a failed relay gets the map from its peers' next frames, or else with its next probes.
        for (List<Member> subtree : MemberTree.listSubtrees(shardMap, runtime.settings())) {
            List<Integer> memberIds = subtree.stream()
                    .map(Member::getMemberId)
                    .filter(memberId -> memberId != topology.getMemberId())
                    .toList();
            if (!memberIds.isEmpty()) {
                messenger.sendToMember(
                        memberIds.getFirst(), Lane.CONTROL, createNotice(memberIds.subList(1, memberIds.size())));
            }
        }
    }

    static NodeMessage createNotice(List<Integer> subtreeMemberIds) {
        return NodeMessage.newBuilder()
                .setMembership(MembershipMessage.newBuilder()
                        .setMapNotice(MapNotice.newBuilder().addAllSubtreeMemberIds(subtreeMemberIds)))
                .build();
    }

    private ShardMap getShardMap() {
        return topology.getShardMap();
    }
}
