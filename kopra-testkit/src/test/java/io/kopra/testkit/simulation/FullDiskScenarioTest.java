package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Mutations;
import io.kopra.api.proto.Change;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Mutation;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.RequestError;
import io.kopra.api.proto.Response;
import io.kopra.core.membership.ShardMaps;
import io.kopra.junit.KnownBug;
import io.kopra.testkit.simulation.cluster.Hardware;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.workload.Action;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each remedy for a full disk works while the disk is full. */
class FullDiskScenarioTest {
    private static final int ROW_BYTES = 30_000;

    /** The model's row deletes also put a ledger row, so they do not end the pause between two scans of the missed log. */
    private static final long RESCAN_NANOS = 165 * LEASE_NANOS;

    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void servesReadsAndDeletesAfterAPowerLoss() {
        script.commitWrite(A);
        fillDisks(A, B, C, D, E);
        script.cluster.getMachines().stream().map(Machine::cutPower).toList().forEach(Runnable::run);

        assertThat(script.readCount(GROUP_ID, A)).isEqualTo(1);
        deleteGroup();
    }

    @ParameterizedTest
    @ValueSource(strings = {"current", "lagging", "restarted"})
    void deletionReachesTheOnlyFullDisk(String condition) {
        script.commitWrite(A);
        fillDisks(C);
        if (!condition.equals("current")) {
            script.commitWrites(A, List.of(GROUP_ID), 20);
        }
        Runnable restart = condition.equals("restarted") ? script.getMachine(C).killProcess() : () -> {};

        deleteGroup();
        script.runFor(2 * LEASE_NANOS);
        restart.run();
        script.runFor(5 * LEASE_NANOS);

        assertThat(getCommitPosition(C)).isEqualTo(getCommitPosition(A));
    }

    @Test
    void fullDiskTakesNoPutsAfterADeletion() {
        script.commitWrite(A);
        fillDisks(C);
        deleteGroup();
        long deletionPosition = getCommitPosition(A);

        script.commitWrites(A, List.of(GROUP_ID), 5);
        script.runFor(5 * LEASE_NANOS);

        assertThat(getCommitPosition(C)).isEqualTo(deletionPosition);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "8, false", "8, true"})
    void rowDeleteReachesAFullDiskThatHasMissedPuts(int missedCount, boolean isRestarted) {
        putRows(0, 10);
        fillDisks(C);
        Runnable restart = isRestarted ? script.getMachine(C).killProcess() : () -> {};
        putRows(10, 10 + missedCount);
        deleteRows(0, 9);
        long deletePosition = getCommitPosition(A);
        putRows(20, 21);
        restart.run();
        script.runFor(5 * LEASE_NANOS);

        assertThat(getCommitPosition(C)).isEqualTo(deletePosition);
        assertThat(script.describeReplica(GROUP_ID, D).getHasRows()).isFalse();

        script.runFor(RESCAN_NANOS);

        assertThat(getCommitPosition(C)).isEqualTo(deletePosition);
        assertThat(script.describeReplica(GROUP_ID, D).getHasRows()).isFalse();
    }

    @Test
    void fullDiskTakesNoDeleteThatFreesLessThanItsMissedPuts() {
        putRows(0, 10);
        fillDisks(C);
        long fullPosition = getCommitPosition(C);
        putRows(10, 15);
        for (int count = 0; count < 5; count++) {
            deleteRows(0, 3);
        }
        script.runFor(RESCAN_NANOS);

        assertThat(getCommitPosition(C)).isEqualTo(fullPosition);
    }

    @ParameterizedTest
    @CsvSource({"'a,b,c', false", "'a,b,c,d', false", "'a,b,c', true"})
    void fullDiskWithoutSpaceForMissedPutsDropsAGroupThatHasBecomeSmall(String fullSites, boolean deletesGroup) {
        setFullSites(fullSites.split(","));
        putRows(0, 10);
        List<Runnable> releases = fillDisks(C);
        script.getHardware(C).spareBytes = ROW_BYTES;
        putRows(10, 15);
        if (deletesGroup) {
            deleteGroup();
        } else {
            deleteRows(0, 14);
        }
        script.runFor(deletesGroup ? 8 * LEASE_NANOS : RESCAN_NANOS);

        assertThat(getCommitPosition(C)).isEqualTo(getCommitPosition(A));
        assertThat(script.describeReplica(GROUP_ID, C).getHasRows()).isFalse();
        assertThat(script.describeReplica(GROUP_ID, D).getHasRows()).isTrue();

        releases.forEach(Runnable::run);
        script.runFor(8 * LEASE_NANOS);
        assertThat(script.describeReplica(GROUP_ID, C).getHasRows()).isTrue();
        // The first write tells the leader that the site has caught up, and the second demotes the witness.
        for (int count = 0; count < 2; count++) {
            script.commitWrite(A);
            script.runFor(3 * LEASE_NANOS);
        }
        assertThat(script.describeReplica(GROUP_ID, D).getHasRows()).isEqualTo(fullSites.contains("d"));
        script.auditCluster();
    }

    @Test
    void copiesNoGroupThatIsLargerThanTheMissedPuts() {
        deleteHalfBehindPutsWithoutSpace();

        assertThat(script.sentMessages)
                .anyMatch(sent -> sent.message().getFetch().getRefusedLogBytes() > 0);
        assertThat(script.sentCopyMessages).noneMatch(sent -> sent.isRowRequest());
    }

    @Test
    @KnownBug(name = "row_deletes_wait_behind_missed_puts", failure = "the commit position on the full disk")
    void rowDeleteReachesAFullDiskWithoutSpaceForTheMissedPutsOfALargeGroup() {
        deleteHalfBehindPutsWithoutSpace();

        assertThat(getCommitPosition(C))
                .as("the commit position on the full disk")
                .isEqualTo(getCommitPosition(A));
    }

    @Test
    void moveThatHasFilledItsTargetWaitsForMoreSpace() {
        assertThat(restartsMoveAfterFullDisk(/* storedBytes= */ 900)).isFalse();

        script.cluster.getMachines().getLast().getHardware().freeBytes = 2_000;

        script.runUntil(this::hasTargetCopy);
    }

    @Test
    void moveIsCancelledBeforeItFillsItsTarget() {
        Hardware target = startStalledMove();
        target.storedBytes = 870;
        target.freeBytes = 130;
        script.runFor(5 * LEASE_NANOS);
        assertThat(hasTargetCopy()).isTrue();

        target.storedBytes = 900;
        target.freeBytes = 100;
        script.runUntil(() -> !hasTargetCopy());

        target.storedBytes = 0;
        target.freeBytes = 1_000;
        assertThat(script.cluster.getScheduler().runUntil(this::hasTargetCopy, 30 * LEASE_NANOS))
                .as("whether the move has started again")
                .isFalse();
    }

    @Test
    void moveIsRepeatedIfAnotherProgramHasFilledItsTarget() {
        assertThat(restartsMoveAfterFullDisk(/* storedBytes= */ 10)).isTrue();
    }

    @Test
    @KnownBug(name = "move_refills_small_disk", failure = "whether the move has started again")
    void moveThatHasFilledItsTargetIsNotRepeatedByAnotherController() {
        assertThat(restartsMoveAfterFullDisk(/* storedBytes= */ 900)).isFalse();

        List.of(A, B, C, D, E)
                .forEach(site -> script.getMachine(site).killProcess().run());

        assertThat(script.cluster.getScheduler().runUntil(this::hasTargetCopy, 30 * LEASE_NANOS))
                .as("whether the move has started again")
                .isFalse();
    }

    /** Returns the hardware of a new node with 1,000 free bytes, whose copy of the group's shard never gets the rows. */
    private Hardware startStalledMove() {
        script.commitWrite(A);
        MoveScript moves = new MoveScript(script);
        Runnable _ = script.dropCopyMessages(
                sent -> sent.isRowRequest() && sent.request().getShard() == moves.getShardIndex());
        Hardware target = moves.replaceNode(A).getHardware();
        target.freeBytes = 1_000;
        script.runUntil(this::hasTargetCopy);
        script.runFor(LEASE_NANOS);
        return target;
    }

    /** The new node's disk becomes full when it has {@code storedBytes} of the group's shard. */
    private boolean restartsMoveAfterFullDisk(long storedBytes) {
        Hardware target = startStalledMove();
        target.storedBytes = storedBytes;
        Runnable freeSpace = target.fullDisk.addHold();
        script.runUntil(() -> !hasTargetCopy());
        target.storedBytes = 0;
        freeSpace.run();
        return script.cluster.getScheduler().runUntil(this::hasTargetCopy, 30 * LEASE_NANOS);
    }

    private boolean hasTargetCopy() {
        return script.cluster
                .getMachines()
                .getLast()
                .getHardware()
                .store
                .containsShard(new MoveScript(script).getShardIndex());
    }

    private void deleteHalfBehindPutsWithoutSpace() {
        putRows(0, 17);
        fillDisks(C);
        script.getHardware(C).spareBytes = ROW_BYTES;
        putRows(17, 20);
        deleteRows(0, 10);
        script.runFor(RESCAN_NANOS);
    }

    @Test
    void fullMajorityFetchesNoPutsBeyondTheSpareSpace() {
        fillDisks(C);
        script.getHardware(C).spareBytes = ROW_BYTES;
        long fullPosition = getCommitPosition(C);
        putRows(0, 5);
        fillDisks(D, E);

        deleteGroup();
        script.runFor(8 * LEASE_NANOS);
        assertThat(getCommitPosition(C)).isEqualTo(fullPosition);

        script.getHardware(C).spareBytes = 100 * ROW_BYTES;
        script.runFor(8 * LEASE_NANOS);
        assertThat(getCommitPosition(C)).isEqualTo(getCommitPosition(A));
    }

    @Test
    void fullMajorityFetchesNoPutsForAVoteThatIsNotNeeded() {
        fillDisks(C);
        long fullPosition = getCommitPosition(C);
        putRows(0, 5);
        fillDisks(D, E);

        setFullSites("a", "b", "c");
        script.runFor(8 * LEASE_NANOS);

        assertThat(getCommitPosition(C)).isEqualTo(fullPosition);
    }

    @Test
    void fullMajorityFetchesThePutsThatFitForANeededVote() {
        fillDisks(C);
        putRows(0, 5);
        fillDisks(D);
        Runnable _ = script.getMachine(B).killProcess();
        Runnable _ = script.getMachine(E).killProcess();
        script.getHardware(C).spareBytes = ROW_BYTES;
        long fullPosition = getCommitPosition(C);
        script.runFor(2 * LEASE_NANOS);

        ScriptedCluster.PendingResponse deletion = script.execute(
                A,
                script.createRequest(GROUP_ID)
                        .setCommit(createCommit().setDeleteGroup(DeleteGroup.getDefaultInstance()))
                        .build());
        script.runFor(4 * LEASE_NANOS);
        assertThat(getCommitPosition(C)).isEqualTo(fullPosition);

        script.getHardware(C).spareBytes = 100 * ROW_BYTES;
        script.awaitSuccesses(List.of(deletion));
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false", "2, true"})
    void candidateWithoutSpaceForMissedPutsBlocksNoRequest(int laggingCount, boolean startsWithRead) {
        script.commitWrite(A);
        for (int site : List.of(A, B).subList(0, laggingCount)) {
            fillDisks(site);
            script.getHardware(site).spareBytes = 0;
        }
        script.commitWrite(C);
        fillDisks(B, C);
        List<Runnable> restarts = Stream.of(A, B, C)
                .skip(laggingCount)
                .map(site -> script.getMachine(site).killProcess())
                .toList();
        script.runFor(2 * LEASE_NANOS);
        long fullPosition = getCommitPosition(A);
        script.submit(A, script.createWrite(GROUP_ID)).awaitResponse();
        restarts.forEach(Runnable::run);
        script.runFor(8 * LEASE_NANOS);

        if (startsWithRead) {
            for (int site : List.of(A, B, C, D, E)) {
                assertThat(script.readCount(GROUP_ID, site)).isEqualTo(2);
            }
        }
        assertThat(getCommitPosition(A)).isEqualTo(fullPosition);
        deleteGroup();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void homeWithoutSpaceForMissedPutsBlocksNoFailover(boolean startsWithRead) {
        script.commitWrite(A);
        fillDisks(A);
        script.getHardware(A).spareBytes = 0;
        script.commitWrite(B);
        int leaderSite = script.sentMessages.reversed().stream()
                .filter(ScriptedCluster.SentMessage::isAccept)
                .findFirst()
                .orElseThrow()
                .senderSite();
        fillDisks(B, C);
        Runnable _ = script.getMachine(leaderSite).killProcess();
        script.runFor(4 * LEASE_NANOS);

        if (startsWithRead) {
            assertThat(script.readCount(GROUP_ID, D)).isEqualTo(2);
        }
        deleteGroup();
    }

    @ParameterizedTest
    @CsvSource({"30000, 9, 10, true", "0, 20, 21, true", "45000, 0, 1, false"})
    void missedOverwriteCountsAsItsChangeOfSize(int valueBytes, int startIndex, int endIndex, boolean freesSpace) {
        putRows(0, 10);
        fillDisks(C);
        long fullPosition = getCommitPosition(C);
        for (int index : List.of(0, 1, 2, 3, 0)) {
            commitMutation(Mutations.createPut(createKey(index), ByteString.copyFrom(new byte[valueBytes])));
        }
        deleteRows(startIndex, endIndex);
        script.runFor(RESCAN_NANOS);

        assertThat(getCommitPosition(C) > fullPosition).isEqualTo(freesSpace);
    }

    @Test
    void readsAnUnchangedMissedLogOnceInEachPause() {
        fillDisks(C);
        long nextPosition = getCommitPosition(C) + 1;
        putRows(0, 8);
        script.runFor(4 * LEASE_NANOS);
        script.sentMessages.clear();

        script.runFor(20 * LEASE_NANOS);

        assertThat(script.sentMessages)
                .noneMatch(sent -> sent.message().getLearn().getFirstPosition() > nextPosition);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void currentReadAtAFullDiskFetchesNoPuts(boolean isReader) {
        if (isReader) {
            script.makeReader(GROUP_ID, C);
        }
        fillDisks(C);
        long fullPosition = getCommitPosition(C);
        putRows(0, 5);

        assertThat(script.readCount(GROUP_ID, C)).isEqualTo(5);

        script.runFor(LEASE_NANOS);
        assertThat(getCommitPosition(C)).isEqualTo(fullPosition);
    }

    @Test
    void demotionDropsTheRowsOnAFullDisk() {
        fillDisks(C);
        script.commitWrites(A, List.of(GROUP_ID), 20);

        setFullSites("a", "b", "d");
        script.runFor(8 * LEASE_NANOS);

        assertThat(script.describeReplica(GROUP_ID, C).getHasRows()).isFalse();
    }

    @Test
    void addsANodeWhileAMajorityIsFull() {
        script.commitWrite(A);
        fillDisks(A, B, C);

        addNode();
        script.awaitSettledMembers();

        assertThat(script.getCounter(A, "dropped_shards")).isPositive();
    }

    @Test
    void postponesAMoveThatWouldLeaveNoWritableMajority() {
        List<Runnable> releases = fillDisks(D, E);

        addNode();
        for (int step = 0; step < 100; step++) {
            assertThat(script.cluster.getMembership().getLatestMap().getShardsList())
                    .allMatch(shard -> shard.getJoinsCount() == 0);
            script.runFor(LEASE_NANOS / 10);
        }

        assertThat(ShardMaps.isConverged(script.cluster.getMembership().getLatestMap()))
                .isFalse();
        releases.forEach(Runnable::run);
        script.awaitSettledMembers();
        script.auditCluster();
    }

    @Test
    void demotedReplicaServesWhileNoRowSiteHasSpaceForTheRows() {
        CommitRequest.Builder commit = createCommit();
        commit.getSetPlacementBuilder().setHomeSite("b").addAllFullSites(List.of("b", "c", "d"));
        executeCommit(commit);
        script.runFor(8 * LEASE_NANOS);
        fillDisks(B, D);
        script.getHardware(B).spareBytes = 0;
        script.getHardware(D).spareBytes = 0;
        script.commitWrite(C);
        fillDisks(A);
        script.getHardware(A).spareBytes = 0;
        setFullSites("a", "b", "d");
        script.runFor(8 * LEASE_NANOS);

        for (int site : List.of(C, B, D)) {
            for (int index = 0; index < 4; index++) {
                Response response =
                        script.submit(site, script.createRead(GROUP_ID)).awaitResponse();
                assertThat(response.getError().getMessage())
                        .as("the error of a read beside the demoted replica")
                        .isEmpty();
                script.runFor(LEASE_NANOS);
            }
        }
        deleteGroup();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void watchAtAFullDiskMovesToAnotherSite(boolean isAhead) {
        long initialPosition = script.commitWrite(A);
        fillDisks(B);
        script.getHardware(B).spareBytes = 0;
        long firstPosition = isAhead ? script.commitWrite(A) : initialPosition;
        long secondPosition = script.commitWrite(A);
        Request watch = script.createRequest(GROUP_ID)
                .setWatch(script.createWatchAfter(GROUP_ID, firstPosition))
                .build();
        long startNanos = script.getNowNanos();

        Response response = script.execute(B, watch).awaitResponse();

        assertThat(response.getChangesList()).extracting(Change::getPosition).containsExactly(secondPosition);
        assertThat(script.getNowNanos() - startNanos).isLessThan(3 * LEASE_NANOS / 2);

        // A client that has lost its connection polls for only one lease.
        long repeatNanos = script.getNowNanos();
        assertThat(script.execute(B, watch).awaitResponse().getChangesCount()).isEqualTo(1);
        assertThat(script.getNowNanos() - repeatNanos).isLessThan(LEASE_NANOS / 2);
    }

    private void addNode() {
        Machine added = script.cluster.addMachine(A);
        MembershipChange.Builder change = MembershipChange.newBuilder().setAdd(added.createMember());
        RequestError error = script.changeMembership(A, change);
        if (error != null && error.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
            // The map's leader may change during the commit, after which `kopra node add` repeats it.
            error = script.changeMembership(A, change);
        }
        assertThat(error).isNull();
    }

    private List<Runnable> fillDisks(Integer... sites) {
        script.runFor(LEASE_NANOS);
        List<Runnable> releases = Stream.of(sites)
                .map(site -> script.getHardware(site).fullDisk.addHold())
                .toList();
        script.runFor(LEASE_NANOS);
        return releases;
    }

    private long getCommitPosition(int site) {
        return script.describeReplica(GROUP_ID, site).getCommitPosition();
    }

    private void setFullSites(String... sites) {
        CommitRequest.Builder commit = createCommit();
        commit.getSetPlacementBuilder().setHomeSite("a").addAllFullSites(List.of(sites));
        executeCommit(commit);
    }

    private void putRows(int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            commitMutation(Mutations.createPut(createKey(index), ByteString.copyFrom(new byte[ROW_BYTES])));
        }
    }

    private void deleteRows(int startIndex, int endIndex) {
        commitMutation(Mutations.createDeleteRange(KeyRanges.createRange(createKey(startIndex), createKey(endIndex))));
    }

    private static ByteString createKey(int index) {
        return Key.fromElements("scratch", index).bytes();
    }

    private void commitMutation(Mutation mutation) {
        Action action = script.testbed.registry().createAction(null, List.of(mutation), List.of(), 0, 0);
        script.awaitSuccesses(List.of(script.execute(A, script.createWrite(GROUP_ID, action))));
    }

    private void deleteGroup() {
        executeCommit(createCommit().setDeleteGroup(DeleteGroup.getDefaultInstance()));
    }

    private CommitRequest.Builder createCommit() {
        return script.testbed.client().createCommit(script.testbed.registry().allocateId());
    }

    private void executeCommit(CommitRequest.Builder commit) {
        script.awaitSuccesses(List.of(script.execute(
                A, script.createRequest(GROUP_ID).setCommit(commit).build())));
    }
}
