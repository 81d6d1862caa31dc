package io.kopra.mailserver;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.TimeZone;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** One test changes the JVM's default time zone. */
@Isolated
@Tag("slow")
class ArgumentParsingTest extends ServerFixture {
    @Test
    void appendStoresADateInTheRepeatedHourOfTheDefaultZone() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        TimeZone originalZone = TimeZone.getDefault();
        TimeZone.setDefault(TimeZone.getTimeZone("Europe/Berlin"));
        try {
            for (String date :
                    List.of("25-Oct-2026 01:30:00 +0000", " 1-jAN-2020 00:00:00 -0330", "31-Dec-2016 23:59:60 +0000")) {
                client.appendMessage("INBOX \"" + date + "\"", createMessage("a"));
            }
            assertThat(client.requireOk("FETCH 1:* INTERNALDATE"))
                    .containsSubsequence(
                            "25-Oct-2026 01:30:00 +0000", "01-Jan-2020 03:30:00 +0000", "01-Jan-2017 00:00:00 +0000");
        } finally {
            TimeZone.setDefault(originalZone);
        }
    }

    @Test
    void nameMayHaveAnAmpersandAfterABase64Run() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        for (String name : List.of("Caf&AOk-&-Bar", "&ZeVnLA-&-&Ti1W,Q-", "&AOk-&-&-", "a-&-b")) {
            client.requireOk("CREATE " + name);
            assertThat(client.readStrings("LIST \"\" " + name)).contains(name);
        }
        assertThat(client.runImap("CREATE &AOk-&AOk-")).startsWith("t BAD");
    }

    @Test
    void onlyAWordWithABraceAnnouncesALiteral() throws IOException {
        TestClient client = selectInbox(server, ALICE);
        client.requireOk("CREATE c++}");
        client.requireOk("RENAME {4+}\r\nc++} 5+}");
        client.requireOk("RENAME 5+} \"{\"");
        client.requireOk("RENAME \"{\" 5+}");

        assertThat(client.runImap("NOOP {5+}")).startsWith("* BYE");
    }
}
