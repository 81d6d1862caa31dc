package io.kopra.core.transaction;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createCommit;
import static io.kopra.core.transaction.TestCalls.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Mutations;
import io.kopra.api.StreamedValue;
import io.kopra.api.Transaction;
import io.kopra.api.TransactionId;
import io.kopra.api.UploadKeys;
import io.kopra.api.WriteBuffer;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Writes;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.ValueIndexPhase;
import io.kopra.core.proto.ValueIndexStep;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StreamedValuesTest {
    private static final ByteString CHUNK = encodeText("chunk");

    private final TestGroup group = new TestGroup(StreamedValuesTest::applyArgument);

    // The reference model: a value exists while it is unattached or retained, or while a row holds its reference.
    private final Map<ByteString, ByteString> expectedRows = new TreeMap<>(KeyRanges.KEY_ORDER);
    private final Set<TransactionId> unattachedIds = new HashSet<>();
    private final Set<TransactionId> retainedIds = new HashSet<>();
    private final List<StreamedValue> allValues = new ArrayList<>();
    private long messageCount;

    static IntStream listSeeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void chunksExistExactlyWhileTheModelRefersToThem(int seed) {
        Random random = new Random(seed);
        uploadValue();
        for (int step = 0; step < 300; step++) {
            switch (random.nextInt(41)) {
                case 0 -> {
                    // Format 6 has no retention rows, so it cannot tell which unreferenced chunks await a sweep.
                    convertToFormat6(random.nextBoolean() ? List.of() : List.of(createChunkPut(createValue())));
                    retainedIds.addAll(Sets.difference(listStoredIds(), listExpectedIds()));
                }
                case 40 -> {
                    assertSuccess(commitMutations(Mutations.createDeleteRange(StreamedValue.RETENTION_KEYS)));
                    retainedIds.clear();
                }
                case 1 -> assertSuccess(group.restoreBackup(group.createBackup().clearTransactionRows()));
                case 2, 3, 4, 5, 6, 7 -> uploadValue();
                case 8, 9 -> {
                    TransactionId uploadId = chooseValue(random).uploadId();
                    assertThat(commitWrite(StreamedValue.createUploadDeletion(uploadId))
                                    .hasError())
                            .isNotEqualTo(unattachedIds.remove(uploadId));
                }
                case 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21 -> runIndexStep();
                default -> commitRandomMutations(random);
            }
            assertThat(readApplicationRows()).isEqualTo(expectedRows);
            assertThat(listStoredIds()).containsAll(listExpectedIds());
            if (!isIndexIncomplete()) {
                assertThat(listStoredIds()).isEqualTo(listExpectedIds());
            }
        }
        finishIndex();
        assertThat(listStoredIds()).isEqualTo(listExpectedIds());
    }

    @Test
    void groupReadsNoRowBeforeItsFirstValueAndAfterItsLast() {
        assertPlainWriteReadsNoRow(1);
        assertSuccess(commitMutations(createReferencePut("a", uploadValue())));
        assertSuccess(commitMutations(Mutations.createDelete(encodeText("a"))));

        assertPlainWriteReadsNoRow(2);
        assertThat(group.listStoredRows(RowSpace.VALUE_REFERENCES)).isEmpty();
        assertThat(group.listStoredRows(RowSpace.VALUE_USAGES)).isEmpty();
    }

    @Test
    void rangeDeleteReadsNoPlainRow() {
        assertSuccess(commitMutations(createReferencePut("z", uploadValue())));
        assertSuccess(commitMutations(IntStream.range(0, 50_000)
                .mapToObj(index -> Mutations.createPut(encodeText("k" + index), CHUNK))
                .toArray(Mutation[]::new)));
        group.readCount = 0;

        assertSuccess(commitMutations(Mutations.createDeleteRange(StreamedValue.APPLICATION_KEYS)));

        assertThat(group.readCount).isLessThan(10);
        assertThat(group.listUserRows()).isEmpty();
    }

    @Test
    void deleteOfTooManyReferencesRebuildsTheIndex() {
        StreamedValue deletedValue = uploadValue();
        StreamedValue keptValue = uploadValue();
        assertSuccess(commitMutations(IntStream.range(0, ValueIndex.MAX_REMOVED_REFERENCES + 3_000)
                .mapToObj(index -> index < 2_500
                        ? Mutations.createPut(encodeText("p" + index), CHUNK)
                        : createReferencePut("k" + index, index % 2 == 0 ? deletedValue : keptValue))
                .toArray(Mutation[]::new)));
        assertSuccess(commitMutations(createReferencePut("z", keptValue)));

        assertSuccess(commitMutations(Mutations.createDeleteRange(KeyRanges.createPrefixRange(encodeText("k")))));

        assertThat(group.state.getValueIndexPhase()).isEqualTo(ValueIndexPhase.VALUES_COUNTING);
        finishIndex();
        assertThat(listStoredIds()).containsExactly(keptValue.uploadId());
    }

    @Test
    void directWritesCannotDamageAnAttachedValue() {
        StreamedValue value = uploadValue();
        assertSuccess(commitMutations(createReferencePut("a", value)));

        assertInvalid(commitMutations(createChunkPut(value)));
        assertInvalid(commitMutations(createMarkerPut(value)));
        assertSuccess(commitMutations(
                Mutations.createDelete(createChunkPut(value).getPut().getKey()),
                Mutations.createDeleteRange(UploadKeys.ALL_KEYS)));

        assertThat(listStoredIds()).containsExactly(value.uploadId());
    }

    @Test
    void refusesAReferenceWithAnotherSize() {
        StreamedValue value = uploadValue();
        Mutation wrongPut = createReferencePut("b", new StreamedValue(value.uploadId(), value.sizeBytes() + 1));

        assertInvalid(commitMutations(wrongPut));
        assertSuccess(commitMutations(createReferencePut("a", value)));
        assertInvalid(commitMutations(wrongPut));
        convertToFormat6(List.of());
        assertInvalid(commitMutations(wrongPut));
    }

    @Test
    void refusesToCopyAReferenceWhoseChunksFormat6HasDeleted() {
        StreamedValue lostValue = createValue();
        uploadValue();
        convertToFormat6(List.of(createReferencePut("a", lostValue)));
        finishIndex();

        assertInvalid(commitMutations(createReferencePut("b", lostValue)));
    }

    @Test
    void uploadToWhichARowOfFormat6RefersDoesNotExpire() {
        StreamedValue value = uploadValue();
        convertToFormat6(List.of(createReferencePut("draft", value)));

        commitWrite(StreamedValue.createUploadDeletion(value.uploadId()));
        finishIndex();

        assertThat(listStoredIds()).containsExactly(value.uploadId());
    }

    @Test
    void keepsEachUnreferencedValueOfFormat6UntilItsRelease() {
        StreamedValue encodedValue = createValue();
        StreamedValue referencedValue = createValue();
        convertToFormat6(List.of(
                createChunkPut(encodedValue),
                createChunkPut(referencedValue),
                createReferencePut("a", referencedValue)));

        assertSuccess(group.restoreBackup(group.createBackup().clearTransactionRows()));
        finishIndex();
        assertThat(listStoredIds()).containsExactlyInAnyOrder(encodedValue.uploadId(), referencedValue.uploadId());

        assertSuccess(commitMutations(Mutations.createDeleteRange(StreamedValue.RETENTION_KEYS)));
        finishIndex();
        assertThat(listStoredIds()).containsExactly(referencedValue.uploadId());
    }

    /** A leader of release 0.6.0 may run the sweep, and deletes each value without a retention row. */
    @Test
    void retainsAnEmbeddedValueBeforeTheSweep() {
        StreamedValue value = createValue();
        convertToFormat6(List.of(
                createChunkPut(value), Mutations.createPut(encodeText("a"), CHUNK.concat(value.encodeReference()))));

        while (group.state.getValueIndexPhase() != ValueIndexPhase.VALUES_SWEEPING) {
            runIndexStep();
        }

        assertThat(new RowSpaceReader(RowSpace.getUserSpace(group.state), group)
                        .getValue(
                                UploadKeys.createRetentionKey(value.uploadId()).bytes()))
                .isEqualTo(ByteString.EMPTY);
    }

    @Test
    void openRangeDeleteKeepsAValueThatTheFirstCountOfFormat7HasRetained() {
        StreamedValue value = createValue();
        convertToFormat6(List.of(createChunkPut(value)));
        finishIndex();
        group.state = group.state.toBuilder()
                .setValueIndexPhase(ValueIndexPhase.VALUES_ABSENT)
                .build();

        assertSuccess(commitMutations(
                Mutations.createDeleteRange(KeyRanges.createRange(encodeText("trash"), ByteString.EMPTY))));

        assertThat(listStoredIds()).containsExactly(value.uploadId());
    }

    @Test
    void restoreOfACountedGroupRetainsNoValue() {
        StreamedValue value = uploadValue();
        assertSuccess(commitMutations(
                createReferencePut("a", value),
                Mutations.createPut(encodeText("log"), CHUNK.concat(value.encodeReference()))));
        assertSuccess(group.restoreBackup(group.createBackup().clearTransactionRows()));

        assertSuccess(commitMutations(Mutations.createDelete(encodeText("a"))));
        finishIndex();

        assertThat(listStoredIds()).isEmpty();
    }

    @Test
    void keepsAValueOfFormat6WhoseReferenceIsInsideAnotherValue() {
        StreamedValue embeddedValue = createValue();
        ByteString record = CHUNK.concat(embeddedValue.encodeReference()).concat(StreamedValue.KEY_PREFIX.bytes());
        convertToFormat6(
                List.of(createChunkPut(embeddedValue), Mutations.createPut(ByteString.copyFromUtf8("record"), record)));

        finishIndex();
        assertThat(listStoredIds()).containsExactly(embeddedValue.uploadId());
        assertSuccess(group.restoreBackup(group.createBackup().clearTransactionRows()));
        finishIndex();
        assertThat(listStoredIds()).containsExactly(embeddedValue.uploadId());

        Mutation put = createReferencePut("a", embeddedValue);
        assertSuccess(commitMutations(put));
        assertSuccess(commitMutations(Mutations.createDelete(put.getPut().getKey())));
        assertThat(group.listStoredRows(RowSpace.getUserSpace(group.state))).hasSize(1);
    }

    @Test
    void groupDeletionRemovesTheIndex() {
        StreamedValue value = uploadValue();
        assertSuccess(commitMutations(createReferencePut("a", value)));

        assertSuccess(group.submitCall(createCall(TestCalls.createGroupDelete())));

        assertThat(group.listStoredRows(RowSpace.VALUE_REFERENCES)).isEmpty();
        assertInvalid(commitMutations(createReferencePut("a", value)));
    }

    private void commitRandomMutations(Random random) {
        WriteBuffer buffer = new WriteBuffer();
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            ByteString key = chooseKey(random);
            buffer.applyMutation(
                    switch (random.nextInt(10)) {
                        case 0 -> Mutations.createPut(key, CHUNK);
                        case 1, 2 -> Mutations.createDelete(key);
                        case 3 -> Mutations.createDeleteRange(KeyRanges.createRange(key, chooseKey(random)));
                        default -> Mutations.createPut(key, chooseValue(random).encodeReference());
                    });
        }
        List<Mutation> mutations = buffer.getMutations();
        Set<TransactionId> putIds = collectIds(
                mutations.stream().map(mutation -> mutation.getPut().getValue()).toList());
        // Unreferenced chunks can be attached again until the sweep has deleted them.
        boolean isValid = (isIndexIncomplete() ? listStoredIds() : listExpectedIds()).containsAll(putIds);
        long deadLetterCount = group.state.getDeadLetterCount();

        Response response = group.submitCall(createRandomCall(mutations, random));

        assertThat(!response.hasError() && group.state.getDeadLetterCount() == deadLetterCount)
                .isEqualTo(isValid);
        if (!isValid) {
            return;
        }
        unattachedIds.removeAll(putIds);
        retainedIds.removeAll(putIds);
        for (Mutation mutation : mutations) {
            if (mutation.hasPut()) {
                expectedRows.put(mutation.getPut().getKey(), mutation.getPut().getValue());
            } else if (mutation.hasDelete()) {
                expectedRows.remove(mutation.getDelete());
            } else {
                expectedRows.keySet().removeIf(key -> KeyRanges.containsKey(mutation.getDeleteRange(), key));
            }
        }
    }

    private Call createRandomCall(List<Mutation> mutations, Random random) {
        Writes writes = Writes.newBuilder().addAllMutations(mutations).build();
        ConditionalWrite.Builder write = ConditionalWrite.newBuilder();
        mutations.forEach(mutation -> write.addStepsBuilder().setMutation(mutation));
        Call.Builder call = createCall(createCommit().setWrites(Writes.getDefaultInstance())).toBuilder();
        switch (random.nextInt(5)) {
            case 0 -> call.getRequestBuilder().getCommitBuilder().setWrites(writes);
            case 1 -> call.getRequestBuilder().getCommitBuilder().setConditionalWrite(write);
            case 2 ->
                call.getRequestBuilder()
                        .getCommitBuilder()
                        .getProcedureCallBuilder()
                        .setName(TestCalls.PROCEDURE_NAME)
                        .setArgument(writes.toByteString());
            case 3 ->
                mutations.forEach(mutation -> call.addEncodedWrites(
                        Writes.newBuilder().addMutations(mutation).build().toByteString()));
            default -> {
                call.getRequestBuilder().clearCommit();
                call.getDeliveryBuilder()
                        .setSenderGroupId("sender")
                        .getSequenceBuilder()
                        .setPosition(++messageCount);
                call.getDeliveryBuilder()
                        .getMessageBuilder()
                        .setConditionalWrite(write.build().toByteString());
            }
        }
        return call.build();
    }

    private static ByteString applyArgument(Transaction transaction, ByteString argument) {
        for (Mutation mutation :
                StoredMessages.parseMessage(Writes.parser(), argument).getMutationsList()) {
            if (mutation.hasPut()) {
                transaction.putValue(
                        Key.fromBytes(mutation.getPut().getKey()),
                        mutation.getPut().getValue());
            } else if (mutation.hasDelete()) {
                StreamedValue.deleteValue(transaction, Key.fromBytes(mutation.getDelete()));
            } else {
                transaction.deleteRange(mutation.getDeleteRange());
            }
        }
        return ByteString.EMPTY;
    }

    /** Includes the empty key, and one above the chunks. */
    private static ByteString chooseKey(Random random) {
        return ByteString.fromHex(
                List.of("", "01", "02", "03", "04", "ff", "ffff").get(random.nextInt(7)));
    }

    private StreamedValue chooseValue(Random random) {
        return allValues.get(allValues.size() - 1 - random.nextInt(Math.min(3, allValues.size())));
    }

    private static StreamedValue createValue() {
        return new StreamedValue(new TransactionId(TestCalls.createId(TestGroup.START_MILLIS)), CHUNK.size());
    }

    private StreamedValue uploadValue() {
        StreamedValue value = createValue();
        assertSuccess(commitMutations(createMarkerPut(value)));
        assertSuccess(commitWrite(StreamedValue.createChunkWrite(value.uploadId(), 0, CHUNK)));
        allValues.add(value);
        unattachedIds.add(value.uploadId());
        return value;
    }

    /** Removes the index and its state, and applies {@code mutations} with no check. */
    private void convertToFormat6(List<Mutation> mutations) {
        Effects.Builder effects = Effects.newBuilder()
                .addMutations(RowSpace.VALUE_REFERENCES.createRangeDelete(KeyRanges.ALL_KEYS))
                .addMutations(RowSpace.VALUE_USAGES.createRangeDelete(KeyRanges.ALL_KEYS))
                .addMutations(RowSpace.getUserSpace(group.state).createRangeDelete(StreamedValue.RETENTION_KEYS));
        mutations.forEach(mutation ->
                effects.addMutations(RowSpace.getUserSpace(group.state).encodeMutation(mutation)));
        group.applyEvaluation(new Evaluation.Append(
                Response.getDefaultInstance(),
                effects.build().toByteString(),
                group.state.toBuilder()
                        .clearValueIndexPhase()
                        .clearValueIndexCursor()
                        .build()));
    }

    private boolean isIndexIncomplete() {
        return ValueIndexBuilder.isBuilding(group.state)
                || group.state.getValueIndexPhase() == ValueIndexPhase.VALUES_UNCHECKED;
    }

    private void finishIndex() {
        for (int stepCount = 0; isIndexIncomplete(); stepCount++) {
            assertThat(stepCount).isLessThan(20);
            runIndexStep();
        }
    }

    private void runIndexStep() {
        assertSuccess(group.submitCall(Call.newBuilder()
                .setValueIndexStep(ValueIndexStep.getDefaultInstance())
                .build()));
    }

    private Set<TransactionId> listExpectedIds() {
        Set<TransactionId> uploadIds = new HashSet<>(Sets.union(unattachedIds, retainedIds));
        uploadIds.addAll(collectIds(List.copyOf(expectedRows.values())));
        return uploadIds;
    }

    private static Set<TransactionId> collectIds(List<ByteString> values) {
        return values.stream()
                .filter(StreamedValue::isReference)
                .map(value -> StreamedValue.decodeReference(value).uploadId())
                .collect(Collectors.toSet());
    }

    private Set<TransactionId> listStoredIds() {
        return new RowSpaceReader(RowSpace.getUserSpace(group.state), group)
                .scanRows(Scan.newBuilder().setRange(UploadKeys.CHUNK_KEYS).build()).getRowsList().stream()
                        .map(row -> UploadKeys.findUploadId(row.getKey()))
                        .collect(Collectors.toSet());
    }

    private Map<ByteString, ByteString> readApplicationRows() {
        return group.listStoredRows(RowSpace.getUserSpace(group.state)).stream()
                .map(RowSpace::decodeRow)
                .filter(row -> !UploadKeys.isReserved(row.getKey()))
                .collect(Collectors.toMap(row -> row.getKey(), row -> row.getValue()));
    }

    private void assertPlainWriteReadsNoRow(int elapsedMillis) {
        Call call = createCall(createCommit()
                .setTransactionId(TestCalls.createId(TestGroup.START_MILLIS + elapsedMillis))
                .setWrites(Writes.newBuilder()
                        .addMutations(Mutations.createDeleteRange(KeyRanges.ALL_KEYS))
                        .addMutations(Mutations.createPut(CHUNK, CHUNK))));
        group.readCount = 0;
        assertThat(Evaluator.isShort(call, group.createContext())).isTrue();
        assertSuccess(group.submitCall(call));
        assertThat(group.readCount).isZero();
    }

    private static Mutation createReferencePut(String key, StreamedValue value) {
        return Mutations.createPut(encodeText(key), value.encodeReference());
    }

    private static Mutation createMarkerPut(StreamedValue value) {
        return Mutations.createPut(
                UploadKeys.createMarkerKey(value.uploadId()).bytes(),
                value.uploadId().bytes());
    }

    private static Mutation createChunkPut(StreamedValue value) {
        return Mutations.createPut(
                UploadKeys.createChunkKey(value.uploadId(), 0).bytes(), CHUNK);
    }

    private Response commitMutations(Mutation... mutations) {
        return group.submitCall(
                createCall(createCommit().setWrites(Writes.newBuilder().addAllMutations(List.of(mutations)))));
    }

    private Response commitWrite(ConditionalWrite write) {
        return group.submitCall(createCall(createCommit().setConditionalWrite(write)));
    }

    private static void assertSuccess(Response response) {
        assertThat(response.hasError()).as(response.getError().getMessage()).isFalse();
    }

    private static void assertInvalid(Response response) {
        assertThat(response.getError().getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
    }
}
