package io.kopra.core.cluster;

import io.kopra.api.proto.Member;
import io.kopra.api.proto.ShardMap;
import io.kopra.core.environment.Lane;
import io.kopra.core.environment.Network;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.Handshake;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.ProgressReport;
import io.kopra.core.runtime.NodeRuntime;
import io.kopra.core.wire.AttachedMaps;
import io.kopra.core.wire.MapEncoding;
import java.util.List;

/**
 * Sends handshakes to whichever node has an address, in any state of either end.
 *
 * @param memberId {@link ShardRecords#NO_MEMBER} on an empty node
 */
public record DirectSender(NodeRuntime runtime, int memberId) {
    /** Sends {@code handshake} from a node whose map is {@code shardMap}. */
    public void sendHandshake(String address, ShardMap shardMap, Handshake.Builder handshake) {
        sendFrame(address, addHandshake(createFrame(shardMap), handshake));
    }

    /** Like {@link #sendHandshake}, for one that may be large. */
    public void sendBulkHandshake(String address, ShardMap shardMap, Handshake.Builder handshake) {
        runtime.environment()
                .network()
                .sendFrame(
                        address,
                        Lane.BULK,
                        addHandshake(createFrame(shardMap), handshake).build());
    }

    /** Sends {@code handshake} to each member other than {@code ownMemberId} that may be the controller. */
    public void sendToControllers(ShardMap shardMap, int ownMemberId, Handshake.Builder handshake) {
        List<Integer> systemMemberIds = ShardRecords.getSystemShard(shardMap).getMemberIdsList();
        for (Member receiver : shardMap.getMembersList()) {
            int receiverId = receiver.getMemberId();
            if (receiverId != ownMemberId
                    && (systemMemberIds.contains(receiverId) || receiverId == shardMap.getRecoveryMemberId())) {
                sendHandshake(receiver.getAddress(), shardMap, handshake);
            }
        }
    }

    /** Answers a query in {@code request} with {@code report}, and with {@code shardMap} if the sender may lack it. */
    public void sendReport(Frame request, ShardMap shardMap, ProgressReport.Builder report) {
        Frame.Builder frame = createFrame(shardMap);
        if (AttachedMaps.needsMap(request, shardMap)) {
            frame.setShardMap(MapEncoding.encodeMap(shardMap));
        }

        sendFrame(
                request.getSenderAddress(),
                addHandshake(frame, Handshake.newBuilder().setProgressReport(report)));
    }

    private Frame.Builder createFrame(ShardMap shardMap) {
        return Frame.newBuilder()
                .setFormatVersion(Network.PROTOCOL_VERSION)
                .setClusterVersion(runtime.clusterVersion().getVersion())
                .setClusterId(shardMap.getClusterId())
                .setSenderMemberId(memberId)
                .setSenderAddress(runtime.settings().address())
                .setLayoutHash(shardMap.getBranchId() == 0 && shardMap.getVersion() > 0 ? io.kopra.core.model.MapBranches.hashLayout(shardMap) : 0)
                .setShardMapVersion(shardMap.getVersion())
                .setShardMapBranchId(shardMap.getBranchId());
    }

    private static Frame.Builder addHandshake(Frame.Builder frame, Handshake.Builder handshake) {
        return frame.addNodeMessages(NodeMessage.newBuilder().setHandshake(handshake));
    }

    private void sendFrame(String address, Frame.Builder frame) {
        runtime.environment().network().sendFrame(address, Lane.CONTROL, frame.build());
    }
}
