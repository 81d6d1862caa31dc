import io.kopra.client.ClientConfig;
import io.kopra.server.config.NodeConfig;
import io.kopra.server.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Usage: KopraSetup DIRECTORY PORT. Writes certificates, node1.yaml to node5.yaml and client.yaml for delay_proxy.c. */
final class KopraSetup {
    private static final List<String> SITE_NAMES = List.of("a", "b", "c", "d", "e");
    private static final Duration VALIDITY = Duration.ofDays(1);

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        String port = arguments[1];
        CertificateAuthority authority = CertificateAuthority.createAuthority(directory.resolve("certificates"), VALIDITY);
        Map<String, List<String>> seeds = new LinkedHashMap<>();
        Map<String, Map<String, String>> dialAddresses = new LinkedHashMap<>();
        for (int site = 1; site <= SITE_NAMES.size(); site++) {
            String siteName = SITE_NAMES.get(site - 1);
            String host = "127.0.0." + site;
            String address = host + ":" + port;
            NodeConfig.newBuilder(siteName + 1, address, directory.resolve("data" + site))
                    .setListenAddress(address)
                    .setTrustsLocalClocks(true)
                    .setTls(authority.issueNodeCertificate(siteName + 1, List.of(host), VALIDITY))
                    .build()
                    .writeFile(directory.resolve("node" + site + ".yaml"));
            seeds.put(siteName, List.of(address));
            Map<String, String> proxyAddresses = new LinkedHashMap<>();
            for (int server = 1; server <= SITE_NAMES.size(); server++) {
                proxyAddresses.put("127.0.0." + server + ":" + port, "127.0." + site + "." + server + ":" + port);
            }
            dialAddresses.put(siteName, proxyAddresses);
        }
        new ClientConfig("a", seeds, authority.issueAdminCertificate("driver", VALIDITY), dialAddresses)
                .writeFile(directory.resolve("client.yaml"));
    }
}
