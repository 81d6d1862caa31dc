package io.kopra.client;

import io.kopra.api.KopraException;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import java.util.function.LongFunction;

/**
 * The retry and exactly-once rules of one request, without I/O or clocks. The caller has at most one copy outstanding,
 * reports how each copy ended, and reads the result after {@link Step#FINISH} or when it gives up.
 */
public final class RetryState {
    public enum Step {
        FINISH,
        /** Send the next copy at once, to another node; back off when every node was tried. */
        TRY_NEXT_NODE,
        /** Send the next copy after a delay. */
        BACK_OFF,
        /** Like {@link #BACK_OFF}, and also delays the group's other commits. */
        THROTTLE,
        /** Like {@link #BACK_OFF}, and also limits the other requests to the node. */
        THROTTLE_NODE,
        /** Like {@link #BACK_OFF}, and also limits the retries of the other requests that the node forwards. */
        THROTTLE_REMOTE_NODE,
        /** Like {@link #TRY_NEXT_NODE}, and other watches also avoid the node for a while. */
        AVOID_WATCH_LIMIT
    }

    /** A replacement id is this much newer than the group's floor, which rises while the retry is in flight. */
    public static final long ID_TIME_MARGIN_MILLIS = 5_000;

    /**
     * A node that reports an unknown outcome has usually lost the group's leader, which the next node may be. It
     * reports a second one if the successor had not yet suspected that leader.
     */
    private static final int MAX_SAME_NODE_RESENDS = 2;

    private static final Response NO_RESPONSE =
            createErrorResponse(ErrorCode.UNAVAILABLE, "The timeout passed before a node answered");

    private final LongFunction<TransactionId> idGenerator;
    private Request request;
    private Response response = NO_RESPONSE;
    private int responseRank = -1;
    private int unknownOutcomeCount;
    private boolean hasUnavailableAnswer;

    /** A copy of the commit may have taken effect, or may still. */
    private boolean hasUndecidedCopy;

    /**
     * @param request a commit with {@code is_resend} counts as having an undecided earlier copy
     * @param idGenerator returns a new id with the given creation time
     */
    public RetryState(Request request, LongFunction<TransactionId> idGenerator) {
        this.request = request;
        this.idGenerator = idGenerator;
        this.hasUndecidedCopy = request.getCommit().getIsResend();
    }

    /** Returns the next copy to send. The caller sets its request id and timeout. */
    public Request getRequest() {
        return request;
    }

    public Step handleResponse(Response newResponse) {
        if (!newResponse.hasError()) {
            return finishDecided(newResponse);
        }
        long retryToken = newResponse.getError().getRetryToken();
        if (retryToken != 0 && request.getCommit().getRetryToken() == 0) {
            replaceCommit(request.getCommit().toBuilder().setRetryToken(retryToken));
            return recordFailure(newResponse, 0, Step.BACK_OFF);
        }
        if (newResponse.getError().getIsFromOtherCluster()) {
            return recordFailure(newResponse, 1, Step.TRY_NEXT_NODE);
        }
        ErrorCode code = newResponse.getError().getCode();
        hasUnavailableAnswer |= code == ErrorCode.NO_MAJORITY || code == ErrorCode.UNAVAILABLE;
        return switch (code) {
            case STALE_POSITION,
                    CONDITION_FAILED,
                    PROCEDURE_FAILED,
                    LIMIT_EXCEEDED,
                    INVALID_REQUEST,
                    TRANSACTION_UNDONE -> finishDecided(newResponse);
            // Without a position the refusal is the connection's, and says nothing about a copy on another one.
            case PERMISSION_DENIED ->
                newResponse.getPosition() > 0 ? finishDecided(newResponse) : finishWithResponse(newResponse);
            case NO_MAJORITY -> recordFailure(newResponse, 2, Step.TRY_NEXT_NODE);
            case UNAVAILABLE -> recordFailure(newResponse, 1, Step.TRY_NEXT_NODE);
            case OVERLOADED -> {
                adoptPin(newResponse.getPinId());
                yield recordFailure(newResponse, 2, selectOverloadStep(newResponse.getError()));
            }
            // A full disk accepts deletes, which must not wait behind the refused commits.
            case DISK_FULL -> recordFailure(newResponse, 2, Step.BACK_OFF);
            case PROCEDURE_TIMEOUT ->
                hasUndecidedCopy ? recordFailure(newResponse, 2, Step.BACK_OFF) : finishWithResponse(newResponse);
            // Sites retain different amounts of log, but a pin exists on one node only.
            case POSITION_TOO_OLD ->
                request.hasWatch()
                        ? recordFailure(newResponse, 3, Step.TRY_NEXT_NODE)
                        : finishWithResponse(newResponse);
            case TRANSACTION_ID_TOO_OLD ->
                hasUndecidedCopy ? finishWithResponse(newResponse) : replaceTransactionId(newResponse);
            case OUTCOME_UNKNOWN, ERROR_CODE_UNSPECIFIED, UNRECOGNIZED -> {
                markCopyUndecided();
                unknownOutcomeCount++;
                yield recordFailure(
                        newResponse,
                        1,
                        unknownOutcomeCount <= MAX_SAME_NODE_RESENDS ? Step.BACK_OFF : Step.TRY_NEXT_NODE);
            }
        };
    }

    /** A copy was sent, and no response will arrive. */
    public Step handleLostResponse(String cause) {
        markCopyUndecided();
        ErrorCode code = request.hasCommit() ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE;
        return recordFailure(createErrorResponse(code, cause), 0, Step.TRY_NEXT_NODE);
    }

    /** A copy never left this process. */
    public Step handleUnsentCopy(String cause) {
        return recordFailure(createErrorResponse(ErrorCode.UNAVAILABLE, cause), 0, Step.TRY_NEXT_NODE);
    }

    /** Returns the final response, or else the most informative failure so far. */
    public Response getResponse() {
        return response;
    }

    /** Returns the outcome of a commit, given that no copy is outstanding and no more will be sent. */
    public CommitOutcome getOutcome() {
        TransactionId transactionId = new TransactionId(request.getCommit().getTransactionId());
        if (!response.hasError()) {
            return new CommitOutcome.Committed(
                    transactionId,
                    response.getPosition(),
                    response.getHistoryId(),
                    response.getResult(),
                    response.getIsResultErased());
        }
        return hasUndecidedCopy
                ? new CommitOutcome.Unknown(transactionId, response.getError())
                : new CommitOutcome.Refused(
                        transactionId, response.getError(), response.getPosition(), response.getHistoryId());
    }

    static Response createErrorResponse(ErrorCode code, String message) {
        return createErrorResponse(KopraException.createError(code, message));
    }

    static Response createErrorResponse(RequestError error) {
        return Response.newBuilder().setError(error).build();
    }

    /** Notes that the node in {@code site} has redirected the request. */
    void recordRedirect(String site) {
        if (request.hasCommit()) {
            replaceCommit(request.getCommit().toBuilder().setRedirectingSite(site));
        }
    }

    /** Returns whether a node has answered that it cannot serve the request now, since the previous call. */
    boolean pollUnavailableAnswer() {
        boolean hadAnswer = hasUnavailableAnswer;
        hasUnavailableAnswer = false;
        return hadAnswer;
    }

    boolean hasUndecidedCopy() {
        return hasUndecidedCopy;
    }

    /** Ends the request with {@code finalResponse}, which does not decide an earlier copy. */
    Step finishWithResponse(Response finalResponse) {
        response = finalResponse;
        return Step.FINISH;
    }

    private Step selectOverloadStep(RequestError error) {
        return switch (error.getOverloadScope()) {
            case OVERLOAD_SCOPE_NODE -> Step.THROTTLE_NODE;
            case OVERLOAD_SCOPE_REMOTE_NODE -> Step.THROTTLE_REMOTE_NODE;
            case OVERLOAD_SCOPE_WATCH_LIMIT -> Step.AVOID_WATCH_LIMIT;
            case OVERLOAD_SCOPE_UNSPECIFIED, UNRECOGNIZED -> request.hasCommit() ? Step.THROTTLE : Step.BACK_OFF;
        };
    }

    private Step finishDecided(Response finalResponse) {
        hasUndecidedCopy = false;
        return finishWithResponse(finalResponse);
    }

    /** A failure replaces the recorded one unless its rank is lower: NO_MAJORITY explains more than a dead socket. */
    private Step recordFailure(Response failure, int rank, Step step) {
        if (rank >= responseRank) {
            response = failure;
            responseRank = rank;
        }
        return step;
    }

    /** A dropped response names the pin that its read created. The next copy reads that pin instead of adding one. */
    private void adoptPin(long pinId) {
        if (pinId != 0) {
            Request.Builder builder = request.toBuilder();
            builder.getReadBuilder()
                    .setConsistency(Consistency.PINNED)
                    .setPinId(pinId)
                    .clearCreatesPin();
            request = builder.build();
        }
    }

    private void markCopyUndecided() {
        if (request.hasCommit() && !hasUndecidedCopy) {
            hasUndecidedCopy = true;
            replaceCommit(request.getCommit().toBuilder().setIsResend(true));
        }
    }

    private Step replaceTransactionId(Response refusal) {
        long timeMillis = refusal.getError().getMinTransactionTimeMillis() + ID_TIME_MARGIN_MILLIS;
        replaceCommit(request.getCommit().toBuilder()
                .setTransactionId(idGenerator.apply(timeMillis).bytes()));
        return recordFailure(refusal, 0, Step.BACK_OFF);
    }

    private void replaceCommit(CommitRequest.Builder commit) {
        request = request.toBuilder().setCommit(commit).build();
    }
}
