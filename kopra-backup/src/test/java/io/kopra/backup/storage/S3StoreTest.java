package io.kopra.backup.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.kopra.api.proto.RepositoryLocation;
import io.kopra.api.proto.S3Location;
import io.kopra.backup.storage.MockS3Server.Reply;
import io.kopra.backup.task.RepositorySession;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The timeout is below that of {@link RetryPolicy#DEFAULT}. */
@Timeout(100)
@Tag("slow")
class S3StoreTest {
    private static final ByteString CONTENT = ByteString.copyFromUtf8("0123456789");

    @AutoClose
    private final MockS3Server server;

    @AutoClose
    private final ObjectStore store;

    S3StoreTest() throws IOException {
        server = new MockS3Server();
        store = ObjectStore.openStore(
                RepositoryLocation.newBuilder().setS3(server.getLocation()).build());
    }

    /** The SDK makes three attempts. Status 0 closes the connection. */
    @ParameterizedTest
    @CsvSource({"503,SlowDown", "500,InternalError", "0,"})
    void eachOperationOutlastsTheAttemptsOfTheSdk(int status, String code) {
        assertThat(store.listNames("a")).isEmpty();
        AtomicInteger requestCount = new AtomicInteger();
        server.interceptor = _ -> {
            if (requestCount.incrementAndGet() % 4 == 0) {
                return null;
            }
            if (status == 0) {
                throw new IllegalStateException("injected");
            }
            return Reply.createError(status, code);
        };

        store.putObject("a/1", CONTENT);
        assertThat(store.readObject("a/1")).isEqualTo(CONTENT.toByteArray());
        assertThat(store.listNames("a")).containsExactly("a/1");
        store.deleteObject("a/1");

        assertThat(server.listStoredKeys()).isEmpty();
    }

    static List<Reply> listIncompletePages() {
        return List.of(
                new Reply(200, ""),
                new Reply(200, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"),
                MockS3Server.HEADERS_WITHOUT_BODY);
    }

    @ParameterizedTest
    @MethodSource("listIncompletePages")
    void eachIncompletePageIsFetchedAgain(Reply incompletePage) {
        server.isVersioned = true;
        List<String> expectedNames = List.of("a/1", "a/2", "a/3", "a/4");
        expectedNames.forEach(name -> store.putObject(name, CONTENT));
        store.putObject("a/deleted", CONTENT);
        store.deleteObject("a/deleted");
        AtomicInteger listingCount = new AtomicInteger();
        server.interceptor =
                exchange -> exchange.getRequestMethod().equals("GET") && listingCount.incrementAndGet() % 2 == 1
                        ? incompletePage
                        : null;
        server.omitsDeleteMarkers = true;

        assertThat(store.listNames("a")).isEqualTo(expectedNames);
        assertThat(store.listRemnants("a")).map(ObjectStore.Remnant::name).contains("a/deleted");
    }

    /** The JDK's server cannot end a response inside its headers. */
    @Test
    void objectWhoseResponseEndsInsideItsHeadersIsReadAgain() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                ObjectStore rawStore = new S3Store(
                        () -> MockS3Server.createLocation(listener.getLocalPort()),
                        S3Store.UPLOAD_TIMEOUT,
                        RetryPolicy.DEFAULT,
                        true)) {
            Thread.startVirtualThread(() -> {
                for (String remainder : List.of("", "Content-Length: 1", "Content-Length: 10\r\n\r\n0123456789")) {
                    try (Socket socket = listener.accept()) {
                        BufferedReader request =
                                new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
                        while (!request.readLine().isEmpty()) {}
                        socket.getOutputStream().write(("HTTP/1.1 200 OK\r\n" + remainder).getBytes(ISO_8859_1));
                    } catch (IOException exception) {
                        throw new UncheckedIOException(exception);
                    }
                }
            });

            assertThat(rawStore.readObject("a/1")).isEqualTo(CONTENT.toByteArray());
        }
    }

    @Test
    void endpointThatWasNeverReachableFailsWithoutTheRetryPolicy() {
        server.close();
        assertThatThrownBy(() -> store.readObject("a/1")).hasMessageContaining("Connection refused");
    }

    @ParameterizedTest
    @CsvSource({"403,AccessDenied", "400,ExpiredToken", "507,InsufficientStorage"})
    void permanentErrorIsNotRetried(int status, String code) {
        store.putObject("a/1", CONTENT);
        AtomicInteger requestCount = new AtomicInteger();
        server.interceptor = _ -> requestCount.incrementAndGet() == 1 ? Reply.createError(status, code) : null;

        assertThatThrownBy(() -> store.putObject("a/1", CONTENT)).hasMessageContaining(code);
    }

    @Test
    void uploadHasTheDigestThatObjectLockRequires() {
        server.interceptor = exchange ->
                "eB5eJF1ptWaXm4bijSPyxw==".equals(exchange.getRequestHeaders().getFirst("Content-MD5"))
                        ? null
                        : Reply.createError(400, "InvalidRequest");

        store.putObject("a/1", CONTENT.substring(0, 5).concat(CONTENT.substring(5)));
        store.putObjectOnce("a/2", CONTENT);

        assertThat(server.listStoredKeys()).hasSize(2);
    }

    @Test
    void subdirectoriesOfALargeDirectoryAreListedConcurrently() {
        List<String> expectedNames = IntStream.range(0, 3 * (MockS3Server.PAGE_SIZE + 1))
                .mapToObj(index -> List.of("a/", "a/b/", "a/c/").get(index % 3) + index)
                .sorted()
                .toList();
        expectedNames.forEach(name -> store.putObject(name, CONTENT));
        CountDownLatch bothRequests = new CountDownLatch(2);
        server.interceptor = exchange -> {
            if (exchange.getRequestURI().getQuery().matches(".*prefix=prefix/a/[bc]/.*")) {
                bothRequests.countDown();
                Uninterruptibles.awaitUninterruptibly(bothRequests);
            }
            return null;
        };

        assertThat(store.listNames("a")).isEqualTo(expectedNames);
        assertThat(bothRequests.getCount()).isZero();
    }

    @Test
    void requestWithExpiredCredentialsContinuesWithThoseOfALaterTask() {
        RepositoryLocation expired = createSessionLocation("expired", 1_000);
        RepositoryLocation renewed = createSessionLocation("renewed", 2_000);
        assertThat(RepositorySession.createSessionKey(renewed)).isEqualTo(RepositorySession.createSessionKey(expired));
        try (RepositorySession session = new RepositorySession(RepositorySession.createSessionKey(expired))) {
            session.updateCredentials(expired);
            server.interceptor = exchange -> {
                session.updateCredentials(renewed);
                session.updateCredentials(expired);
                return "renewed".equals(exchange.getRequestHeaders().getFirst("X-Amz-Security-Token"))
                        ? null
                        : Reply.createError(400, "ExpiredToken");
            };

            session.getRepository().store().putObject("a/1", CONTENT);
        }

        assertThat(server.listStoredKeys()).hasSize(1);
    }

    @Test
    void credentialProcessRunsBeforeTheExpirationAndMayFailUntilThen(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("credentials.json");
        AtomicLong nowSeconds = new AtomicLong();
        CredentialProcess process = new CredentialProcess(
                server.getLocation(), "cat " + file, () -> Instant.ofEpochSecond(nowSeconds.get()));
        writeCredentials(file, "first", 3_600);
        S3Location first = process.resolveLocation();
        writeCredentials(file, "second", 7_200);
        assertThat(process.resolveLocation()).isEqualTo(first);

        nowSeconds.set(1_800);
        assertThat(process.resolveLocation().getSessionToken()).isEqualTo("second");
        Files.delete(file);
        nowSeconds.set(7_000);
        assertThat(process.resolveLocation().getSessionToken()).isEqualTo("second");
        nowSeconds.set(7_200);
        assertThatThrownBy(process::resolveLocation)
                .hasMessageContainingAll("--s3-credential-process", file.toString());
    }

    @Test
    void credentialProcessThatStallsFailsAtItsTimeout() {
        CredentialProcess process = new CredentialProcess(
                server.getLocation(), "sleep 600", InstantSource.system(), Duration.ofMillis(100));

        assertThatThrownBy(process::resolveLocation).hasMessageContaining("did not finish within 100 ms");
    }

    @Test
    void credentialProcessMayReadItsInputAndFillItsErrorOutput(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("credentials.json");
        writeCredentials(file, "first", 3_600);
        CredentialProcess process = new CredentialProcess(
                server.getLocation(), "cat; head -c 1000000 /dev/zero >&2; cat " + file, () -> Instant.EPOCH);

        assertThat(process.resolveLocation().getSessionToken()).isEqualTo("first");
    }

    private static void writeCredentials(Path file, String token, long expirationSeconds) throws IOException {
        Files.writeString(file, """
                {"Version": 1, "AccessKeyId": "id", "SecretAccessKey": "key", "SessionToken": "%s", "Expiration": "%s"}
                """.formatted(token, Instant.ofEpochSecond(expirationSeconds)));
    }

    private RepositoryLocation createSessionLocation(String token, long expirationMillis) {
        return RepositoryLocation.newBuilder()
                .setS3(server.getLocation().toBuilder()
                        .setSessionId(1)
                        .setSessionToken(token)
                        .setExpirationMillis(expirationMillis))
                .build();
    }
}
