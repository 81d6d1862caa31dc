package io.kopra.server.procedure;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The node's own copies of the procedure jars. Classes load on demand, and the originals may be replaced at any time. */
final class JarCopies {
    private JarCopies() {}

    /**
     * Makes {@code directory} hold exactly the copies of {@code jars} and of the jars on their {@code Class-Path}, and
     * returns them in class path order, with the directories on those class paths. An intact copy is kept, so a restart needs no free space.
     */
    static List<Path> copyJars(List<Path> jars, Path directory) throws IOException {
        if (jars.isEmpty() && Files.notExists(directory)) {
            return List.of();
        }
        Path realDirectory = Files.createDirectories(directory).toRealPath();
        Map<Path, Path> copiesByOriginal = new LinkedHashMap<>();
        for (Path jar : jars) {
            addJar(jar, realDirectory, copiesByOriginal);
        }
        try (Stream<Path> files = Files.list(realDirectory)) {
            for (Path file : files.toList()) {
                if (!copiesByOriginal.containsValue(file)) {
                    Files.delete(file);
                }
            }
        }
        for (Map.Entry<Path, Path> entry : copiesByOriginal.entrySet()) {
            copyJar(entry.getKey(), entry.getValue());
        }
        return List.copyOf(copiesByOriginal.values());
    }

    private static void addJar(Path jar, Path directory, Map<Path, Path> copiesByOriginal) throws IOException {
        List<Path> libraries;
        try (JarFile file = new JarFile(jar.toFile())) {
            Path copy = directory.resolve(MoreFiles.asByteSource(jar).hash(Hashing.sha256()) + ".jar");
            if (copiesByOriginal.putIfAbsent(jar.toAbsolutePath().normalize(), copy) != null) {
                return;
            }
            libraries = listLibraries(jar, file.getManifest());
        } catch (IOException e) {
            throw new IOException("Cannot read the procedure jar " + jar + ": " + e, e);
        }
        for (Path library : libraries) {
            if (Files.isDirectory(library)) {
                // A directory holds resources, which a procedure may expect to change.
                copiesByOriginal.putIfAbsent(library, library);
                continue;
            }
            try {
                addJar(library, directory, copiesByOriginal);
            } catch (IOException e) {
                Logger.getLogger(JarCopies.class.getPackageName())
                        .warning("Skipping an entry of the Class-Path of %s: %s".formatted(jar, e.getMessage()));
            }
        }
    }

    /** Skips the entries that name no local file, as a class loader does. */
    private static List<Path> listLibraries(Path jar, @Nullable Manifest manifest) {
        String classPath =
                manifest == null ? null : manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
        URI jarUri = jar.toUri();
        return classPath == null
                ? List.of()
                : Splitter.on(' ')
                        .omitEmptyStrings()
                        .splitToStream(classPath)
                        .flatMap(entry -> resolveEntry(jarUri, entry))
                        .filter(Files::exists)
                        .toList();
    }

    private static Stream<Path> resolveEntry(URI jarUri, String entry) {
        try {
            URI uri = jarUri.resolve(entry);
            return "file".equals(uri.getScheme()) ? Stream.of(Path.of(uri)) : Stream.empty();
        } catch (IllegalArgumentException _) {
            return Stream.empty();
        }
    }

    private static void copyJar(Path jar, Path copy) throws IOException {
        try {
            if (Files.notExists(copy) || Files.mismatch(jar, copy) != -1) {
                Files.copy(jar, copy, StandardCopyOption.REPLACE_EXISTING);
            }
        } catch (IOException e) {
            throw new IOException("Cannot copy the procedure jar %s to %s: %s".formatted(jar, copy, e), e);
        }
    }
}
