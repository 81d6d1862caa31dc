package io.kopra.mailserver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.kopra.api.KeyRanges;
import io.kopra.api.ReadTransaction;
import io.kopra.api.proto.Row;
import io.kopra.api.table.Selection;
import io.kopra.client.KopraClient;
import io.kopra.client.ReadMode;
import io.kopra.mailstore.FolderAttributes;
import io.kopra.mailstore.Tables;
import io.kopra.mailstore.launch.MailServer;
import io.kopra.mailstore.launch.MailServerOptions;
import io.kopra.mailstore.proto.Folder;
import io.kopra.mailstore.proto.FolderName;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Mail servers that share their accounts. */
abstract class ServerFixture {
    static final String ALICE = "alice@example.com";
    static final String BOB = "bob@example.com";
    static final int QUOTA_BYTES = 8 << 20;
    static final InetSocketAddress LOOPBACK = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    final MailServerOptions.Storage storage = TestStore.createStorage(QUOTA_BYTES);
    final String aliceGroupId = storage.groupPrefix() + ALICE;
    private final List<AutoCloseable> resources = Collections.synchronizedList(new ArrayList<>());

    @TempDir
    Path directory;

    Path usersFile;
    MailServer server;
    MailServer otherServer;

    @BeforeEach
    void startServers() throws IOException {
        usersFile = Files.writeString(directory.resolve("users"), ALICE + ":secret\n" + BOB + ":secret\n");
        server = startServer(new MailServerOptions(usersFile, LOOPBACK, null, LOOPBACK, null, storage));
        otherServer = startServer(new MailServerOptions(usersFile, LOOPBACK, null, LOOPBACK, null, storage));
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    /** Starts a server whose requests to the store pass through {@code interceptor}. */
    MailServer startServer(ClientInterceptor interceptor) throws IOException {
        return startServer(
                interceptor.createClient(), new MailServerOptions(usersFile, LOOPBACK, null, LOOPBACK, null, storage));
    }

    MailServer startServer(MailServerOptions options) throws IOException {
        return startServer(TestStore.CLIENT, options);
    }

    /** Changes a folder's row in Alice's account, to create a state that only release 0.6.0 could leave. */
    void rewriteFolder(String name, Consumer<Folder.Builder> change) {
        TestStore.CLIENT
                .runTransaction(aliceGroupId, TestStore.TIMEOUT, transaction -> {
                    Folder folder = Tables.FOLDERS.readRows(transaction, Selection.ALL).stream()
                            .filter(row -> row.getPath().getName().equals(name))
                            .findAny()
                            .orElseThrow();
                    Folder.Builder changed = folder.toBuilder();
                    change.accept(changed);
                    FolderAttributes.replaceRow(transaction, folder, changed.build());
                    Tables.FOLDER_NAMES.deleteRow(transaction, folder.getPath().getNamespace(), name);
                    Tables.FOLDER_NAMES.putRow(
                            transaction,
                            FolderName.newBuilder()
                                    .setPath(changed.getPath())
                                    .setFolderId(folder.getId())
                                    .build());
                })
                .requireCommitted();
    }

    private MailServer startServer(KopraClient client, MailServerOptions options) throws IOException {
        MailServer started = new JamesMailServer().startServer(client, options);
        resources.add(started);
        return started;
    }

    TestClient openSocket(MailServer target, String protocol) throws IOException {
        TestClient client = new TestClient(target.getAddresses().get(protocol).getPort());
        resources.add(client);
        return client;
    }

    TestClient openClient(MailServer target, String protocol) throws IOException {
        TestClient client = openSocket(target, protocol);
        assertThat(client.readLine()).matches("(\\* OK|220) .*");
        return client;
    }

    TestClient selectInbox(MailServer target, String user) throws IOException {
        TestClient client = openClient(target, "imap");
        client.requireOk("LOGIN " + user + " secret");
        client.requireOk("SELECT INBOX");
        return client;
    }

    /** Delivers to Alice, and returns the response to the message. */
    String deliverMessage(MailServer target, String message) throws IOException {
        try (TestClient client = openClient(target, "lmtp")) {
            for (String command : List.of("LHLO test", "MAIL FROM:<sender@example.org>", "RCPT TO:<" + ALICE + ">")) {
                assertThat(client.runLmtp(command)).startsWith("250");
            }
            assertThat(client.runLmtp("DATA")).startsWith("354");
            return client.runLmtp(message.replace("\n.", "\n..") + ".");
        }
    }

    void deliverMessages(String... subjects) throws IOException {
        for (String subject : subjects) {
            assertThat(deliverMessage(otherServer, createMessage(subject))).startsWith("250");
        }
    }

    static String createMessage(String subject) {
        return "Message-ID: <" + subject + "@example.org>\r\nSubject: " + subject + "\r\n\r\nThe body of " + subject
                + "\r\n";
    }

    static String createLargeMessage(String subject, int bodyBytes) {
        byte[] bytes = new byte[bodyBytes * 3 / 4];
        new Random(1).nextBytes(bytes);
        return createMessage(subject) + Base64.getMimeEncoder().encodeToString(bytes) + "\r\n";
    }

    static String encodeUtf8(String text) {
        return new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
    }

    static long parseNumber(String response, String name) {
        Matcher matcher = Pattern.compile(name + " \\(?(\\d+)").matcher(response);
        assertThat(matcher.find()).as("%s in %s", name, response).isTrue();
        return Long.parseLong(matcher.group(1));
    }

    <T> T readAliceGroup(Function<ReadTransaction, T> function) {
        return TestStore.CLIENT.runReadOnlyTransaction(aliceGroupId, ReadMode.CURRENT, TestStore.TIMEOUT, function);
    }

    List<Row> readAliceRows() {
        return readAliceGroup(transaction -> ImmutableList.copyOf(transaction.iterateRows(KeyRanges.ALL_KEYS)));
    }
}
