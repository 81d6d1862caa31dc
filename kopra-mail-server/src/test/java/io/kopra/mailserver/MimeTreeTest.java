package io.kopra.mailserver;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Generates MIME trees, and compares each section, size and name that FETCH returns with its source. */
@Tag("slow")
class MimeTreeTest extends ServerFixture {
    private static final int TREE_COUNT = 120;
    private static final String NAME = "Größe++ 1.pdf";
    private static final String ENCODED_NAME = "utf-8''Gr%C3%B6%C3%9Fe%2B%2B%201.pdf";
    private static final Map<String, String> EXPECTED_PARAMETERS_BY_SOURCE = new TreeMap<>(Map.of(
            "filename=\"" + encodeUtf8(NAME) + "\"",
            "\"filename*\" \"" + ENCODED_NAME + "\"",
            "filename*=utf-8''c++%20notes.txt",
            "\"filename*\" \"utf-8''c++%20notes.txt\"",
            "filename*1=\" b.pdf\";\r\n filename*0*=iso-8859-1'de'%E4",
            "\"filename*\" \"iso-8859-1'de'%E4%20b.pdf\"",
            "filename*0=\"long \"; filename*1=name.pdf",
            "\"filename\" \"long name.pdf\"",
            "FileName=\"=?utf-8?q?=C3=A4;.pdf?=\" (comment)",
            "\"filename\" \"=?utf-8?q?=C3=A4;.pdf?=\"",
            "filename=report(1).pdf",
            "\"filename\" \"report(1).pdf\""));
    private static final List<String> LINES =
            List.of("", "text", "Room: 12", "--", "--b", "--b0x", " --b0", encodeUtf8("ü"), "x".repeat(9_000));

    /** {@code children} has the parts of a multipart, or the enclosed message. */
    private record Entity(String header, String body, String structure, boolean isMultipart, List<Entity> children) {}

    private Random random = new Random(0);
    private String newline = "\r\n";

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void fetchesEachSectionAndTheStructureOfRandomTrees(long seed) throws IOException {
        random = new Random(seed);
        TestClient client = selectInbox(server, ALICE);
        for (int number = 1; number <= TREE_COUNT; number++) {
            newline = number % 5 == 0 ? "\n" : "\r\n";
            Entity message = generateEntity(0, /* isMessage= */ true, /* mayEncode= */ true);
            String text = message.header + message.body;
            assertThat(client.appendMessage("INBOX", text)).contains("t OK");
            Map<String, String> expectedSections = new LinkedHashMap<>(Map.of("", text));
            addMessageSections("", message, expectedSections);

            List<String> items = new ArrayList<>();
            List<String> expectedItems = new ArrayList<>();
            expectedSections.forEach((section, bytes) -> {
                items.add("BODY.PEEK[" + section + "]");
                expectedItems.add("BODY[" + section + "] {" + bytes.length() + "}" + bytes);
                int offset = random.nextInt(bytes.length() + 3);
                String range = bytes.substring(Math.min(offset, bytes.length()), Math.min(offset + 7, bytes.length()));
                items.add("BODY.PEEK[" + section + "]<" + offset + ".7>");
                expectedItems.add("BODY[" + section + "]<" + offset + "> {" + range.length() + "}" + range);
            });
            assertThat(client.requireOk("FETCH " + number + " (" + String.join(" ", items) + ")"))
                    .contains(expectedItems);
            assertThat(client.requireOk("FETCH " + number + " BODYSTRUCTURE"))
                    .as(text)
                    .startsWith("* " + number + " FETCH (BODYSTRUCTURE " + message.structure + ")\n");
        }
    }

    private static void addMessageSections(String prefix, Entity message, Map<String, String> sections) {
        sections.put(prefix + "HEADER", message.header);
        sections.put(prefix + "TEXT", message.body);
        sections.put(prefix + "HEADER.FIELDS (List-Id)", "\r\n");
        sections.put(
                prefix + "HEADER.FIELDS (x-note)",
                message.header.substring(0, message.header.indexOf("Subject")) + "\r\n");
        addPartSections(prefix, message.isMultipart ? message.children : List.of(message), sections);
    }

    private static void addPartSections(String prefix, List<Entity> parts, Map<String, String> sections) {
        for (int index = 0; index < parts.size(); index++) {
            Entity part = parts.get(index);
            String number = prefix + (index + 1);
            sections.put(number, part.body);
            sections.put(number + ".MIME", part.header);
            if (part.isMultipart) {
                addPartSections(number + ".", part.children, sections);
            } else if (!part.children.isEmpty()) {
                addMessageSections(number + ".", part.children.getFirst(), sections);
            }
        }
        sections.put(prefix + (parts.size() + 1), "");
    }

    private Entity generateEntity(int depth, boolean isMessage, boolean mayEncode) {
        String header = isMessage ? encodeUtf8("X-Note: Grüße\r\n\t😀\r\nSubject: s\r\n") : "";
        return switch (random.nextInt(depth < 4 ? 5 : 2)) {
            case 0 -> {
                String body = generateText();
                yield createEntity(
                        header,
                        body,
                        "\"TEXT\" \"PLAIN\" (\"charset\" \"us-ascii\") NIL NIL \"7BIT\" %d %d NIL NIL"
                                .formatted(body.length(), countLines(body)),
                        false,
                        List.of());
            }
            case 1 -> {
                String body = generateText();
                Map.Entry<String, String> name = Iterables.get(
                        EXPECTED_PARAMETERS_BY_SOURCE.entrySet(), random.nextInt(EXPECTED_PARAMETERS_BY_SOURCE.size()));
                yield createEntity(
                        header + "Content-Type: application/pdf\r\nContent-Disposition: attachment;\r\n "
                                + name.getKey() + "\r\n",
                        body,
                        "\"APPLICATION\" \"PDF\" NIL NIL NIL \"7BIT\" %d NIL (\"attachment\" (%s))"
                                .formatted(body.length(), name.getValue()),
                        false,
                        List.of());
            }
            case 2 -> generateEnclosedMessage(header + "Content-Type: message/rfc822\r\n", depth, mayEncode);
            default -> generateMultipart(header, depth, mayEncode);
        };
    }

    private Entity generateEnclosedMessage(String header, int depth, boolean mayEncode) {
        boolean isEncoded = mayEncode && !header.isEmpty() && random.nextInt(4) == 0;
        Entity message = generateEntity(depth + 1, /* isMessage= */ true, mayEncode && !isEncoded);
        String body = message.header + message.body;
        if (isEncoded) {
            body = Base64.getMimeEncoder().encodeToString(body.getBytes(ISO_8859_1));
        }
        return createEntity(
                header + (isEncoded ? "Content-Transfer-Encoding: Base64\r\n" : ""),
                body,
                "\"MESSAGE\" \"RFC822\" NIL NIL NIL \"%s\" %d (NIL \"s\"%s) %s %d NIL NIL"
                        .formatted(
                                isEncoded ? "BASE64" : "7BIT",
                                body.length(),
                                " NIL".repeat(8),
                                message.structure,
                                countLines(body)),
                false,
                List.of(message));
    }

    /** Each boundary is the start of those inside it. */
    private Entity generateMultipart(String header, int depth, boolean mayEncode) {
        String boundary = "b" + "0".repeat(depth + 1);
        boolean isDigest = random.nextInt(5) == 0;
        String subtype = isDigest ? "DIGEST" : "MIXED";
        List<Entity> parts = new ArrayList<>();
        StringBuilder body = new StringBuilder(random.nextBoolean() ? "" : "preamble" + newline);
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            Entity part = isDigest
                    ? generateEnclosedMessage("", depth + 1, mayEncode)
                    : generateEntity(depth + 1, /* isMessage= */ false, mayEncode);
            parts.add(part);
            body.append("--" + boundary + (random.nextInt(5) == 0 ? " \t" : "") + newline)
                    .append(part.header + part.body + newline);
        }
        body.append("--" + boundary + "--" + (random.nextBoolean() ? "" : newline + generateText()));
        return createEntity(
                header + "Content-Type: multipart/" + subtype + ";\r\n boundary=\"" + boundary + "\"\r\n",
                body.toString(),
                parts.stream().map(Entity::structure).collect(Collectors.joining())
                        + " \"%s\" (\"boundary\" \"%s\") NIL".formatted(subtype, boundary),
                true,
                parts);
    }

    private Entity createEntity(
            String fields, String body, String structure, boolean isMultipart, List<Entity> children) {
        return new Entity(
                (fields + "\r\n").replace("\r\n", newline), body, "(" + structure + " NIL NIL)", isMultipart, children);
    }

    private String generateText() {
        return IntStream.range(0, random.nextInt(4))
                .mapToObj(_ -> LINES.get(random.nextInt(LINES.size())))
                .collect(Collectors.joining(newline));
    }

    private static long countLines(String text) {
        return text.chars().filter(character -> character == '\n').count();
    }
}
