package io.kopra.cli.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.api.BufferedTransaction;
import io.kopra.server.procedure.Procedures;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("multi-process")
class BuiltInNameTest {
    private static final String BUILT_IN_NAME = "event.remind";

    @Test
    void procedureOfAJarReplacesTheBuiltInOneWithItsName(@TempDir Path directory) throws IOException {
        Path jar =
                ProcedureJars.compileJar(directory, BUILT_IN_NAME, "", "transaction.deleteRow(Key.fromText(\"row\"));");
        try (Procedures builtIn = loadProcedures(List.of(), directory.resolve("built-in"));
                Procedures replaced = loadProcedures(List.of(jar), directory.resolve("replaced"))) {
            BufferedTransaction transaction = new BufferedTransaction("g", 0, null);

            replaced.getProceduresByName().get(BUILT_IN_NAME).execute(transaction, ByteString.EMPTY);

            assertThat(transaction.getWrites().getMutations(0).getDelete().toStringUtf8())
                    .isEqualTo("row");
            assertThat(replaced.listNames()).isEqualTo(builtIn.listNames());
            assertThat(builtIn.listNamesAfter(replaced)).isNotEmpty().doesNotContain(BUILT_IN_NAME);
            assertThat(replaced.listNamesAfter(replaced)).isEqualTo(builtIn.listNames());
            assertThat(replaced.listNamesAfter(builtIn)).isEqualTo(builtIn.listNames());
        }
    }

    private static Procedures loadProcedures(List<Path> jars, Path stateDirectory) throws IOException {
        return new Procedures(jars, Duration.ofMinutes(1), stateDirectory, new SimpleMeterRegistry());
    }
}
