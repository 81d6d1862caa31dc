package io.kopra.server.rpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ResponseBatch;
import io.kopra.api.proto.ShardMap;
import io.kopra.server.loop.EventLoop;
import io.kopra.server.loop.Priority;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * {@code Kopra.ExecuteBatches}. Responses share a message as {@link ResponseCollector} decides, and no further batch is read
 * while the client is not reading. An empty batch is a liveness probe, which the event loop answers.
 */
final class BatchCall extends DataCall<ResponseBatch> {
    /** A response batch ends with the response that reaches this size. */
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final Supplier<ShardMap> shardMap;
    private final ResponseCollector collector;
    private long unansweredCount;
    private boolean isBatchRequested;
    private boolean isHalfClosed;
    private boolean isProbePending;

    BatchCall(
            ServerCall<InputStream, ResponseBatch> call,
            EventLoop loop,
            RequestQueue requests,
            Supplier<ShardMap> shardMap) {
        super(call, loop, requests);
        this.shardMap = shardMap;
        collector = new ResponseCollector(
                loop,
                requests::mayDelayResponses,
                System::nanoTime,
                responses -> connection.runOnIoThread(() -> sendResponses(responses)));
        call.sendHeaders(new Metadata());
    }

    @Override
    void handleResponse(Response response, long arrivalNanos) {
        collector.addResponse(response, arrivalNanos);
    }

    @Override
    public void onMessage(InputStream message) {
        isBatchRequested = false;
        if (closeIfExpired()) {
            return;
        }
        try {
            RequestDecoder.Batch batch = RequestDecoder.readBatch(message);
            if (batch.requests().isEmpty()) {
                connection.getClock().recordMessage(batch.sentNanos());
                answerProbe();
            } else {
                submitRequests(batch, checkCluster(batch.clusterId()));
            }
            onReady();
        } catch (KopraException e) {
            Status status =
                    e.getCode() == ErrorCode.LIMIT_EXCEEDED ? Status.RESOURCE_EXHAUSTED : Status.INVALID_ARGUMENT;
            closeCall(status.withDescription(e.getError().getMessage()));
        }
    }

    @Override
    public void onHalfClose() {
        isHalfClosed = true;
        closeIfFinished();
    }

    @Override
    public void onReady() {
        if (isClosed()) {
            return;
        }
        if (call.isReady()) {
            releaseUnsentBytes();
        }
        if (!isBatchRequested && getUnsentBytes() < MAX_BATCH_BYTES) {
            isBatchRequested = true;
            call.request(1);
        }
    }

    /** Returns why this node must execute no request that is meant for {@code clusterId}, or null if it may. */
    private @Nullable RequestError checkCluster(String clusterId) {
        String ownClusterId = shardMap.get().getClusterId();
        if (clusterId.isEmpty() || clusterId.equals(ownClusterId)) {
            return null;
        }
        return ownClusterId.isEmpty()
                ? KopraException.createError(ErrorCode.UNAVAILABLE, "The node belongs to no cluster yet")
                : KopraException.createError(
                        ErrorCode.PERMISSION_DENIED,
                        "The node belongs to cluster %s, which is not the one that this client first reached. Create a new client, and discard the old cluster's positions"
                                .formatted(ownClusterId));
    }

    private void submitRequests(RequestDecoder.Batch batch, @Nullable RequestError batchError) {
        unansweredCount += batch.requests().size();
        RequestQueue.Submission submission = createSubmission();
        submission.recordTimestamp(batch.sentNanos());
        List<Response> refusals = new ArrayList<>();
        for (RequestDecoder decoder : batch.requests()) {
            Response refusal = submission.addEncodedRequest(decoder, batchError);
            if (refusal != null) {
                refusals.add(refusal);
            }
        }
        submission.flush();
        if (!refusals.isEmpty()) {
            sendResponses(refusals);
        }
    }

    private void answerProbe() {
        if (!isProbePending) {
            isProbePending = true;
            loop.submitEvent(
                    Priority.CONTROL,
                    () -> runOnIoThreadAfterIteration(() -> {
                        isProbePending = false;
                        sendResponses(List.of());
                    }));
        }
    }

    /** Sends at least one batch. */
    private void sendResponses(List<Response> responses) {
        int index = 0;
        while (!isClosed()) {
            ResponseBatch.Builder batch =
                    ResponseBatch.newBuilder().setShardMapVersion(shardMap.get().getVersion());
            for (int batchBytes = 0; index < responses.size() && batchBytes < MAX_BATCH_BYTES; index++) {
                Response response = responses.get(index);
                batch.addResponses(response);
                batchBytes += response.getSerializedSize();
            }
            sendMessage(batch.build());
            if (index == responses.size()) {
                break;
            }
        }
        unansweredCount -= responses.size();
        onReady();
        closeIfFinished();
    }

    private void closeIfFinished() {
        if (isHalfClosed && unansweredCount == 0 && !isProbePending) {
            closeCall(Status.OK);
        }
    }
}
