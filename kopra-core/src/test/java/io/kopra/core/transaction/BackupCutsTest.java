package io.kopra.core.transaction;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createCommit;
import static io.kopra.core.transaction.TestCalls.createGroupDelete;
import static io.kopra.core.transaction.TestCalls.createPut;
import static io.kopra.core.transaction.TestCalls.createRestoreChunk;
import static io.kopra.core.transaction.TestCalls.createSend;
import static io.kopra.core.transaction.TestCalls.encodeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.kopra.api.EncodedFields;
import io.kopra.api.KeyRanges;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.proto.BackupState;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ExportGroup;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.Writes;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.EncodedQueueMessage;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.MessageSequence;
import io.kopra.core.proto.OutboxCleanup;
import io.kopra.core.proto.StoredDeadLetter;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupCutsTest {
    private static final String LARGE_VALUE = "v".repeat(300 << 10);

    private final TestGroup group = new TestGroup();
    private final Random random = new Random(1);

    @Test
    void exportOfACutIgnoresEveryLaterWrite() {
        for (long epoch = 1; epoch <= 30; epoch++) {
            GroupChunk expected = exportGroup(0);
            setCutEpoch(epoch);
            for (int count = 0; count < 20; count++) {
                group.submitCall(drawCall());
                assertThat(exportGroup(epoch).equals(expected)
                                && exportSmallChunks(epoch).equals(expected))
                        .as("epoch %d, write %d", epoch, count)
                        .isTrue();
            }
            if (random.nextBoolean()) {
                setCutEpoch(0);
                group.submitCall(createCall(createPut("after", "")));
                assertThat(group.state.hasCut()).isFalse();
                assertThat(group.listStoredRows(RowSpace.BEFORE_IMAGES)).isEmpty();
            }
        }
    }

    @Test
    void deleteOfALargeGroupSavesItsRowsInBoundedEntries() {
        IntStream.range(0, 60).forEach(index -> group.submitCall(createCall(createPut("key" + index, LARGE_VALUE))));
        GroupChunk expected = exportGroup(0);
        setCutEpoch(7);

        Call delete = createCall(createGroupDelete());
        long position = group.createContext().getClientPosition();
        int refusalCount = 0;
        while (group.submitCall(delete).getError().getCode() == ErrorCode.UNAVAILABLE) {
            assertThat(exportGroup(0).getRowsCount()).isEqualTo(60);
            assertThat(++refusalCount).isLessThan(5);
        }

        assertThat(refusalCount).isEqualTo(4);
        assertThat(group.createContext().getClientPosition()).isEqualTo(position + 1);
        assertThat(group.listUserRows()).isEmpty();
        assertThat(exportGroup(7).equals(expected)).isTrue();
        assertThat(group.log.stream().mapToInt(Effects::getSerializedSize).max().orElseThrow())
                .isLessThan(BackupCuts.MAX_SAVED_BYTES_PER_ENTRY + Limits.MAX_VALUE_BYTES);
    }

    @Test
    void smallWriteReservesMemoryForTheRowsThatItSaves() {
        IntStream.range(0, 2_000).forEach(index -> group.submitCall(createCall(createPut("key" + index, ""))));
        group.submitCall(createCall(createPut("large", LARGE_VALUE)));
        setCutEpoch(7);

        group.submitCall(createCall(createPut("large", "")));
        assertThat(group.reservedBytes).isGreaterThan(LARGE_VALUE.length());

        group.submitCall(createCall(createGroupDelete()));
        assertThat(group.reservedBytes).isGreaterThan(2_000L * Limits.ROW_OVERHEAD_BYTES);
    }

    /** An export calls {@code requireBytes} before the scan, after it, and before decoding. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void exportReservesMemoryForADeadLetterAndCanBeRepeatedAfterARefusal(int refusedCallNumber) {
        int stepCount = 1_000;
        StoredDeadLetter letter = storeDeadLetter(stepCount);
        GroupExport export = new GroupExport(0, group.state, group);
        List<Long> requiredSizes = new ArrayList<>();

        assertThatThrownBy(() -> export.readSmallChunk(ByteString.EMPTY, byteCount -> {
                    requiredSizes.add(byteCount);
                    if (requiredSizes.size() == refusedCallNumber) {
                        throw new IllegalStateException("byteCount is unavailable");
                    }
                }))
                .hasMessage("byteCount is unavailable");
        GroupChunk chunk = export.readSmallChunk(ByteString.EMPTY, requiredSizes::add);

        assertThat(chunk.getMessagesCount()).isEqualTo(1);
        assertThat(chunk.getMessages(0).getDeadLetter()).isEqualTo(letter.getDeadLetter());
        assertThat(requiredSizes.getFirst()).isGreaterThan(Limits.MAX_TRANSACTION_BYTES);
        assertThat(requiredSizes.getLast()).isBetween(2L * stepCount * EncodedFields.HEAP_BYTES_PER_FIELD, 1L << 20);
    }

    /** A query has no reservation, so it may only copy the encoded message. */
    @Test
    void exportQueryKeepsADeadLetterEncoded() {
        int encodedBytes = storeDeadLetter(50_000).getSerializedSize();
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        Supplier<ByteString> query =
                () -> GroupExport.exportChunk(ExportGroup.getDefaultInstance(), group.state, group);
        // The first call loads the classes.
        ByteString _ = query.get();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        ByteString _ = query.get();

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                .as("allocatedBytes")
                .isLessThan(4L * encodedBytes);
    }

    private StoredDeadLetter storeDeadLetter(int stepCount) {
        StoredDeadLetter.Builder letter = StoredDeadLetter.newBuilder();
        for (int index = 0; index < stepCount; index++) {
            letter.getDeadLetterBuilder()
                    .getMessageBuilder()
                    .getConditionalWriteBuilder()
                    .addStepsBuilder()
                    .getMutationBuilder()
                    .setDelete(encodeText("key"));
        }
        EntryBuilder entry = new EntryBuilder(group.createContext(), Call.getDefaultInstance());
        Inbox.storeDeadLetter(letter.build(), 0, entry);
        group.applyEvaluation(entry.buildAppend(Response.getDefaultInstance()));
        return letter.build();
    }

    @Test
    void rangeWithBeforeImagesIsNotDescribedByItsCurrentRows() {
        List.of("a", "b", "c").forEach(key -> group.submitCall(createCall(createPut(key, LARGE_VALUE))));
        setCutEpoch(7);
        group.submitCall(createCall(createPut("b", "changed")));
        GroupExport export = new GroupExport(7, group.state, group);
        ByteString secondKey = RowSpace.USER.encodeKey(encodeText("b"));
        ByteString thirdKey = RowSpace.USER.encodeKey(encodeText("c"));

        assertThat(export.testSourceRanges(secondKey, thirdKey, _ -> true)).isFalse();
        assertThat(export.testSourceRanges(thirdKey, ByteString.EMPTY, _ -> true))
                .isTrue();
        assertThat(export.testSourceRanges(thirdKey, RowSpace.USER_ALTERNATE.encodeKey(thirdKey), _ -> true))
                .isFalse();
    }

    @Test
    void groupCreatedAfterTheCutIsEmptyInItAndSavesNothing() {
        setCutEpoch(7);
        group.submitCall(createCall(createPut("key", "value")));

        assertThat(exportGroup(7).getRowsList()).isEmpty();
        assertThat(group.listStoredRows(RowSpace.BEFORE_IMAGES)).isEmpty();
    }

    @Test
    void stateIsUntouchedWithoutABackup() {
        group.submitCall(createCall(createPut("key", "value")));

        assertThat(BackupCuts.adoptBackupState(group.state, 1, BackupState.getDefaultInstance()))
                .isSameAs(group.state);
    }

    @Test
    void nodeExportsOnlyTheRunningCut() {
        ShardMap shardMap = ShardMap.newBuilder()
                .setVersion(9)
                .setBackup(BackupState.newBuilder().setCutEpoch(7))
                .build();

        assertThat(GroupExport.checkCutEpoch(createRead(7), shardMap)).isNull();
        assertThat(GroupExport.checkCutEpoch(createRead(5), shardMap).getCode()).isEqualTo(ErrorCode.POSITION_TOO_OLD);
        assertThat(GroupExport.checkCutEpoch(createRead(10), shardMap).getCode())
                .isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void fullDiskMissesADeleteWithLargeBeforeImages() {
        group.submitCall(createCall(createPut("small", "v")));
        group.submitCall(createCall(createPut("large", LARGE_VALUE)));
        setCutEpoch(1);

        group.submitCall(createWrite(Mutations.createDelete(encodeText("small"))));
        group.submitCall(createWrite(Mutations.createDelete(encodeText("large"))));

        assertThat(group.log.subList(2, 4))
                .map(effects -> DeleteOnlyEntries.isDeleteOnly(
                        Entry.newBuilder().setEffects(effects.toByteString()).build()))
                .containsExactly(true, false);
    }

    @Test
    void timerCancellationAndDeadLetterDiscardMaySaveRows() {
        BackupState running = BackupState.newBuilder().setCutEpoch(1).build();
        CommitRequest.Builder cancellation = createCommit();
        cancellation.getWritesBuilder().addTimerChangesBuilder().setCancel(encodeText("timer"));
        CommitRequest.Builder discard = createCommit();
        discard.getResolveDeadLetterBuilder().setIsDiscarded(true);

        assertThat(List.of(cancellation, discard, createCommit().setWrites(Writes.getDefaultInstance())))
                .map(commit -> BackupCuts.maySaveRows(createCall(commit), running))
                .containsExactly(true, true, false);
    }

    private static ReadRequest createRead(long cutEpoch) {
        return ReadRequest.newBuilder()
                .addQueries(Query.newBuilder()
                        .setExportGroup(ExportGroup.newBuilder().setCutEpoch(cutEpoch)))
                .build();
    }

    private Call drawCall() {
        String key = "key" + random.nextInt(10, 40);
        return switch (random.nextInt(30)) {
            case 0 -> createCall(createGroupDelete());
            case 1 -> createCall(createRestoreChunk(random.nextLong(), 0, key, random.nextBoolean()));
            case 2, 3 ->
                createWrite(Mutations.createDeleteRange(KeyRanges.createPrefixRange(encodeText(key.substring(0, 4)))));
            case 4, 5, 6 -> createWrite(Mutations.createDelete(encodeText(key)));
            case 7, 8, 9 -> createCall(createSend(key, List.of("tenant/a", "tenant/b")));
            case 10, 11, 12, 13 -> createCleanup();
            case 14, 15, 16 -> createDelivery();
            default -> createCall(createPut(key, List.of("", key, LARGE_VALUE).get(random.nextInt(3))));
        };
    }

    private static Call createWrite(Mutation mutation) {
        return createCall(createCommit().setWrites(Writes.newBuilder().addMutations(mutation)));
    }

    private Call createCleanup() {
        Call.Builder call = Call.newBuilder().setOutboxCleanup(OutboxCleanup.getDefaultInstance());
        group.listStoredRows(RowSpace.OUTBOX_DELIVERIES).stream()
                .filter(_ -> random.nextBoolean())
                .map(row -> RowSpace.decodeKey(row.getKey()))
                .forEach(key -> call.addDeliveryReceiptsBuilder()
                        .setReceiverGroupId(OutboxKeys.decodeReceiver(key))
                        .setSequence(OutboxKeys.decodeSequence(key)));
        return call.build();
    }

    /** The procedure is not installed, so the message raises a mark and becomes a dead letter. */
    private Call createDelivery() {
        Call.Builder call = Call.newBuilder().setRequest(Request.newBuilder().setGroupId(TestCalls.GROUP_ID));
        call.getDeliveryBuilder()
                .setSenderGroupId("sender" + random.nextInt(3))
                .setSequence(MessageSequence.newBuilder().setPosition(group.getPosition() + 1))
                .setMessage(EncodedQueueMessage.newBuilder()
                        .setProcedureCall(ProcedureCall.newBuilder().setName("absent")));
        return call.build();
    }

    private void setCutEpoch(long epoch) {
        group.state = BackupCuts.adoptBackupState(
                group.state,
                group.getPosition(),
                BackupState.newBuilder().setCutEpoch(epoch).build());
    }

    private GroupChunk exportSmallChunks(long cutEpoch) {
        GroupExport export = new GroupExport(cutEpoch, group.state, group);
        GroupChunk.Builder merged = export.getHead().toBuilder();
        do {
            GroupChunk chunk = export.readSmallChunk(merged.getNextPageToken(), _ -> {});
            merged.clearNextPageToken().mergeFrom(chunk);
        } while (!merged.getNextPageToken().isEmpty());
        return merged.clearCutPosition().build();
    }

    private GroupChunk exportGroup(long cutEpoch) {
        GroupChunk.Builder merged = GroupChunk.newBuilder();
        ExportGroup.Builder query = ExportGroup.newBuilder().setCutEpoch(cutEpoch);
        do {
            GroupChunk chunk = group.exportChunk(query.build());
            merged.mergeFrom(chunk);
            query.setPageToken(chunk.getNextPageToken());
        } while (!query.getPageToken().isEmpty());
        return merged.clearNextPageToken().clearCutPosition().build();
    }
}
