package io.kopra.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kopra.client.config.ConfigException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientConfigTest {
    private static final String VALID_TEXT = """
            site: no
            seeds:
              no: [127.0.0.1:7001]
              b: ["[::1]:7002"]
            tls: {ca: empty.pem, certificate: empty.pem, key: empty.pem}
            dial_addresses:
              no: {"[::1]:7002": "127.0.0.1:9002"}
            """;

    @TempDir
    Path directory;

    @BeforeEach
    void createPemFile() throws IOException {
        Files.createFile(directory.resolve("empty.pem"));
    }

    @Test
    void survivesWritingAndWindowsLineEndings() throws IOException {
        ClientConfig config = loadText(VALID_TEXT);
        assertThat(config.tls().ca()).isEqualTo(directory.resolve("empty.pem"));
        assertThat(config.getDialAddress("[::1]:7002")).isEqualTo("127.0.0.1:9002");
        assertThat(config.withSite("b").getDialAddress("[::1]:7002")).isEqualTo("[::1]:7002");
        assertThat(loadText("\uFEFF" + VALID_TEXT.replace("\n", "\r\n\r\n"))).isEqualTo(config);

        Path copy = directory.resolve("copy.yaml");
        config.writeFile(copy);
        assertThat(ClientConfig.loadFile(copy)).isEqualTo(config);
        assertThat(Files.readString(copy)).contains("ca: empty.pem");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            site: no        | Site: no            | line 1: Site: unknown key; expected one of site, seeds
            site: no        | site: z             | line 1: site: site 'z' has no seeds
            site: no        | site:               | line 1: site: expected a single value
            site: no        | insecure: false     | the key 'site' is missing
            127.0.0.1:7001  | 127.0.0.1:70001     | line 3: seeds.no: expected host:port
            127.0.0.1:7001  | 127.0.0.1           | line 3: seeds.no: expected host:port
            [127.0.0.1:7001]| 127.0.0.1:7001      | line 3: seeds.no: expected a list
            b: [            | no: [               | line 4: seeds.no: duplicate key
            key: empty.pem  | key: missing.pem    | missing.pem is not a readable file
            tls: {          | tls: {{             | invalid YAML
            tls: {          | insecure: false # { | expected exactly one of 'tls' and 'insecure: true'
            tls: {          | insecure: maybe # { | line 5: insecure: expected true or false
            """)
    void namesTheCause(String validPart, String invalidPart, String expectedMessage) {
        assertThatThrownBy(() -> loadText(VALID_TEXT.replace(validPart, invalidPart)))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("client.yaml")
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void namesUnusableFiles() {
        assertThatThrownBy(() -> loadText("")).hasMessageContaining("the file is empty");
        assertThatThrownBy(() -> ClientConfig.loadFile(directory)).hasMessageContaining("cannot read the file");
        assertThatThrownBy(() -> new KopraClient(loadText(VALID_TEXT)))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("empty.pem");
    }

    @ParameterizedTest
    @CsvSource({"windows-1252", "UTF-16LE"})
    void namesAnEncodingOtherThanUtf8(Charset charset) throws IOException {
        Path file = Files.writeString(directory.resolve("client.yaml"), "# Zürich\n" + VALID_TEXT, charset);
        assertThatThrownBy(() -> ClientConfig.loadFile(file))
                .hasMessageContaining("client.yaml: the file is not UTF-8");
    }

    private ClientConfig loadText(String text) throws IOException {
        return ClientConfig.loadFile(Files.writeString(directory.resolve("client.yaml"), text));
    }
}
