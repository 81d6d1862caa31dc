package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.HistoryIds;
import io.kopra.api.proto.ConditionalWrite;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call that writes nothing gives an absent group a hidden entry, and with it a placement. */
class UnwrittenGroupScenarioTest {
    private static final String ABSENT_ID = "absent";
    private static final int SITE_COUNT = 5;

    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void readsThatChangeThePlacementLeaveTheGroupAtPositionZero() {
        commitWithoutWrites();
        List<String> fullSites = script.describeReplica(ABSENT_ID, A).getFullSitesList();

        script.makeReader(ABSENT_ID, fullSites.getLast().charAt(0) - 'a');

        assertThat(script.execute(A, script.createRead(ABSENT_ID))
                        .awaitResponse()
                        .getPosition())
                .isZero();
        script.auditCluster();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void firstWriteChoosesTheHome(int site) {
        commitWithoutWrites();

        script.awaitSuccesses(List.of(script.execute(site, script.createWrite(ABSENT_ID))));
        script.runFor(LEASE_NANOS);

        assertThat(script.describeReplica(ABSENT_ID, site).getHomeSite()).isEqualTo(Character.toString('a' + site));
        assertThat(script.readCount(ABSENT_ID, site)).isEqualTo(1);
        assertThat(script.execute(site, script.createRead(ABSENT_ID))
                        .awaitResponse()
                        .getPosition())
                .isEqualTo(1);
        script.auditCluster();
    }

    @Test
    void noWatchKeepsWaitingAfterTheFirstWrite() {
        List<PendingResponse> watches = IntStream.range(0, SITE_COUNT)
                .mapToObj(site -> script.submit(
                        site,
                        script.createRequest(ABSENT_ID)
                                .setWatch(script.createWatchAfter(ABSENT_ID, 0))
                                .build()))
                .toList();
        script.runFor(LEASE_NANOS / 4);
        commitWithoutWrites();

        script.awaitSuccesses(List.of(script.execute(A, script.createWrite(ABSENT_ID))));
        script.runFor(LEASE_NANOS / 4);

        assertThat(watches).allMatch(PendingResponse::isAnswered);
        assertThat(watches)
                .map(PendingResponse::awaitResponse)
                .allMatch(response -> response.hasError() || response.getPosition() == 1);
    }

    @Test
    void witnessesLearnOfTheFirstWrite() {
        ScriptedCluster distant = ScriptedCluster.startWithDefaultRoundTrips(List.of(1, 1, 1, 1, 1), 4);
        commitWithoutWrites(distant);
        distant.runFor(10 * LEASE_NANOS);

        distant.commitWrites(A, List.of(ABSENT_ID), 1);
        distant.runFor(LEASE_NANOS);

        assertThat(IntStream.range(0, SITE_COUNT))
                .allMatch(site -> distant.describeReplica(ABSENT_ID, site).getLastPosition() == 1);
    }

    @Test
    void recoveryLeavesTheGroupAtPositionZeroWithoutAHistoryId() {
        commitWithoutWrites();
        script.runFor(LEASE_NANOS);
        script.describeReplica(ABSENT_ID, A)
                .getFullSitesList()
                .forEach(site -> script.getMachine(site.charAt(0) - 'a')
                        .getData()
                        .wipeDisks()
                        .run());

        new LossScript(script).repairAndAuditCluster();

        assertThat(script.execute(A, script.createRead(ABSENT_ID)).awaitResponse())
                .returns(0L, Response::getPosition)
                .returns(HistoryIds.NONE, Response::getHistoryId);
    }

    private void commitWithoutWrites() {
        commitWithoutWrites(script);
    }

    private static void commitWithoutWrites(ScriptedCluster script) {
        Request request = script.createRequest(ABSENT_ID)
                .setCommit(script.testbed
                        .client()
                        .createCommit(script.testbed.registry().allocateId())
                        .setConditionalWrite(ConditionalWrite.getDefaultInstance()))
                .build();
        assertThat(script.awaitSuccesses(List.of(script.execute(A, request))))
                .map(Response::getPosition)
                .containsExactly(0L);
        script.runFor(LEASE_NANOS / 4);
    }
}
