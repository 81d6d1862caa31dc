package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.E;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.core.proto.NodeMessage;
import io.kopra.testkit.simulation.ScriptedCluster.PendingResponse;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One client's reads must not take a node's workers or read-only transactions from the others. */
class ReadLimitScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();
    private long lastRequestId = 1 << 20;
    private long certificateId = 1;

    @Test
    void readOfAnotherGroupOvertakesABacklog() {
        script.createGroups(List.of("other"));
        List<PendingResponse> backlog = IntStream.range(0, 1_000)
                .mapToObj(_ -> script.submit(A, script.createRead(GROUP_ID)))
                .toList();

        script.awaitSuccesses(List.of(script.submit(A, script.createRead("other"))));

        assertThat(backlog).filteredOn(PendingResponse::isAnswered).hasSizeLessThan(500);
        script.awaitSuccesses(backlog);
    }

    /** Site E is a witness, so site A holds its clients' pins. */
    @ParameterizedTest
    @ValueSource(ints = {A, E})
    void connectionHoldsOnlyItsShareOfPinsUntilItCloses(int site) {
        assertThat(createPins(site, 1, 1_100)).hasSize(1_024);
        assertThat(createPins(site, 2, 1_100)).hasSize(768);

        closeConnection(site, 1);
        closeConnection(site, 2);

        assertThat(createPins(site, 3, 1_100)).hasSize(1_024);
    }

    @ParameterizedTest
    @ValueSource(ints = {A, E})
    void certificateHoldsOnlyItsShareOfPinsWithAnyNumberOfConnections(int site) {
        int pinCount = IntStream.rangeClosed(1, 30)
                .map(connectionId -> createPins(site, connectionId, 200).size())
                .sum();
        assertThat(createPins(site, 31, 10)).hasSize(4);
        pinCount += 4
                + IntStream.rangeClosed(32, 200)
                        .map(connectionId -> createPins(site, connectionId, 5).size())
                        .sum();
        assertThat(pinCount).isEqualTo(3_584);

        certificateId++;

        assertThat(createPins(site, 201, 200)).hasSize(128);
    }

    @Test
    void pinOutlivesItsConnectionOnlyIfAnotherOneUsesIt() {
        List<Long> pinIds = createPins(E, 1, 3);
        assertThat(readPin(pinIds.get(0)).hasError()).isFalse();
        closeConnection(E, 1);
        assertThat(readPin(pinIds.get(1)).hasError()).isFalse();

        script.runFor(TimeUnit.SECONDS.toNanos(31));

        assertThat(readPin(pinIds.get(0)).hasError()).isFalse();
        assertThat(readPin(pinIds.get(1)).hasError()).isFalse();
        assertThat(readPin(pinIds.get(2)).getError().getCode()).isEqualTo(ErrorCode.POSITION_TOO_OLD);
    }

    @Test
    void pinEndsWithTheNodeThatHasForwardedIt() {
        List<Long> pinIds = createPins(E, 1, 2);

        script.getMachine(E).killProcess().run();
        script.runFor(TimeUnit.SECONDS.toNanos(29));
        assertThat(readPin(pinIds.get(0)).hasError()).isFalse();
        long laterPinId = createPins(E, 3, 1).getFirst();
        script.runFor(TimeUnit.SECONDS.toNanos(13));
        assertThat(readPin(pinIds.get(1)).getError().getCode()).isEqualTo(ErrorCode.POSITION_TOO_OLD);

        script.runFor(TimeUnit.SECONDS.toNanos(45));
        assertThat(List.of(pinIds.get(0), laterPinId))
                .noneMatch(pinId -> readPin(pinId).hasError());
    }

    @Test
    void pinThatNoClientHasReceivedYieldsItsSlot() {
        List<Long> heldPinIds = createPins(E, 1, 3);
        Runnable removeRule =
                script.addRule(transmission -> transmission.dropNodeMessages(NodeMessage.KindCase.FORWARDED_RESPONSE));
        assertThat(createPins(E, 1, 1_100)).isEmpty();
        removeRule.run();

        script.runFor(TimeUnit.SECONDS.toNanos(40));

        assertThat(createPins(E, 1, 1_100)).hasSize(1_024 - heldPinIds.size());
        assertThat(heldPinIds).noneMatch(pinId -> readPin(pinId).hasError());
    }

    private List<Long> createPins(int site, long connectionId, int requestCount) {
        return executeReads(
                        site,
                        connectionId,
                        Ledger.createRead(Consistency.CURRENT).setCreatesPin(true),
                        requestCount)
                .stream()
                .filter(response -> !response.hasError())
                .map(Response::getPinId)
                .toList();
    }

    private Response readPin(long pinId) {
        return executeReads(A, 2, Ledger.createRead(Consistency.PINNED).setPinId(pinId), 1)
                .getFirst();
    }

    private List<Response> executeReads(int site, long connectionId, ReadRequest.Builder read, int requestCount) {
        List<Response> responses = new ArrayList<>();
        for (int index = 0; index < requestCount; index++) {
            Call call = Call.newBuilder()
                    .setRequest(script.createRequest(GROUP_ID)
                            .setRequestId(++lastRequestId)
                            .setRead(read))
                    .setConnectionId(connectionId)
                    .setCertificateId(certificateId)
                    .build();
            assertThat(script.getMachine(site).submitCall(call, responses::add)).isTrue();
        }
        script.runUntil(() -> responses.size() == requestCount);
        return responses;
    }

    private void closeConnection(int site, long connectionId) {
        assertThat(script.getMachine(site).runOnNode(node -> node.closeConnection(connectionId)))
                .isTrue();
        script.runFor(LEASE_NANOS / 4);
    }
}
