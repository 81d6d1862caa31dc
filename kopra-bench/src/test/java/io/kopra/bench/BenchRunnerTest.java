package io.kopra.bench;

import static io.kopra.bench.SingleNodeCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.KeyRanges;
import io.kopra.api.Transaction;
import io.kopra.api.proto.Row;
import io.kopra.bench.report.BenchResult;
import io.kopra.bench.report.ResultJson;
import io.kopra.bench.report.ResultMerger;
import io.kopra.bench.report.ResultText;
import io.kopra.bench.report.TimelineSecond;
import io.kopra.mail.Actions;
import io.kopra.mail.MailClient;
import io.kopra.mail.proto.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Runs each workload against a real node, and shows that verification fails when another client alters the groups. */
@Timeout(120)
@Tag("slow")
class BenchRunnerTest {
    @TempDir
    static Path directory;

    private static SingleNodeCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new SingleNodeCluster(directory);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({
        "MAIL, --groups 120",
        "MAIL_BODIES, --groups 120",
        "MAIL_WRITE, --groups 50 --rate 200",
        "CALENDAR, --form procedure",
        "CALENDAR, --form conditional",
        "CALENDAR, --form optimistic --rate 20",
        "WATCH, --groups 50"
    })
    void verifiesWorkload(WorkloadKind kind, String arguments) throws Exception {
        BenchResult result = runBenchmark(kind, arguments, _ -> {});
        assertThat(result.verification().problems()).isEmpty();
        assertThat(result.isVerified()).isTrue();
        assertThat(result.errors()).isEmpty();
        assertThat(result.total().commitCount()).isPositive();
        assertThat(result.cpu().serverCoreSeconds()).isPositive();
        assertThat(ResultText.formatResult(result)).contains("Verified");
    }

    @Test
    void verifiesMailboxesThatHaveBeenReset() throws Exception {
        cluster.client.deleteGroup("reset-0", TIMEOUT).requireCommitted();
        for (String loadOption : List.of("--seed 2", "--reuse-groups")) {
            BenchResult result = runBenchmark(
                    WorkloadKind.MAIL_BODIES, "--groups 2 --rate 200 --group-prefix reset- " + loadOption, _ -> {});
            assertThat(result.verification().problems()).isEmpty();
            assertThat(result.operations().get("set_flags").commitCount()).isPositive();
        }
    }

    @Test
    void countsEachDeliveredInvitation() throws Exception {
        BenchResult result = runBenchmark(WorkloadKind.FANOUT, "--groups 30 --receivers 20 --rate 5", _ -> {});
        assertThat(result.verification().problems()).isEmpty();
        assertThat(result.deliveredCount()).isEqualTo(100);
    }

    @Test
    void mergesGeneratorsThatReuseGroups() throws Exception {
        String groups = "--groups 40 --group-prefix shared- --rate 200";
        runBenchmark(WorkloadKind.MAIL, groups + " --duration 0", _ -> {});
        assertThatThrownBy(() -> runBenchmark(WorkloadKind.FANOUT, groups, _ -> {}))
                .hasMessageContaining("--group-prefix");

        String share = groups + " --reuse-groups --warmup 1 --generator-count 2 --start-time "
                + Instant.now().plusSeconds(2) + " --generator-index ";
        FutureTask<BenchResult> secondRun = new FutureTask<>(() -> runBenchmark(WorkloadKind.MAIL, share + 1, _ -> {}));
        Thread.ofPlatform().start(secondRun);
        BenchResult first = runBenchmark(WorkloadKind.MAIL, share + 0, _ -> {});
        Path file = Files.writeString(directory.resolve("result.json"), ResultJson.formatResult(secondRun.get()));
        BenchResult second = ResultJson.readResult(file);

        BenchResult merged = ResultMerger.mergeResults(List.of(second, first));
        assertThat(merged.isVerified()).isTrue();
        assertThat(merged.verification().verifiedGroupCount()).isEqualTo(40);
        assertThat(merged.total().count())
                .isEqualTo(first.total().count() + second.total().count());
        assertThat(merged.total().maxMs())
                .isEqualTo(Math.max(first.total().maxMs(), second.total().maxMs()));
        assertThat(merged.cpu().serverCoreSeconds()).isEqualTo(first.cpu().serverCoreSeconds());
        assertThat(ResultJson.formatResult(merged))
                .contains(
                        "\"transactions_per_second\":",
                        "\"commits_per_second\":",
                        "\"transactions_per_core_second\":",
                        "\"within_budget_fraction\":",
                        "\"failed_count\":0",
                        "\"p99_ms\":",
                        "\"is_verified\":true");
        assertThatThrownBy(() -> ResultMerger.mergeResults(List.of(first, first)))
                .hasMessageContaining("indexes [0, 0]");
    }

    @ParameterizedTest
    @CsvSource({"MAIL", "MAIL_WRITE", "CALENDAR"})
    void detectsRollbackToConsistentState(WorkloadKind kind) throws Exception {
        String prefix = "rollback-" + kind;
        List<Row> loadedRows = new ArrayList<>();
        BenchResult result =
                runBenchmark(kind, "--groups 1 --rate 100 --timeout 1 --group-prefix " + prefix, second -> {
                    if (second == Integer.MIN_VALUE) {
                        alterGroup(
                                prefix + 0,
                                transaction -> transaction
                                        .iterateRows(KeyRanges.ALL_KEYS)
                                        .forEach(loadedRows::add));
                    } else {
                        alterGroup(prefix + 0, transaction -> {
                            transaction.deleteRange(KeyRanges.ALL_KEYS);
                            loadedRows.forEach(
                                    row -> transaction.putValue(Key.fromBytes(row.getKey()), row.getValue()));
                        });
                    }
                });
        assertThat(result.isVerified()).isFalse();
        assertThat(result.verification().problems()).anyMatch(problem -> problem.contains("acknowledged"));
    }

    @Test
    void detectsStaleRead() throws Exception {
        BenchResult result =
                runBenchmark(WorkloadKind.CALENDAR, "--rate 50 --warmup 1 --group-prefix stale-", second -> {
                    if (second == -1) {
                        alterGroup("stale-0", transaction -> transaction.putLong(Key.fromElements("accepted"), -1_000));
                    }
                });
        assertThat(result.verification().problems())
                .anyMatch(problem -> problem.contains("stale read: the accepted count"));
    }

    @Test
    void detectsDamagedMessage() throws Exception {
        BenchResult result = runBenchmark(
                WorkloadKind.MAIL,
                "--groups 1 --duration 0 --group-prefix damaged-",
                _ -> alterGroup("damaged-0", transaction -> {
                    Row body =
                            transaction.scanRowsInReverse(KeyRanges.ALL_KEYS, 1).getFirst();
                    transaction.putValue(Key.fromBytes(body.getKey()), ByteString.copyFrom(new byte[1_024]));
                }));
        assertThat(result.verification().problems())
                .containsExactly("damaged-0: a message differs from what was delivered");
    }

    @Test
    void detectsMissingBodyInRead() throws Exception {
        BenchResult result =
                runBenchmark(WorkloadKind.MAIL_BODIES, "--groups 1 --rate 200 --group-prefix missing-", second -> {
                    if (second == Integer.MIN_VALUE) {
                        alterGroup(
                                "missing-0",
                                transaction -> transaction
                                        .scanRowsInReverse(KeyRanges.ALL_KEYS, 50)
                                        .forEach(body -> transaction.deleteRow(Key.fromBytes(body.getKey()))));
                    }
                });
        assertThat(result.verification().problems())
                .anyMatch(problem -> problem.contains("is missing, but was not deleted"));
    }

    @Test
    void detectsDuplicateDelivery() throws Exception {
        BenchResult result = runBenchmark(WorkloadKind.FANOUT, "--groups 3 --group-prefix duplicate-", second -> {
            if (second == 0) {
                new MailClient(cluster.client.getAsyncClient(), TIMEOUT)
                        .runAction(
                                "duplicate-2",
                                Actions.SAVE_EVENT,
                                Event.newBuilder().setEventId(1).build())
                        .join()
                        .outcome()
                        .requireCommitted();
            }
        });
        assertThat(result.verification().problems())
                .singleElement()
                .asString()
                .startsWith("duplicate-2: 2 copies of invitation 1");
    }

    @Test
    void multipliesRateDuringSurge() throws Exception {
        String arguments = "--groups 50 --rate 50 --duration 2 --surge-factor 9 --surge-after 1";
        assertThat(runBenchmark(WorkloadKind.MAIL, arguments, _ -> {}).total().count())
                .isBetween(400L, 600L);
    }

    @Test
    void namesInvalidOption() {
        assertThatThrownBy(() -> runBenchmark(WorkloadKind.MAIL, "--rate NaN", _ -> {}))
                .hasMessageContaining("--rate must be");
        assertThatThrownBy(() -> runBenchmark(WorkloadKind.OUTAGE, "--duration 30", _ -> {}))
                .hasMessageContaining("--external-cut");
    }

    private static void alterGroup(String groupId, Consumer<Transaction> function) {
        cluster.client.runTransaction(groupId, TIMEOUT, function).requireCommitted();
    }

    /** Calls {@code onSecond} after each second, and with {@code Integer.MIN_VALUE} after the load. */
    private static BenchResult runBenchmark(WorkloadKind kind, String arguments, IntConsumer onSecond)
            throws Exception {
        BenchOptions options = new BenchOptions();
        new CommandLine(options)
                .setOverwrittenOptionsAllowed(true)
                .parseArgs(("--duration 1 --warmup 0 " + arguments).split(" ", -1));
        ProgressListener listener = new ProgressListener() {
            @Override
            public void onStepProgress(Step step, long completedCount, long totalCount) {
                if (step == Step.LOAD && completedCount == totalCount) {
                    onSecond.accept(Integer.MIN_VALUE);
                }
            }

            @Override
            public void onSecond(TimelineSecond second) {
                onSecond.accept(second.second());
            }
        };
        return new BenchRunner(kind, options, listener).runBenchmark(cluster.configFile, null);
    }
}
