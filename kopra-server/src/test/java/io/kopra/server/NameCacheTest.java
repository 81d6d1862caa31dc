package io.kopra.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("multi-process")
class NameCacheTest {
    private static final String HOSTS_PROPERTY = "jdk.net.hosts.file";

    /** Prints the addresses of two hosts, before and after one moves and the other appears. */
    static final class Main {
        private Main() {}

        public static void main(String[] arguments) throws Exception {
            NodeProcess.configureLibraries();
            Path hostsFile = Path.of(System.getProperty(HOSTS_PROPERTY));
            Files.writeString(hostsFile, "127.0.0.2 moved.invalid\n");
            printAddress("moved.invalid");
            printAddress("added.invalid");
            Files.writeString(hostsFile, "127.0.0.3 moved.invalid\n127.0.0.4 added.invalid\n");
            Thread.sleep(Duration.ofSeconds(NodeProcess.NAME_CACHE_SECONDS).plusMillis(10));
            printAddress("moved.invalid");
            printAddress("added.invalid");
        }

        private static void printAddress(String hostName) {
            try {
                System.out.println(InetAddress.getAllByName(hostName)[0].getHostAddress());
            } catch (UnknownHostException _) {
                System.out.println("unknown");
            }
        }
    }

    @Test
    void resolvesChangedHostNamesAgain(@TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-D" + HOSTS_PROPERTY + "=" + directory.resolve("hosts"),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName())
                .start();

        assertThat(process.inputReader().readAllLines())
                .containsExactly("127.0.0.2", "unknown", "127.0.0.3", "127.0.0.4");
    }
}
