package io.kopra.mailserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.mailstore.launch.MailServerOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class RevokedLoginTest extends ServerFixture {
    @ParameterizedTest
    @ValueSource(strings = {"", ALICE + ":another password"})
    void endsOnlyTheSessionsOfTheChangedUser(String aliceLine) throws IOException {
        Path unchangedFile = Files.copy(usersFile, directory.resolve("unchanged"));
        otherServer = startServer(new MailServerOptions(unchangedFile, LOOPBACK, null, LOOPBACK, null, storage));
        TestClient bob = selectInbox(server, BOB);
        TestClient alice = selectInbox(server, ALICE);
        TestClient idleAlice = selectInbox(server, ALICE);
        idleAlice.sendText("t IDLE\r\n");
        deliverMessages("before");
        idleAlice.readThrough("\\* 1 EXISTS");

        Files.writeString(usersFile, BOB + ":secret\n" + aliceLine);
        deliverMessages("after");

        assertThat(alice.runImap("FETCH 1:* BODY[]")).startsWith("* BYE").doesNotContain("Subject");
        assertThat(idleAlice.readThrough("\\* 2 EXISTS")).contains("* BYE").doesNotContain("EXISTS");
        bob.requireOk("NOOP");
    }
}
