package io.kopra.cli.proxy;

import io.kopra.cli.framework.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The control channel of a proxy process: two files in {@code directory}, so that only a user who may write there can
 * cut a link, and a restarted proxy keeps its cuts.
 */
public record ProxyFiles(Path directory) {
    public Path getConfigFile() {
        return directory.resolve("proxy.json");
    }

    private Path getAcknowledgementFile() {
        return directory.resolve("proxy-applied.json");
    }

    /** Returns the version that a proxy has applied last, or 0. */
    public long readAppliedVersion() throws IOException {
        return Files.exists(getAcknowledgementFile()) ? Json.readFile(getAcknowledgementFile(), Long.class) : 0;
    }

    void writeAppliedVersion(long version) throws IOException {
        Json.writeFile(getAcknowledgementFile(), version);
    }
}
