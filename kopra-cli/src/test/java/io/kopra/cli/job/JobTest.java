package io.kopra.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.kopra.api.Counters;
import io.kopra.api.Key;
import io.kopra.api.Shards;
import io.kopra.cli.Cli;
import io.kopra.client.ReadMode;
import io.kopra.embedded.EmbeddedKopra;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class JobTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Object[] RUN = {
        "job", "run", "first", "--procedure", CountingProcedure.NAME, "--group-prefix", "user/"
    };

    private EmbeddedKopra kopra;
    private Cli cli;

    @BeforeEach
    void startCluster() throws Exception {
        kopra = EmbeddedKopra.startCluster();
        cli = Cli.createWithArguments("--config", kopra.getConfigFile(), "--timeout", 60);
    }

    @AfterEach
    void stopCluster() throws Exception {
        kopra.close();
    }

    @Test
    void runsEachStepOnceThroughFailuresAndLostProgress() {
        for (String groupId : List.of("user/a", "user/b", "user/c", "user/deleted", "other/a")) {
            cli.runJson("put", groupId, "name", "x").requireSuccess();
        }
        cli.runJson("put", "user/b", "refuse", "final").requireSuccess();
        cli.runJson("put", "user/c", "refuse", "retryable").requireSuccess();
        cli.runJson("group", "delete", "user/deleted").requireSuccess();

        for (int run = 0; run < 2; run++) {
            JsonObject result = cli.runJson(RUN).requireError(1, "JOB_FAILED", "2 groups");
            assertThat(result.getAsJsonObject("failures").keySet()).containsExactly("user/b", "user/c");
        }
        cli.runJson("delete", "user/b", "refuse").requireSuccess();
        cli.runJson("delete", "user/c", "refuse").requireSuccess();
        assertThat(cli.runJson(RUN).requireSuccess().get("finished_group_count").getAsInt())
                .isEqualTo(3);
        // As if the command had been killed before it saved any progress.
        kopra.getClient()
                .runTransaction(
                        JobStore.GROUP_ID,
                        TIMEOUT,
                        transaction -> transaction.deleteRange(
                                Key.fromElements("partition").getPrefixRange()))
                .requireCommitted();
        assertThat(cli.runJson("job", "status", "first")
                        .requireSuccess()
                        .get("is_finished")
                        .getAsBoolean())
                .isFalse();
        assertThat(cli.runJson(RUN).requireSuccess().get("is_finished").getAsBoolean())
                .isTrue();

        assertThat(List.of("user/a", "user/b", "user/c", "user/deleted", "other/a"))
                .map(this::readCount)
                .containsExactly(3L, 3L, 3L, 0L, 0L);
        cli.runJson("job", "run", "first", "--procedure", "other", "--group-prefix", "user/")
                .requireError(1, "JOB_EXISTS", CountingProcedure.NAME);
        assertThat(cli.runText("job", "list").text()).contains("first", "8 of 8");
        cli.runJson("job", "delete", "first").requireSuccess();
        cli.runJson(RUN).requireSuccess();
        assertThat(readCount("user/a")).isEqualTo(6);
    }

    @Test
    void finishesAGroupThatWasDeletedAndWrittenAgain() {
        cli.runJson("put", "user/a", "refuse", "final").requireSuccess();
        cli.runJson(RUN).requireError(1, "JOB_FAILED", "1 group");
        cli.runJson("group", "delete", "user/a").requireSuccess();
        cli.runJson("put", "user/a", "name", "x").requireSuccess();

        cli.runJson(RUN).requireSuccess();

        assertThat(readCount("user/a")).isEqualTo(3);
    }

    @Test
    void emptyPrefixOmitsTheClustersOwnGroups() {
        String jarGroupId = Shards.JAR_GROUP_PREFIX + "0".repeat(64);
        cli.runJson("put", jarGroupId, "chunk", "x").requireSuccess();
        cli.runJson("put", "user/a", "name", "x").requireSuccess();

        cli.runJson("job", "run", "all", "--procedure", CountingProcedure.NAME, "--group-prefix", "")
                .requireSuccess();

        assertThat(List.of("user/a", jarGroupId, JobStore.GROUP_ID))
                .map(this::readCount)
                .containsExactly(3L, 0L, 0L);
    }

    @Test
    void commandsTakeAndPrintTupleKeys() {
        String key = "[\"order\",-17,{\"hex\":\"00ff\"}]";
        cli.runJson("put", "shop", key, "value", "--tuple").requireSuccess();

        assertThat(cli.runText("scan", "shop", "--prefix", "[\"order\"]", "--tuple")
                        .text())
                .isEqualTo(key + "\tvalue\n");
        assertThat(cli.runJson("scan", "shop").requireSuccess().toString()).contains("\"key_tuple\":" + key);
        Key javaKey = Key.fromElements("order", -17, new byte[] {0, -1});
        assertThat(kopra.getClient()
                        .getValue("shop", javaKey, ReadMode.CURRENT, TIMEOUT)
                        .value())
                .isNotNull();
        for (String invalidKey : List.of("order", "[1.5]", "[true]", "[[1]]", "[null]", "[{\"hex\":\"0\"}]", "[1")) {
            assertThat(cli.runJson("get", "shop", invalidKey, "--tuple").exitStatus())
                    .as(invalidKey)
                    .isEqualTo(2);
        }
    }

    @Test
    void printsAnErrorTextAndStoresOnlyItsCode() {
        cli.runJson("put", "user/a", "refuse", "final").requireSuccess();

        for (int run = 0; run < 2; run++) {
            assertThat(cli.runJson(RUN).requireError(1, "JOB_FAILED").toString())
                    .contains("NEVER: Not this group");
        }

        assertThat(cli.runJson("scan", JobStore.GROUP_ID).requireSuccess().toString())
                .contains("NEVER")
                .doesNotContain("Not this group");
    }

    @Test
    void resumesAfterAnErasure() {
        cli.runJson("put", "user/a", "refuse", "retryable").requireSuccess();
        cli.runJson(RUN).requireError(1, "JOB_FAILED");
        cli.runJson("delete", "user/a", "refuse").requireSuccess();
        // Release 0.6.0 stored each error's text.
        JobStore store = new JobStore(kopra.getClient(), TIMEOUT);
        JobStore.Job job = store.readProgress("first").job();
        store.readResults(job).forEach((partitionIndex, result) -> {
            result.failures().replaceAll((_, _) -> "LATER: private value");
            store.saveResult(job, partitionIndex, result);
        });
        cli.runJson("node", "erase-deleted").requireSuccess();
        assertThat(store.readProgress("first").failures()).containsExactly(Map.entry("user/a", "ERASED"));

        cli.runJson(RUN).requireSuccess();

        assertThat(readCount("user/a")).isEqualTo(3);
    }

    @Test
    void finishesARecreatedGroupAfterARestore(@TempDir Path directory) {
        cli.runJson("put", "user/a", "refuse", "final").requireSuccess();
        cli.runJson(RUN).requireError(1, "JOB_FAILED", "1 group");
        cli.runJson("group", "delete", "user/a").requireSuccess();
        cli.runJson("put", "user/a", "name", "x").requireSuccess();
        cli.runJson("backup", "create", directory.resolve("backup")).requireSuccess();
        cli.runJson("backup", "restore", directory.resolve("backup"), "--all").requireSuccess();

        cli.runJson(RUN).requireSuccess();

        assertThat(readCount("user/a")).isEqualTo(3);
    }

    private long readCount(String groupId) {
        return Counters.decodeCounter(kopra.getClient()
                .getValue(groupId, CountingProcedure.COUNT_KEY, ReadMode.CURRENT, TIMEOUT)
                .value());
    }
}
