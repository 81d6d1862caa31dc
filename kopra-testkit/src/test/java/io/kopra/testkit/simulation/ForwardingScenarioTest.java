package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Mutations;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.MembershipChange;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.core.proto.Call;
import io.kopra.testkit.simulation.cluster.Machine;
import io.kopra.testkit.simulation.cluster.SimulatedConnection;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.Ledger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules in which a node passes calls to another node of its site, which is not its peer. */
class ForwardingScenarioTest {
    private final ScriptedCluster script = ScriptedCluster.startWithGroup();

    @Test
    void deadNodeGetsNoCallUntilItAnswersAgain() {
        Machine added = script.cluster.addMachine(A);
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setAdd(added.createMember())))
                .isNull();
        script.awaitSettledMembers();
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setDrain("a1")))
                .isNull();
        script.awaitSettledMembers();
        AtomicInteger callCount = new AtomicInteger();
        script.addRule(transmission -> {
            if (transmission.getSender().equals(script.getMachine(A))
                    && transmission.getReceiver().equals(added)) {
                transmission.getFrame().getNodeMessagesList().stream()
                        .filter(message -> message.getForwardedCall().hasCall())
                        .forEach(_ -> callCount.incrementAndGet());
            }
        });
        Runnable resume = added.getHardware().pause.addHold();
        readRepeatedly(4);

        callCount.set(0);
        assertThat(readRepeatedly(12)).noneMatch(Response::hasError);
        assertThat(callCount).hasValue(0);

        resume.run();
        readRepeatedly(4);
        assertThat(callCount).hasPositiveValue();
    }

    @Test
    void forwardedReadWaitsForALargeResponseOnASlowLink() {
        Request read = prepareLargeReadOnSlowLinks();
        long previousForwardCount = script.getCounter(D, "forwarded_requests");

        Response response = script.submit(D, read).awaitResponse();

        assertThat(response.getError().getMessage()).isEmpty();
        assertThat(response.getResultsList())
                .filteredOn(result -> result.getValue().size() == 1_000_000)
                .hasSize(7);
        assertThat(script.getCounter(D, "forwarded_requests")).isEqualTo(previousForwardCount + 1);
    }

    @Test
    void forwardedReadWaitsForALargeResponseBelowTheAssumedRate() {
        Request read = prepareLargeReadOnSlowLinks();
        script.cluster.getNetwork().limitBandwidth(500_000);

        assertThat(script.submit(D, read).awaitResponse().getError().getMessage())
                .isEmpty();
    }

    @Test
    void forwardedReadIsRepeatedIfItsAnnouncedResponseIsLost() {
        Request read = prepareLargeReadOnSlowLinks();
        script.cluster.getNetwork().limitBandwidth(100 << 20);
        AtomicBoolean isLost = new AtomicBoolean();
        script.addRule(transmission -> {
            if (transmission.getFrame().getSerializedSize() > 1_000_000 && !isLost.getAndSet(true)) {
                transmission.dropFrame();
            }
        });

        assertThat(script.submit(D, read).awaitResponse().getError().getMessage())
                .isEmpty();
        assertThat(isLost).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1 << 20, 500_000})
    void twiceForwardedReadWaitsForALargeResponseOnASlowLink(int bytesPerSecond) {
        Machine added = script.cluster.addMachine(D);
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setAdd(added.createMember())))
                .isNull();
        script.awaitSettledMembers();
        assertThat(script.changeMembership(A, MembershipChange.newBuilder().setDrain("d1")))
                .isNull();
        script.awaitSettledMembers();
        assertThat(script.cluster.findVoter(GROUP_ID, D)).isEqualTo(added);
        assertThat(script.submit(D, script.createRead(GROUP_ID)).awaitResponse().hasError())
                .isFalse();

        Request read = prepareLargeReadOnSlowLinks();
        script.cluster.getNetwork().limitBandwidth(bytesPerSecond);

        List<Response> responses = new ArrayList<>();
        // The link inside the site is as slow.
        long timeoutNanos = 10 * LEASE_NANOS * (1 << 20) / bytesPerSecond;
        assertThat(script.testbed.client().submitCopy(script.getMachine(D), read, timeoutNanos, responses::add))
                .isTrue();
        script.runUntil(() -> !responses.isEmpty());

        Response response = responses.getFirst();
        assertThat(response.getError().getMessage())
                .as("the error of the twice-forwarded read")
                .isEmpty();
        assertThat(response.getResultsList())
                .filteredOn(result -> result.getValue().size() == 1_000_000)
                .hasSize(7);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 1_001})
    void forwardedScansLeaveHalfOfTheLinkToReplication(int scanLimit) {
        Request.Builder read = prepareLargeReadOnSlowLinks().toBuilder();
        read.getReadBuilder()
                .clearQueries()
                .addQueriesBuilder()
                .getScanBuilder()
                .setLimit(scanLimit);
        AtomicLong responseBytes = new AtomicLong();
        script.addRule(transmission -> transmission.getFrame().getNodeMessagesList().stream()
                .filter(message -> transmission.getSender().getSite() == A)
                .forEach(message ->
                        responseBytes.addAndGet(message.getForwardedResponse().getSerializedSize())));

        Call.Builder call =
                Call.newBuilder().setRequest(read.setTimeoutMillis(20_000)).setConnectionId(1);
        SimulatedConnection connection = new SimulatedConnection(script.cluster);
        for (int index = 0; index < 20; index++) {
            script.getMachine(D).submitCall(call.clone(), connection, _ -> {});
            script.runFor(LEASE_NANOS / 100);
        }

        assertThat(responseBytes).hasValueBetween(1L << 20, 10L << 20);
    }

    /** Writes a row of 1 MB, limits the links to 1 MiB/s, and returns a request that reads the row 7 times. */
    private Request prepareLargeReadOnSlowLinks() {
        ByteString key = ByteString.copyFromUtf8("large");
        Action action = script.testbed
                .registry()
                .createAction(
                        null,
                        List.of(Mutations.createPut(key, ByteString.copyFrom(new byte[1_000_000]))),
                        List.of(),
                        0,
                        0);
        script.awaitSuccesses(List.of(script.execute(A, script.createWrite(GROUP_ID, action))));
        script.runFor(LEASE_NANOS);
        script.cluster.getNetwork().limitBandwidth(1 << 20);
        Query query = Query.newBuilder().setGet(key).build();
        return script.createRequest(GROUP_ID)
                .setRead(Ledger.createRead(Consistency.CURRENT).addAllQueries(Collections.nCopies(7, query)))
                .build();
    }

    private List<Response> readRepeatedly(int leaseCount) {
        List<ScriptedCluster.PendingResponse> reads = new ArrayList<>();
        for (int index = 0; index < 2 * leaseCount; index++) {
            reads.add(script.submit(A, script.createRead(GROUP_ID)));
            script.runFor(LEASE_NANOS / 2);
        }
        return reads.stream()
                .map(ScriptedCluster.PendingResponse::awaitResponse)
                .toList();
    }
}
