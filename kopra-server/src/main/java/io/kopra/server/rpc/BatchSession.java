package io.kopra.server.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.kopra.api.KopraException;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Redirect;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ResponseBatch;
import io.kopra.api.proto.ShardMap;
import io.kopra.server.reactor.Priority;
import io.kopra.server.reactor.Reactor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Executes the request batches of one stream, and answers with one batch for each iteration of the event loop. An empty
 * batch is a liveness probe, which the event loop answers. Called on the socket's thread.
 */
final class BatchSession implements ResponseSink.Receiver {
    /** A response batch ends with the response that reaches this size. */
    static final int MAX_BATCH_BYTES = 1 << 20;

    private final Reactor reactor;
    private final RequestQueue requests;
    private final Supplier<ShardMap> shardMap;
    private final BooleanSupplier isRunning;
    private final Supplier<Redirect> redirect;
    private final ClientConnection connection;
    private final Consumer<ResponseBatch> sender;
    private final ResponseSink sink;
    private long unansweredCount;
    private boolean isProbePending;
    private Redirect sentRedirect = Redirect.getDefaultInstance();

    // These two belong to the event loop.
    private List<Response> iterationResponses = new ArrayList<>();
    private List<ByteString> encodedIterationResponses = new ArrayList<>();

    /** {@code sender} runs on the socket's thread. */
    BatchSession(
            Reactor reactor,
            RequestQueue requests,
            Supplier<ShardMap> shardMap,
            BooleanSupplier isRunning,
            Supplier<Redirect> redirect,
            ClientConnection connection,
            Consumer<ResponseBatch> sender) {
        this.reactor = reactor;
        this.requests = requests;
        this.shardMap = shardMap;
        this.isRunning = isRunning;
        this.redirect = redirect;
        this.connection = connection;
        this.sender = sender;
        sink = new ResponseSink(reactor, connection, this);
    }

    /** {@code arrivalNanos} is the {@link System#nanoTime} at which the batch was read from the socket. */
    void executeBatch(RequestDecoder.Batch batch, long arrivalNanos) {
        RequestQueue.Submission submission = requests.createSubmission(sink, arrivalNanos);
        submission.recordTimestamp(batch.sentNanos());
        if (batch.requests().isEmpty()) {
            answerProbe();
            return;
        }
        unansweredCount += batch.requests().size();
        RequestError batchError = checkCluster(batch.clusterId());
        List<Response> refusals = new ArrayList<>();
        for (RequestDecoder decoder : batch.requests()) {
            Response refusal = submission.addEncodedRequest(decoder, batchError);
            if (refusal != null) {
                refusals.add(refusal);
            }
        }
        submission.flush();
        if (!refusals.isEmpty()) {
            sendResponses(refusals, List.of());
        }
    }

    boolean hasUnansweredRequests() {
        return unansweredCount > 0 || isProbePending;
    }

    void close() {
        sink.close();
    }

    /** Returns why this node must execute no request that is meant for {@code clusterId}, or null if it may. */
    private @Nullable RequestError checkCluster(String clusterId) {
        String ownClusterId = shardMap.get().getClusterId();
        if (clusterId.isEmpty() || clusterId.equals(ownClusterId)) {
            return null;
        }
        if (ownClusterId.isEmpty()) {
            return KopraException.createError(ErrorCode.UNAVAILABLE, "The node belongs to no cluster yet");
        }
        // Until its peers have accepted it, the node may be the one that is wrong.
        return !isRunning.getAsBoolean()
                ? KopraException.createError(
                        ErrorCode.UNAVAILABLE, "The node is starting on a disk of cluster " + ownClusterId)
                : KopraException.createError(
                                ErrorCode.PERMISSION_DENIED,
                                "The node belongs to cluster %s, which is not the one that this client first reached. Create a new client, and discard the old cluster's positions"
                                        .formatted(ownClusterId))
                        .toBuilder()
                        .setIsFromOtherCluster(true)
                        .build();
    }

    @Override
    public void acceptResponse(Response response) {
        scheduleFlush();
        iterationResponses.add(response);
    }

    @Override
    public void acceptEncodedResponse(ByteString response) {
        scheduleFlush();
        encodedIterationResponses.add(response);
    }

    private void scheduleFlush() {
        if (iterationResponses.isEmpty() && encodedIterationResponses.isEmpty()) {
            reactor.runAfterIteration(this::flushResponses);
        }
    }

    private void flushResponses() {
        List<Response> responses = iterationResponses;
        iterationResponses = new ArrayList<>();
        List<ByteString> encodedResponses = encodedIterationResponses;
        encodedIterationResponses = new ArrayList<>();
        connection.runOnSocketThread(() -> sendResponses(responses, encodedResponses));
    }

    private void answerProbe() {
        if (isProbePending) {
            return;
        }
        isProbePending = true;
        Runnable sendAnswer = () -> {
            isProbePending = false;
            sendResponses(List.of(), List.of());
        };
        reactor.dispatchEvent(
                Priority.CONTROL, () -> reactor.runAfterIteration(() -> connection.runOnSocketThread(sendAnswer)));
    }

    /** Sends at least one batch. */
    private void sendResponses(List<Response> responses, List<ByteString> encodedResponses) {
        int index = 0;
        int totalCount = responses.size() + encodedResponses.size();
        do {
            ResponseBatch.Builder batch = ResponseBatch.newBuilder()
                    .setShardMapVersion(
                            isRunning.getAsBoolean() ? shardMap.get().getVersion() : 0);
            if (!redirect.get().equals(sentRedirect)) {
                sentRedirect = redirect.get();
                batch.setRedirect(sentRedirect);
            }
            // On the wire, an unknown field with the number of a known one is that field.
            UnknownFieldSet.Field.Builder encodedField = UnknownFieldSet.Field.newBuilder();
            for (int batchBytes = 0; index < totalCount && batchBytes < MAX_BATCH_BYTES; index++) {
                if (index < encodedResponses.size()) {
                    encodedField.addLengthDelimited(encodedResponses.get(index));
                    batchBytes += encodedResponses.get(index).size();
                } else {
                    Response response = responses.get(index - encodedResponses.size());
                    batch.addResponses(response);
                    batchBytes += response.getSerializedSize();
                }
                unansweredCount--;
            }
            sender.accept(batch.setUnknownFields(UnknownFieldSet.newBuilder()
                            .addField(ResponseBatch.RESPONSES_FIELD_NUMBER, encodedField.build())
                            .build())
                    .build());
        } while (index < totalCount);
    }
}
