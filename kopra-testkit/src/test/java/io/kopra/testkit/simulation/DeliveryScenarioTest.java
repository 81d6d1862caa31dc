package io.kopra.testkit.simulation;

import static io.kopra.testkit.simulation.ScriptedCluster.A;
import static io.kopra.testkit.simulation.ScriptedCluster.D;
import static io.kopra.testkit.simulation.ScriptedCluster.GROUP_ID;
import static io.kopra.testkit.simulation.ScriptedCluster.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.api.proto.Request;
import io.kopra.api.proto.Response;
import io.kopra.api.proto.Writes;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.core.transaction.ProcedureAbortedException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Schedules in which a procedure's timeout comes after the deadline of its call. */
class DeliveryScenarioTest {
    private static final ProcedureCall SLOW_CALL =
            ProcedureCall.newBuilder().setName("slow").build();

    @ParameterizedTest
    @CsvSource({"1, 500", "8, 1000", "1, 6000"})
    void messageWhoseHandlerAlwaysTimesOutBecomesADeadLetter(int senderCount, long timeoutMillis) {
        Duration timeout = Duration.ofMillis(timeoutMillis);
        ScriptedCluster script = startCluster(timeout);
        for (String senderId : ScriptedCluster.listGroupIds(senderCount)) {
            Writes.Builder writes = Writes.newBuilder();
            writes.addMessagesBuilder().addReceiverGroupIds(GROUP_ID).setProcedureCall(SLOW_CALL);
            writes.addMessagesBuilder()
                    .addReceiverGroupIds(GROUP_ID)
                    .setConditionalWrite(
                            script.testbed.registry().createAction().encodeConditionalWrite());
            Request request = script.createRequest(senderId)
                    .setCommit(createCommit(script).setWrites(writes))
                    .build();
            script.awaitSuccesses(List.of(script.execute(D, request)));
        }

        script.runFor(4L * senderCount * timeout.toNanos() + 10 * LEASE_NANOS);

        assertThat(script.describeReplica(GROUP_ID, A).getDeadLetterCount()).isEqualTo(senderCount);
        assertThat(script.readCount(GROUP_ID, A)).isEqualTo(senderCount);
    }

    @Test
    void forwardedCallGetsTheTimeoutOfALongProcedure() {
        ScriptedCluster script = startCluster(Duration.ofSeconds(6));
        Request request = script.createRequest(GROUP_ID)
                .setCommit(createCommit(script).setProcedureCall(SLOW_CALL))
                .build();

        Response response = script.submit(D, request).awaitResponse();

        assertThat(response.getError().getCode()).isEqualTo(ErrorCode.PROCEDURE_TIMEOUT);
    }

    private static CommitRequest.Builder createCommit(ScriptedCluster script) {
        return script.testbed.client().createCommit(script.testbed.registry().allocateId());
    }

    /** The procedure of {@link #SLOW_CALL} ends as one does that times out in a child process. */
    private static ScriptedCluster startCluster(Duration procedureTimeout) {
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
        // The safety checks know only the registry's procedure.
        script.cluster.removeObserver(script.testbed.checker());
        script.cluster.addProcedure(new Procedure() {
            @Override
            public String getName() {
                return SLOW_CALL.getName();
            }

            @Override
            public ByteString execute(Transaction transaction, ByteString argument) {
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
