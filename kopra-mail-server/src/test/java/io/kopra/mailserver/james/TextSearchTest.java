package io.kopra.mailserver.james;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class TextSearchTest {
    @Test
    void findsATextAfterAPartialMatchAtTheEndAndAcrossBuffers() throws Exception {
        assertThat(matchesBody("\r\norder 0001234 is due", "001234")).isTrue();
        assertThat(matchesBody("Content-Transfer-Encoding: base64\r\n\r\nbXkgaW52b2ljZQ==", "INVOICE"))
                .isTrue();
        for (int offset = 8_180; offset < 8_200; offset++) {
            assertThat(matchesBody("\r\n" + "x".repeat(offset) + "Grüße", "GRÜßE"))
                    .isTrue();
        }
        assertThat(matchesBody("\r\norder 0001235 is due", "001234")).isFalse();
    }

    @Test
    void searchesAMessageWithAnUnknownCharsetALongHeaderOrDeepParts() throws Exception {
        assertThat(matchesBody("Content-Type: text/plain; charset=unknown-8bit\r\n\r\ninvoice", "invoice"))
                .isTrue();
        assertThat(matchesBody("X: y\r\n".repeat(1_100) + "\r\ninvoice", "invoice"))
                .isTrue();
        StringBuilder nested = new StringBuilder();
        for (int depth = 0; depth < 3_000; depth++) {
            nested.append("Content-Type: multipart/mixed; boundary=%dx\r\n\r\n--%1$dx\r\n".formatted(depth));
        }
        assertThat(matchesBody(nested + "\r\ninvoice", "invoice")).isTrue();
    }

    @Test
    void onlyATextSearchIncludesTheHeader() throws Exception {
        String message = "Subject: =?utf-8?B?bXkgaW52b2ljZQ==?=\r\n\r\nhello";

        assertThat(matchesBody(message, "invoice")).isFalse();
        assertThat(matchesMessage(new TextSearch("invoice", true), message)).isTrue();
    }

    @Test
    void decodesThePartsAfterOneWithSurplusPadding() throws Exception {
        String partHeader = "\r\n--b\r\nContent-Transfer-Encoding: base64\r\n\r\n";
        for (String body : List.of("=", "====", "eHh4".repeat(5_461) + "====", "eHh4".repeat(8_192) + "====")) {
            String message = "Content-Type: multipart/mixed; boundary=b\r\n" + partHeader + body + partHeader
                    + "aW52b2ljZQ==\r\n--b--\r\n";
            assertThat(matchesBody(message, "invoice")).isTrue();
        }
    }

    private static boolean matchesBody(String message, String text) throws Exception {
        return matchesMessage(new TextSearch(text, false), message);
    }

    private static boolean matchesMessage(TextSearch search, String message) throws Exception {
        return search.matchesMessage(() -> new ByteArrayInputStream(message.getBytes(StandardCharsets.UTF_8)));
    }
}
