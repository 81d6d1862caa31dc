package io.kopra.server.procedure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.google.gson.JsonNull;
import com.google.protobuf.ByteString;
import io.grpc.NameResolverProvider;
import io.kopra.api.Procedure;
import io.kopra.api.Transaction;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import javax.xml.XMLConstants;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChildFirstLoadingTest {
    private static final String RESOLVER_SERVICES = "META-INF/services/" + NameResolverProvider.class.getName();

    @TempDir
    private Path directory;

    /** Returns the name of its context class loader's class. */
    public static final class ContextLoaderProcedure implements Procedure {
        @Override
        public String getName() {
            return "context-loader";
        }

        @Override
        public ByteString execute(Transaction transaction, ByteString argument) {
            return ByteString.copyFromUtf8(
                    Thread.currentThread().getContextClassLoader().getClass().getName());
        }
    }

    @Test
    void prefersTheJarsClassesAndResources() throws Exception {
        try (var loader = createLoader(writeJar(JsonNull.class))) {
            String resourceName = getResourceName(JsonNull.class);
            assertThat(loader.loadClass(JsonNull.class.getName()).getClassLoader())
                    .isSameAs(loader);
            URL resource = loader.getResource(resourceName);
            assertThat(resource.toString()).contains("bundle.jar");
            assertThat(Collections.list(loader.getResources(resourceName)))
                    .hasSize(2)
                    .startsWith(resource);
        }
    }

    @Test
    void sharesTheJdkTheApiAndProtobufWithTheNode() throws Exception {
        Class<?>[] sharedClasses = {XMLConstants.class, Procedure.class, ByteString.class, CancellationChecks.class};
        try (var loader = createLoader(writeJar(sharedClasses))) {
            for (Class<?> sharedClass : sharedClasses) {
                assertThat(loader.loadClass(sharedClass.getName())).isSameAs(sharedClass);
            }
        }
    }

    @Test
    void hidesTheNodesProvidersOfABundledServiceType() throws Exception {
        assertThat(getClass().getClassLoader().getResource(RESOLVER_SERVICES)).isNotNull();
        try (var loader = createLoader(writeJar(NameResolverProvider.class))) {
            assertThat(Collections.list(loader.getResources(RESOLVER_SERVICES))).isEmpty();
        }
    }

    @Test
    void linksTheNodesLibrariesToABundledOne() throws Exception {
        String factoryName = "org.slf4j.LoggerFactory";
        URL apiJar =
                Class.forName(factoryName).getProtectionDomain().getCodeSource().getLocation();
        try (var loader = createLoader(Path.of(apiJar.toURI()))) {
            Object logger = loader.loadClass(factoryName)
                    .getMethod("getLogger", String.class)
                    .invoke(null, "procedure");
            assertThat(logger.getClass().getName()).isEqualTo("org.slf4j.impl.JDK14LoggerAdapter");
        }
    }

    @Test
    void sharesUnbundledClassesThatCannotBeDefinedTwice() throws Exception {
        try (var loader = createLoader(writeJar())) {
            for (String name :
                    List.of("com.github.luben.zstd.Zstd", "com.sun.tools.javac.Main", Procedures.class.getName())) {
                assertThat(loader.loadClass(name)).isSameAs(loader.getParent().loadClass(name));
            }
        }
    }

    @Test
    void loadsAClassFromADirectory() throws Exception {
        Path classFile = directory.resolve(getResourceName(JsonNull.class));
        Files.createDirectories(classFile.getParent());
        Files.write(classFile, readClassFile(JsonNull.class));
        try (var loader = createLoader(directory)) {
            assertThat(loader.loadClass(JsonNull.class.getName()).getClassLoader())
                    .isSameAs(loader);
        }
    }

    @Test
    void setsTheContextClassLoaderDuringACall() throws Exception {
        ClassLoader originalLoader = Thread.currentThread().getContextClassLoader();
        Procedure procedure = Procedures.loadProcedures(List.of(writeJar(ContextLoaderProcedure.class)))
                .get("context-loader");

        assertThat(Procedures.executeProcedure(procedure, null, ByteString.EMPTY)
                        .toStringUtf8())
                .isEqualTo(InstrumentingClassLoader.class.getName());
        assertThat(Thread.currentThread().getContextClassLoader()).isSameAs(originalLoader);
    }

    private InstrumentingClassLoader createLoader(Path classPath) throws IOException {
        return new InstrumentingClassLoader(
                List.of(classPath.toUri().toURL()), getClass().getClassLoader());
    }

    private Path writeJar(Class<?>... classes) throws IOException {
        Path jar = directory.resolve("bundle.jar");
        try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar))) {
            for (Class<?> bundledClass : classes) {
                output.putNextEntry(new JarEntry(getResourceName(bundledClass)));
                output.write(readClassFile(bundledClass));
            }
            output.putNextEntry(new JarEntry("META-INF/services/" + Procedure.class.getName()));
            output.write(ContextLoaderProcedure.class.getName().getBytes(UTF_8));
        }
        return jar;
    }

    private static byte[] readClassFile(Class<?> type) throws IOException {
        return Resources.toByteArray(Resources.getResource(getResourceName(type)));
    }

    private static String getResourceName(Class<?> type) {
        return type.getName().replace('.', '/') + ".class";
    }
}
