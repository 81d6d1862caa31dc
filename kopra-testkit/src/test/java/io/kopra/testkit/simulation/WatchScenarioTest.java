package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Change;
import io.kopra.api.proto.DeleteGroup;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.SetPlacement;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which a watch at a witness could miss a change, or wait although it can no longer see changes. */
class WatchScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void waitingWatchSeesTheFirstCommitOfANewLeader() {
        PendingResponse watch = startWatch(E);
        script.getMachine(A).cutPower();
        long position = script.commitWrite(B);
        assertThat(watch.awaitResponse().getChangesList())
                .extracting(Change::getPosition)
                .containsExactly(position);
    }

    @ParameterizedTest
    @CsvSource({"false, 4", "true, 4", "true, 0"})
    void watchAtAFullSiteThatStillCopiesItsRowsSeesTheChange(boolean hasOnlyDemotedSitesWithRows, int watchSite) {
        script.commitWrite(A);
        script.runFor(LEASE_NANOS);
        script.dropCopyMessages(sent -> sent.isRowChunk());
        SetPlacement.Builder placement =
                SetPlacement.newBuilder().setHomeSite("e").addAllFullSites(List.of("c", "d", "e"));
        long placementPosition = script.awaitSuccesses(List.of(script.execute(
                        A,
                        script.createRequest(GROUP_ID)
                                .setCommit(script.testbed
                                        .client()
                                        .createCommit(script.testbed.registry().allocateId())
                                        .setSetPlacement(placement))
                                .build())))
                .getFirst()
                .getPosition();
        if (hasOnlyDemotedSitesWithRows) {
            script.getMachine(C).cutPower();
        }
        script.runFor(2 * LEASE_NANOS);
        assertThat(script.describeReplica(GROUP_ID, E).getHasRows()).isFalse();

        PendingResponse watch = script.submit(
                watchSite,
                script.createRequest(GROUP_ID)
                        .setWatch(script.createWatchAfter(GROUP_ID, placementPosition))
                        .build());
        script.runFor(LEASE_NANOS / 4);
        long position = script.commitWrite(A);

        assertThat(watch.awaitResponse().getChangesList())
                .extracting(Change::getPosition)
                .containsExactly(position);
    }

    @Test
    void waitingWatchReportsThatItsNodeIsCutOff() {
        PendingResponse watch = startWatch(E);
        script.isolateSites(E);
        script.runFor(LEASE_NANOS);
        assertThat(watch.isAnswered()).isTrue();
        assertThat(watch.awaitResponse().getError().getCode()).isEqualTo(ErrorCode.NO_MAJORITY);
    }

    @Test
    void watchAtReplicaThatCannotCatchUpFailsInsteadOfReportingNoChange() {
        script.dropMessages(sent -> sent.receiverSite() == C);
        script.commitWrite(A);
        script.runFor(2 * LEASE_NANOS);
        PendingResponse watch = startWatch(C);
        script.runFor(LEASE_NANOS);
        assertThat(watch.isAnswered()).isTrue();
        assertThat(watch.awaitResponse().getError().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void watchAtWitnessThatGetsNoEntriesSeesTheChange() {
        script.dropMessages(sent -> sent.receiverSite() == E);
        PendingResponse watch = startWatch(E);
        long position = script.commitWrite(A);
        assertThat(watch.awaitResponse().getChangesList())
                .extracting(Change::getPosition)
                .containsExactly(position);
    }

    @Test
    void idleWatchAtWitnessEndsWithNoChangeInEveryPhaseOfATick() {
        List<Response> responses = new ArrayList<>();
        Request watch = script.createRequest(GROUP_ID)
                .setWatch(script.createWatchAfter(GROUP_ID, 1))
                .build();
        for (int index = 0; index < 100; index++) {
            script.testbed
                    .client()
                    .submitCopy(script.getMachine(D + index % 2), watch, 2 * LEASE_NANOS, responses::add);
            script.runFor(LEASE_NANOS / 499);
        }
        script.runUntil(() -> responses.size() == 100);

        assertThat(responses).noneMatch(Response::hasError);
    }

    @Test
    void watchesAtAWitnessShareOneCopyOfAChange() {
        List<PendingResponse> watches = IntStream.range(0, 50)
                .mapToObj(_ -> script.submit(
                        E,
                        script.createRequest(GROUP_ID)
                                .setWatch(script.createWatchAfter(GROUP_ID, 1))
                                .build()))
                .toList();
        script.runFor(LEASE_NANOS / 2);
        AtomicInteger copyCount = new AtomicInteger();
        script.addRule(transmission -> transmission.getFrame().getNodeMessagesList().stream()
                .filter(message -> message.getForwardedResponse().getResponse().getChangesCount() > 0)
                .forEach(_ -> copyCount.incrementAndGet()));

        script.commitWrite(A);

        assertThat(script.awaitSuccesses(watches)).allMatch(response -> response.getChangesCount() == 1);
        assertThat(copyCount).hasValue(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void watchThatStartsAfterADeletionGetsNoDeletedRow(boolean hasReplicaAppliedTheRow) {
        if (hasReplicaAppliedTheRow) {
            script.commitWrite(A);
            script.runFor(LEASE_NANOS);
        }
        Runnable heal = script.dropMessages(sent -> sent.receiverSite() == C);
        if (!hasReplicaAppliedTheRow) {
            script.commitWrite(A);
        }
        Request deletion = script.createRequest(GROUP_ID)
                .setCommit(script.testbed
                        .client()
                        .createCommit(script.testbed.registry().allocateId())
                        .setDeleteGroup(DeleteGroup.getDefaultInstance()))
                .build();
        script.awaitSuccesses(List.of(script.execute(A, deletion)));
        heal.run();

        Response response = script.submit(
                        C,
                        script.createRequest(GROUP_ID)
                                .setWatch(script.createWatchAfter(GROUP_ID, 1))
                                .build())
                .awaitResponse();

        assertThat(response.getChangesList()).isEmpty();
        assertThat(response.getError().getCode()).isEqualTo(ErrorCode.POSITION_TOO_OLD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void watchThatStartsDuringItsSitesDemotionSeesTheNextCommit(boolean isPositionsOnly) {
        // C keeps its rows until D has installed them.
        Runnable heal = script.dropMessages(sent -> sent.receiverSite() == D);
        PendingResponse watch = submitWatch(C, GROUP_ID, commitPlacementWithoutC(GROUP_ID), isPositionsOnly);
        script.runFor(LEASE_NANOS / 2);
        heal.run();
        script.runFor(2 * LEASE_NANOS);

        // The leader need not send a witness any entry.
        script.dropMessages(sent -> sent.receiverSite() == C);
        long position = script.commitWrite(A);
        script.runFor(LEASE_NANOS / 2);

        assertThat(watch.isAnswered()).isTrue();
        assertThat(watch.awaitResponse().getChangesList())
                .extracting(Change::getPosition)
                .containsExactly(position);
    }

    @ParameterizedTest
    @CsvSource({"g, false", "g, true", "new, false", "new, true"})
    void watchAtASiteThatMissedThePlacementSeesTheCommit(String groupId, boolean isPositionsOnly) {
        Runnable heal = script.isolateSites(C);
        script.runFor(2 * LEASE_NANOS);
        long position = commitPlacementWithoutC(groupId);
        script.runFor(4 * LEASE_NANOS);
        heal.run();
        script.runFor(10 * LEASE_NANOS);

        PendingResponse watch = submitWatch(C, groupId, position - 1, isPositionsOnly);

        assertThat(script.awaitSuccesses(List.of(watch)).getFirst().getPosition())
                .isEqualTo(position);
    }

    private long commitPlacementWithoutC(String groupId) {
        Request request = script.createRequest(groupId)
                .setCommit(script.testbed
                        .client()
                        .createCommit(script.testbed.registry().allocateId())
                        .setSetPlacement(
                                SetPlacement.newBuilder().setHomeSite("a").addAllFullSites(List.of("a", "b", "d"))))
                .build();
        return script.awaitSuccesses(List.of(script.execute(A, request)))
                .getFirst()
                .getPosition();
    }

    private PendingResponse submitWatch(int site, String groupId, long afterPosition, boolean isPositionsOnly) {
        return script.submit(
                site,
                script.createRequest(groupId)
                        .setWatch(
                                script.createWatchAfter(groupId, afterPosition).setIsPositionsOnly(isPositionsOnly))
                        .build());
    }

    private PendingResponse startWatch(int site) {
        PendingResponse watch = script.submit(
                site,
                script.createRequest(GROUP_ID)
                        .setWatch(script.createWatchAfter(GROUP_ID, 1))
                        .build());
        script.runFor(LEASE_NANOS / 4);
        assertThat(watch.isAnswered()).isFalse();
        return watch;
    }
}
