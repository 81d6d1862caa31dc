package io.kopra.api;

import static io.kopra.api.Limits.checkLimit;

import com.google.protobuf.ByteString;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Condition;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ExportedMessage;
import io.kopra.api.proto.KeyRange;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueueMessage;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Step;
import io.kopra.api.proto.TemplatePart;
import io.kopra.api.proto.Timer;
import io.kopra.api.proto.TimerChange;
import io.kopra.api.proto.WatchRequest;
import io.kopra.api.proto.Writes;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;

/**
 * The checks of a request that need no state, which clients and nodes both run. Each method throws {@link
 * KopraException} with {@code INVALID_REQUEST} or {@code LIMIT_EXCEEDED}. Permissions are not checked here.
 */
public final class RequestValidator {
    /** A request leaves this much of a wire message to its envelope. */
    private static final int ENVELOPE_BYTES = 2 << 20;

    private static final int MAX_ENCODED_BYTES = Limits.MAX_WIRE_MESSAGE_BYTES - ENVELOPE_BYTES;
    private static final int MAX_COPY_FIELD_BYTES = 64 << 10;

    private static final int MAX_UTF8_BYTES_PER_CHAR = 3;

    private RequestValidator() {}

    public static void validateRequest(Request request) {
        validateGroupId(request.getGroupId());
        switch (request.getOperationCase()) {
            case READ -> validateRead(request.getRead());
            case COMMIT -> validateCommit(request.getCommit());
            case WATCH -> validateWatch(request.getWatch());
            case OPERATION_NOT_SET -> throw createInvalidException("Request has no operation");
        }
        if (request.getSerializedSize() > MAX_ENCODED_BYTES) {
            checkLimit(
                    "Encoded request size in bytes", clearCopyFields(request).getSerializedSize(), MAX_ENCODED_BYTES);
            checkLimit(
                    "Encoded request size in bytes, with the fields that differ between copies",
                    request.getSerializedSize(),
                    MAX_ENCODED_BYTES + MAX_COPY_FIELD_BYTES);
        }
    }

    /** A refusal is final for every copy of a commit, so it must not depend on a field that differs between them. */
    private static Request clearCopyFields(Request request) {
        Request.Builder builder =
                request.toBuilder().clearRequestId().clearTimeoutMillis().clearSentNanos();
        if (request.hasCommit()) {
            builder.getCommitBuilder()
                    .clearIsResend()
                    .clearRequestsTurn()
                    .clearTurnId()
                    .clearRedirectingSite();
        }
        return builder.build();
    }

    public static void validateGroupId(String groupId) {
        validateName("Group id", groupId, Limits.MAX_GROUP_ID_BYTES);
    }

    public static void validateKey(ByteString key) {
        checkLimit("Key size in bytes", key.size(), Limits.MAX_KEY_BYTES);
    }

    /** A bound may be one byte longer than a key, so that it can be a key's successor. */
    public static void validateRange(KeyRange range) {
        checkLimit("Range start size in bytes", range.getStart().size(), Limits.MAX_KEY_BYTES + 1);
        checkLimit("Range end size in bytes", range.getEnd().size(), Limits.MAX_KEY_BYTES + 1);
        if (!range.getEnd().isEmpty() && KeyRanges.compareKeys(range.getStart(), range.getEnd()) > 0) {
            throw createInvalidException("Range start is above its end");
        }
    }

    public static void validateMutation(Mutation mutation) {
        switch (mutation.getKindCase()) {
            case PUT -> validateRow(mutation.getPut());
            case DELETE -> validateKey(mutation.getDelete());
            case DELETE_RANGE -> validateRange(mutation.getDeleteRange());
            case KIND_NOT_SET -> throw createInvalidException("Mutation has no kind");
        }
    }

    public static void validateMessage(QueueMessage message) {
        validateNestedMessage(message, 1);
    }

    public static void validateTimerKey(ByteString timerKey) {
        checkLimit("Timer key size in bytes", timerKey.size(), Limits.MAX_TIMER_KEY_BYTES);
    }

    public static void validateTimerChange(TimerChange change) {
        validateNestedTimerChange(change, 1);
    }

    public static void validateTimer(Timer timer) {
        validateNestedTimer(timer, 1);
    }

    private static void validateNestedTimerChange(TimerChange change, int depth) {
        if (change.hasSchedule()) {
            validateNestedTimer(change.getSchedule(), depth);
        } else {
            validateTimerKey(TimerChanges.getKey(change));
        }
    }

    private static void validateNestedTimer(Timer timer, int depth) {
        validateTimerKey(timer.getKey());
        if (timer.getDueMillis() <= 0 || timer.getDueMillis() > Limits.MAX_DUE_TIME.toEpochMilli()) {
            throw TimerChanges.createDueTimeException("due_millis=" + Long.toUnsignedString(timer.getDueMillis()));
        }
        if (timer.getIsSuspended()) {
            throw createInvalidException("A scheduled timer must not have is_suspended");
        }
        checkLimit(
                "Timer message size in bytes", timer.getMessage().getSerializedSize(), Limits.MAX_TIMER_MESSAGE_BYTES);
        validateMessageContent(timer.getMessage(), depth);
    }

    public static void checkTotals(long mutationCount, long receiverCount, long byteCount) {
        checkLimit("Mutation count", mutationCount, Limits.MAX_MUTATIONS);
        checkLimit("Message count", receiverCount, Limits.MAX_MESSAGES);
        checkLimit("Transaction size in bytes", byteCount, Limits.MAX_TRANSACTION_BYTES);
    }

    private static void validateRead(ReadRequest read) {
        if (read.getConsistency() == Consistency.UNRECOGNIZED) {
            throw createInvalidException("Unknown consistency " + read.getConsistencyValue());
        }
        validatePosition("position", read.getPosition());
        if (read.getConsistency() == Consistency.EXACT) {
            requireHistoryId("position", read.getPosition(), read.getHistoryId());
        }
        if ((read.getConsistency() == Consistency.PINNED) != (read.getPinId() != 0)) {
            throw createInvalidException("pin_id must be set for a PINNED read, and only then");
        }
        checkLimit("Query count", read.getQueriesCount(), Limits.MAX_QUERIES);
        for (Query query : read.getQueriesList()) {
            switch (query.getKindCase()) {
                case GET -> validateKey(query.getGet());
                case SCAN -> validateRange(query.getScan().getRange());
                case SCAN_DEAD_LETTERS ->
                    validateRange(query.getScanDeadLetters().getRange());
                case GET_TIMER -> validateTimerKey(query.getGetTimer());
                case SCAN_TIMERS -> validateRange(query.getScanTimers().getRange());
                case EXPORT_GROUP -> {
                    checkLimit("Query count of an export", read.getQueriesCount(), 1);
                    if (!query.getExportGroup().getErasedTransactionId().isEmpty()) {
                        TransactionId.checkSize(query.getExportGroup().getErasedTransactionId());
                    }
                }
                case KIND_NOT_SET -> throw createInvalidException("Query has no kind");
            }
        }
    }

    private static void validateWatch(WatchRequest watch) {
        validatePosition("after_position", watch.getAfterPosition());
        requireHistoryId("after_position", watch.getAfterPosition(), watch.getHistoryId());
        validateRange(watch.getRange());
        if (watch.getIsPositionsOnly() && !watch.getRange().equals(KeyRanges.ALL_KEYS)) {
            throw createInvalidException("A watch with is_positions_only takes no range");
        }
    }

    private static void requireHistoryId(String fieldName, long position, long historyId) {
        if (position != 0 && historyId == HistoryIds.NONE) {
            throw new KopraException(HistoryIds.createMissingIdError(fieldName, position));
        }
    }

    private static void validateCommit(CommitRequest commit) {
        TransactionId.checkSize(commit.getTransactionId());
        validatePosition("base_position", commit.getBasePosition());
        // The leader refuses a missing history_id, after it has looked up the outcome of an earlier copy.
        if (commit.getHistoryId() != HistoryIds.NONE && !commit.hasBasePosition()) {
            throw createInvalidException("history_id is set, but base_position is missing");
        }
        switch (commit.getActionCase()) {
            case WRITES -> validateWrites(commit.getWrites());
            case PROCEDURE_CALL -> validateProcedureCall(commit.getProcedureCall());
            case CONDITIONAL_WRITE -> validateConditionalWrite(commit.getConditionalWrite(), 0);
            case RESOLVE_DEAD_LETTER ->
                validateKey(commit.getResolveDeadLetter().getDeadLetterId());
            case RESTORE_CHUNK -> validateRestoreChunk(commit.getRestoreChunk());
            case ACTION_NOT_SET -> throw createInvalidException("Commit has no action");
            default -> {} // The remaining actions are checked against the group's state.
        }
    }

    /** An exported chunk ends with the message that reaches the limit of one transaction, so it may have nearly twice that. */
    public static void validateRestoreChunk(RestoreChunk chunk) {
        validateRows(chunk.getRowsList());
        validateRows(chunk.getTimerRowsList());
        validateRows(chunk.getFiredTimerRowsList());
        if (chunk.getGeneration() != 0 && chunk.getFiredTimerRowsCount() > 0) {
            throw createInvalidException("A chunk with a generation has fired_timer_rows");
        }
        if (chunk.getIsDeleted() && chunk.getTimerRowsCount() + chunk.getFiredTimerRowsCount() > 0) {
            throw createInvalidException("A chunk with is_deleted has timer_rows");
        }
        checkLimit("Transaction row count", chunk.getTransactionRowsCount(), Limits.MAX_MUTATIONS);
        for (Row row : chunk.getTransactionRowsList()) {
            checkLimit("Transaction row size in bytes", row.getValue().size(), Limits.MAX_TRANSACTION_RECORD_BYTES);
        }
        long receiverCount = 0;
        for (ExportedMessage exported : chunk.getMessagesList()) {
            QueueMessage message =
                    exported.hasDeadLetter() ? exported.getDeadLetter().getMessage() : exported.getUndelivered();
            validateMessage(message);
            receiverCount += message.getReceiverGroupIdsCount();
        }
        checkLimit("Restored message count", receiverCount, 2L * Limits.MAX_MESSAGES);
    }

    private static void validateWrites(Writes writes) {
        long byteCount = 0;
        long receiverCount = 0;
        for (Mutation mutation : writes.getMutationsList()) {
            validateMutation(mutation);
            byteCount += Mutations.countBytes(mutation);
        }
        for (QueueMessage message : writes.getMessagesList()) {
            validateMessage(message);
            byteCount += message.getSerializedSize();
            receiverCount += message.getReceiverGroupIdsCount();
        }
        for (TimerChange change : writes.getTimerChangesList()) {
            validateTimerChange(change);
            byteCount += change.getSerializedSize();
            receiverCount += TimerChanges.countMessages(change);
        }
        checkTotals(writes.getMutationsCount(), receiverCount, byteCount);
    }

    private static void validateProcedureCall(ProcedureCall call) {
        validateName("Procedure name", call.getName(), Limits.MAX_PROCEDURE_NAME_BYTES);
        checkLimit("Procedure argument size in bytes", call.getArgument().size(), Limits.MAX_TRANSACTION_BYTES);
    }

    private static void validateNestedMessage(QueueMessage message, int depth) {
        if (message.getReceiverGroupIdsCount() == 0) {
            throw createInvalidException("Message has no receiver");
        }
        validateMessageContent(message, depth);
    }

    private static void validateMessageContent(QueueMessage message, int depth) {
        checkLimit("Message nesting depth", depth, Limits.MAX_MESSAGE_DEPTH);
        List<String> receivers = message.getReceiverGroupIdsList();
        checkLimit("Message count", receivers.size(), Limits.MAX_MESSAGES);
        receivers.forEach(RequestValidator::validateGroupId);
        if (receivers.size() > 1 && new HashSet<>(receivers).size() < receivers.size()) {
            throw createInvalidException("Message names a receiver more than once");
        }
        switch (message.getActionCase()) {
            case PROCEDURE_CALL -> validateProcedureCall(message.getProcedureCall());
            case CONDITIONAL_WRITE -> validateConditionalWrite(message.getConditionalWrite(), depth);
            case ACTION_NOT_SET -> throw createInvalidException("Message has no action");
        }
    }

    private static void validateConditionalWrite(ConditionalWrite write, int depth) {
        checkLimit("Condition count", write.getConditionsCount(), Limits.MAX_QUERIES);
        for (Condition condition : write.getConditionsList()) {
            switch (condition.getKindCase()) {
                case ROW_EQUALS -> validateRow(condition.getRowEquals());
                case ROW_ABSENT -> validateKey(condition.getRowAbsent());
                case RANGE_EMPTY -> validateRange(condition.getRangeEmpty());
                case KIND_NOT_SET -> throw createInvalidException("Condition has no kind");
            }
        }
        validateSteps(write.getStepsList(), depth);
        validateSteps(write.getElseStepsList(), depth);
    }

    /** The size of a number in a template is known only at the leader, which checks the limits again. */
    private static void validateSteps(List<Step> steps, int depth) {
        int numberCount = 0;
        int messageCount = 0;
        long receiverCount = 0;
        long byteCount = 0;
        for (Step step : steps) {
            switch (step.getKindCase()) {
                case MUTATION -> {
                    validateMutation(step.getMutation());
                    byteCount += Mutations.countBytes(step.getMutation());
                }
                case ADD -> {
                    validateKey(step.getAdd().getKey());
                    byteCount += step.getAdd().getKey().size() + Long.BYTES;
                    numberCount++;
                }
                case TEMPLATE_PUT -> {
                    long keyBytes = validateTemplate(step.getTemplatePut().getKeyList(), numberCount);
                    long valueBytes = validateTemplate(step.getTemplatePut().getValueList(), numberCount);
                    checkRowSize(keyBytes, valueBytes);
                    byteCount += keyBytes + valueBytes;
                }
                case ENQUEUE -> {
                    validateNestedMessage(step.getEnqueue(), depth + 1);
                    byteCount += step.getEnqueue().getSerializedSize();
                    receiverCount += step.getEnqueue().getReceiverGroupIdsCount();
                    messageCount++;
                }
                case TIMER_CHANGE -> {
                    validateNestedTimerChange(step.getTimerChange(), depth + 1);
                    byteCount += step.getTimerChange().getSerializedSize();
                    receiverCount += TimerChanges.countMessages(step.getTimerChange());
                    messageCount++;
                }
                case KIND_NOT_SET -> throw createInvalidException("Step has no kind");
            }
        }
        checkTotals(steps.size() - messageCount, receiverCount, byteCount);
    }

    /** Returns the minimum size of the template's result. */
    private static long validateTemplate(List<TemplatePart> parts, int numberCount) {
        long byteCount = 0;
        for (TemplatePart part : parts) {
            switch (part.getKindCase()) {
                case LITERAL -> byteCount += part.getLiteral().size();
                case NUMBER_AS_COUNTER -> {
                    validateNumberIndex(part.getNumberAsCounter(), numberCount);
                    byteCount += Long.BYTES;
                }
                case NUMBER_AS_TUPLE_ELEMENT -> {
                    validateNumberIndex(part.getNumberAsTupleElement(), numberCount);
                    byteCount++;
                }
                case KIND_NOT_SET -> throw createInvalidException("Template part has no kind");
            }
        }
        return byteCount;
    }

    private static void validateNumberIndex(int index, int numberCount) {
        if (Integer.compareUnsigned(index, numberCount) >= 0) {
            throw createInvalidException("Template uses number %s, but %d add steps precede it"
                    .formatted(Integer.toUnsignedString(index), numberCount));
        }
    }

    /** Checks rows that one transaction puts. */
    public static void validateRows(List<Row> rows) {
        long byteCount = 0;
        for (Row row : rows) {
            validateRow(row);
            byteCount += row.getKey().size() + row.getValue().size();
        }
        checkTotals(rows.size(), 0, byteCount);
    }

    private static void validateRow(Row row) {
        checkRowSize(row.getKey().size(), row.getValue().size());
    }

    private static void checkRowSize(long keyBytes, long valueBytes) {
        checkLimit("Key size in bytes", keyBytes, Limits.MAX_KEY_BYTES);
        checkLimit("Value size in bytes", valueBytes, Limits.MAX_VALUE_BYTES);
    }

    private static void validateName(String description, String name, int maxBytes) {
        if (name.isEmpty()) {
            throw createInvalidException(description + " is empty");
        }
        if (name.length() > maxBytes / MAX_UTF8_BYTES_PER_CHAR) {
            checkLimit(description + " size in bytes", name.getBytes(StandardCharsets.UTF_8).length, maxBytes);
        }
        if (Texts.hasUnpairedSurrogate(name)) {
            throw createInvalidException(description + " has an unpaired surrogate, which UTF-8 cannot encode");
        }
    }

    private static void validatePosition(String field, long position) {
        if (position < 0) {
            throw createInvalidException(field + " must be from 0 to 2^63 - 1: " + Long.toUnsignedString(position));
        }
    }

    private static KopraException createInvalidException(String message) {
        return new KopraException(ErrorCode.INVALID_REQUEST, message);
    }
}
