package io.kopra.cli.job;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import io.kopra.api.Jobs;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErasedResult;
import io.kopra.api.proto.RequestError;
import io.kopra.backup.task.GroupClient;
import io.kopra.cli.framework.CommandException;
import io.kopra.client.CommitOutcome;
import io.kopra.client.KopraClient;
import java.time.Duration;
import java.util.Optional;

/**
 * Calls a job's procedure on one group until it is finished. Each step has named ids, so a later run gets the results of
 * the earlier ones. A step's next id is used only after its previous id can never commit. A step that a deletion of
 * the group has undone is skipped, so the first step after it sees the rows that were written since.
 */
record GroupCaller(KopraClient client, JobStore.Job job, RateLimiter rateLimiter, Duration timeout) {
    /** Returns the error, if the group has failed. */
    Optional<String> runSteps(String groupId) {
        for (long step = 0; ; step++) {
            switch (runStep(groupId, step)) {
                case CommitOutcome.Committed committed -> {
                    switch (classifyResult(groupId, committed)) {
                        case ERASED_RESULT_CALL_AGAIN, ERASED_RESULT_DELETED -> {}
                        case ERASED_RESULT_OTHER -> {
                            return Optional.empty();
                        }
                        case ERASED_RESULT_UNSPECIFIED, UNRECOGNIZED -> {
                            return Optional.of("Step " + step
                                    + " has committed, but its result was erased below cluster version 3");
                        }
                    }
                }
                case CommitOutcome.Refused refused -> {
                    return Optional.of(describeError(refused.error()));
                }
                case CommitOutcome.Unknown unknown -> {
                    return Optional.of(describeError(unknown.error()));
                }
            }
        }
    }

    private ErasedResult classifyResult(String groupId, CommitOutcome.Committed committed) {
        if (committed.isResultErased()) {
            return new GroupClient(client, timeout).readErasedResult(groupId, committed.transactionId());
        }
        return Jobs.classifyResult(committed.result());
    }

    /** Each run of the job may add one attempt. */
    private CommitOutcome runStep(String groupId, long step) {
        for (int attempt = 1; ; attempt++) {
            TransactionId id = TransactionId.fromName("kopra-job/" + job.id() + "/" + step + "/" + attempt);
            CommitOutcome outcome = callProcedure(groupId, id);
            if (attempt == job.runCount()
                    || !(outcome instanceof CommitOutcome.Refused refused)
                    || refused.error().getIsRetryable()) {
                return outcome;
            }
            // The group does not remember every refusal, but it does remember the result of this call.
            outcome = client.resolveCommit(groupId, id, timeout);
            if (!(outcome instanceof CommitOutcome.Refused resolved)
                    || resolved.error().getIsRetryable()) {
                return outcome;
            }
        }
    }

    private CommitOutcome callProcedure(String groupId, TransactionId id) {
        rateLimiter.acquire();
        if (Thread.currentThread().isInterrupted()) {
            throw new CommandException("INTERRUPTED", "The job was interrupted");
        }
        CommitRequest.Builder commit = CommitRequest.newBuilder().setTransactionId(id.bytes());
        commit.getProcedureCallBuilder()
                .setName(job.task().procedure())
                .setArgument(ByteString.fromHex(job.task().argumentHex()));
        return client.executeCommit(groupId, commit.build(), timeout);
    }

    /** Returns an error of {@link #runSteps} without the group's text, which may quote a row. */
    static String removeErrorText(String error) {
        return error.split(": ", 2)[0];
    }

    private static String describeError(RequestError error) {
        String code = error.getRefusalCode().isEmpty() ? error.getCode().name() : error.getRefusalCode();
        return code + ": " + Ascii.truncate(error.getMessage(), 300, "...");
    }
}
