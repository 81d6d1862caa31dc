package io.kopra.cli.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kopra.api.HistoryIds;
import io.kopra.api.Key;
import io.kopra.api.proto.Change;
import io.kopra.cli.Cli;
import io.kopra.cli.cluster.LocalCluster;
import io.kopra.cli.cluster.OwnedCluster;
import io.kopra.cli.cluster.TestClusters;
import io.kopra.client.AdminClient;
import io.kopra.client.ClientConfig;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.client.ValueResult;
import io.kopra.client.Watch;
import io.kopra.client.config.PemFiles;
import io.kopra.client.config.TlsFiles;
import io.kopra.server.procedure.JarStore;
import io.kopra.server.security.CertificateAuthority;
import io.kopra.server.security.Credential;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("multi-process")
class CertificateRevocationTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Key KEY = Key.fromText("key");

    @Test
    void revocationEndsAnOpenWatchAndSurvivesRenewalRestartAndRollback(@TempDir Path directory) throws Exception {
        try (OwnedCluster owner =
                OwnedCluster.startCluster(directory.resolve("cluster"), TestClusters.createOptions(1))) {
            LocalCluster cluster = owner.getCluster();
            Path certificates = cluster.getDirectory().resolve("certificates");
            CertificateAuthority authority = CertificateAuthority.loadAuthority(certificates);
            TlsFiles files = authority.issueClientCertificate("app", "", Duration.ofDays(1));
            ClientConfig adminConfig = cluster.createDirectClientConfig();
            ClientConfig config = new ClientConfig("a", adminConfig.seeds(), files, Map.of());
            Cli cli = Cli.createWithArguments("--config", cluster.getClientConfigFile());
            cli.runJson(
                            "cert",
                            "revoke",
                            Objects.requireNonNull(adminConfig.tls()).certificate())
                    .requireError(1, "INVALID_REQUEST", "--force");
            cli.runJson("cert", "revoke", certificates.resolve("a1.crt"))
                    .requireError(1, "INVALID_REQUEST", "every admin's timers");

            Path data = cluster.getDataDirectory("a1").resolve("data");
            Path oldData = directory.resolve("old-data");
            cluster.killNodes(List.of("a"));
            MemberFaults.copyDirectory(data, oldData);
            cluster.restartNodes(List.of("a"));

            try (KopraClient client = new KopraClient(config)) {
                assertThatThrownBy(() -> new JarStore(client, TIMEOUT).uploadJar(new byte[1]))
                        .hasMessageContaining("reserved prefix");
                BlockingQueue<Change> changes = new LinkedBlockingQueue<>();
                Watch watch = client.watchGroup("group", 0, HistoryIds.NONE, changes::add);
                cli.runJson("put", "group", "key", "first").requireSuccess();
                changes.take();

                cli.runJson("cert", "revoke", files.certificate()).requireSuccess();
                assertThat(watch.getCompletion())
                        .failsWithin(TIMEOUT)
                        .withThrowableThat()
                        .withMessageContaining("revoked");
                assertThatThrownBy(() -> readValue(client)).hasMessageContaining("revoked");
            }
            assertThat(Files.readAllLines(cluster.getLogFile("a1")))
                    .anySatisfy(line -> assertThat(line)
                            .contains("Admin action: method=ChangeMembership", "CN=admin", "revoke_key"));

            authority.renewCertificate("app", Duration.ofDays(2));
            cluster.killNodes(List.of("a"));
            cluster.restartNodes(List.of("a"));
            cli.waitUntilFullyReplicated();
            try (KopraClient client = new KopraClient(config);
                    AdminClient grpcClient = new AdminClient(config)) {
                assertThatThrownBy(() -> readValue(client)).hasMessageContaining("revoked");
                assertThatThrownBy(grpcClient.fetchShardMap(TIMEOUT)::join).hasMessageContaining("revoked");
            }

            cli.runJson("cert", "unrevoke", Credential.hashPublicKey(PemFiles.readCertificates(files.certificate())[0]))
                    .requireSuccess();
            try (KopraClient client = new KopraClient(config)) {
                assertThat(readValue(client).value()).isEqualTo(ByteString.copyFromUtf8("first"));
            }

            // The shard map returns to its state before both revocations.
            cli.runJson("cert", "revoke", files.certificate()).requireSuccess();
            waitUntilDenied(config);
            cluster.killNodes(List.of("a"));
            Files.move(data, directory.resolve("lost-data"));
            Files.move(oldData, data);
            cluster.restartNodes(List.of("a"));
            cli.waitUntil(json -> json.toString().contains("does not vote yet"), "status");
            cli.runJson("node", "force-start", "a1", "--accept-data-loss").requireSuccess();
            cli.waitUntil(json -> json.getAsJsonArray("revoked_keys").size() == 1, "cert", "list-revoked");
            try (KopraClient client = new KopraClient(config)) {
                assertThatThrownBy(() -> readValue(client)).hasMessageContaining("revoked");
            }
        }
    }

    private static void waitUntilDenied(ClientConfig config) {
        try (KopraClient client = new KopraClient(config)) {
            assertThat(client.watchGroup("idle", 0, HistoryIds.NONE, _ -> {}).getCompletion())
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("revoked");
        }
    }

    private static ValueResult readValue(KopraClient client) {
        return client.getValue("group", KEY, ReadMode.CURRENT, TIMEOUT);
    }
}
