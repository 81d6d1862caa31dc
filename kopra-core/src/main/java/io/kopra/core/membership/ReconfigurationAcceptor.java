package io.kopra.core.membership;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.cluster.Topology;
import io.kopra.core.environment.Lane;
import io.kopra.core.environment.StoreSnapshot;
import io.kopra.core.membership.copy.MembershipSender;
import io.kopra.core.membership.startup.FallbackStates;
import io.kopra.core.model.Ballots;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.FallbackReply;
import io.kopra.core.proto.FallbackRequest;
import io.kopra.core.proto.FallbackState;
import io.kopra.core.proto.GroupHeader;
import io.kopra.core.proto.MembershipMessage;
import io.kopra.core.replica.BatchWriter;
import io.kopra.core.replica.ReplicaCache;
import io.kopra.core.replica.ReplicaImage;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.transaction.RowSpace;
import java.util.Objects;

/**
 * A source's side of the fallback that {@link ReconfigurationProposer} describes. Its first promise also ends its votes in the
 * system shard's epoch, so the logs of a majority of sources show every map that the system group can still commit.
 */
final class ReconfigurationAcceptor {
    private static final ByteString STORED_MAP_KEY = RowSpace.USER.encodeKey(MapStore.MAP_KEY);

    private final NodeRuntime runtime;
    private final Topology topology;
    private final BatchWriter batches;
    private final ReplicaCache replicas;
    private final MembershipSender sender;
    private final MapStore store;
    private FallbackState state;

    ReconfigurationAcceptor(
            NodeRuntime runtime,
            Topology topology,
            BatchWriter batches,
            ReplicaCache replicas,
            MembershipSender sender,
            MapStore store) {
        this.runtime = runtime;
        this.topology = topology;
        this.batches = batches;
        this.replicas = replicas;
        this.sender = sender;
        this.store = store;
        state = FallbackStates.loadState(runtime, topology.getShardMap());
        stopVotingIfPromised();
    }

    /** Returns whether this node has promised in the fallback of the system shard's current epoch. */
    boolean hasPromised() {
        return state.getEpoch() == getSystemShard().getEpoch();
    }

    FallbackState getState() {
        return hasPromised() ? state : FallbackState.getDefaultInstance();
    }

    void handleRequest(int proposerId, FallbackRequest request) {
        if (!isAcceptorIn(request.getEpoch()) || !topology.isDiskVerified()) {
            return;
        }
        FallbackState.Builder vote =
                FallbackState.newBuilder().setEpoch(request.getEpoch()).setPromisedBallot(request.getBallot());
        if (request.hasProposedMap() && !Ballots.isHigher(getState().getPromisedBallot(), request.getBallot())) {
            vote.setAcceptedBallot(request.getBallot()).setAcceptedMap(request.getProposedMap());
        }
        mergeState(vote.build());
        FallbackState savedState = state;
        batches.runAfterSync(() -> replicas.withReplica(ShardRecords.SYSTEM_GROUP_ID, replica -> {
            ReplicaImage image = new ReplicaImage(replica);
            ShardMap current = topology.getShardMap();
            runtime.queryStore(
                    snapshot -> describeLog(image, snapshot, current).setState(savedState),
                    reply -> sendReply(proposerId, reply.build()));
        }));
    }

    /** Also publishes a committed map, because the only node that adopted it may have lost its disk. */
    private void sendReply(int proposerId, FallbackReply reply) {
        sender.sendMessage(
                proposerId, Lane.CONTROL, MembershipMessage.newBuilder().setFallbackReply(reply));
        if (reply.getIsLoggedMapCommitted()) {
            runtime.timers().scheduleAfter(0, () -> store.publishMap(reply.getLoggedMap()));
        }
    }

    /** Raises this node's promise and accepted map to those of {@code other}, which another member has reported. */
    void mergeState(FallbackState other) {
        if (!isAcceptorIn(other.getEpoch())) {
            return;
        }
        FallbackState.Builder merged = getState().toBuilder().setEpoch(other.getEpoch());
        if (Ballots.isHigher(other.getPromisedBallot(), merged.getPromisedBallot())) {
            merged.setPromisedBallot(other.getPromisedBallot());
        }
        if (Ballots.isHigher(other.getAcceptedBallot(), merged.getAcceptedBallot())) {
            merged.setAcceptedBallot(other.getAcceptedBallot()).setAcceptedMap(other.getAcceptedMap());
        }
        state = merged.build();
        batches.saveMetadata(StoreKeys.MAP_FALLBACK, state.toByteString());
        stopVotingIfPromised();
    }

    private void stopVotingIfPromised() {
        if (hasPromised()) {
            topology.stopVoting(ShardRecords.computeSystemShard(topology.getShardMap()));
        }
    }

    private boolean isAcceptorIn(long epoch) {
        return epoch == getSystemShard().getEpoch()
                && ShardRecords.streamReconfigurationAcceptorIds(getSystemShard())
                        .anyMatch(memberId -> memberId == topology.getMemberId());
    }

    private Shard getSystemShard() {
        return ShardRecords.getSystemShard(topology.getShardMap());
    }

    /** Finds the latest map in the rows and the retained entries. Blocks. */
    private static FallbackReply.Builder describeLog(ReplicaImage image, StoreSnapshot snapshot, ShardMap current) {
        GroupHeader header = image.getHeader();
        ByteString value =
                header.getLacksRows() ? null : image.getRows(snapshot).getValue(STORED_MAP_KEY);
        boolean isCommitted = true;
        for (long position = header.getStablePosition() + 1; position <= header.getLastPosition(); position++) {
            Effects effects = StoredMessages.parseMessage(
                    Effects.parser(), image.readEntry(snapshot, position).getEffects());
            for (Mutation mutation : effects.getMutationsList()) {
                if (mutation.getPut().getKey().equals(STORED_MAP_KEY)) {
                    value = mutation.getPut().getValue();
                    isCommitted = position <= header.getCommitPosition();
                }
            }
        }
        return FallbackReply.newBuilder()
                .setLoggedMap(MapStore.parseMap(Objects.requireNonNullElse(value, ByteString.EMPTY), current))
                .setIsLoggedMapCommitted(isCommitted)
                .setLogBallot(header.getAcceptedBallot());
    }
}
