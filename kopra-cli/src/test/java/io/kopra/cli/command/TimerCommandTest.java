package io.kopra.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import io.kopra.api.ConditionalWriteBuilder;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.proto.Timer;
import io.kopra.cli.Cli;
import io.kopra.client.KopraClient;
import io.kopra.embedded.EmbeddedKopra;
import io.kopra.mail.Actions;
import io.kopra.mail.MailClient;
import io.kopra.mail.Mailbox;
import io.kopra.mail.proto.ScheduledMail;
import io.kopra.mail.proto.SendRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class TimerCommandTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String FUTURE_TIME = "2999-01-01T00:00:00Z";

    @TempDir
    private Path directory;

    private EmbeddedKopra kopra;
    private KopraClient client;
    private Cli cli;

    @BeforeEach
    void startCluster() throws Exception {
        kopra = EmbeddedKopra.startCluster();
        client = kopra.getClient();
        cli = Cli.createWithArguments("--config", kopra.getConfigFile(), "--timeout", 60);
    }

    @AfterEach
    void stopCluster() throws Exception {
        kopra.close();
    }

    @Test
    void setsListsAndCancels() throws Exception {
        cli.runJson("timer", "set", "g", "later", "--at", FUTURE_TIME, "--call", "p", "x")
                .requireSuccess();
        cli.runJson("timer", "set", "g", "soon", "--after", 0.1, "--put", "k", "v", "--receiver", "h")
                .requireSuccess();

        cli.waitUntil(result -> !result.get("value").isJsonNull(), "get", "h", "k");
        assertThat(cli.runJson("timer", "list", "g")
                        .requireSuccess()
                        .get("timers")
                        .toString())
                .isEqualTo("[{\"name\":\"later\",\"due_time\":\"" + FUTURE_TIME
                        + "\",\"is_suspended\":false,\"receiver_group_ids\":[\"g\"],\"procedure\":\"p\"}]");
        assertThat(List.of(cancelTimer("soon"), cancelTimer("later"), cancelTimer("later")))
                .containsExactly(false, true, false);
    }

    @Test
    void refusesBadInput() {
        cli.runJson("timer", "set", "g", "t", "--put", "k", "v").requireError(2, "USAGE", "--after");
        cli.runJson("timer", "set", "g", "t", "--at", "noon", "--put", "k", "v").requireError(2, "USAGE", "ISO 8601");
        cli.runJson("timer", "set", "g", "t", "--after", "NaN", "--put", "k", "v")
                .requireError(2, "USAGE", "--after");
        cli.runJson("timer", "set", "g", "t", "--after", 1).requireError(2, "USAGE", "--call");
        cli.runJson("timer", "set", "g", "t".repeat(1_025), "--after", 1, "--delete", "k")
                .requireError(1, "LIMIT_EXCEEDED", "Timer key");
    }

    @Test
    void optimisticTransactionSchedulesAndCancels() {
        Key key = Key.fromText("t");
        client.runTransaction(
                        "g",
                        TIMEOUT,
                        transaction -> transaction.scheduleCall(key, Instant.parse(FUTURE_TIME), "p", ByteString.EMPTY))
                .requireCommitted();

        for (boolean expectedResult : List.of(true, false)) {
            assertThat(client.computeInTransaction("g", TIMEOUT, transaction -> transaction.cancelCall(key))
                            .value())
                    .isEqualTo(expectedResult);
        }
    }

    /** The timers fill many chunks, and the second backup reuses most of those of the first. */
    @Test
    void restoreSuspendsTheTimersOfOneGroupAndNotThoseOfTheCluster() {
        int timerCount = 3_000;
        client.runTransaction("g", TIMEOUT, transaction -> {
                    for (int index = 0; index < timerCount; index++) {
                        transaction.scheduleWrite(
                                Key.fromText("t" + index),
                                Instant.parse(FUTURE_TIME),
                                new ConditionalWriteBuilder()
                                        .putValue(Key.fromText("k"), ByteString.copyFrom(new byte[1_000]))
                                        .build());
                    }
                })
                .requireCommitted();
        cli.runJson("backup", "create", "--repository", directory).requireSuccess();
        cancelTimer("t2000");
        cli.runJson("backup", "create", "--repository", directory).requireSuccess();
        cancelTimer("t1");

        cli.runJson("backup", "restore", "--repository", directory, "--all").requireSuccess();
        assertThat(resumeAll("")).isZero();
        assertThat(List.of(cancelTimer("t1"), cancelTimer("t2000"))).containsExactly(true, false);

        JsonObject restore = cli.runJson("backup", "restore", "--repository", directory, "--group", "g")
                .requireSuccess();
        assertThat(restore.get("has_suspended_timers").getAsBoolean()).isTrue();
        assertThat(client.listTimers("g", KeyRanges.ALL_KEYS, TIMEOUT).timers()).allMatch(Timer::getIsSuspended);
        assertThat(cli.runJson("timer", "resume", "g", "t0")
                        .requireSuccess()
                        .get("is_resumed")
                        .getAsBoolean())
                .isTrue();
        assertThat(resumeAll("t1")).isEqualTo(1_111);
        assertThat(resumeAll("")).isEqualTo(timerCount - 1_111 - 2);
    }

    @Test
    void scheduledMailReachesItsReceiver() throws Exception {
        MailClient mail = new MailClient(client.getAsyncClient(), TIMEOUT);
        ScheduledMail scheduled = ScheduledMail.newBuilder()
                .setSendMillis(System.currentTimeMillis() + 100)
                .setRequest(SendRequest.newBuilder().addReceiverIds("bob"))
                .build();

        mail.runAction("alice", Actions.SCHEDULE_MAIL, scheduled)
                .join()
                .outcome()
                .requireCommitted();

        cli.waitUntil(result -> result.get("position").getAsLong() > 0, "get", "bob", "k");
        assertThat(mail.listMessages("bob", Mailbox.INBOX, Long.MAX_VALUE, 10)
                        .join()
                        .value())
                .hasSize(1);
        assertThat(mail.listScheduledMails("alice", 0, 10).join().value()).isEmpty();
    }

    @Test
    void benchmarkVerifiesItsTimers() {
        JsonObject result = cli.runJson("bench-timers", "--groups", 3, "--timers-per-group", 5, "--delay", 4)
                .requireSuccess();

        assertThat(result.get("watched_count").getAsInt()).isEqualTo(15);
    }

    @Test
    void takesAndPrintsTupleNames() {
        String name = "[\"reminder\",9]";
        cli.runJson("timer", "set", "tuples", name, "--tuple", "--at", FUTURE_TIME, "--call", "p")
                .requireSuccess();

        assertThat(cli.runJson("timer", "list", "tuples").requireSuccess().toString())
                .contains("\"name_tuple\":" + name);
        cli.runJson("timer", "resume-all", "tuples", "--tuple", "--prefix", "[\"reminder\"]")
                .requireSuccess();
    }

    private boolean cancelTimer(String name) {
        return cli.runJson("timer", "cancel", "g", name)
                .requireSuccess()
                .get("is_cancelled")
                .getAsBoolean();
    }

    private long resumeAll(String prefix) {
        return cli.runJson("timer", "resume-all", "g", "--prefix", prefix)
                .requireSuccess()
                .get("resumed_count")
                .getAsLong();
    }
}
