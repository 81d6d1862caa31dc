package io.kopra.server;

import static io.kopra.server.Fixtures.TIMEOUT;
import static io.kopra.server.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import io.kopra.api.proto.ErrorCode;
import io.kopra.api.proto.Member;
import io.kopra.api.proto.Site;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.client.CommitOutcome;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.core.membership.ShardMaps;
import io.kopra.core.model.NodeSettings.Timing;
import io.kopra.junit.TestPorts;
import io.kopra.server.config.NodeConfig;
import io.kopra.server.procedure.ProceduresTest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("multi-process")
class ProcedureTimeoutTest {
    private static final Duration PROCEDURE_TIMEOUT = Duration.ofMillis(100);
    private static final int MAX_CHILD_ATTEMPTS = 100;
    private static final Key COUNT_KEY = Key.fromText("count");
    private static final long OWN_PID = ProcessHandle.current().pid();

    /** Each permit blocks one load of a class until the test has ended. */
    private static final Semaphore STALLED_LOADS = new Semaphore(0);

    private static volatile CountDownLatch released = new CountDownLatch(1);

    /** Each test has its own, because a stopped call moves the later ones to a child process, which lacks the static fields. */
    private NodeServer server;

    private KopraClient client;

    enum Delay {
        NONE,
        COMPUTING,
        BLOCKING,
        CLASS_LOADING
    }

    /** Increments a counter after the {@link Delay} that its argument names. */
    public static final class DelayedIncrement implements Procedure {
        static final String NAME = "delayed-increment";

        @Override
        public String getName() {
            return NAME;
        }

        @Override
        public ByteString execute(Transaction transaction, ByteString argument) {
            switch (Delay.valueOf(argument.toStringUtf8())) {
                case NONE -> {}
                case COMPUTING -> {
                    while (released.getCount() > 0) {
                        Thread.onSpinWait();
                    }
                }
                case BLOCKING -> Uninterruptibles.awaitUninterruptibly(released);
                case CLASS_LOADING -> loadClass();
            }
            transaction.addLong(COUNT_KEY, 1);
            return Counters.encodeCounter(OWN_PID);
        }

        private static void loadClass() {
            ClassLoader loader = new ClassLoader(null) {
                @Override
                protected Class<?> findClass(String name) {
                    if (STALLED_LOADS.tryAcquire()) {
                        Uninterruptibles.awaitUninterruptibly(released);
                    }
                    return Delay.class;
                }
            };
            try {
                loader.loadClass(Delay.class.getName());
            } catch (ClassNotFoundException e) {
                throw new AssertionError(e);
            }
        }
    }

    private static void resetDelays() {
        released = new CountDownLatch(1);
        STALLED_LOADS.drainPermits();
    }

    @BeforeEach
    void startNode(@TempDir Path directory) throws Exception {
        resetDelays();
        String address = TestPorts.reserveAddress();
        Timing defaults = Timing.DEFAULT;
        server = NodeServer.start(NodeConfig.newBuilder("a1", address, directory.resolve("a1"))
                .setStorageMemoryBytes(16 << 20)
                .setDiskReserveBytes(0)
                .setUsesDirectIo(false)
                .setProcedureJars(List.of(ProceduresTest.writeJar(directory, DelayedIncrement.class.getName())))
                .setTiming(new Timing(
                        Duration.ofMillis(500),
                        defaults.maxClockDrift(),
                        PROCEDURE_TIMEOUT,
                        defaults.promotionDelay(),
                        defaults.replacementDelay(),
                        defaults.deduplicationWindow(),
                        defaults.scrubInterval()))
                .build());
        ClientConfig config = new ClientConfig("a", Map.of("a", List.of(address)), null, Map.of());
        List<Site> sites = List.of(Site.newBuilder().setName("a").build());
        List<Member> members = List.of(
                Member.newBuilder().setNodeName("a1").setAddress(address).build());
        try (AdminClient admin = new AdminClient(config)) {
            admin.initializeNode(address, ShardMaps.createShardMap("test", sites, members, 8), TIMEOUT)
                    .join();
        }
        client = new KopraClient(config);
        // The first call needs more CPU time than this test's short timeout may allow.
        waitUntil(
                "the node runs a call itself",
                () -> callProcedure("warm-up", Delay.NONE) instanceof CommitOutcome.Committed committed
                        && Counters.decodeCounter(committed.result()) == OWN_PID);
    }

    @AfterEach
    void stopNode() throws IOException {
        released.countDown();
        client.close();
        server.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"COMPUTING", "BLOCKING"})
    void refusesACallForItsOwnDelayAndServesTheNextOne(Delay delay) {
        String groupId = delay.name();

        assertThat(callProcedure(groupId, delay))
                .isInstanceOfSatisfying(
                        CommitOutcome.Refused.class,
                        refusal -> assertThat(refusal.error().getCode()).isEqualTo(ErrorCode.PROCEDURE_TIMEOUT));
        // On a slow machine the stop precedes this call, which may then exceed the short timeout in a cold child
        // process.
        CommitOutcome outcome;
        int attemptCount = 0;
        do {
            outcome = callProcedure(groupId, Delay.NONE);
        } while (isTimeoutInChildProcess(outcome) && ++attemptCount < MAX_CHILD_ATTEMPTS);
        assertThat(outcome.requireCommitted().position()).isEqualTo(1);
    }

    private static boolean isTimeoutInChildProcess(CommitOutcome outcome) {
        return outcome instanceof CommitOutcome.Refused refusal
                && refusal.error().getCode() == ErrorCode.PROCEDURE_TIMEOUT
                && refusal.error().getMessage().contains("in a child process");
    }

    @Test
    void commitsACallThatTheNodeStalled() {
        STALLED_LOADS.release();

        assertThat(callProcedure("stalled", Delay.CLASS_LOADING)
                        .requireCommitted()
                        .position())
                .isEqualTo(1);
        assertThat(STALLED_LOADS.availablePermits()).isZero();
    }

    @Test
    void appliesAMessageWhoseHandlerTheNodeStalledThreeTimes() throws Exception {
        STALLED_LOADS.release(3);

        client.runTransaction(
                        "sender",
                        TIMEOUT,
                        transaction -> transaction.enqueueCall(
                                "receiver", DelayedIncrement.NAME, encodeDelay(Delay.CLASS_LOADING)))
                .requireCommitted();

        waitUntil(
                "the receiver has consumed the message",
                () -> client.getValue("receiver", COUNT_KEY, ReadMode.CURRENT, TIMEOUT)
                                .position()
                        > 0);
        assertThat(client.getValue("receiver", COUNT_KEY, ReadMode.CURRENT, TIMEOUT)
                        .value())
                .isNotNull();
        assertThat(STALLED_LOADS.availablePermits()).isZero();
    }

    private CommitOutcome callProcedure(String groupId, Delay delay) {
        return client.callProcedure(groupId, DelayedIncrement.NAME, encodeDelay(delay), TIMEOUT);
    }

    private static ByteString encodeDelay(Delay delay) {
        return ByteString.copyFromUtf8(delay.name());
    }
}
