package io.kopra.core.cluster;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.environment.Lane;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.PeerRecord;
import io.kopra.core.proto.PeerRecordOrBuilder;
import io.kopra.core.proto.Route;
import io.kopra.core.runtime.EventCounts;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.AttachedMaps;
import io.kopra.core.wire.BatchNotice;
import io.kopra.core.wire.ControlMessage;
import io.kopra.core.wire.FieldWriter;
import io.kopra.core.wire.MapEncoding;
import io.kopra.core.wire.ReplicaMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects outgoing messages into one frame per member and lane, and relays frames around a broken link. A group
 * message to this node's own site is delivered in the same iteration, so that a leader is its own acceptor.
 */
public final class Messenger {
    /** A frame is sent when it reaches this size, without waiting for the end of the iteration. */
    private static final int TARGET_FRAME_BYTES = 1 << 20;

    /** A message of this size goes on the bulk lane, where it delays no small one. */
    static final int BULK_MESSAGE_BYTES = 256 << 10;

    /** The unsent messages for one member on one lane. */
    private static final class Channel {
        final int memberId;
        final Lane lane;
        Frame.@Nullable Builder frame;
        final FieldWriter replicaMessages = new FieldWriter();
        final FieldWriter batchNotices = new FieldWriter();

        /** The size of the node messages in {@link #frame}. */
        int frameBytes;

        long dueNanos;
        long attachedMapVersion;
        boolean isQueued;

        Channel(int memberId, Lane lane) {
            this.memberId = memberId;
            this.lane = lane;
        }
    }

    private final NodeRuntime runtime;
    private final Topology topology;
    private final Supplier<Frame.Builder> headerFactory;
    private final LongSupplier syncedSequence;
    private final IntFunction<PeerRecordOrBuilder> peerProgress;
    private final Map<Integer, Long> pacedSequencesByMemberId = new HashMap<>();
    private final Map<Lane, Map<Integer, Channel>> channels = new EnumMap<>(Lane.class);
    private final List<Channel> queuedChannels = new ArrayList<>();
    private final Map<String, Long> nextExchangeNanosByAddress = new HashMap<>();
    private final ArrayDeque<ReplicaMessage> localMessages = new ArrayDeque<>();

    private final ReplyQueues replyQueues;
    private long groupMessageCount;

    /**
     * @param headerFactory returns a frame with the fields that describe the sender
     * @param syncedSequence read when a frame is sent, so that it covers every vote in the frame
     * @param peerProgress returns the admitted incarnation and its progress for the member id of a peer
     */
    public Messenger(
            NodeRuntime runtime,
            Topology topology,
            Supplier<Frame.Builder> headerFactory,
            LongSupplier syncedSequence,
            IntFunction<PeerRecordOrBuilder> peerProgress) {
        this.runtime = runtime;
        this.topology = topology;
        this.headerFactory = headerFactory;
        this.syncedSequence = syncedSequence;
        this.peerProgress = peerProgress;
        for (Lane lane : Lane.values()) {
            channels.put(lane, new HashMap<>());
        }
        replyQueues = ReplyQueues.createQueues(runtime, this);
    }

    public ReplyQueues getReplyQueues() {
        return replyQueues;
    }

    /** Returns whether half of the link's queue is taken, so that the rest must stay free for replication. */
    public boolean isBacklogged(int memberId, Lane lane) {
        return countQueuedBytes(memberId, lane) >= ReplyQueue.MAX_PEER_BYTES / 2;
    }

    /** Returns the size of the unsent messages that a further one for the member would wait for. */
    public long countQueuedBytes(int memberId, Lane lane) {
        Channel channel = Objects.requireNonNull(channels.get(lane)).get(memberId);
        Peer relay = findRelay(memberId);
        Member nextHop = relay == null ? topology.findMember(memberId) : relay.getMember();
        if (channel == null || nextHop == null) {
            return 0;
        }
        return runtime.environment().network().countQueuedBytes(nextHop.getAddress(), lane)
                + channel.frameBytes
                + channel.replicaMessages.getByteCount();
    }

    public static Lane selectLane(int messageBytes) {
        return messageBytes >= BULK_MESSAGE_BYTES ? Lane.BULK : Lane.LIVE;
    }

    /** Sends {@code message} to the voters of {@code sites} at the end of this iteration. */
    public void sendToSites(VoterSet voters, int sites, Lane lane, ReplicaMessage message) {
        enqueueForSites(voters, sites, lane, message, 0);
    }

    public void sendToSites(VoterSet voters, int sites, Lane lane, GroupMessage message) {
        sendToSites(voters, sites, lane, new ControlMessage(message));
    }

    /** Sends a message that no client waits for. It joins the next frame, or leaves after the linger time. */
    public void sendLazily(VoterSet voters, int sites, ReplicaMessage message) {
        enqueueForSites(voters, sites, Lane.LIVE, message, runtime.intervals().getLingerNanos());
    }

    private void enqueueForSites(VoterSet voters, int sites, Lane lane, ReplicaMessage message, long lingerNanos) {
        groupMessageCount++;
        for (int rest = sites & voters.getVotingSites(); rest != 0; rest &= rest - 1) {
            int site = Integer.numberOfTrailingZeros(rest);
            Peer peer = voters.findPeer(site);
            if (peer == null) {
                localMessages.add(message);
            } else if (!peer.isDisconnected) {
                // The transport would hold seconds of stale messages, and deliver them ahead of live ones at the heal.
                message.writeTo(openFrame(voters.getMemberId(site), lane, message.getPayloadBytes(), lingerNanos)
                        .replicaMessages);
            }
        }
    }

    /** Sends {@code notice} to the peers at {@code sites} at the end of this iteration, unless it selects no proposal. */
    public void sendNotice(VoterSet voters, int sites, BatchNotice notice) {
        enqueueNotice(voters, sites, notice, 0);
    }

    /** Like {@link #sendNotice}, with the delay of {@link #sendLazily}. */
    public void sendNoticeLazily(VoterSet voters, int sites, BatchNotice notice) {
        enqueueNotice(voters, sites, notice, runtime.intervals().getLingerNanos());
    }

    private void enqueueNotice(VoterSet voters, int sites, BatchNotice notice, long lingerNanos) {
        for (int rest = notice.indexes() == 0 ? 0 : sites & voters.getVotingSites(); rest != 0; rest &= rest - 1) {
            Peer peer = voters.findPeer(Integer.numberOfTrailingZeros(rest));
            if (peer != null && !peer.isDisconnected) {
                groupMessageCount++;
                notice.writeTo(openFrame(peer.getMemberId(), Lane.LIVE, 0, lingerNanos).batchNotices);
            }
        }
    }

    long getGroupMessageCount() {
        return groupMessageCount;
    }

    public void sendToMember(int memberId, Lane lane, NodeMessage message) {
        Channel channel = openFrame(memberId, lane, message.getSerializedSize(), 0);
        channel.frameBytes += message.getSerializedSize();
        Objects.requireNonNull(channel.frame).addNodeMessages(message);
    }

    /** Returns the channel, with a frame that has capacity for {@code messageBytes}. */
    private Channel openFrame(int memberId, Lane lane, int messageBytes, long lingerNanos) {
        Map<Integer, Channel> laneChannels = Objects.requireNonNull(channels.get(lane));
        Channel channel = laneChannels.get(memberId);
        if (channel == null) {
            channel = new Channel(memberId, lane);
            laneChannels.put(memberId, channel);
        }
        if (channel.frameBytes + channel.replicaMessages.getByteCount() + messageBytes > TARGET_FRAME_BYTES) {
            sendFrame(channel);
        }
        if (channel.frame == null) {
            channel.frame = headerFactory.get();
            channel.dueNanos = lingerNanos == 0 ? 0 : runtime.getNowNanos() + lingerNanos;
        } else if (lingerNanos == 0) {
            channel.dueNanos = 0;
        }
        if (!channel.isQueued) {
            channel.isQueued = true;
            queuedChannels.add(channel);
        }
        return channel;
    }

    public @Nullable ReplicaMessage pollLocalMessage() {
        return localMessages.poll();
    }

    /** Sends the frames that are due by {@code dueNanos}, and returns when the next one is. */
    public long flushFrames(long dueNanos) {
        long nextDueNanos = Long.MAX_VALUE;
        for (Channel channel : queuedChannels) {
            if (channel.dueNanos <= dueNanos) {
                sendFrame(channel);
                channel.isQueued = false;
            } else {
                nextDueNanos = Math.min(nextDueNanos, channel.dueNanos);
            }
        }
        queuedChannels.removeIf(channel -> !channel.isQueued);
        return nextDueNanos;
    }

    private void sendFrame(Channel channel) {
        Frame.Builder frame = channel.frame;
        ByteString replicaMessages = channel.replicaMessages.takeBytes();
        ByteString batchNotices = channel.batchNotices.takeBytes();
        channel.frame = null;
        channel.frameBytes = 0;
        Member receiver = topology.findMember(channel.memberId);
        if (frame == null || receiver == null) {
            return;
        }
        // The first frame after a change carries the new map, so that the receiver need not drop it.
        if (channel.attachedMapVersion < frame.getShardMapVersion()) {
            getRecentMaps().attachDelta(frame, channel.attachedMapVersion);
            channel.attachedMapVersion = frame.getShardMapVersion();
        }
        Peer relay = findRelay(channel.memberId);
        PeerRecordOrBuilder progress = topology.findPeer(channel.memberId) == null
                ? PeerRecord.getDefaultInstance()
                : peerProgress.apply(channel.memberId);
        frame.setReceiverMemberId(channel.memberId)
                .setReceiverRunId(progress.getRunId())
                .setReceiverSyncedSequence(progress.getSyncedSequence())
                .setReceiverPacedSequence(progress.getPacedSequence())
                .setPacedSequence(getPacedSequence(channel.memberId))
                .setReplicaMessages(replicaMessages)
                .setBatchNotices(batchNotices)
                .setIsBulk(channel.lane == Lane.BULK)
                .setSyncedSequence(syncedSequence.getAsLong())
                .setSentNanos(runtime.environment().clock().getLeaseNanos());
        if (relay != null) {
            frame.setRoute(Route.TO_RELAY).setRelayLane(channel.lane.name());
        }
        transmitFrame(relay == null ? receiver : relay.getMember(), channel.lane, frame);
    }

    /** See {@link Frame#getPacedSequence}. */
    public long getPacedSequence(int memberId) {
        return pacedSequencesByMemberId.getOrDefault(memberId, 0L);
    }

    /** Called when the member has returned {@link #getPacedSequence}. */
    public void advancePacedSequence(int memberId) {
        pacedSequencesByMemberId.merge(memberId, syncedSequence.getAsLong(), Math::max);
    }

    /** Returns the peer that passes on the frames for the member, or null if they take the direct link. */
    private @Nullable Peer findRelay(int memberId) {
        Peer receiver = topology.findPeer(memberId);
        return receiver == null ? findSiteRelay(memberId) : receiver.relay;
    }

    /** A member that is no peer sends no heartbeats. Its link counts as down if those to all peers in its site are. */
    private @Nullable Peer findSiteRelay(int memberId) {
        Member member = topology.findMember(memberId);
        Peer relay = null;
        for (Peer peer : topology.getPeers()) {
            if (member != null && peer.getSite() == member.getSite()) {
                if (peer.isLinked && peer.relay == null) {
                    return null;
                }
                relay = relay == null ? peer.relay : relay;
            }
        }
        return relay;
    }

    /** Sends {@code message} over the direct link to a peer that is otherwise reached through a relay. */
    void probeDirectLink(Peer peer, NodeMessage message) {
        Frame.Builder frame = headerFactory.get().setReceiverMemberId(peer.getMemberId());
        transmitFrame(peer.getMember(), Lane.CONTROL, frame.addNodeMessages(message));
    }

    /** Answers a frame from another map version: with this node's map if it is newer, or else with just its version. */
    public void exchangeShardMaps(Frame frame) {
        long nowNanos = runtime.getNowNanos();
        nextExchangeNanosByAddress.values().removeIf(nextNanos -> nextNanos <= nowNanos);
        if (nextExchangeNanosByAddress.putIfAbsent(
                        frame.getSenderAddress(), nowNanos + runtime.intervals().getTickNanos())
                == null) {
            Frame.Builder reply = headerFactory.get();
            if (getRecentMaps().hasBase(frame.getShardMapBranchId(), frame.getShardMapVersion())) {
                getRecentMaps().attachDelta(reply, frame.getShardMapVersion());
            } else if (AttachedMaps.needsMap(frame, topology.getShardMap())) {
                getRecentMaps().attachWholeMap(reply.setIsMapActive(topology.isMapActive(nowNanos)));
            }
            runtime.environment().network().sendFrame(frame.getSenderAddress(), Lane.CONTROL, reply.build());
        }
    }

    private RecentMaps getRecentMaps() {
        RecentMaps maps = topology.getRecentMaps();
        maps.removeBasesReplacedBefore(
                runtime.getNowNanos() - runtime.intervals().leaseNanos());
        return maps;
    }

    /** Sends {@code message} at once, to a node that need not be a member. */
    public void sendToAddress(String address, NodeMessage message) {
        Frame.Builder frame = headerFactory.get().addNodeMessages(message);
        runtime.environment().network().sendFrame(address, Lane.CONTROL, frame.build());
    }

    /** Sends {@code shardMap}, which this node need not have adopted, to whichever node has {@code address}. */
    public void sendShardMap(String address, ShardMap shardMap) {
        Frame.Builder frame = headerFactory
                .get()
                .setShardMapVersion(shardMap.getVersion())
                .setShardMapBranchId(shardMap.getBranchId())
                .setShardMap(MapEncoding.encodeMap(shardMap));
        runtime.environment().network().sendFrame(address, Lane.CONTROL, frame.build());
    }

    /** Passes on a frame that another node could not deliver itself. */
    public void relayFrame(Frame frame) {
        Member receiver = topology.findMember(frame.getReceiverMemberId());
        if (receiver != null) {
            runtime.events().countEvent(EventCounts.Event.RELAYED_FRAMES);
            transmitFrame(
                    receiver,
                    Lane.valueOf(frame.getRelayLane()),
                    frame.toBuilder().setRoute(Route.FROM_RELAY));
        }
    }

    private void transmitFrame(Member receiver, Lane lane, Frame.Builder frame) {
        runtime.events().countEvent(EventCounts.Event.SENT_FRAMES);
        runtime.environment().network().sendFrame(receiver.getAddress(), lane, frame.build());
    }
}
