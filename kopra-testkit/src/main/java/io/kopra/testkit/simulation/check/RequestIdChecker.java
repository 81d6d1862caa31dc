package io.kopra.testkit.simulation.check;

import io.kopra.core.proto.Frame;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.NodeMessage;
import io.kopra.core.wire.Accept;
import io.kopra.core.wire.ControlMessage;
import io.kopra.core.wire.ReplicaMessage;
import io.kopra.testkit.simulation.cluster.Violation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that no two processes of a member use one request id, whether or not a late response then arrives. */
final class RequestIdChecker {
    private record RequestId(int memberId, String fieldName, long value) {}

    private final Map<RequestId, Long> runIds = new HashMap<>();

    /** {@code messages} are the group messages of {@code frame}. */
    void checkFrame(Frame frame, List<ReplicaMessage> messages) {
        for (NodeMessage message : frame.getNodeMessagesList()) {
            checkId(frame, "forward_id", message.getForwardedCall().getForwardId());
            checkId(
                    frame,
                    "request_id",
                    message.getMembership().getCopyRequest().getRequestId());
            checkId(
                    frame,
                    "stream_id",
                    message.getMembership().getCopyReply().getChunk().getStreamId());
            if (message.getCatchUp().hasPageQuery() || message.getCatchUp().hasAppliedQuery()) {
                checkId(frame, "query_id", message.getCatchUp().getQueryId());
            }
        }
        for (ReplicaMessage message : messages) {
            if (message instanceof Accept accept) {
                checkId(frame, "batch_id", accept.batchId());
            } else if (message instanceof ControlMessage(GroupMessage content)) {
                checkId(frame, "query_id", content.getPositionQuery().getQueryId());
            }
        }
    }

    /** {@code value} is 0 in a message of another kind. */
    private void checkId(Frame frame, String fieldName, long value) {
        if (value != 0) {
            int memberId = frame.getSenderMemberId();
            long runId = runIds.computeIfAbsent(new RequestId(memberId, fieldName, value), _ -> frame.getSenderRunId());
            Violation.requireTrue(
                    runId == frame.getSenderRunId(),
                    "request id",
                    "Two processes of member %d have sent %s=%d",
                    memberId,
                    fieldName,
                    value);
        }
    }
}
