package io.kopra.core.membership;

import io.kopra.api.proto.ShardMap;
import io.kopra.core.Node;
import io.kopra.core.environment.Lane;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.Handshake;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.proto.PeerRecord;
import io.kopra.core.proto.ProgressQuery;
import io.kopra.core.proto.ProgressReport;
import io.kopra.core.runtime.NodeRuntime;

/**
 * Sends maps and handshakes to whichever node has an address, in any state of either end.
 *
 * @param memberId {@link ShardRecords#NO_MEMBER} on an empty node
 */
public record DirectSender(NodeRuntime runtime, int memberId) {
    /** Sends {@code handshake} from a node whose map is {@code shardMap}. */
    public void sendHandshake(String address, ShardMap shardMap, Handshake.Builder handshake) {
        sendFrame(address, addHandshake(createFrame(shardMap), handshake));
    }

    /** Answers a query in {@code request} with {@code record}, and with {@code shardMap} if the sender's is older. */
    public void sendReport(Frame request, ShardMap shardMap, ProgressQuery query, PeerRecord record) {
        Frame.Builder frame = createFrame(shardMap);
        if (request.getShardMapVersion() < shardMap.getVersion()) {
            frame.setShardMap(shardMap);
        }
        ProgressReport.Builder report =
                ProgressReport.newBuilder().setQueryId(query.getQueryId()).setRecord(record);
        sendFrame(
                request.getSenderAddress(),
                addHandshake(frame, Handshake.newBuilder().setProgressReport(report)));
    }

    void sendShardMap(String address, ShardMap shardMap) {
        sendFrame(address, createFrame(shardMap).setShardMap(shardMap));
    }

    private Frame.Builder createFrame(ShardMap shardMap) {
        return Frame.newBuilder()
                .setFormatVersion(Node.FORMAT_VERSION)
                .setClusterId(shardMap.getClusterId())
                .setSenderMemberId(memberId)
                .setSenderAddress(runtime.settings().address())
                .setShardMapVersion(shardMap.getVersion());
    }

    private static Frame.Builder addHandshake(Frame.Builder frame, Handshake.Builder handshake) {
        return frame.addNodeMessages(NodeMessage.newBuilder().setHandshake(handshake));
    }

    private void sendFrame(String address, Frame.Builder frame) {
        runtime.environment().network().sendFrame(address, Lane.CONTROL, frame.build());
    }
}
