package io.kopra.testkit.history.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.testkit.history.Call;
import io.kopra.testkit.history.Event;
import io.kopra.testkit.history.Event.End;
import io.kopra.testkit.history.Event.Failure;
import io.kopra.testkit.history.Event.Outage;
import io.kopra.testkit.history.Event.Outcome;
import io.kopra.testkit.history.Event.Read;
import io.kopra.testkit.history.Event.ReadKind;
import io.kopra.testkit.history.Event.Start;
import io.kopra.testkit.history.Event.WatchedChange;
import io.kopra.testkit.history.Event.Write;
import io.kopra.testkit.history.Event.WriteForm;
import io.kopra.testkit.history.GroupState;
import io.kopra.testkit.history.Guarantee;
import io.kopra.testkit.history.HistoryFile;
import io.kopra.testkit.history.ListEntry;
import io.kopra.testkit.history.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test makes one change to a valid history, in which group 0 has two acknowledged appends. */
class HistoryCheckerTest {
    private static final String FIRST = "x-1>";
    private static final String SECOND = "x-2>";
    private static final String THIRD = "x-3>";
    private static final long END_NANOS = 1_000;

    private final List<Event> events =
            new ArrayList<>(List.of(new Start("x", 1), createCommit(0, 10, FIRST, 1), createCommit(0, 20, SECOND, 2)));
    private final List<Event> otherEvents = new ArrayList<>(List.of(new Start("y", 1)));

    @Test
    void acceptsConcurrentReadsLaggingSnapshotsAndLateUnknownWrites() {
        events.add(createRead(0, 21, ReadKind.CURRENT, FIRST));
        events.add(createRead(0, 30, ReadKind.SNAPSHOT, createState(1, FIRST), "b"));
        events.add(createWrite(40, THIRD, Outcome.UNKNOWN));
        events.add(createRead(0, 50, ReadKind.CURRENT, FIRST, SECOND));
        events.add(createWrite(60, "x-4>", Outcome.UNKNOWN));
        events.add(createWrite(70, "x-5>", Outcome.REFUSED));
        assertThat(checkWithFinalList(FIRST, SECOND, THIRD)).isEmpty();
    }

    @Test
    void findsLostCommit() {
        assertThat(checkWithFinalList(FIRST)).contains(Guarantee.DURABILITY);
    }

    @Test
    void findsDoubledCommit() {
        assertThat(checkWithFinalList(FIRST, SECOND, SECOND)).containsExactly(Guarantee.EXACTLY_ONCE);
    }

    @Test
    void findsResendWithAnotherPosition() {
        events.add(new Write(
                createCall(0, 30),
                WriteForm.APPEND,
                SECOND,
                true,
                new Event.Result(Outcome.COMMITTED, 3, 3, null),
                2,
                null));
        assertThat(checkWithFinalList(FIRST, SECOND)).contains(Guarantee.EXACTLY_ONCE);
    }

    @Test
    void findsTokenThatNobodyWrote() {
        assertThat(checkWithFinalList(FIRST, SECOND, THIRD)).containsExactly(Guarantee.EXACTLY_ONCE);
    }

    @Test
    void acceptsUnrecordedTokenOfKilledRecorder() {
        assertThat(checkWithFinalList(FIRST, SECOND, "y-1>")).isEmpty();
    }

    @Test
    void findsRefusedWriteThatTookEffect() {
        events.add(createWrite(30, THIRD, Outcome.REFUSED));
        assertThat(checkWithFinalList(FIRST, SECOND, THIRD)).containsExactly(Guarantee.REFUSAL);
    }

    @Test
    void findsReorderedCommits() {
        assertThat(checkWithFinalList(SECOND, FIRST)).contains(Guarantee.SERIAL_ORDER, Guarantee.REAL_TIME_ORDER);
    }

    @Test
    void findsCommitThatSkippedItsBasePosition() {
        events.add(new Write(
                createCall(0, 30),
                WriteForm.BASE_POSITION,
                THIRD,
                false,
                new Event.Result(Outcome.COMMITTED, 3, 3, null),
                3,
                1L));
        assertThat(checkWithFinalList(FIRST, SECOND, THIRD)).containsExactly(Guarantee.BASE_POSITION);
    }

    @ParameterizedTest
    @CsvSource({"1, 0, true", "5001, 0, true", "5001, 5002, true", "2, 0, false", "5002, 0, false", "5001, 4001, false"
    })
    void requiresTheFirstPositionOfACommitWithBasePositionZero(long position, long placementPosition, boolean isValid) {
        events.add(new Write(
                createCall(1, 30),
                WriteForm.BASE_POSITION,
                THIRD,
                false,
                new Event.Result(Outcome.COMMITTED, position, position, null),
                1,
                0L));
        events.add(createRead(1, END_NANOS, ReadKind.FINAL, createState(position, THIRD), "a"));
        if (placementPosition != 0) {
            otherEvents.add(new Event.PlacementChange(
                    createCall(1, 0),
                    "a",
                    new Event.Result(Outcome.COMMITTED, placementPosition, placementPosition, null)));
        }
        assertThat(checkWithFinalList(FIRST, SECOND)).isEqualTo(isValid ? Set.of() : Set.of(Guarantee.BASE_POSITION));
    }

    @Test
    void findsTwoStatesAtOnePosition() {
        events.add(createRead(0, 21, ReadKind.SNAPSHOT, createState(2, FIRST), "b"));
        assertThat(checkWithFinalList(FIRST, SECOND)).containsExactly(Guarantee.SERIAL_ORDER);
    }

    @Test
    void findsStaleReadThatReportsFreshPosition() {
        events.add(createRead(0, 30, ReadKind.CURRENT, createState(2, FIRST), "b"));
        assertThat(checkWithFinalList(FIRST, SECOND)).contains(Guarantee.REAL_TIME_ORDER);
    }

    @Test
    void findsUnknownWriteThatAppearsAndDisappears() {
        events.add(createWrite(30, THIRD, Outcome.UNKNOWN));
        events.add(createRead(0, 40, ReadKind.CURRENT, FIRST, SECOND, THIRD));
        events.add(createRead(0, 50, ReadKind.CURRENT, FIRST, SECOND));
        assertThat(checkWithFinalList(FIRST, SECOND, THIRD)).contains(Guarantee.REAL_TIME_ORDER);
    }

    @Test
    void ignoresClockOfAnotherRecorder() {
        otherEvents.add(createRead(0, 500, ReadKind.CURRENT, FIRST));
        assertThat(checkWithFinalList(FIRST, SECOND)).isEmpty();
    }

    @Test
    void findsStaleReadOfAnotherRecorderThroughAnotherGroup() {
        events.add(createCommit(1, 30, THIRD, 1));
        events.add(createRead(1, END_NANOS, ReadKind.FINAL, THIRD));
        otherEvents.add(createRead(1, 0, ReadKind.SNAPSHOT, THIRD));
        otherEvents.add(createRead(0, 8, ReadKind.CURRENT, FIRST));
        assertThat(checkWithFinalList(FIRST, SECOND)).containsExactly(Guarantee.REAL_TIME_ORDER);
    }

    @Test
    void findsSnapshotOfUncommittedWrite() {
        events.add(createRead(0, 21, ReadKind.SNAPSHOT, FIRST, THIRD));
        assertThat(checkWithFinalList(FIRST, SECOND)).containsExactly(Guarantee.COMMITTED_PREFIX);
    }

    @Test
    void findsReadOnlyTransactionThatMixesPositions() {
        GroupState later = createState(2, FIRST, SECOND);
        events.add(createRead(
                0,
                21,
                ReadKind.READ_ONLY_TRANSACTION,
                new GroupState(1, 1, 1, later.checksum(), later.latestEntries(), later.listSuffix()),
                "a"));
        assertThat(checkWithFinalList(FIRST, SECOND)).containsExactly(Guarantee.COMMITTED_PREFIX);
    }

    @Test
    void findsSnapshotBehindItsOwnClient() {
        events.add(createRead(0, 30, ReadKind.SNAPSHOT, FIRST));
        assertThat(checkWithFinalList(FIRST, SECOND)).containsExactly(Guarantee.READ_POSITION);
    }

    @Test
    void findsReadBelowMinimumPosition() {
        events.add(new Read(createCall(0, 30), ReadKind.AT_LEAST, 2, createState(1, FIRST), null));
        assertThat(checkWithFinalList(FIRST, SECOND)).containsExactly(Guarantee.READ_POSITION);
    }

    @Test
    void findsTwoHistoryIdsAtOnePosition() {
        otherEvents.add(new WatchedChange(createCall(0, 30), 2, 7, 1, List.of(new ListEntry(2, SECOND))));
        assertThat(checkWithFinalList(FIRST, SECOND)).containsExactly(Guarantee.HISTORY_ID);
    }

    @Test
    void findsOneHistoryIdAtTwoPositions() {
        events.add(new Event.PlacementChange(
                createCall(0, 2 * END_NANOS), "a", new Event.Result(Outcome.COMMITTED, 3, 2, null)));
        assertThat(checkWithFinalList(FIRST, SECOND)).containsExactly(Guarantee.HISTORY_ID);
    }

    @Test
    void findsGapInWatch() {
        events.add(new WatchedChange(createCall(0, 30), 2, 2, 0, List.of(new ListEntry(2, SECOND))));
        assertThat(checkWithFinalList(FIRST, SECOND)).containsExactly(Guarantee.WATCH);
    }

    @Test
    void findsAcknowledgementWithoutMajority() {
        events.add(new Outage("a", 19, 26));
        assertThat(checkWithFinalList(FIRST, SECOND)).containsExactly(Guarantee.MAJORITY);
    }

    @Test
    void acceptsAcknowledgementOfWriteThatOverlapsOutage() {
        events.add(new Outage("a", 11, 24));
        assertThat(checkWithFinalList(FIRST, SECOND)).isEmpty();
    }

    @Test
    void acceptsDeliveriesInOrder() {
        assertThat(checkDeliveries("~x-3>1", "~x-4>1")).isEmpty();
    }

    @Test
    void findsLostMessage() {
        assertThat(checkDeliveries("~x-4>1")).containsExactly(Guarantee.QUEUE);
    }

    @Test
    void findsDoubledMessage() {
        assertThat(checkDeliveries("~x-3>1", "~x-4>1", "~x-4>1")).containsExactly(Guarantee.QUEUE);
    }

    @Test
    void findsReorderedMessages() {
        assertThat(checkDeliveries("~x-4>1", "~x-3>1")).containsExactly(Guarantee.QUEUE);
    }

    @Test
    void findsMessageWithoutSender() {
        assertThat(checkDeliveries("~x-3>1", "~x-4>1", "~x-5>1")).containsExactly(Guarantee.QUEUE);
    }

    @Test
    void reportsMissingFinalReadAndRecordedFailure() {
        events.add(new Failure(Guarantee.NO_CRASH, "Node a1 exited"));
        assertThat(checkEvents()).containsExactly(Guarantee.RECOVERY, Guarantee.NO_CRASH);
    }

    @Test
    void refusesHistoriesOfDifferentSeeds() {
        otherEvents.set(0, new Start("y", 2));
        assertThatThrownBy(this::checkEvents).hasMessageContaining("one seed");
    }

    @Test
    void readsFileWithTornEndAndRefusesDamageBeforeTheEnd(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("history");
        List<Event> expectedEvents = List.of(events.get(1), createRead(0, 30, ReadKind.FINAL, FIRST));
        try (HistoryFile history = new HistoryFile(file, 1)) {
            expectedEvents.forEach(history::appendEvent);
        }
        Files.writeString(file, "{\"type\":\"Write\"}\r\n\n", StandardOpenOption.APPEND);
        assertThat(HistoryFile.readEvents(file)).hasSize(3).containsSequence(expectedEvents);
        Files.writeString(file, "{\"type\":\"End\"}\n", StandardOpenOption.APPEND);
        assertThatThrownBy(() -> HistoryFile.readEvents(file)).hasMessageContaining("line 4");
    }

    private Set<Guarantee> checkDeliveries(String... deliveries) {
        events.add(createCommit(0, 30, "x-3>1", 3));
        events.add(createCommit(0, 40, "x-4>1", 4));
        events.add(createRead(1, END_NANOS, ReadKind.FINAL, deliveries));
        return checkWithFinalList(FIRST, SECOND, "x-3>1", "x-4>1");
    }

    private Set<Guarantee> checkWithFinalList(String... tokens) {
        events.add(createRead(0, END_NANOS, ReadKind.FINAL, tokens));
        return checkEvents();
    }

    private Set<Guarantee> checkEvents() {
        events.add(new End());
        return HistoryChecker.checkHistories(List.of(new History(events), new History(otherEvents)))
                .violationCounts()
                .keySet();
    }

    private static Call createCall(int group, long startNanos) {
        return new Call(group, "a", startNanos, startNanos + 5);
    }

    private static Write createCommit(int group, long startNanos, String token, long index) {
        return new Write(
                createCall(group, startNanos),
                WriteForm.APPEND,
                token,
                false,
                new Event.Result(Outcome.COMMITTED, index, index, null),
                index,
                null);
    }

    private static Write createWrite(long startNanos, String token, Outcome outcome) {
        return new Write(
                createCall(0, startNanos),
                WriteForm.APPEND,
                token,
                false,
                new Event.Result(outcome, 0, 0, "UNAVAILABLE"),
                0,
                null);
    }

    private static Read createRead(int group, long startNanos, ReadKind kind, String... tokens) {
        return createRead(group, startNanos, kind, createState(tokens.length, tokens), "a");
    }

    private static Read createRead(int group, long startNanos, ReadKind kind, GroupState state, String site) {
        return new Read(new Call(group, site, startNanos, startNanos + 5), kind, 0, state, null);
    }

    private static GroupState createState(long position, String... tokens) {
        List<ListEntry> entries = IntStream.range(0, tokens.length)
                .mapToObj(index -> new ListEntry(index + 1, tokens[index]))
                .toList();
        return new GroupState(
                position,
                /* historyId= */ position,
                tokens.length,
                Stream.of(tokens).mapToLong(Token::computeChecksumDelta).sum(),
                List.of(entries.getLast()),
                entries);
    }
}
