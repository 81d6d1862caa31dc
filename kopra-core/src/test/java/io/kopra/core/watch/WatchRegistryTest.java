package io.kopra.core.watch;

import static io.kopra.core.transaction.TestCalls.createCall;
import static io.kopra.core.transaction.TestCalls.createGroupDelete;
import static io.kopra.core.transaction.TestCalls.createPut;
import static io.kopra.core.transaction.TestCalls.createRestoreChunk;
import static io.kopra.core.transaction.TestCalls.createSend;
import static io.kopra.core.transaction.TestCalls.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.KeyRanges;
import io.kopra.api.Limits;
import io.kopra.api.Mutations;
import io.kopra.api.proto.Change;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.WatchRequest;
import io.kopra.api.proto.Writes;
import io.kopra.core.model.HistoryChain;
import io.kopra.core.transaction.TestCalls;
import io.kopra.core.transaction.TestGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchRegistryTest {
    private static final String GROUP_ID = TestCalls.GROUP_ID;
    private static final long DEADLINE_NANOS = 1_000;

    private WatchRegistry registry = new WatchRegistry(new ChangeHistory(4_096, new Random(1)), 3);
    private final TestGroup group = new TestGroup();
    private final List<Response> responses = new ArrayList<>();
    private long historyOffset;
    private long certificateId;

    @Test
    void showsTheSameUserMutationsLiveAndFromHistory() {
        addWatch(0);
        commitEntry(createPut("a", "1"));
        commitEntry(createSend("", List.of("receiver")));
        commitEntry(createRestoreChunk(1, 0, "staged", false));
        commitEntry(createPut("b", "2"));
        registry.sendResponses(0);
        addWatch(0);

        Response expected = Response.newBuilder()
                .setPosition(4)
                .setHistoryId(group.getHistoryId(4))
                .addChanges(createChange(1, Mutations.createPut(encodeText("a"), encodeText("1"))))
                .addChanges(createChange(4, Mutations.createPut(encodeText("b"), encodeText("2"))))
                .build();
        assertThat(responses).containsExactly(expected, expected);
    }

    @Test
    void showsGroupDeleteAsDeleteOfAllKeys() {
        commitEntry(createGroupDelete());
        addWatch(0);
        assertThat(responses.getFirst().getChangesList())
                .containsExactly(createChange(1, Mutations.createDeleteRange(KeyRanges.ALL_KEYS)));
    }

    @Test
    void givesWaitingWatchAnEntryThatTheHistoryCannotHold() {
        commitEntry(createPut("a", "1"));
        addWatch(1);
        commitEntry(createPut("b", "2"));
        commitEntry(createPut("large", "x".repeat(10_000)));
        registry.sendResponses(0);
        addWatch(1);
        addWatch(2);

        assertThat(responses.get(0).getChangesList())
                .extracting(Change::getPosition)
                .containsExactly(2L, 3L);
        assertThat(responses.get(1).getPosition()).isEqualTo(2);
        assertThat(responses.get(2).getError().getCode()).isEqualTo(ErrorCode.POSITION_TOO_OLD);
    }

    @Test
    void rangeWatchGetsOnlyItsKeysAndPassesEntriesWhoseValuesAreNotRetained() {
        addWatch(createRangeWatch("b", "c"));
        commitEntry(createPut("a", "1"));
        commitEntry(createPut("c", "x".repeat(10_000)));
        commitEntry(createPut("b", "2"));
        commitEntry(createGroupDelete());
        registry.sendResponses(0);
        addWatch(createRangeWatch("b", "c"));
        addWatch(createRangeWatch("b", "").setAfterPosition(1));

        Response expected = Response.newBuilder()
                .setPosition(4)
                .setHistoryId(group.getHistoryId(4))
                .addChanges(createChange(3, Mutations.createPut(encodeText("b"), encodeText("2"))))
                .addChanges(createChange(
                        4,
                        Mutations.createDeleteRange(createRangeWatch("b", "c").getRange())))
                .build();
        assertThat(responses).startsWith(expected, expected);
        assertThat(responses.get(2).getError().getCode()).isEqualTo(ErrorCode.POSITION_TOO_OLD);
    }

    @Test
    void rangeWatchEndsAtAnEntryWhoseKeysAreNotRetained() {
        CommitRequest.Builder commit = createPut("a".repeat(4_000), "1");
        commit.getWritesBuilder()
                .addMutations(Mutations.createDelete(encodeText("c".repeat(4_000))))
                .addMutations(Mutations.createDelete(encodeText("b")));
        commitEntry(commit);

        addWatch(createRangeWatch("b", "c"));

        assertThat(responses.getFirst().getError().getCode()).isEqualTo(ErrorCode.POSITION_TOO_OLD);
    }

    @Test
    void watchOfPositionsSkipsToTheLatestOneWithoutHistory() {
        addWatch(WatchRequest.newBuilder().setIsPositionsOnly(true));
        group.submitCall(createCall(createPut("skipped", "1")));
        commitEntry(createPut("large", "x".repeat(10_000)));
        commitEntry(createRestoreChunk(1, 0, "key", true));
        registry.handleCommitPosition(GROUP_ID, 3, group.getHistoryId(3));
        registry.sendResponses(0);
        addWatch(WatchRequest.newBuilder().setIsPositionsOnly(true));

        Response expected = Response.newBuilder()
                .setPosition(3)
                .setHistoryId(group.getHistoryId(3))
                .addChanges(Change.newBuilder().setPosition(3).setHistoryId(group.getHistoryId(3)))
                .build();
        assertThat(responses).containsExactly(expected, expected);
    }

    @Test
    void reportsSkippedPositionsAndRestores() {
        addWatch(0);
        CommitRequest.Builder skipped = createPut("skipped", "1");
        addWatchAfter(skipped);
        group.submitCall(createCall(skipped));
        registry.handleCommitPosition(GROUP_ID, 1, group.getHistoryId(1));
        commitEntry(createPut("a", "1"));
        commitEntry(createRestoreChunk(1, 0, "key", true));
        commitEntry(createPut("b", "2"));
        registry.sendResponses(0);
        addWatch(0);
        addWatch(2);
        addWatch(3);

        assertThat(responses)
                .extracting(
                        response -> response.hasError() ? response.getError().getCode() : response.getPosition())
                .containsExactly(
                        ErrorCode.POSITION_TOO_OLD, 2L, ErrorCode.POSITION_TOO_OLD, ErrorCode.POSITION_TOO_OLD, 4L);
    }

    @Test
    void waitsAtLaggingReplicaUntilItPassesTheWatchedPosition() {
        CommitRequest.Builder first = createPut("a", "1");
        addWatchAfter(first);
        commitEntry(first);
        registry.sendResponses(0);
        assertThat(responses).isEmpty();
        commitEntry(createPut("b", "2"));
        registry.sendResponses(0);
        assertThat(responses.getFirst().getChangesList())
                .extracting(Change::getPosition)
                .containsExactly(2L);
    }

    @Test
    void endsEachWatchOnceByLimitFailureOrTimeout() {
        addWatch(0);
        addWatch(0);
        registry.addWatch(
                "other",
                certificateId,
                WatchRequest.getDefaultInstance(),
                new WatchRegistry.LogEnd(1, 0, 0, 0),
                DEADLINE_NANOS,
                responses::add);
        addWatch(0);
        registry.failWatches("other"::equals, ErrorCode.NO_MAJORITY, "test");
        registry.sendResponses(DEADLINE_NANOS);

        assertThat(responses)
                .extracting(response -> response.getError().getCode())
                .containsExactly(
                        ErrorCode.OVERLOADED,
                        ErrorCode.NO_MAJORITY,
                        ErrorCode.ERROR_CODE_UNSPECIFIED,
                        ErrorCode.ERROR_CODE_UNSPECIFIED);
        assertThat(registry.getWatchCount()).isZero();
        assertThat(registry.isWatched(GROUP_ID)).isFalse();
    }

    @Test
    void watchesOfEqualRangesShareOneSelection() {
        registry = new WatchRegistry(new ChangeHistory(16 << 20, new Random(1)), 1_000);
        IntStream.range(0, 1_000).forEach(_ -> addWatch(createRangeWatch("a", "z")));
        commitEntry(createImport(10_000));
        registry.sendResponses(0);

        Set<Change> changes = Collections.newSetFromMap(new IdentityHashMap<>());
        responses.forEach(response -> changes.add(response.getChanges(0)));
        assertThat(responses.size()).isEqualTo(1_000);
        assertThat(changes.size()).isEqualTo(1);
    }

    @Test
    void boundsTheMutationsThatItSelectsInATickAndServesEveryWatchLater() {
        registry = new WatchRegistry(new ChangeHistory(16 << 20, new Random(1)), 1_000);
        int watchCount = 300;
        IntStream.range(0, watchCount).forEach(index -> addWatch(createRangeWatch("a", "z" + index)));
        commitEntry(createImport(10_000));
        registry.sendResponses(0);

        for (int tickCount = 0; !responses.isEmpty(); tickCount++) {
            assertThat(tickCount).isLessThan(10);
            assertThat(responses.stream()
                            .flatMap(response -> response.getChangesList().stream())
                            .mapToInt(Change::getMutationsCount)
                            .sum())
                    .isLessThanOrEqualTo(RangeSelector.BUDGET_PER_TICK + 10_000);
            long refusedCount = responses.stream()
                    .filter(response -> response.getError().getCode() == ErrorCode.OVERLOADED)
                    .count();
            assertThat(responses.stream()
                            .filter(response -> response.getPosition() == 1)
                            .count())
                    .isEqualTo(responses.size() - refusedCount);
            responses.clear();
            registry.advanceTick();
            for (int index = 0; index < refusedCount; index++) {
                addWatch(createRangeWatch("a", "z" + index));
            }
        }
    }

    @Test
    void clippedRangeDeletesDoNotRepeatTheBoundsOfTheWatch() {
        WatchRequest.Builder watch = createRangeWatch("b".repeat(4_000), "c".repeat(4_000));
        addWatch(watch);
        Mutation put = Mutations.createPut(encodeText("c"), encodeText("1"));
        commitEntry(createPut("c", "overwritten")
                .mergeWrites(Writes.newBuilder()
                        .addAllMutations(Collections.nCopies(10_000, Mutations.createDeleteRange(KeyRanges.ALL_KEYS)))
                        .addMutations(put)
                        .build()));
        registry.sendResponses(0);

        assertThat(responses.getFirst().getSerializedSize()).isLessThan(3 * Limits.MAX_KEY_BYTES);
        assertThat(responses.getFirst().getChanges(0).getMutationsList())
                .containsExactly(Mutations.createDeleteRange(watch.getRange()), put);
    }

    @Test
    void watchThatHasWaitedLongYieldsItsSlotAtTheLimit() {
        IntStream.range(0, 3).forEach(_ -> addWatch(0));
        IntStream.range(0, WatchRegistry.MIN_WAIT_TICKS).forEach(_ -> registry.advanceTick());

        IntStream.range(0, 4).forEach(_ -> addWatch(0));

        assertThat(responses.subList(0, 3)).containsOnly(Response.getDefaultInstance());
        assertThat(responses.get(3).getError().getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(registry.getWatchCount()).isEqualTo(3);
    }

    @Test
    void neverRefusesLaggingWatchesThatSelectFewRowsOfOrdinaryCommits() {
        registry = new WatchRegistry(new ChangeHistory(16 << 20, new Random(1)), 1_000);
        IntStream.range(0, 300).forEach(_ -> commitEntry(createImport(48)));

        for (int index = 0; index < 300; index++) {
            addWatch(createRangeWatch("k" + index % 48, "k" + index % 48 + "!").setAfterPosition(index % 7));
        }

        assertThat(responses.stream().map(Response::getPosition)).hasSize(300).containsOnly(300L);
    }

    @Test
    void watchesAtDifferentPositionsShareDecodedEntries() {
        commitEntry(createPut("a", "1"));
        commitEntry(createPut("b", "2"));

        addWatch(0);
        addWatch(1);

        assertThat(responses.get(1).getChanges(0)).isSameAs(responses.get(0).getChanges(1));
    }

    @Test
    void decodesFewLargeEntriesInATickHoweverManyWatchesAreBehindThem() {
        registry = new WatchRegistry(new ChangeHistory(16 << 20, new Random(1)), 1_000);
        commitEntry(createImport(65_000));
        commitEntry(createImport(65_000));

        IntStream.range(0, 20).forEach(index -> addWatch(index % 2));

        Set<Change> changes = Collections.newSetFromMap(new IdentityHashMap<>());
        responses.forEach(response -> changes.addAll(response.getChangesList()));
        assertThat(changes.size()).isBetween(2, 3);
        registry.advanceTick();
        addWatch(1);
        assertThat(responses.getLast().getPosition()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTheLatestAndAnOlderPositionWithAnotherHistoryId(boolean isPositionsOnly) {
        commitEntry(createPut("a", "1"));
        commitEntry(createPut("b", "2"));
        for (int position = 1; position <= 2; position++) {
            addWatch(
                    WatchRequest.newBuilder().setAfterPosition(position).setIsPositionsOnly(isPositionsOnly),
                    ~group.getHistoryId(position));
        }

        assertThat(responses)
                .hasSize(2)
                .allMatch(response -> response.getError().getMessage().contains("lost history"));
    }

    @Test
    void refusesWatchesAcrossAnEntryThatFollowsRecoveredRows() {
        commitEntry(createPut("a", "1"));
        addWatch(1);
        group.submitCall(createCall(createPut("b", "2")));
        historyOffset = registry.handleCommit(
                GROUP_ID,
                new EntryLink(2, -2, HistoryChain.computeRecoveredId(0, 1)),
                historyOffset,
                group.log.getLast().toByteString());
        registry.sendResponses(0);
        addWatch(0);

        assertThat(responses)
                .map(response -> response.getError().getCode())
                .containsExactly(ErrorCode.POSITION_TOO_OLD, ErrorCode.POSITION_TOO_OLD);
    }

    @Test
    void certificateWithTheMostWatchesYieldsASlotAtTheLimit() {
        IntStream.range(0, 3).forEach(_ -> addWatch(0));
        certificateId = 1;

        for (String groupId : List.of("first", "second")) {
            registry.addWatch(
                    groupId,
                    certificateId,
                    WatchRequest.getDefaultInstance(),
                    new WatchRegistry.LogEnd(1, 0, 0, 0),
                    DEADLINE_NANOS,
                    responses::add);
        }

        assertThat(registry.isWatched("first")).isTrue();
        assertThat(registry.isWatched("second")).isFalse();
        assertThat(responses)
                .map(response -> response.getError().getCode())
                .containsExactly(ErrorCode.OVERLOADED, ErrorCode.OVERLOADED);
    }

    private static CommitRequest.Builder createImport(int rowCount) {
        CommitRequest.Builder commit = TestCalls.createCommit();
        for (int index = 0; index < rowCount; index++) {
            commit.getWritesBuilder().addMutations(Mutations.createPut(encodeText("k" + index), encodeText("")));
        }
        return commit;
    }

    private Change createChange(long position, Mutation mutation) {
        return Change.newBuilder()
                .setPosition(position)
                .setHistoryId(group.getHistoryId(position))
                .addMutations(mutation)
                .build();
    }

    private static WatchRequest.Builder createRangeWatch(String start, String end) {
        return WatchRequest.newBuilder().setRange(KeyRanges.createRange(encodeText(start), encodeText(end)));
    }

    /** Watches after {@code firstCommit}, which only another replica has applied yet. */
    private void addWatchAfter(CommitRequest.Builder firstCommit) {
        addWatch(
                WatchRequest.newBuilder().setAfterPosition(1),
                new TestGroup().submitCall(createCall(firstCommit)).getHistoryId());
    }

    private void addWatch(long afterPosition) {
        addWatch(WatchRequest.newBuilder().setAfterPosition(afterPosition));
    }

    private void addWatch(WatchRequest.Builder request) {
        addWatch(request, group.getHistoryId(request.getAfterPosition()));
    }

    private void addWatch(WatchRequest.Builder request, long historyId) {
        WatchRegistry.LogEnd logEnd = new WatchRegistry.LogEnd(
                1, group.getPosition(), group.getHistoryId(group.getPosition()), historyOffset);
        registry.addWatch(
                GROUP_ID,
                certificateId,
                request.setHistoryId(historyId).build(),
                logEnd,
                DEADLINE_NANOS,
                responses::add);
    }

    private void commitEntry(CommitRequest.Builder commit) {
        group.submitCall(createCall(commit));
        historyOffset = registry.handleCommit(
                GROUP_ID,
                new EntryLink(
                        group.getPosition(),
                        group.getHistoryId(group.getPosition()),
                        group.getHistoryId(group.getPosition() - 1)),
                historyOffset,
                group.log.getLast().toByteString());
    }
}
