package io.kopra.server.service;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ResponseBatch;
import io.kopra.server.loop.EventLoop;
import io.kopra.server.loop.Priority;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * {@code Kopra.ExecuteBatches}. Responses share a message as {@link ResponseCollector} decides, and no further batch is read
 * while the client is not reading. An empty batch is a liveness probe, which the event loop answers.
 */
final class BatchCall extends DataCall<ResponseBatch> {
    /** A response batch ends with the response that reaches this size. */
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final LongSupplier shardMapVersion;
    private final ResponseCollector collector;
    private long unansweredCount;
    private boolean isBatchRequested;
    private boolean isHalfClosed;
    private boolean isProbePending;

    BatchCall(
            ServerCall<InputStream, ResponseBatch> call,
            EventLoop loop,
            RequestQueue requests,
            LongSupplier shardMapVersion) {
        super(call, loop, requests);
        this.shardMapVersion = shardMapVersion;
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
            List<RequestDecoder> decoders = RequestDecoder.readBatch(message);
            if (decoders.isEmpty()) {
                answerProbe();
            } else {
                submitRequests(decoders);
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

    private void submitRequests(List<RequestDecoder> decoders) {
        unansweredCount += decoders.size();
        RequestQueue.Submission submission = createSubmission();
        List<Response> refusals = new ArrayList<>();
        for (RequestDecoder decoder : decoders) {
            Response refusal = submission.addEncodedRequest(decoder);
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
            ResponseBatch.Builder batch = ResponseBatch.newBuilder().setShardMapVersion(shardMapVersion.getAsLong());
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
