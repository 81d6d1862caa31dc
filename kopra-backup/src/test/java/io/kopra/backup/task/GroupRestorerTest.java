package io.kopra.backup.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kopra.api.Counters;
import io.kopra.api.KopraException;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.RequestValidator;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.DeliveryMark;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.GroupChunk;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.RestoreChunk;
import io.kopra.api.proto.RestoreGroups;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.SetPlacement;
import io.kopra.client.CommitOutcome.Committed;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupRestorerTest {
    private static final RestoreChunk TEMPLATE =
            RestoreChunk.newBuilder().setGeneration(1).build();

    @Test
    void shortensAnOversizedRecordOfAnEarlierRelease() throws InvalidProtocolBufferException {
        Response record = Response.newBuilder()
                .setPosition(7)
                .setError(RequestError.newBuilder()
                        .setCode(ErrorCode.CONDITION_FAILED)
                        .setMessage("x".repeat(Limits.MAX_TRANSACTION_RECORD_BYTES)))
                .build();
        Row row = Mutations.createRow(ByteString.EMPTY, record.toByteString());
        assertThatThrownBy(() -> RequestValidator.validateRestoreChunk(
                        TEMPLATE.toBuilder().addTransactionRows(row).build()))
                .hasMessageContaining("Transaction row size");

        RestoreChunk request = createRequest(GroupChunk.newBuilder().addTransactionRows(row));

        RequestValidator.validateRestoreChunk(request);
        Response shortened = Response.parseFrom(request.getTransactionRows(0).getValue());
        assertThat(shortened.getPosition()).isEqualTo(7);
        assertThat(shortened.getError().getCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
    }

    @ParameterizedTest
    @CsvSource({"OUTCOME_UNKNOWN, 1, 1", "OUTCOME_UNKNOWN, 5, 5", "CONDITION_FAILED, 5, 0"})
    void repeatsALastChunkWithAnUnknownOutcomeUntilItsGroupStopsAdvancing(
            ErrorCode code, int lastPosition, int expectedRepeatCount) {
        AtomicInteger attemptCount = new AtomicInteger();
        KopraException failure = new KopraException(code, "test");
        Supplier<Committed> commit = () -> {
            attemptCount.incrementAndGet();
            throw failure;
        };

        assertThatThrownBy(() -> GroupRestorer.repeatWhileGroupAdvances(
                        commit, () -> Math.min(attemptCount.get(), lastPosition)))
                .isSameAs(failure);

        assertThat(attemptCount).hasValue(1 + expectedRepeatCount);
    }

    @Test
    void restoresAGroupWithMarksAsUsingQueues() {
        assertThat(createRequest(GroupChunk.newBuilder().addMarks(DeliveryMark.getDefaultInstance()))
                        .getUsesQueues())
                .isTrue();
    }

    private static RestoreChunk createRequest(GroupChunk.Builder chunk) {
        return GroupRestorer.createRequest(TEMPLATE, chunk.build(), Map.of()).build();
    }

    @Test
    void placementHasOnlyFieldsOfTheEarlierReleaseUnlessTheSettingsPermitMore() {
        RestoreGroups.Builder settings = RestoreGroups.newBuilder()
                .addSourceSiteNames("a")
                .addPlacementSites("a")
                .setSiteCount(1);
        GroupChunk chunk = GroupChunk.newBuilder().setFullSites(1).build();
        SetPlacement.Builder expected =
                SetPlacement.newBuilder().setHomeSite("a").addFullSites("a");

        assertThat(GroupRestorer.createPlacement(settings.build(), chunk)).contains(expected.build());
        assertThat(GroupRestorer.createPlacement(
                        settings.setIsPlacementForRestore(true).build(), chunk))
                .contains(expected.setIsForRestore(true).build());
    }

    @Test
    void repeatsAChunkWhoseResultIsErased() {
        TransactionId id = TransactionId.fromName("chunk");
        Committed erased = new Committed(id, 1, /* historyId= */ 1, ByteString.EMPTY, /* isResultErased= */ true);

        assertThat(GroupRestorer.getNextChunkIndex(3, 9, erased)).isEqualTo(3);
        assertThat(GroupRestorer.getNextChunkIndex(8, 9, erased))
                .as("after the last chunk")
                .isEqualTo(9);
        assertThat(GroupRestorer.getNextChunkIndex(
                        3, 9, new Committed(id, 1, /* historyId= */ 1, Counters.encodeCounter(5))))
                .isEqualTo(5);
    }
}
