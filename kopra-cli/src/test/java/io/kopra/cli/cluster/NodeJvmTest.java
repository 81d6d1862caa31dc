package io.kopra.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeJvmTest {
    private static final String EVERY_BRANCH_OPTION = "-XX:PerMethodTrapLimit=0";

    private final NodeJvm jvm = new NodeJvm(4L << 30, 2);
    private Path cacheFile;

    @BeforeEach
    void setCachePrefix(@TempDir Path directory) {
        System.setProperty(AotCache.PREFIX_PROPERTY, directory.resolve("hash").toString());
        cacheFile = directory.resolve("hash-nodes.aot");
    }

    @AfterEach
    void clearCachePrefix() {
        System.clearProperty(AotCache.PREFIX_PROPERTY);
    }

    @Test
    void compilesEveryBranchUnlessItCanUseTheCache() throws IOException {
        String cacheOption = "-XX:AOTCache=" + cacheFile;
        assertThat(jvm.createOptions(List.of())).contains(EVERY_BRANCH_OPTION).doesNotContain(cacheOption);

        Files.createFile(cacheFile);

        assertThat(jvm.createOptions(List.of())).contains(cacheOption).doesNotContain(EVERY_BRANCH_OPTION);
        assertThat(jvm.createOptions(List.of("-XX:+UseZGC")))
                .contains(EVERY_BRANCH_OPTION)
                .doesNotContain(cacheOption);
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
        assertThat(options.contains(EVERY_BRANCH_OPTION)).isEqualTo(!isCacheExpected);
    }

    @Test
    void trainsWithNeitherAnEarlierCacheNorTrapLimits() throws IOException {
        Files.createFile(cacheFile);

        assertThat(jvm.createOptions(List.of("-XX:AOTCacheOutput=output.aot")))
                .doesNotContain(EVERY_BRANCH_OPTION, "-XX:AOTCache=" + cacheFile);
    }
}
