package io.kopra.mailserver;

import static io.kopra.mailserver.ClientInterceptor.matchMethod;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link TestClient} checks each response with {@link ResponseParser}. */
@Tag("slow")
class ResponseEncodingTest extends ServerFixture {
    private static final int MESSAGE_COUNT = 150;
    private static final List<String> FRAGMENTS = List.of(
            "\"",
            "\\",
            "\r",
            "\n",
            "\r\n* 1 EXPUNGE\r\n",
            "\0",
            "\t",
            " ",
            "(",
            ")",
            "{3}",
            "]",
            "%",
            "*",
            ";",
            "=",
            "/",
            "<",
            ">",
            "@",
            ",",
            ":",
            "&",
            "\u007f",
            "\u00e9",
            "\u010d\u010a",
            "\u017f",
            "\ud83d\ude00",
            "NIL",
            "a",
            "text",
            "7bit");
    private static final List<String> FIELDS = List.of(
            "Subject: %s",
            "Date: %s",
            "Message-ID: %s",
            "In-Reply-To: %s",
            "From: %s <a@example.org>",
            "From: %s",
            "To: a@%s",
            "Cc: %s: a@example.org;",
            "Reply-To: <%s@example.org>",
            "Content-ID: %s",
            "Content-Description: %s",
            "Content-Transfer-Encoding: %s",
            "Content-MD5: %s",
            "Content-Language: %s",
            "Content-Location: %s",
            "Content-Disposition: %s",
            "Content-Disposition: attachment; filename",
            "Content-Disposition: attachment; %s=a",
            "Content-Disposition: inline; filename=\"%s\"",
            "Content-Disposition: attachment; filename*=%s");
    private static final List<String> TYPES = List.of(
            "%s",
            "text/%s",
            "%s/plain",
            "text%s/plain",
            "text/plain; charset=%s",
            "text/plain; %s",
            "application/pdf; name=\"%s\"",
            "application/pdf; name*=%s",
            "multipart/%s",
            "message/%s");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "* 1 FETCH (ENVELOPE (NIL \"a\rb\" NIL NIL NIL NIL NIL NIL NIL NIL))",
                "* 1 FETCH (ENVELOPE (NIL {1}\r\n\0 NIL NIL NIL NIL NIL NIL NIL NIL))",
                "* 1 FETCH (BODY (\"TEXT\" \"PLAIN\" NIL NIL NIL \"\"7BIT\"\" 1 1))",
                "* 1 FETCH (BODY (\"TEXT\" \"PLAIN\" NIL NIL NIL \"7BIT\" 1))",
                "* 1 FETCH (BODY (\"A\" \"B\" () NIL NIL \"7BIT\" 1))",
                "* FLAGS (a\"b)",
                "t NO a\r\n* 1 EXPUNGE"
            })
    void parserRefusesAResponseOutsideTheGrammar(String response) {
        assertThatThrownBy(() -> ResponseParser.parseResponse(response + "\r\n"))
                .isInstanceOf(AssertionError.class);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void describesEachMessageWithRandomHeadersInOneResponse(long seed) throws IOException {
        Random random = new Random(seed);
        TestClient client = selectInbox(server, ALICE);
        for (int number = 1; number <= MESSAGE_COUNT; number++) {
            String message = generatePart(random, 0);
            assertThat(client.appendMessage("INBOX", message)).as(message).contains("t OK");
            for (String items : List.of(
                    "(ENVELOPE BODYSTRUCTURE)",
                    "(BODY)",
                    "(BODY.PEEK[HEADER.FIELDS (Subject From)] BODY.PEEK[TEXT])")) {
                client.sendText("t FETCH " + number + " " + items + "\r\n");
                assertThat(client.readLine()).as(message).startsWith("* " + number + " FETCH");
                assertThat(client.readLine()).as(message).startsWith("t OK");
            }
        }
    }

    @Test
    void encodesRandomNames() throws IOException {
        Random random = new Random(1);
        TestClient client = selectInbox(server, ALICE);
        for (int round = 0; round < 60; round++) {
            String text = encodeUtf8(generateText(random));
            String literal = "{" + text.length() + "+}\r\n" + text;
            for (String command : List.of(
                    "CREATE %s",
                    "MYRIGHTS %s",
                    "GETACL %s",
                    "STATUS %s (MESSAGES)",
                    "GETQUOTAROOT %s",
                    "RENAME absent %s",
                    "LIST \"\" *",
                    "SETMETADATA INBOX (/shared/comment %s)",
                    "GETMETADATA INBOX /shared/comment")) {
                // The server may end a session whose command it cannot parse.
                if (!client.runImap(command.replace("%s", literal)).matches("(?s)(.*\n)?t .*")) {
                    client = selectInbox(server, ALICE);
                }
            }
        }
        assertThat(client.readStrings("LIST \"\" *")).hasSizeGreaterThan(10);
    }

    @Test
    void sendsLineBreaksInALiteral() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        String value = "a\r\n* 1 EXPUNGE\r\n";
        client.requireOk("SETMETADATA INBOX (/shared/comment {" + value.length() + "+}\r\n" + value + ")");
        assertThat(client.readStrings("GETMETADATA INBOX /shared/comment")).containsExactly("INBOX", value);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Gr\u00f6\u00dfe.pdf", "\u8acb\u6c42\u66f8 \ud83d\ude00.pdf", "a\u0001b"})
    void keepsAnAttachmentsName(String name) throws IOException {
        TestClient client = selectInbox(server, ALICE);
        for (String parameter :
                List.of("filename*=" + encodeParameter(name), "filename=\"" + encodeWord(name) + "\"")) {
            String part = "Content-Disposition: attachment; " + parameter + "\r\n\r\nbody\r\n";
            for (String message :
                    List.of(part, "Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n" + part + "--b--\r\n")) {
                client.appendMessage("INBOX", message);
                List<String> strings = client.readStrings("FETCH * BODYSTRUCTURE");
                assertThat(strings).containsSequence(parameter.replace("\"", "").split("=", 2));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a\"b", "a%", "a]", "{3", "\\Unknown"})
    void neitherStoresNorSendsAKeywordThatIsNoAtom(String keyword) throws IOException {
        deliverMessages("a");
        TestClient client = selectInbox(server, ALICE);
        assertThat(client.runImap("STORE 1 +FLAGS (" + keyword + ")")).startsWith("t NO [CANNOT]");
        assertThat(client.appendMessage("INBOX (" + keyword + ")", createMessage("b")))
                .startsWith("t NO [CANNOT]");
        rewriteFolder("INBOX", folder -> folder.addKeywords(keyword));
        assertThat(client.requireOk("SELECT INBOX")).doesNotContain(keyword);
    }

    @Test
    void endsTheThreadOfAClientThatDisconnectsDuringAFetch() throws Exception {
        ClientInterceptor interceptor = new ClientInterceptor();
        TestClient client = selectInbox(startServer(interceptor), ALICE);
        client.appendMessage("INBOX", createLargeMessage("a", 600_000));
        CompletableFuture<Thread> connectionThread = new CompletableFuture<>();
        interceptor.runBefore(matchMethod("executeRead"), () -> {
            client.resetConnection();
            connectionThread.complete(Thread.currentThread());
        });
        client.sendText("t FETCH 1:* (BODY.PEEK[])\r\n");
        assertThat(connectionThread.get().join(TestStore.TIMEOUT)).isTrue();
    }

    private static String generatePart(Random random, int depth) {
        StringBuilder header = new StringBuilder();
        for (int count = random.nextInt(5); count > 0; count--) {
            header.append(chooseElement(random, FIELDS).formatted(generateValue(random)))
                    .append("\r\n");
        }
        String boundary = "--b" + depth;
        return header + "Content-Type: "
                + switch (depth == 2 ? 0 : random.nextInt(4)) {
                    case 1 -> "message/rfc822\r\n\r\n" + generatePart(random, depth + 1);
                    case 2 ->
                        "multipart/mixed; boundary=b" + depth + "\r\n\r\n" + boundary + "\r\n"
                                + generatePart(random, depth + 1) + boundary + "\r\n" + generatePart(random, depth + 1)
                                + boundary + "--\r\n";
                    default -> chooseElement(random, TYPES).formatted(generateValue(random)) + "\r\n\r\nbody\r\n";
                };
    }

    private static String generateValue(Random random) {
        String text = generateText(random);
        return switch (random.nextInt(4)) {
            case 0 -> encodeWord(text);
            case 1 -> encodeParameter(text);
            default -> encodeUtf8(text.replace("\n", "\n "));
        };
    }

    private static String generateText(Random random) {
        StringBuilder text = new StringBuilder();
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            text.append(chooseElement(random, FRAGMENTS));
        }
        return text.toString();
    }

    private static String chooseElement(Random random, List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static String encodeWord(String text) {
        return "=?utf-8?b?" + Base64.getEncoder().encodeToString(text.getBytes(UTF_8)) + "?=";
    }

    private static String encodeParameter(String text) {
        return "utf-8''" + HexFormat.of().withPrefix("%").withUpperCase().formatHex(text.getBytes(UTF_8));
    }
}
