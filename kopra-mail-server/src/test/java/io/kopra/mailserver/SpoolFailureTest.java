package io.kopra.mailserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.kopra.mailserver.account.Spool;
import java.io.IOException;
import java.nio.channels.FileChannel;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mockito.Mockito;
import org.mockito.stubbing.Answer;

/** A failure of the temporary directory must not get NO, after which {@code mbsync} never transfers the message. */
@Tag("slow")
class SpoolFailureTest extends ServerFixture {
    /** The last byte opens the file, so the server has no unread input when it closes the connection. */
    private static final String MESSAGE = createLargeMessage("a", 2 << 20).substring(0, (1 << 20) + 1);

    @ParameterizedTest
    @ValueSource(strings = {"write", "read"})
    void appendGetsBye(String failingMethod) throws IOException {
        TestClient client = connectWithFailingFile(failingMethod);
        client.sendText("t APPEND INBOX {" + MESSAGE.length() + "+}\r\n" + MESSAGE + "\r\n");
        assertThat(client.readLine()).startsWith("* BYE [UNAVAILABLE]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"write", "read"})
    void fetchGetsBye(String failingMethod) throws IOException {
        selectInbox(server, ALICE).appendMessage("INBOX", createLargeMessage("a", 2 << 20));
        assertThat(connectWithFailingFile(failingMethod).runImap("FETCH 1 BODYSTRUCTURE"))
                .startsWith("* BYE [UNAVAILABLE]");
    }

    /** Returns a session whose temporary files throw in {@code failingMethod} of {@link FileChannel}. */
    private TestClient connectWithFailingFile(String failingMethod) throws IOException {
        Answer<Object> openFailingFile = opening -> {
            Object file = opening.callRealMethod();
            return Mockito.mock(
                    FileChannel.class, Mockito.withSettings().stubOnly().defaultAnswer(invocation -> {
                        if (invocation.getMethod().getName().equals(failingMethod)) {
                            throw new IOException("Injected");
                        }
                        Object result = invocation.getMethod().invoke(file, invocation.getArguments());
                        return result instanceof FileChannel ? invocation.getMock() : result;
                    }));
        };
        ClientInterceptor interceptor = new ClientInterceptor();
        TestClient client = selectInbox(startServer(interceptor), ALICE);
        // A static mock applies only to its thread, which ends with the connection.
        interceptor.runBefore(
                ClientInterceptor.matchMethod("executeRead"),
                () -> Mockito.mockStatic(
                        Spool.class,
                        invocation -> invocation.getMethod().getName().equals("openTemporaryFile")
                                ? openFailingFile.answer(invocation)
                                : invocation.callRealMethod()));
        client.requireOk("NOOP");
        return client;
    }
}
