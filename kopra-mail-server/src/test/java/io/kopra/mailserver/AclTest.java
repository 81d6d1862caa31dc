package io.kopra.mailserver;

import static io.kopra.mailserver.ClientInterceptor.matchCall;
import static io.kopra.mailserver.ClientInterceptor.matchMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kopra.junit.KnownBug;
import io.kopra.mailstore.proto.AccountCall;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Alice's folder Team has one message, with the flags {@code \Deleted}, {@code \Seen} and {@code x}. */
@Tag("slow")
class AclTest extends ServerFixture {
    private static final String SHARED = "#user.alice.Team";
    private static final String ALL_RIGHTS = "lrswipkxtea";

    private final ClientInterceptor interceptor = new ClientInterceptor();
    private TestClient alice;
    private TestClient bob;

    @BeforeEach
    void createFolder() throws IOException {
        alice = selectInbox(otherServer, ALICE);
        alice.requireOk("CREATE Team.Child");
        alice.appendMessage("Team (\\Deleted \\Seen x)", createMessage("a"));
        bob = selectInbox(startServer(interceptor), BOB);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "STORE 1 -FLAGS (\\Seen)",
                "EXPUNGE",
                "CLOSE",
                "MOVE 1 " + SHARED + ".Child",
                "COPY 1 " + SHARED + ".Child",
                "APPEND " + SHARED + " {2+}\r\n\r\n",
                "CREATE " + SHARED + ".New",
                "RENAME " + SHARED + ".Child " + SHARED + ".New",
                "DELETE " + SHARED + ".Child",
                "SETACL " + SHARED + " " + BOB + " lra",
                "SETMETADATA " + SHARED + " (/shared/comment \"x\")"
            })
    void commitRefusesACommandThatOverlapsARevocation(String command) throws IOException {
        selectSharedFolder(ALL_RIGHTS);
        alice.requireOk("SETACL Team.Child " + BOB + " " + ALL_RIGHTS);
        List<Object> expectedRows = new ArrayList<>();
        interceptor.runBefore(
                matchMethod("callProcedure")
                        .or(matchMethod("runTransaction"))
                        .and(invocation -> aliceGroupId.equals(invocation.getArgument(0))),
                () -> {
                    alice.requireOk("DELETEACL Team " + BOB);
                    alice.requireOk("DELETEACL Team.Child " + BOB);
                    expectedRows.addAll(readAliceRows());
                });
        assertThat(bob.runImap(command)).doesNotContain("t OK");
        assertThat(readAliceRows()).isEqualTo(expectedRows);
    }

    @Test
    void moveThatOverlapsARevocationLeavesNoCopy() throws IOException {
        selectSharedFolder(ALL_RIGHTS);
        interceptor.runBefore(
                matchCall(AccountCall::hasClaimMessages), () -> alice.requireOk("SETACL Team " + BOB + " lr"));
        assertThat(bob.runImap("MOVE 1 INBOX")).startsWith("t NO [NOPERM]");
        assertMessageCounts(1, 0);
    }

    /** The MOVE stalls until the SETACL has stopped waiting for its claim. */
    @Test
    void moveDeletesNoOriginalAfterARevocation() throws IOException {
        selectSharedFolder(ALL_RIGHTS);
        interceptor.runBefore(
                matchCall(AccountCall::hasExpungeMessages), () -> alice.requireOk("SETACL Team " + BOB + " lr"));

        assertThat(bob.runImap("MOVE 1 INBOX")).startsWith("* BYE");
        assertMessageCounts(1, 1);
    }

    @Test
    @KnownBug(name = "imap_command_is_partly_applied", failure = "the response to the MOVE")
    void moveWhoseDeletionOverlapsARevocationLeavesNoCopy() throws IOException {
        selectSharedFolder(ALL_RIGHTS);
        interceptor.runBefore(
                matchCall(AccountCall::hasExpungeMessages), () -> alice.requireOk("SETACL Team " + BOB + " lr"));

        assertThat(bob.runImap("MOVE 1 INBOX")).as("the response to the MOVE").startsWith("t NO [NOPERM]");
        assertMessageCounts(1, 0);
    }

    @ParameterizedTest
    @CsvSource({
        "SELECT, lr, ''",
        "SELECT, lrs, \\Seen",
        "SELECT, lrt, \\Deleted",
        "SELECT, lrw, \\Answered \\Draft \\Flagged x \\*",
        "SELECT, lrstw, \\Answered \\Deleted \\Draft \\Flagged \\Seen x \\*",
        "EXAMINE, lrstw, ''"
    })
    void permanentFlagsReflectTheRights(String command, String rights, String expectedFlags) throws IOException {
        alice.requireOk("SETACL Team " + BOB + " " + rights);
        assertThat(bob.requireOk(command + " " + SHARED)).contains("[PERMANENTFLAGS (" + expectedFlags + ")]");
    }

    @Test
    void moveOfAMessageThatAnotherSessionHasMovedFails() throws IOException {
        selectSharedFolder(ALL_RIGHTS);
        alice.requireOk("SELECT Team");
        interceptor.runBefore(matchCall(AccountCall::hasClaimMessages), () -> alice.requireOk("MOVE 1 INBOX"));
        assertThat(bob.runImap("MOVE 1 INBOX")).contains("t NO [EXPUNGEISSUED]").doesNotContain("COPYUID");
        assertMessageCounts(0, 0);
    }

    @Test
    void moveKeepsTheCopyOfAnOriginalThatAnotherSessionHasExpunged() throws IOException {
        selectSharedFolder(ALL_RIGHTS);
        alice.requireOk("SELECT Team");
        alice.requireOk("STORE 1 +FLAGS (\\Deleted)");
        interceptor.runBefore(matchCall(AccountCall::hasExpungeMessages), () -> alice.requireOk("EXPUNGE"));
        bob.requireOk("MOVE 1 INBOX");
        assertMessageCounts(0, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 2 << 20})
    void moveKeepsAnOriginalWhoseCopyDiffers(int bodyBytes) throws IOException {
        alice.appendMessage("Team", createLargeMessage("b", bodyBytes));
        selectSharedFolder(ALL_RIGHTS);
        interceptor.interceptOnce(matchCall(AccountCall::hasAppendMessage), (arguments, request) -> {
            AccountCall.Builder call = ClientInterceptor.parseCall(arguments).toBuilder();
            ByteString head = call.getAppendMessage().getHead().getData();
            call.getAppendMessageBuilder()
                    .getHeadBuilder()
                    .setData(ByteString.copyFromUtf8("X").concat(head.substring(1)));
            arguments[2] = call.build().toByteString();
            return request.call();
        });
        assertThat(bob.runImap("MOVE 2 INBOX")).startsWith("t NO").contains("checksum");
        assertMessageCounts(2, 0);
        bob.requireOk("MOVE 2 INBOX");
        assertMessageCounts(1, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"COPY", "MOVE"})
    void transferFromAFolderWithANewUidValidityEndsTheSession(String command) throws IOException {
        bob.requireOk("SETACL INBOX " + ALICE + " lri");
        alice.requireOk("SELECT Team");
        rewriteFolder("Team", folder -> folder.setUidValidity(folder.getUidValidity() + 1));
        assertThat(alice.runImap("UID " + command + " 1 #user.bob.INBOX")).startsWith("* BYE");
        assertThat(bob.requireOk("STATUS INBOX (UIDNEXT)")).contains("UIDNEXT 1");
    }

    @ParameterizedTest
    @CsvSource({
        "bob@example.com, DELETEACL Team Bob@Example.com",
        "bob@example.com, SETACL Team Bob@Example.com -r",
        "bob@example.com, DELETEACL Team \"bob@[example.com]\"",
        "Bob@Example.com, DELETEACL Team bob@example.com",
        "anyone, SETACL Team -Bob@Example.com lr"
    })
    void identifierIgnoresCase(String identifier, String revocation) throws IOException {
        alice.requireOk("SETACL Team " + identifier + " lr");
        bob.requireOk("EXAMINE " + SHARED);
        bob.requireOk("UNSELECT");
        alice.requireOk(revocation);
        assertThat(bob.runImap("EXAMINE " + SHARED)).startsWith("t NO");
    }

    @Test
    void storedIdentifiersWithCapitalsOnlyRemoveRights() throws IOException {
        Map<Map<String, String>, String> expectedRightsByAcl = Map.of(
                Map.of("anyone", "lr", "-Bob@Example.com", "r"), "l",
                Map.of(BOB, "lrw", "Bob@Example.com", "li"), "l",
                Map.of("anyone", "l", "Bob@Example.com", "lr"), "l",
                Map.of(BOB, "lr", "$team@example.com", "lr"), "lr");
        for (Map.Entry<Map<String, String>, String> entry : expectedRightsByAcl.entrySet()) {
            rewriteFolder("Team", folder -> folder.clearAcl().putAllAcl(entry.getKey()));
            assertThat(bob.readStrings("MYRIGHTS " + SHARED)).as("%s", entry).endsWith(entry.getValue());
            assertThat(alice.requireOk("GETACL Team")).doesNotContain("Bob");
        }
    }

    @Test
    void noEntryRestrictsTheOwner() throws IOException {
        assertThat(alice.runImap("SETACL Team $team@example.com lr")).startsWith("t NO [CANNOT]");
        alice.requireOk("SETACL Team -anyone " + ALL_RIGHTS);
        assertThat(alice.requireOk("SELECT Team")).contains("* 1 EXISTS");
        assertThat(alice.appendMessage("Team", createMessage("b"))).contains("t OK");
    }

    @Test
    void newFolderInheritsTheAclThatAnotherSessionHasSet() throws IOException {
        TestClient creator = selectInbox(server, ALICE);
        creator.requireOk("LIST \"\" *");
        alice.requireOk("SETACL Team " + BOB + " lr");
        creator.requireOk("CREATE Team.New");
        assertThat(bob.readStrings("LIST \"\" *")).containsExactlyInAnyOrder("INBOX", SHARED, SHARED + ".New");
        bob.requireOk("EXAMINE " + SHARED + ".New");
    }

    @ParameterizedTest
    @ValueSource(strings = {"APPEND " + SHARED + " (\\Deleted \\Seen x) {2+}\r\n\r\n", "COPY 1 " + SHARED})
    void newMessageHasOnlyTheFlagsThatItsUserMaySet(String command) throws IOException {
        selectSharedFolder("lris");
        bob.requireOk(command);
        assertThat(bob.requireOk("FETCH 2 FLAGS")).contains("FLAGS (\\Seen)");
    }

    @Test
    void listReportsNoSizeWithoutTheReadRight() throws IOException {
        alice.requireOk("SETACL Team " + BOB + " l");
        assertThat(bob.requireOk("LIST \"\" * RETURN (STATUS (SIZE DELETED))"))
                .contains(SHARED)
                .doesNotContainPattern("(SIZE|DELETED) [1-9]");
    }

    @Test
    void granteeRenamesAFolderOnlyWithBothRights() throws IOException {
        String command = "RENAME " + SHARED + ".Child " + SHARED + ".New";
        assertThat(bob.runImap(command)).startsWith("t NO [NONEXISTENT]");
        alice.requireOk("SETACL Team.Child " + BOB + " lx");
        assertThat(bob.runImap(command)).startsWith("t NO [NOPERM]");
        alice.requireOk("SETACL Team " + BOB + " lk");
        bob.requireOk(command);
        bob.requireOk("CREATE " + SHARED + ".Other.Leaf");
        assertThat(alice.readStrings("LIST \"\" Team.*"))
                .containsExactlyInAnyOrder("Team.New", "Team.Other", "Team.Other.Leaf");
    }

    private void selectSharedFolder(String rights) throws IOException {
        alice.requireOk("SETACL Team " + BOB + " " + rights);
        bob.requireOk("SELECT " + SHARED);
    }

    private void assertMessageCounts(int expectedTeamCount, int expectedBobCount) throws IOException {
        assertThat(parseNumber(alice.requireOk("STATUS Team (MESSAGES)"), "MESSAGES"))
                .isEqualTo(expectedTeamCount);
        assertThat(parseNumber(selectInbox(server, BOB).requireOk("STATUS INBOX (MESSAGES)"), "MESSAGES"))
                .isEqualTo(expectedBobCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"MOVE 1 INBOX", "STORE 1 +FLAGS (\\Flagged)", "EXPUNGE", "DELETE " + SHARED})
    void refusalNamesTheMissingRightOfAReadableFolder(String command) throws IOException {
        selectSharedFolder("rs");

        assertThat(bob.runImap(command)).startsWith("t NO [NOPERM]");
    }

    @Test
    void deleteDoesNotRevealAPrivateFolder() throws IOException {
        String response = bob.runImap("DELETE " + SHARED + ".Child");
        alice.requireOk("DELETE Team.Child");

        assertThat(response).startsWith("t NO").isEqualTo(bob.runImap("DELETE " + SHARED + ".Child"));
    }

    @ParameterizedTest
    @CsvSource({"i, false", "ri, true"})
    void onlyAReaderOfTheTargetGetsItsUids(String rights, boolean expectsUids) throws IOException {
        alice.requireOk("SETACL Team " + BOB + " " + rights);
        bob.appendMessage("INBOX", createMessage("b"));

        for (String command : List.of("APPEND " + SHARED + " {2+}\r\n\r\n", "COPY 1 " + SHARED, "MOVE 1 " + SHARED)) {
            String response = bob.requireOk(command);
            assertThat(response.contains("UID ")).as(response).isEqualTo(expectsUids);
        }
        assertThat(alice.requireOk("STATUS Team (MESSAGES)")).contains("MESSAGES 4");
    }
}
