package io.kopra.server.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeJvmTest {

    private final NodeJvm jvm = new NodeJvm(4L << 30, 2, false);
    private Path cacheFile;

    @BeforeEach
    void setCachePrefix(@TempDir Path directory) {
        System.setProperty(
                JvmOptions.CACHE_PREFIX_PROPERTY, directory.resolve("hash").toString());
        cacheFile = directory.resolve("hash-nodes.aot");
    }

    @AfterEach
    void clearCachePrefix() {
        System.clearProperty(JvmOptions.CACHE_PREFIX_PROPERTY);
    }

    @Test
    void usesTheCacheIfItExistsAndSuitsTheCollector() throws IOException {
        String cacheOption = "-XX:AOTCache=" + cacheFile;
        assertThat(jvm.createOptions(List.of())).doesNotContain(cacheOption);

        Files.createFile(cacheFile);

        assertThat(jvm.createOptions(List.of())).contains(cacheOption);
        assertThat(jvm.createOptions(List.of("-XX:+UseZGC"))).doesNotContain(cacheOption);
    }

    @Test
    void writesTheSameOptionsInALocaleWithOtherDigits() {
        List<String> expectedOptions = jvm.createOptions(List.of());
        Locale originalLocale = Locale.getDefault(Locale.Category.FORMAT);
        Locale.setDefault(Locale.Category.FORMAT, Locale.of("ar", "EG"));
        try {
            assertThat("%d".formatted(1)).isNotEqualTo("1");
            assertThat(jvm.createOptions(List.of())).isEqualTo(expectedOptions);
        } finally {
            Locale.setDefault(Locale.Category.FORMAT, originalLocale);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "-Xmx31g, true",
        "-Xmx40g -Xmx8192m, true",
        "-Xmx32g, false",
        "-Xmx8g -Xmx32760M, false",
        "-XX:MaxHeapSize=1t, false",
        "-Xmx34359738368, false",
        "-XX:-UseCompressedOops, false"
    })
    void usesTheCacheOnlyWithCompressedOops(String overrides, boolean isCacheExpected) throws IOException {
        Files.createFile(cacheFile);

        List<String> options = jvm.createOptions(List.of(overrides.split(" ")));

        assertThat(options.contains("-XX:AOTCache=" + cacheFile)).isEqualTo(isCacheExpected);
    }

    @Test
    void leavesTheBenchmarksAndTheTestKitOffTheClassPath() {
        assertThat(NodeJvm.filterClassPath(
                        "/lib/kopra-bench-1.jar:/kopra-bench-1/kopra-core-1.jar:/lib/kopra-testkit-1.jar"))
                .isEqualTo("/kopra-bench-1/kopra-core-1.jar");
    }

    @Test
    void omitsTheOptimizingCompilerOnlyIfNodesShareProcessors() {
        int processorCount = Runtime.getRuntime().availableProcessors();
        String option = "-XX:TieredStopAtLevel=1";

        assertThat(NodeJvm.computeForSharedMachine(processorCount).createOptions(List.of()))
                .doesNotContain(option);
        assertThat(NodeJvm.computeForSharedMachine(processorCount + 1).createOptions(List.of()))
                .contains(option);
    }

    @Test
    void trainsWithoutAnEarlierCache() throws IOException {
        Files.createFile(cacheFile);

        assertThat(jvm.createOptions(List.of("-XX:AOTCacheOutput=output.aot")))
                .doesNotContain("-XX:AOTCache=" + cacheFile);
    }
}
