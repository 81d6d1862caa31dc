package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.B;
import static io.kopra.testkit.simulation.ScriptedCluster.C;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Procedure;
import io.kopra.api.ProcedureRefusedException;
import io.kopra.api.Transaction;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.Consistency;
import io.kopra.api.proto.DeadLetter;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.api.proto.Query;
import io.kopra.api.proto.QueryResult;
import io.kopra.api.proto.ReadRequest;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Row;
import io.kopra.api.proto.Scan;
import io.kopra.api.proto.Writes;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.model.StoredMessages;
import io.kopra.core.transaction.ProcedureAbortedException;
import io.kopra.testkit.simulation.workload.Action;
import io.kopra.testkit.simulation.workload.ActionRegistry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules that delay a queued message, such as a procedure's timeout after the deadline of its call. */
class DeliveryScenarioTest {
    private static final ProcedureCall SLOW_CALL =
            ProcedureCall.newBuilder().setName("slow").build();
    private static final Key HANDLER_KEY = Key.fromText("handler");
    private static final ByteString HANDLER_VALUE = ByteString.copyFromUtf8("handled");

    private int runCount;
    private boolean defersEveryOtherRun;

    @ParameterizedTest
    @CsvSource({"1, 500", "8, 1000", "1, 6000"})
    void messageWhoseHandlerAlwaysTimesOutBecomesADeadLetter(int senderCount, long timeoutMillis) {
        Duration timeout = Duration.ofMillis(timeoutMillis);
        ScriptedCluster script = startCluster(timeout, Integer.MAX_VALUE);

        deliverMessages(script, senderCount, timeout);

        assertThat(runCount).isEqualTo(3 * senderCount);
        assertThat(script.describeReplica(GROUP_ID, A).getDeadLetterCount()).isEqualTo(senderCount);
        assertThat(listDeadLetterCodes(script)).hasSize(senderCount).containsOnly(ErrorCode.PROCEDURE_TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(longs = {500, 6000})
    void messageWhoseHandlerTimesOutTwiceIsApplied(long timeoutMillis) {
        Duration timeout = Duration.ofMillis(timeoutMillis);
        ScriptedCluster script = startCluster(timeout, 2);

        deliverMessages(script, 1, timeout);

        assertThat(runCount).isEqualTo(3);
        assertThat(listDeadLetterCodes(script)).isEmpty();
        assertThat(executeQuery(script, Query.newBuilder().setScan(Scan.getDefaultInstance()))
                        .getRowsList())
                .extracting(Row::getValue)
                .containsOnlyOnce(HANDLER_VALUE);
    }

    @Test
    void timeoutsBetweenRetryableRefusalsMakeNoDeadLetter() {
        Duration timeout = Duration.ofMillis(500);
        defersEveryOtherRun = true;
        ScriptedCluster script = startCluster(timeout, 6);

        deliverMessages(script, 1, timeout);

        assertThat(listDeadLetterCodes(script)).isEmpty();
        assertThat(runCount).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(longs = {400, 1000, 2000})
    void messageIsDeliveredIfTheOnlyLiveFullSiteMissedItsEntry(long failureDelayMillis) {
        ScriptedCluster script = ScriptedCluster.startWithGroup();
        String receiverId = "receiver";
        Runnable deliverMessages = script.dropMessages(
                sent -> sent.receiverSite() == C || sent.body().groupId().equals(receiverId));
        Action.Send send =
                new Action.Send(List.of(receiverId), script.testbed.registry().createAction(), false);
        Request write = script.createWrite(GROUP_ID, script.testbed.registry().createAction(send));
        script.awaitSuccesses(List.of(script.execute(A, write)));
        script.runFor(Duration.ofMillis(failureDelayMillis).toNanos());

        List.of(A, B).forEach(site -> script.getMachine(site).killProcess());
        script.runFor(LEASE_NANOS / 4);
        deliverMessages.run();
        script.runFor(10 * LEASE_NANOS);

        assertThat(script.readCount(receiverId, C)).isEqualTo(1);
    }

    /** Each sender sends {@link #SLOW_CALL} and then a write. Checks that the writes are applied and the outboxes drained. */
    private static void deliverMessages(ScriptedCluster script, int senderCount, Duration timeout) {
        for (String senderId : ScriptedCluster.listGroupIds(senderCount)) {
            ActionRegistry registry = script.testbed.registry();
            Action sender = registry.createAction(new Action.Send(List.of(GROUP_ID), registry.createAction(), false));
            Writes.Builder writes = sender.encodeWrites(1).toBuilder();
            writes.addMessagesBuilder(0).addReceiverGroupIds(GROUP_ID).setProcedureCall(SLOW_CALL);
            Request request = script.createRequest(senderId)
                    .setCommit(script.testbed.client().createCommit(sender.id()).setWrites(writes))
                    .build();
            script.awaitSuccesses(List.of(script.execute(D, request)));
        }

        script.runFor(4L * senderCount * timeout.toNanos() + 10 * LEASE_NANOS);

        assertThat(ScriptedCluster.listGroupIds(senderCount))
                .map(senderId -> script.describeReplica(senderId, D))
                .allMatch(status -> status.getCommitPosition() > 0 && status.getOutboxMessageCount() == 0);
        assertThat(script.readCount(GROUP_ID, A)).isEqualTo(senderCount);
    }

    @Test
    void forwardedCallGetsTheTimeoutOfALongProcedure() {
        ScriptedCluster script = startCluster(Duration.ofSeconds(6), Integer.MAX_VALUE);
        Request request = script.createRequest(GROUP_ID)
                .setCommit(createCommit(script).setProcedureCall(SLOW_CALL))
                .build();

        Response response = script.submit(D, request).awaitResponse();

        assertThat(response.getError().getCode()).isEqualTo(ErrorCode.PROCEDURE_TIMEOUT);
    }

    private static List<ErrorCode> listDeadLetterCodes(ScriptedCluster script) {
        return executeQuery(script, Query.newBuilder().setScanDeadLetters(Scan.getDefaultInstance()))
                .getRowsList()
                .stream()
                .map(row -> StoredMessages.parseMessage(DeadLetter.parser(), row.getValue())
                        .getError()
                        .getCode())
                .toList();
    }

    private static QueryResult executeQuery(ScriptedCluster script, Query.Builder query) {
        Request request = script.createRequest(GROUP_ID)
                .setRead(ReadRequest.newBuilder()
                        .setConsistency(Consistency.CURRENT)
                        .addQueries(query))
                .build();
        return script.awaitSuccesses(List.of(script.execute(A, request)))
                .getFirst()
                .getResults(0);
    }

    private static CommitRequest.Builder createCommit(ScriptedCluster script) {
        return script.testbed.client().createCommit(script.testbed.registry().allocateId());
    }

    /** The first {@code timeoutCount} runs of {@link #SLOW_CALL} end as those that time out in a child process. */
    private ScriptedCluster startCluster(Duration procedureTimeout, int timeoutCount) {
        Timing timing = Timing.DEFAULT;
        ScriptedCluster script = new ScriptedCluster(
                new Timing(
                        timing.leaseDuration(),
                        timing.maxClockDrift(),
                        procedureTimeout,
                        timing.promotionDelay(),
                        timing.replacementDelay(),
                        timing.deduplicationWindow(),
                        timing.scrubInterval()),
                List.of(1, 1, 1, 1, 1));
        script.testbed.checker().allowUnmodeledWrites(GROUP_ID, KeyRanges.createPrefixRange(HANDLER_KEY.bytes()));
        script.cluster.addProcedure(new Procedure() {
            @Override
            public String getName() {
                return SLOW_CALL.getName();
            }

            @Override
            public ByteString execute(Transaction transaction, ByteString argument) {
                if (++runCount > timeoutCount) {
                    transaction.putValue(HANDLER_KEY, HANDLER_VALUE);
                    return ByteString.EMPTY;
                }
                if (defersEveryOtherRun && runCount % 2 == 0) {
                    throw ProcedureRefusedException.createRetryable("BUSY", "Repeat the call");
                }
                script.cluster.delayRunningJob(procedureTimeout.toNanos());
                throw new ProcedureAbortedException(ErrorCode.PROCEDURE_TIMEOUT, "The procedure timed out");
            }
        });
        script.cluster.startNodes();
        script.runFor(LEASE_NANOS);
        script.createGroups(List.of(GROUP_ID));
        return script;
    }
}
