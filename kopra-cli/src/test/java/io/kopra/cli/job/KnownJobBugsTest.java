package io.kopra.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.kopra.cli.Cli;
import io.kopra.embedded.EmbeddedKopra;
import io.kopra.junit.KnownBug;
import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
@Tag("slow")
class KnownJobBugsTest {
    private static final Object[] RUN = {
        "job", "run", "first", "--procedure", CountingProcedure.NAME, "--group-prefix", "user/"
    };

    @Test
    @KnownBug(name = "erasure_fails_resumed_job", failure = "the failures of the resumed job")
    void jobResumesAfterAnErasure() throws IOException {
        try (EmbeddedKopra kopra = EmbeddedKopra.startCluster()) {
            Cli cli = Cli.createWithArguments("--config", kopra.getConfigFile(), "--timeout", 60);
            cli.runJson("put", "user/a", "name", "x").requireSuccess();
            cli.runJson("put", "user/a", "refuse", "retryable").requireSuccess();
            cli.runJson(RUN).requireError(1, "JOB_FAILED");
            cli.runJson("delete", "user/a", "refuse").requireSuccess();
            cli.runJson("node", "erase-deleted").requireSuccess();

            JsonObject result = cli.runJson(RUN).parseJson();

            assertThat(result.getAsJsonObject("failures").asMap())
                    .as("the failures of the resumed job")
                    .isEmpty();
        }
    }
}
