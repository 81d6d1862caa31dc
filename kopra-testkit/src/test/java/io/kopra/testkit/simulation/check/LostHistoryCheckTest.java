package io.kopra.testkit.simulation.check;

import static io.kopra.testkit.simulation.check.ViolationAssertions.assertViolates;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.KeyRanges;
import io.kopra.api.Shards;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Shard;
import io.kopra.api.proto.ShardMap;
import io.kopra.api.proto.WatchRequest;
import io.kopra.core.model.ShardRecords;
import io.kopra.core.proto.AcceptedEntries;
import io.kopra.core.proto.Ballot;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.Effects;
import io.kopra.core.proto.Entry;
import io.kopra.core.proto.Frame;
import io.kopra.core.proto.GroupMessage;
import io.kopra.core.proto.GroupRecord;
import io.kopra.core.proto.GroupState;
import io.kopra.core.proto.SavedCopyRecord;
import io.kopra.core.proto.SavedPage;
import io.kopra.core.proto.ScrubRecord;
import io.kopra.core.proto.Skip;
import io.kopra.core.proto.WalBatch;
import io.kopra.core.replica.StoreKeys;
import io.kopra.core.transaction.RowSpace;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.PermittedLoss;
import io.kopra.testkit.simulation.cluster.PermittedLoss.Cause;
import io.kopra.testkit.simulation.cluster.SimulatedCluster;
import io.kopra.testkit.simulation.cluster.TestClusters;
import io.kopra.testkit.simulation.cluster.WipeCause;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds the checker invalid histories of three voters after a permitted loss. Members 1 and 2 are the full replicas. */
class LostHistoryCheckTest {
    private static final String GROUP_ID = "g";
    private static final Set<Integer> ALL_MEMBERS = Set.of(1, 2, 3);

    /** A state of the group. Its history id is the id of {@code action}, and its ledger count is {@code position}. */
    private record State(
            int position, Action action, @Nullable State parent) {
        long getHistoryId() {
            return position == 0 ? 0 : action.id();
        }
    }

    /** When a process receives the message on which it bases a discard. A restart follows the fault. */
    enum Delivery {
        BEFORE_FAULT,
        BEFORE_RESTART,
        AFTER_FAULT
    }

    private final ActionRegistry registry = new ActionRegistry(_ -> {});
    private final SimulatedCluster cluster = TestClusters.createCluster();
    private final SafetyChecker checker = new SafetyChecker(cluster, registry);
    private final int shard =
            Shards.computeShard(GROUP_ID, cluster.getSettings().topology().shardCount());
    private final State empty = new State(0, registry.createAction(), null);
    private final State first = extendState(empty);
    private final State lost = extendState(first);
    private final State rival = extendState(first);
    private long lastSequence = 1_000;
    private long backupSequence;
    private long lastRequestId;
    private int round = 1;

    @BeforeEach
    void commitFirstState() {
        cluster.addObserver(checker);
        cluster.startNodes();
        commitState(first, 1, 2);
        backupSequence = lastSequence;
    }

    @Test
    void acceptsAnotherEntryAtALostPosition() {
        replaceLostState();

        answerRead(Ledger.createRead(Consistency.CURRENT), rival, 0);
        assertThat(checker.findPosition(GROUP_ID, rival.action.id())).isEqualTo(2);
        assertThat(checker.findPosition(GROUP_ID, lost.action.id())).isZero();
    }

    @Test
    void rejectsALossThatIsPermittedOnlyInAnotherShard() {
        commitState(lost, 1, 2);
        rollBackDisks(1, 2);
        checker.onLossPermitted(new PermittedLoss(Cause.MAJORITY_ROLLBACK, 1 - shard, List.of(ALL_MEMBERS), Map.of()));

        assertViolates("stale read", () -> answerRead(Ledger.createRead(Consistency.CURRENT), first, 0));
        assertViolates("agreement", () -> commitState(rival, 1, 2));
    }

    /** Seed 96000592. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void acceptsASecondEntryInABallotOnlyIfALossHasErasedItsIncarnation(int keptIncarnation) {
        GroupRecord.Builder record = GroupRecord.newBuilder();
        AcceptedEntries.Builder accepted = record.getAcceptedBuilder()
                .setBallot(Ballot.newBuilder().setRound(2).setMemberId(1).setIncarnation(2))
                .setFirstPosition(2)
                .addEntries(createEntry(lost));
        syncRecord(1, record);
        accepted.setEntries(0, createEntry(rival));
        checker.onBatchesLost(getMachine(1), backupSequence);
        checker.onLossPermitted(
                new PermittedLoss(Cause.MAJORITY_ROLLBACK, shard, List.of(ALL_MEMBERS), Map.of(1, keptIncarnation)));

        if (keptIncarnation < 2) {
            syncRecord(1, record);
        } else {
            assertViolates("agreement", () -> syncRecord(1, record));
        }
    }

    @Test
    void rejectsTheLossOfAnEntryThatASurvivorHolds() {
        commitState(lost, 1, 2);
        rollBackDisks(1, 3);
        permitLoss(Cause.MAJORITY_ROLLBACK, ALL_MEMBERS);
        learnEntry(3, first);

        assertViolates("stale read", () -> answerRead(Ledger.createRead(Consistency.CURRENT), first, 0));
        assertViolates("lost commit", () -> commitState(rival, 1, 3));
    }

    @Test
    void rejectsTheLossOfAnEntryThatWasCommittedAfterThePermittedLoss() {
        replaceLostState();
        rollBackDisks(1, 2);

        assertViolates("stale read", () -> answerRead(Ledger.createRead(Consistency.CURRENT), first, 0));
        assertViolates("lost commit", () -> commitState(extendState(first), 1, 2));
    }

    @Test
    void rejectsACurrentReadFromTheMemberThatAForcedStartHasSkipped() {
        forkHistory(Cause.FORCED_START);

        answerRead(Ledger.createRead(Consistency.SNAPSHOT), lost, 0);
        assertViolates("stale read", () -> answerRead(Ledger.createRead(Consistency.CURRENT), lost, 0));
    }

    @Test
    void rejectsAnEntryThatIsAppliedToTheRowsOfTheLostHistory() {
        forkHistory(Cause.FORCED_START);

        assertViolates("mixed histories", () -> commitState(extendState(rival), 1, 2));
    }

    @Test
    void acceptsEitherSideOfAForkAndNoLossBelowIt() {
        forkHistory(Cause.MEMORY_SNAPSHOT);

        answerRead(Ledger.createRead(Consistency.CURRENT), lost, 0);
        answerRead(Ledger.createRead(Consistency.CURRENT), rival, 0);
        assertViolates("stale read", () -> answerRead(Ledger.createRead(Consistency.CURRENT), empty, 0));
    }

    @Test
    void rejectsTwoStatesWithOneHistoryId() {
        loseSecondState();
        Entry.Builder entry = createEntry(rival);
        entry.getStateBuilder().setHistoryId(lost.getHistoryId());

        assertViolates("history id", () -> acceptEntry(2, entry, 1, 2));
    }

    @Test
    void rejectsAResponseWhoseHistoryIdNamesOtherRowsOrNoState() {
        replaceLostState();
        Request.Builder read = Request.newBuilder().setRead(Ledger.createRead(Consistency.SNAPSHOT));

        assertViolates(
                "committed prefix",
                () -> answerRequest(read, createReadResponse(lost).setHistoryId(rival.getHistoryId())));
        assertViolates(
                "history id",
                () -> answerRequest(read, createReadResponse(rival).setHistoryId(-1)));
    }

    @Test
    void rejectsAWriteOnALostBase() {
        replaceLostState();
        State next = extendState(rival);
        submitRequest(Request.newBuilder()
                .setCommit(createCommit(next).setBasePosition(2).setHistoryId(lost.getHistoryId())));

        assertViolates("lost base", () -> acceptEntry(3, createEntry(next), 1, 2));
    }

    @Test
    void rejectsAnExactReadOnALostBase() {
        replaceLostState();
        ReadRequest.Builder read =
                Ledger.createRead(Consistency.EXACT).setPosition(2).setHistoryId(lost.getHistoryId());

        assertViolates("lost base", () -> answerRead(read, rival, 0));
        assertViolates("lost base", () -> answerRead(read, lost, 0));
    }

    @Test
    void rejectsAWatchFromALostBase() {
        replaceLostState();
        State next = extendState(rival);
        commitState(next, 1, 2);
        WatchRequest.Builder watch = WatchRequest.newBuilder().setAfterPosition(2);
        Response.Builder response = Response.newBuilder().setPosition(3).setHistoryId(next.getHistoryId());
        response.addChangesBuilder()
                .setPosition(3)
                .setHistoryId(next.getHistoryId())
                .addAllMutations(next.action.computeMutations(3));

        answerRequest(Request.newBuilder().setWatch(watch.setHistoryId(rival.getHistoryId())), response);
        assertViolates(
                "lost base",
                () -> answerRequest(Request.newBuilder().setWatch(watch.setHistoryId(lost.getHistoryId())), response));
    }

    @Test
    void requiresOnlyTheMessagesOfTheSurvivingHistoryAndEachOnce() {
        commitState(createSender(registry.createAction()), 1, 2);
        rollBackDisks(1, 2);
        permitLoss(Cause.MAJORITY_ROLLBACK, ALL_MEMBERS);
        Action message = registry.createAction();
        State sender = createSender(message);
        commitState(sender, 1, 2);

        assertViolates("queue exactly once", checker::checkQueuesDrained);
        State receiver = new State(3, message, sender);
        acceptEntry(3, createEntry(receiver), 1, 2);
        checker.checkQueuesDrained();
        assertViolates("queue exactly once", () -> acceptEntry(4, createEntry(new State(4, message, receiver)), 1, 2));
    }

    @Test
    void rejectsARecoveryThatEmptiesAGroupWhoseRowsHaveSurvived() {
        startRecovery(2);

        assertViolates("lost commit", this::installEmptyRows);
    }

    @Test
    void rejectsRecoveredRowsThatAreNoPrefixOfTheLostHistory() {
        commitState(lost, 1, 2);
        startRecovery(3);
        installEmptyRows();
        Request.Builder read = Request.newBuilder().setRead(Ledger.createRead(Consistency.CURRENT));
        Response.Builder response = createReadResponse(empty).setPosition(3).setHistoryId(-1);

        answerRequest(read, response);
        response.getResultsBuilder(1)
                .addRows(lost.action.computeMutations(2).getLast().getPut());
        assertViolates("committed prefix", () -> answerRequest(read, response));
    }

    @Test
    void rejectsANewResetTokenAfterARollbackThatNoOperatorHasDeclared() {
        replaceLostState();

        assertViolates("reset token", () -> answerRead(Ledger.createRead(Consistency.CURRENT), rival, 7));
    }

    @Test
    void rejectsTheResetTokenOfTheLostHistoryAfterAForcedStart() {
        checker.onResetRequested(shard);
        forkHistory(Cause.FORCED_START);
        answerRead(Ledger.createRead(Consistency.SNAPSHOT), lost, 0);

        answerRead(Ledger.createRead(Consistency.CURRENT), rival, 7);
        assertViolates("reset token", () -> answerRead(Ledger.createRead(Consistency.CURRENT), rival, 0));
    }

    @Test
    void requiresOneNewResetTokenAfterAResetThatLosesNothing() {
        checker.onResetCommitted(shard);
        checker.recordConvergence();

        answerRead(Ledger.createRead(Consistency.CURRENT), first, 7);
        assertViolates("reset token", () -> answerRead(Ledger.createRead(Consistency.CURRENT), first, 0));
        assertViolates("reset token", () -> answerRead(Ledger.createRead(Consistency.CURRENT), first, 8));
    }

    @Test
    void rejectsTheEarlierResetTokenAfterADeletion() {
        CommitRequest.Builder deletion = createCommit(lost).setDeleteGroup(DeleteGroup.getDefaultInstance());
        submitRequest(Request.newBuilder().setCommit(deletion));
        Effects.Builder effects = Effects.newBuilder()
                .addMutations(RowSpace.USER.createRangeDelete(KeyRanges.ALL_KEYS))
                .addMutations(RowSpace.TRANSACTION_IDS.createPut(deletion.getTransactionId(), ByteString.EMPTY));
        acceptEntry(2, createEntry(lost).setEffects(effects.build().toByteString()), 1, 2);
        Request.Builder read = Request.newBuilder().setRead(Ledger.createRead(Consistency.CURRENT));
        Response.Builder response = createReadResponse(empty).setPosition(2).setHistoryId(lost.getHistoryId());

        answerRequest(read, response.setResetToken(7));
        assertViolates("reset token", () -> answerRequest(read, response.clearResetToken()));
    }

    @ParameterizedTest
    @EnumSource(names = {"FAULT", "COMMAND"})
    void acceptsTheLossOfRowsThatAFaultOrACommandHasDestroyed(WipeCause cause) {
        List.of(1, 2).forEach(memberId -> checker.onDisksWiped(getMachine(memberId), cause));
        startRecovery(3);
        installEmptyRows();

        checker.checkDiscardedCommits();
    }

    @Test
    void rejectsARecoveryThatEmptiesAGroupWhoseRowsANodeHasSetAside() {
        checker.onDisksWiped(getMachine(1), WipeCause.FAULT);
        checker.onDisksWiped(getMachine(2), WipeCause.SET_ASIDE);
        startRecovery(2, 3);

        assertViolates("unsaved commit", checker::checkDiscardedCommits);
        assertViolates("lost commit", this::installEmptyRows);
    }

    /** Seed 82008557. */
    @ParameterizedTest
    @CsvSource({"BEFORE_FAULT, true", "BEFORE_RESTART, false", "AFTER_FAULT, false"})
    void excusesATrimOnlyIfItsProcessHadTheStablePositionBeforeTheFault(Delivery delivery, boolean isExcused) {
        learnEntry(3, first);

        destroyRowsAround(
                delivery,
                3,
                createListing(1, true),
                () -> List.of(1, 2).forEach(memberId -> checker.onDisksWiped(getMachine(memberId), WipeCause.FAULT)));
        syncRecord(3, GroupRecord.newBuilder().setStablePosition(1));

        assertDiscardIsExcused(isExcused);
    }

    /** Seed 82016422. */
    @ParameterizedTest
    @CsvSource({"BEFORE_FAULT, false, true", "BEFORE_FAULT, true, false", "AFTER_FAULT, false, false"})
    void excusesADropOnlyIfItsProcessHadAListingOfLaterRowsBeforeTheFault(
            Delivery delivery, boolean lacksRows, boolean isExcused) {
        learnEntry(3, first);
        commitState(lost, 1, 3);

        destroyRowsAround(delivery, 2, createListing(2, lacksRows), () -> {
            List.of(1, 3).forEach(memberId -> checker.onDisksWiped(getMachine(memberId), WipeCause.FAULT));
            permitLoss(Cause.RECOVERY, Set.of(2));
        });
        syncRecord(
                2,
                GroupRecord.newBuilder()
                        .setDropsRows(true)
                        .setSkip(Skip.newBuilder().setPosition(2)));

        assertDiscardIsExcused(isExcused);
    }

    /** Seeds 92000108 and 93002290. */
    @ParameterizedTest
    @CsvSource({"BEFORE_FAULT, true", "BEFORE_RESTART, false", "AFTER_FAULT, false"})
    void excusesASetAsideDiskOnlyIfItsProcessComparedItBeforeTheFault(Delivery delivery, boolean isExcused) {
        requestComparison(1);

        destroyRowsAround(
                delivery, 2, createComparisonReply(1), () -> checker.onDisksWiped(getMachine(1), WipeCause.FAULT));
        checker.onProcessStopped(getMachine(2));
        checker.onDisksWiped(getMachine(2), WipeCause.SET_ASIDE);

        assertDiscardIsExcused(isExcused);
    }

    /** The events are a request with that id, the reply to request 1, and the fault. */
    @ParameterizedTest
    @CsvSource({"1 reply 1 fault 1, true", "1 reply 2 fault, false", "1 reply fault 2, false", "1 2 reply fault, false"
    })
    void excusesASetAsideDiskOnlyByAReplyToItsLastComparison(String events, boolean isExcused) {
        for (String event : Splitter.on(' ').split(events)) {
            switch (event) {
                case "reply" -> checker.onFrameDelivered(getMachine(2), createComparisonReply(1));
                case "fault" -> checker.onDisksWiped(getMachine(1), WipeCause.FAULT);
                default -> requestComparison(Long.parseLong(event));
            }
        }
        checker.onProcessStopped(getMachine(2));
        checker.onDisksWiped(getMachine(2), WipeCause.SET_ASIDE);

        assertDiscardIsExcused(isExcused);
    }

    /** Seed 82005335. */
    @Test
    void forgetsTheGrantsToAReaderOnlyIfItsOwnDiskIsRolledBack() {
        Entry.Builder readerEntry = createEntry(lost);
        readerEntry.getStateBuilder().getPlacementBuilder().setReaderSites(0b100);
        submitRequest(Request.newBuilder().setCommit(createCommit(lost)));
        acceptEntry(2, readerEntry, 1, 2);
        Frame.Builder grant = Frame.newBuilder().setReceiverMemberId(3).setSenderIncarnation(1);
        grant.addNodeMessagesBuilder()
                .getLeaseReplyBuilder()
                .setHolderIncarnation(1)
                .setSentNanos(getMachine(3).getHardware().clock.getMonotonicNanos())
                .setGrantNanos(Long.MAX_VALUE / 4)
                .setShardMapVersion(1);
        ALL_MEMBERS.forEach(memberId -> checker.onFrameSent(
                getMachine(memberId),
                getMachine(3),
                grant.setSenderMemberId(memberId).build()));
        checker.onBatchesLost(getMachine(2), lastSequence);
        State third = extendState(lost);
        assertViolates("commit rule", () -> commitState(third, 1, 2));

        checker.onBatchesLost(getMachine(3), lastSequence);

        round++;
        commitState(third, 1, 2);
    }

    /** Seed 82003250. */
    @Test
    void rejectsTheReleaseOfTheLastRowsOutsideTheSystemGroup() {
        commitState(lost, 1, 2);
        rollBackDisks(1);
        permitLoss(Cause.MAJORITY_ROLLBACK, Set.of(1, 3));
        ShardMap.Builder shardMap =
                cluster.getMembership().getLatestMap().toBuilder().setVersion(2);
        shardMap.getShardsBuilderList().forEach(record -> record.setEpoch(2).setMemberIds(1, 4));
        syncMetadata(2, StoreKeys.SHARD_MAP, shardMap.build().toByteString());

        checker.onBatchDurable(
                getMachine(2),
                ++lastSequence,
                WalBatch.newBuilder().addAllDroppedShards(List.of(0, 1)).build());

        assertViolates("unsaved commit", checker::checkDiscardedCommits);
    }

    @Test
    void rejectsTheDeletionOfTheLastDiskWithACommit() {
        checker.onDisksWiped(getMachine(1), WipeCause.DELETION);

        assertViolates("deleted disk", () -> checker.onDisksWiped(getMachine(2), WipeCause.DELETION));
    }

    @Test
    void requiresACompleteSavedCopyOfTheDiscardedSideOfAFork() {
        forkHistory(Cause.FORCED_START);
        checker.checkDiscardedCommits();
        syncRecord(2, GroupRecord.newBuilder().setReset(Skip.getDefaultInstance()));
        assertViolates("unsaved commit", checker::checkDiscardedCommits);

        saveCopy(1, first, SavedCopyRecord.Stage.REPORTED);
        saveCopy(2, lost, SavedCopyRecord.Stage.INCOMPLETE);
        assertViolates("unsaved commit", checker::checkDiscardedCommits);

        saveCopy(3, lost, SavedCopyRecord.Stage.REPORTED);
        checker.checkDiscardedCommits();
    }

    @Test
    void rejectsTheLossOfRowsThatASurvivorHasDroppedBeforeAnEviction() {
        permitLoss(Cause.FORCED_START, Set.of(1, 3));
        syncRecord(1, GroupRecord.newBuilder().setStablePosition(1).setDropsRows(true));
        permitLoss(Cause.EVICTION, Set.of(1, 3));
        adoptRecovery();

        assertViolates("lost commit", this::installEmptyRows);
    }

    @Test
    void rejectsASecondRecoveredStateAfterTheFirstWasServed() {
        startRecovery(3);
        installEmptyRows();
        answerRequest(
                Request.newBuilder().setRead(Ledger.createRead(Consistency.CURRENT)),
                createReadResponse(empty).setPosition(3).setHistoryId(-1));
        checker.onBatchesLost(getMachine(3), lastSequence - 2);
        syncRecord(3, GroupRecord.newBuilder().setSkip(Skip.newBuilder().setPosition(2)));

        assertViolates(
                "lost commit",
                () -> syncRecord(
                        3,
                        GroupRecord.newBuilder()
                                .setDropsRows(true)
                                .setInstalledState(GroupState.newBuilder().setHistoryId(-2))));
    }

    @Test
    void rejectsAReportOfLostRowsWhileASourceHasThem() {
        checker.onDisksWiped(getMachine(1), WipeCause.FAULT);
        syncRecord(
                3,
                GroupRecord.newBuilder().addLearnedEntries(createEntry(first)).setStablePosition(1));
        assertViolates("false data loss", () -> checker.onLostRowsReported(getMachine(3)));

        checker.onDisksWiped(getMachine(2), WipeCause.FAULT);
        checker.onLostRowsReported(getMachine(3));
    }

    /** Member 3 is a source only while member 4 joins in its place. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsAReportOfLostRowsFromAFormerVoterOnlyDuringItsCutover(boolean hasCutover) {
        syncRecord(
                3,
                GroupRecord.newBuilder().addLearnedEntries(createEntry(first)).setStablePosition(1));
        List.of(1, 2).forEach(memberId -> checker.onDisksWiped(getMachine(memberId), WipeCause.FAULT));
        syncShardRecord(3, shard, record -> {
            record.setEpoch(2).setMemberIds(2, 4);
            if (hasCutover) {
                record.addJoinsBuilder().setSite(2).setFormerMemberId(3);
            }
        });

        if (hasCutover) {
            checker.onLostRowsReported(getMachine(3));
        } else {
            assertViolates("false data loss", () -> checker.onLostRowsReported(getMachine(3)));
        }
    }

    /** Seed 96001288. Position 2 demotes member 2, whose rows are the last ones after the fault. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void excusesTheDropOfADemotedSiteOnlyBeforeItHasSyncedANewGeneration(boolean hasNewGeneration) {
        Entry.Builder demotion = createEntry(lost);
        demotion.getStateBuilder().getPlacementBuilder().setFullSites(0b001).setReplicaChangePosition(2);
        submitRequest(Request.newBuilder().setCommit(createCommit(lost)));
        acceptEntry(2, demotion, 1, 2);
        List.of(1, 2)
                .forEach(memberId ->
                        syncRecord(memberId, GroupRecord.newBuilder().setCommitPosition(2)));
        checker.onFrameDelivered(getMachine(2), createListing(2, true));
        syncRecord(2, GroupRecord.newBuilder().setStablePosition(2));
        checker.onDisksWiped(getMachine(1), WipeCause.FAULT);
        permitLoss(Cause.RECOVERY, Set.of(3));
        syncShardRecord(
                2,
                hasNewGeneration ? shard : 1 - shard,
                record -> record.setEpoch(2).setGeneration(7));

        syncRecord(2, GroupRecord.newBuilder().setDropsRows(true));

        assertDiscardIsExcused(!hasNewGeneration);
    }

    /** Seed 95009175. Position 2 needs the rows of member 1 and the log of member 3, which is no source in the map of member 1. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void excusesAnEntryOfTheSystemGroupOnlyIfNoDiskCanRebuildItAfterTheFault(boolean hasSurvivingRows) {
        learnEntry(3, first);
        commitSystemEntry(1, List.of(1, 2, 3));
        syncSystemRecord(3, GroupRecord.newBuilder().setStablePosition(1));
        commitSystemEntry(2, List.of(2, 3));
        if (!hasSurvivingRows) {
            checker.onDisksWiped(getMachine(2), WipeCause.FAULT);
        }
        int systemShard =
                ShardRecords.computeSystemShard(cluster.getMembership().getLatestMap());
        syncShardRecord(1, systemShard, record -> record.setEpoch(2).setMemberIds(2, 4));

        checker.onDisksWiped(getMachine(1), WipeCause.FAULT);

        if (hasSurvivingRows) {
            checker.onDisksWiped(getMachine(2), WipeCause.SET_ASIDE);
            assertThatThrownBy(checker::checkDiscardedCommits)
                    .hasMessageContaining(ShardRecords.SYSTEM_GROUP_ID + " is on no disk");
        } else {
            checker.checkDiscardedCommits();
        }
    }

    /** Seed 96002524. */
    @Test
    void acceptsAReportOfLostRowsOnlyWhileTheirHolderDiscardsItsDisk() {
        checker.onDisksWiped(getMachine(1), WipeCause.FAULT);
        syncRecord(
                3,
                GroupRecord.newBuilder().addLearnedEntries(createEntry(first)).setStablePosition(1));
        WalBatch.Builder batch = WalBatch.newBuilder();
        batch.getNodeRecordBuilder().getPendingDiscardBuilder().setReason("rollback");
        checker.onBatchDurable(getMachine(2), ++lastSequence, batch.build());

        checker.onLostRowsReported(getMachine(3));

        batch.getNodeRecordBuilder().clearPendingDiscard();
        checker.onBatchDurable(getMachine(2), ++lastSequence, batch.build());
        assertViolates("false data loss", () -> checker.onLostRowsReported(getMachine(3)));
        checker.onDisksWiped(getMachine(2), WipeCause.SET_ASIDE);
        assertViolates("unsaved commit", checker::checkDiscardedCommits);
    }

    @Test
    void rejectsADivergenceAndAForkInAShardWithoutAPermittedLoss() {
        checker.onLossPermitted(new PermittedLoss(Cause.MAJORITY_ROLLBACK, 1 - shard, List.of(ALL_MEMBERS), Map.of()));
        ScrubRecord.Builder record = ScrubRecord.newBuilder();
        record.addDivergencesBuilder().setGroupId(GROUP_ID);
        syncMetadata(1, StoreKeys.SCRUB_RECORD, record.build().toByteString());
        GroupMessage.Builder conflict = GroupMessage.newBuilder();
        conflict.getForkBuilder().setConflictingHistoryId(7);

        assertViolates("replica checksum", checker::checkEqualChecksums);
        assertViolates(
                "false fork",
                () -> new ForkChecker(GROUP_ID, new HistoryTree(_ -> {}), () -> false)
                        .checkSentMessage(1, conflict.build()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void excusesTheReleaseOfTheLastMapOnlyIfALossHasFollowedItsCommit(boolean isLossAfterCommit) {
        ShardMap.Builder shardMap = cluster.getMembership().getLatestMap().toBuilder();
        int systemShard = ShardRecords.computeSystemShard(shardMap.build());
        PermittedLoss loss = new PermittedLoss(Cause.MAJORITY_ROLLBACK, systemShard, List.of(ALL_MEMBERS), Map.of());
        learnEntry(3, first);
        checker.onLossPermitted(loss);
        commitSystemEntry(1, List.of(1, 2));
        if (isLossAfterCommit) {
            checker.onLossPermitted(loss);
        }
        checker.onDisksWiped(getMachine(1), WipeCause.FAULT);
        shardMap.setVersion(2).getShardsBuilder(systemShard).setEpoch(2).setMemberIds(1, 4);
        syncMetadata(2, StoreKeys.SHARD_MAP, shardMap.build().toByteString());

        checker.onBatchDurable(
                getMachine(2),
                ++lastSequence,
                WalBatch.newBuilder().addDroppedShards(systemShard).build());

        if (isLossAfterCommit) {
            checker.checkDiscardedCommits();
        } else {
            assertThatThrownBy(checker::checkDiscardedCommits)
                    .hasMessageContaining(ShardRecords.SYSTEM_GROUP_ID + " is on no disk");
        }
    }

    private void destroyRowsAround(Delivery delivery, int receiverId, Frame frame, Runnable fault) {
        if (delivery != Delivery.AFTER_FAULT) {
            checker.onFrameDelivered(getMachine(receiverId), frame);
        }
        fault.run();
        switch (delivery) {
            case BEFORE_FAULT -> {}
            case BEFORE_RESTART -> checker.onProcessStopped(getMachine(receiverId));
            case AFTER_FAULT -> checker.onFrameDelivered(getMachine(receiverId), frame);
        }
    }

    /** Member 2 asks member 1 for the group's header. */
    private void requestComparison(long requestId) {
        Frame.Builder frame = Frame.newBuilder();
        frame.addNodeMessagesBuilder()
                .getHandshakeBuilder()
                .getHeaderRequestBuilder()
                .setRequestId(requestId)
                .getGetHeadersBuilder()
                .addGroupIds(GROUP_ID);
        checker.onFrameSent(getMachine(2), getMachine(1), frame.build());
    }

    private static Frame createComparisonReply(long requestId) {
        Frame.Builder frame = createListing(1, false).toBuilder();
        frame.getNodeMessagesBuilder(0)
                .getMembershipBuilder()
                .getCopyReplyBuilder()
                .setRequestId(requestId)
                .getHeaderPageBuilder()
                .getHeadersBuilder(0)
                .clearGroupId();
        return frame.build();
    }

    private static Frame createListing(long stablePosition, boolean lacksRows) {
        Frame.Builder frame = Frame.newBuilder();
        frame.addNodeMessagesBuilder()
                .getMembershipBuilder()
                .getCopyReplyBuilder()
                .getHeaderPageBuilder()
                .addHeadersBuilder()
                .setGroupId(GROUP_ID)
                .getHeaderBuilder()
                .setCommitPosition(stablePosition)
                .setStablePosition(stablePosition)
                .setLacksRows(lacksRows);
        return frame.build();
    }

    private void assertDiscardIsExcused(boolean isExcused) {
        if (isExcused) {
            checker.checkDiscardedCommits();
        } else {
            assertViolates("unsaved commit", checker::checkDiscardedCommits);
        }
    }

    private void saveCopy(long copyId, State state, SavedCopyRecord.Stage stage) {
        SavedPage page = SavedPage.newBuilder()
                .setFirstPosition(state.position)
                .addEntries(createEntry(state))
                .build();
        SavedCopyRecord.Builder record = SavedCopyRecord.newBuilder().setStage(stage);
        record.getCopyBuilder().setCopyId(copyId).setGroupId(GROUP_ID).setHasAllRows(true);
        ByteString encodedId = StoreKeys.encodeLong(copyId);
        syncMetadata(2, StoreKeys.SAVED_PAGES.concat(encodedId).concat(StoreKeys.encodeLong(0)), page.toByteString());
        syncMetadata(2, StoreKeys.SAVED_COPIES.concat(encodedId), record.build().toByteString());
    }

    private void commitSystemEntry(long position, List<Integer> memberIds) {
        GroupRecord.Builder accept = GroupRecord.newBuilder();
        accept.getAcceptedBuilder()
                .setBallot(Ballot.newBuilder().setRound(round))
                .setFirstPosition(position)
                .addEntriesBuilder()
                .setPreviousHistoryId(position - 1)
                .getStateBuilder()
                .setHistoryId(position)
                .getPlacementBuilder()
                .setFullSites(0b011);
        for (GroupRecord.Builder record :
                List.of(accept, GroupRecord.newBuilder().setCommitPosition(position))) {
            memberIds.forEach(memberId -> syncSystemRecord(memberId, record));
        }
    }

    private void syncSystemRecord(int memberId, GroupRecord.Builder record) {
        checker.onBatchDurable(
                getMachine(memberId),
                ++lastSequence,
                WalBatch.newBuilder()
                        .addFormat1Records(record.setGroupId(ShardRecords.SYSTEM_GROUP_ID))
                        .build());
    }

    /** The member syncs the second map, in which {@code edit} has changed the record of {@code editedShard}. */
    private void syncShardRecord(int memberId, int editedShard, Consumer<Shard.Builder> edit) {
        ShardMap.Builder shardMap =
                cluster.getMembership().getLatestMap().toBuilder().setVersion(2);
        edit.accept(shardMap.getShardsBuilder(editedShard));
        syncMetadata(memberId, StoreKeys.SHARD_MAP, shardMap.build().toByteString());
    }

    private void syncMetadata(int memberId, ByteString key, ByteString value) {
        WalBatch.Builder batch = WalBatch.newBuilder();
        batch.addMetadataWritesBuilder().setKey(key).setValue(value);
        checker.onBatchDurable(getMachine(memberId), ++lastSequence, batch.build());
    }

    private State extendState(State parent) {
        return new State(parent.position + 1, registry.createAction(), parent);
    }

    private State createSender(Action message) {
        return new State(2, registry.createAction(new Action.Send(List.of(GROUP_ID), message, true)), first);
    }

    private void loseSecondState() {
        commitState(lost, 1, 2);
        rollBackDisks(1, 2);
        permitLoss(Cause.MAJORITY_ROLLBACK, ALL_MEMBERS);
    }

    private void replaceLostState() {
        loseSecondState();
        commitState(rival, 1, 2);
    }

    /** Member 2 keeps {@link #lost}, and the others commit {@link #rival}. */
    private void forkHistory(Cause cause) {
        commitState(lost, 1, 2);
        rollBackDisks(1);
        permitLoss(cause, Set.of(1, 3));
        learnEntry(3, first);
        commitState(rival, 1, 3);
    }

    private void rollBackDisks(int... memberIds) {
        IntStream.of(memberIds).forEach(memberId -> checker.onBatchesLost(getMachine(memberId), backupSequence));
        round++;
    }

    private void permitLoss(Cause cause, Set<Integer> survivorIds) {
        checker.onLossPermitted(new PermittedLoss(cause, shard, List.of(survivorIds), Map.of()));
    }

    private void startRecovery(Integer... survivorIds) {
        permitLoss(Cause.RECOVERY, Set.of(survivorIds));
        adoptRecovery();
    }

    /** Member 3 adopts the recovery. */
    private void adoptRecovery() {
        ShardMap.Builder shardMap =
                cluster.getMembership().getLatestMap().toBuilder().setVersion(2);
        shardMap.getShardsBuilder(shard).setEpoch(2).setIsRecovering(true);
        syncMetadata(3, StoreKeys.SHARD_MAP, shardMap.build().toByteString());
    }

    private void installEmptyRows() {
        syncRecord(3, GroupRecord.newBuilder().setSkip(Skip.newBuilder().setPosition(3)));
        syncRecord(
                3,
                GroupRecord.newBuilder()
                        .setDropsRows(true)
                        .setInstalledState(GroupState.newBuilder().setHistoryId(-1)));
    }

    private void learnEntry(int memberId, State state) {
        syncRecord(memberId, GroupRecord.newBuilder().addLearnedEntries(createEntry(state)));
    }

    private void commitState(State state, int... memberIds) {
        submitRequest(Request.newBuilder().setCommit(createCommit(state)));
        acceptEntry(state.position, createEntry(state), memberIds);
        IntStream.of(memberIds)
                .forEach(memberId ->
                        syncRecord(memberId, GroupRecord.newBuilder().setCommitPosition(state.position)));
    }

    private void acceptEntry(long position, Entry.Builder entry, int... memberIds) {
        GroupRecord.Builder record = GroupRecord.newBuilder();
        record.getAcceptedBuilder()
                .setBallot(Ballot.newBuilder().setRound(round))
                .setFirstPosition(position)
                .addEntries(entry);
        IntStream.of(memberIds).forEach(memberId -> syncRecord(memberId, record));
    }

    private void syncRecord(int memberId, GroupRecord.Builder record) {
        checker.onBatchDurable(
                getMachine(memberId),
                ++lastSequence,
                WalBatch.newBuilder()
                        .addFormat1Records(record.setGroupId(GROUP_ID))
                        .build());
    }

    private static Entry.Builder createEntry(State state) {
        Effects.Builder effects = Effects.newBuilder();
        state.action
                .computeMutations(state.position)
                .forEach(mutation -> effects.addMutations(RowSpace.USER.encodeMutation(mutation)));
        Entry.Builder entry = Entry.newBuilder()
                .setEffects(effects.build().toByteString())
                .setPreviousHistoryId(Objects.requireNonNull(state.parent).getHistoryId());
        entry.getStateBuilder()
                .setHistoryId(state.getHistoryId())
                .getPlacementBuilder()
                .setFullSites(0b011);
        return entry;
    }

    private static CommitRequest.Builder createCommit(State state) {
        return CommitRequest.newBuilder()
                .setTransactionId(
                        ActionRegistry.encodeTransactionId(0, state.action.id()).bytes())
                .setProcedureCall(state.action.encodeProcedureCall());
    }

    private static Response.Builder createReadResponse(State state) {
        Response.Builder response =
                Response.newBuilder().setPosition(state.position).setHistoryId(state.getHistoryId());
        QueryResult.Builder count = response.addResultsBuilder();
        QueryResult.Builder lastRows = response.addResultsBuilder();
        for (State writer = state; writer.parent != null; writer = writer.parent) {
            count.setValue(Counters.encodeCounter(state.position));
            lastRows.addRows(
                    writer.action.computeMutations(writer.position).getLast().getPut());
        }
        return response;
    }

    private void answerRead(ReadRequest.Builder read, State state, long resetToken) {
        answerRequest(
                Request.newBuilder().setRead(read), createReadResponse(state).setResetToken(resetToken));
    }

    private void answerRequest(Request.Builder request, Response.Builder response) {
        Call call = submitRequest(request);
        checker.onCallAnswered(
                getMachine(1), call, response.setRequestId(lastRequestId).build());
    }

    private Call submitRequest(Request.Builder request) {
        Call call = Call.newBuilder()
                .setRequest(request.setGroupId(GROUP_ID).setRequestId(++lastRequestId))
                .build();
        checker.onCallSubmitted(getMachine(1), call);
        return call;
    }

    private Machine getMachine(int memberId) {
        return cluster.getMachines().get(memberId - 1);
    }
}
