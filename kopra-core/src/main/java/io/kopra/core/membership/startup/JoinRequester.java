package io.kopra.core.membership.startup;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.cluster.DirectSender;
import io.kopra.core.model.NodeSettings;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.AdmissionRequest;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.Handshake;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.ProgressQuery;
import io.kopra.core.proto.ProgressReport;
import io.kopra.core.proto.Route;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.AttachedMaps;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An empty node's way into a cluster. It learns the map from whichever member contacts its address, and asks to replace
 * the member with its name. It takes the new member id only if the map holds the random token of this process, so no
 * two disks ever share an id.
 */
public final class JoinRequester {
    /** How long a member of the first map that no peer has seen may still get that map from {@code kopra init}. */
    static final int INIT_WAIT_LEASES = 5;

    private final NodeRuntime runtime;
    private final BiConsumer<ShardMap, Member> onAdmitted;
    private final DirectSender sender;
    private final long token;

    /** Only the cluster id is set until a map arrives. */
    private ShardMap shardMap = ShardMap.getDefaultInstance();

    private long applyAfterNanos;
    private long nextRequestNanos;
    private boolean isAdmissionHeld;

    public JoinRequester(NodeRuntime runtime, BiConsumer<ShardMap, Member> onAdmitted) {
        this.runtime = runtime;
        this.onAdmitted = onAdmitted;
        sender = new DirectSender(runtime, ShardRecords.NO_MEMBER);
        token = Runs.drawToken(runtime);
    }

    /** Makes this the requester of a node that still has its data. It answers as an empty node, and only follows the map. */
    public void holdAdmission(ShardMap knownMap) {
        shardMap = knownMap;
        isAdmissionHeld = true;
    }

    public ShardMap getShardMap() {
        return shardMap;
    }

    public String describeWait() {
        Member member = findOwnMember();
        if (member == null) {
            return shardMap.getVersion() == 0
                    ? "No cluster has contacted it; it waits for `kopra init` or `kopra node add`"
                    : "Cluster %s has no node with its name and address; it waits for `kopra node add`"
                            .formatted(shardMap.getClusterId());
        }
        int shardCount = ShardRecords.listShardsLosingMajority(shardMap, Set.of(member.getMemberId()))
                .size();
        return shardCount == 0
                ? "It waits to be admitted as a new member, which needs a running majority of the system shard, and of"
                        + " each of its own shards without it. Start the nodes that are down, or restore its old data"
                : "%d shards have no majority without its old data; restore that, or run `kopra node recover`"
                        .formatted(shardCount);
    }

    /** The sender's heartbeats, queries or probes recur, and each one paces the next request. */
    public void receiveFrame(Frame frame) {
        if (frame.getSenderMemberId() == ShardRecords.NO_MEMBER || frame.getRoute() == Route.TO_RELAY) {
            return;
        }
        long nowNanos = runtime.getNowNanos();
        if (!frame.getClusterId().equals(shardMap.getClusterId())) {
            shardMap = ShardMap.newBuilder().setClusterId(frame.getClusterId()).build();
            applyAfterNanos = nowNanos + INIT_WAIT_LEASES * runtime.intervals().leaseNanos();
        }
        ShardMap received = AttachedMaps.findUnknownMap(frame, shardMap);
        if (received != null && (received.getVersion() > shardMap.getVersion() || frame.getIsMapActive())) {
            shardMap = received;
            nextRequestNanos = 0;
        }
        for (NodeMessage message : frame.getNodeMessagesList()) {
            Handshake handshake = message.getHandshake();
            if (handshake.hasProgressQuery()) {
                sender.sendReport(frame, shardMap, ProgressReport.newBuilder().setQuery(handshake.getProgressQuery()));
            } else if (handshake.getProgressReport().getRecord().getIncarnation() > 0) {
                applyAfterNanos = 0;
            }
        }
        Member member = findOwnMember();
        if (member != null && member.getAdmissionToken() == token) {
            onAdmitted.accept(shardMap, member);
        } else if (nowNanos >= nextRequestNanos) {
            nextRequestNanos = nowNanos + runtime.intervals().getTickNanos();
            sendRequests(frame.getSenderAddress(), member);
        }
    }

    private void sendRequests(String contactAddress, @Nullable Member member) {
        int memberId = member == null ? ShardRecords.NO_MEMBER : member.getMemberId();
        sender.sendHandshake(
                contactAddress,
                shardMap,
                Handshake.newBuilder()
                        .setProgressQuery(ProgressQuery.newBuilder().setMemberId(memberId)));
        if (member == null
                || isAdmissionHeld
                || (shardMap.getVersion() == 1 && runtime.getNowNanos() < applyAfterNanos)) {
            return;
        }
        AdmissionRequest.Builder request = AdmissionRequest.newBuilder()
                .setReplacedMemberId(memberId)
                .setToken(token)
                .addAllSiblingAddresses(runtime.settings().siblingAddresses());
        sender.sendToControllers(shardMap, memberId, Handshake.newBuilder().setAdmissionRequest(request));
    }

    private @Nullable Member findOwnMember() {
        NodeSettings settings = runtime.settings();
        return ShardRecords.findMember(
                shardMap,
                member -> member.getNodeName().equals(settings.nodeName())
                        && member.getAddress().equals(settings.address()));
    }
}
