package io.kopra.server.rpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ResponseBatch;
import java.io.InputStream;

/** {@code Kopra.ExecuteBatches}. No further batch is read while the client is not reading. */
final class BatchCall extends DataCall<ResponseBatch> {
    private final BatchSession session;
    private boolean isBatchRequested;
    private boolean isHalfClosed;

    BatchCall(ServerCall<InputStream, ResponseBatch> call, KopraService service) {
        super(call);
        session = service.createSession(connection, this::sendBatch);
        call.sendHeaders(new Metadata());
    }

    @Override
    public void onMessage(InputStream message) {
        isBatchRequested = false;
        if (closeIfExpired()) {
            return;
        }
        try {
            session.executeBatch(RequestDecoder.readBatch(message), System.nanoTime());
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
        if (!isBatchRequested && getUnsentBytes() < BatchSession.MAX_BATCH_BYTES) {
            isBatchRequested = true;
            call.request(1);
        }
    }

    @Override
    void discardResponses(boolean isCancelled) {
        session.close();
    }

    private void sendBatch(ResponseBatch batch) {
        if (!isClosed()) {
            sendMessage(batch);
            onReady();
            closeIfFinished();
        }
    }

    private void closeIfFinished() {
        if (isHalfClosed && !session.hasUnansweredRequests()) {
            closeCall(Status.OK);
        }
    }
}
