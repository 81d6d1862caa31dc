package io.kopra.cli.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;

/** Builds a jar with one procedure that is on no class path, as a user's is. */
final class ProcedureJars {
    static final String PROCEDURE_NAME = "compiled";

    private ProcedureJars() {}

    /** {@code body} is statements that use {@code transaction} and {@code argument}. */
    static Path compileJar(Path directory, String body) throws IOException {
        return compileJar(directory, PROCEDURE_NAME, "", body);
    }

    /** {@code initializer} is the statements of the class's static initializer. */
    static Path compileJar(Path directory, String procedureName, String initializer, String body) throws IOException {
        Path content = directory.resolve("content");
        Path services = Files.createDirectories(content.resolve("META-INF/services"));
        Files.writeString(services.resolve("io.kopra.api.Procedure"), "Compiled");
        Path source =
                Files.writeString(content.resolve("Compiled.java"), """
                import com.google.protobuf.ByteString;
                import io.kopra.api.*;

                public class Compiled implements Procedure {
                    static { %s }

                    public String getName() {
                        return "%s";
                    }

                    public ByteString execute(Transaction transaction, ByteString argument) {
                        try {
                            runBody(transaction, argument);
                        } catch (ReflectiveOperationException e) {
                            throw new IllegalStateException(e);
                        }
                        return ByteString.EMPTY;
                    }

                    void runBody(Transaction transaction, ByteString argument) throws ReflectiveOperationException {
                        %s
                    }
                }
                """.formatted(initializer, procedureName, body));
        Path jar = directory.resolve("compiled.jar");
        runTool("javac", "-cp", System.getProperty("java.class.path"), source.toString());
        runTool("jar", "cf", jar.toString(), "-C", content.toString(), ".");
        return jar;
    }

    private static void runTool(String name, String... arguments) {
        assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }
}
