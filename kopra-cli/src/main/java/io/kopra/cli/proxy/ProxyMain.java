package io.kopra.cli.proxy;

import io.kopra.cli.framework.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;

/** The proxy process. Its argument is the directory of its {@link ProxyFiles}. */
public final class ProxyMain {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private ProxyMain() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        ProxyFiles files = new ProxyFiles(Path.of(arguments[0]));
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 6, 1, 6);
        try (WanProxy proxy = new WanProxy(threadCount)) {
            List<Object> appliedFileStamp = List.of();
            while (true) {
                BasicFileAttributes attributes = Files.readAttributes(files.getConfigFile(), BasicFileAttributes.class);
                List<Object> fileStamp = List.of(attributes.fileKey(), attributes.lastModifiedTime());
                if (!fileStamp.equals(appliedFileStamp)) {
                    ProxyConfig config = Json.readFile(files.getConfigFile(), ProxyConfig.class);
                    proxy.applyConfig(config);
                    files.writeAppliedVersion(config.version());
                    appliedFileStamp = fileStamp;
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }
}
