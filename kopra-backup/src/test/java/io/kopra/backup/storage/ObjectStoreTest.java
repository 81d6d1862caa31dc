package io.kopra.backup.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import io.kopra.api.proto.RepositoryLocation;
import io.kopra.api.proto.S3Location;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("multi-process")
class ObjectStoreTest {
    private static final ByteString CONTENT = ByteString.copyFromUtf8("0123456789");

    @TempDir
    private Path directory;

    @Test
    void directoryStoresObjectsPrivately() throws IOException {
        Path root = directory.resolve("repository");
        checkMutableStore(RepositoryLocation.newBuilder().setDirectory(root.toString()));
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root)))
                .isEqualTo("rwx------");
    }

    @Test
    void unmountedVolumeIsNeitherEmptyNorCreatedAgain() throws IOException {
        Path root = directory.resolve("repository");
        try (ObjectStore store = new DirectoryStore(root, DirectoryStore.OPERATION_TIMEOUT)) {
            putObjects(store);
            Files.move(root, directory.resolve("unmounted"));
            for (boolean isRootTheMountPoint : List.of(false, true)) {
                if (isRootTheMountPoint) {
                    Files.createDirectory(root);
                }
                assertThatThrownBy(() -> store.putObject("c/1", CONTENT)).hasMessageContaining("unmounted");
                assertThatThrownBy(() -> store.readObject("a/2")).hasMessageContaining("unmounted");
                assertThatThrownBy(() -> store.listNames("a")).hasMessageContaining("unmounted");
                assertThatThrownBy(() -> store.deleteObject("a/2")).hasMessageContaining("unmounted");
            }
            assertThat(root).isEmptyDirectory();
        }
    }

    /** A link to itself makes {@code stat} fail with ELOOP. */
    @Test
    void listingFailsIfAnObjectCannotBeExamined() throws IOException {
        try (ObjectStore store = new DirectoryStore(directory, DirectoryStore.OPERATION_TIMEOUT)) {
            putObjects(store);
            Files.createSymbolicLink(directory.resolve("a/4"), Path.of("4"));

            assertThatThrownBy(() -> store.listNames("a")).isInstanceOf(UncheckedIOException.class);
        }
    }

    /** Opening a FIFO blocks until it has a writer, and ignores interrupts. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void stalledFileOperationTimesOut() throws Exception {
        Path fifo = directory.resolve("fifo");
        assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor())
                .isZero();
        try (ObjectStore store = new DirectoryStore(directory, Duration.ofMillis(100))) {
            assertThatThrownBy(() -> store.readObject("fifo")).hasMessageContaining("no progress");
        }
        FileChannel.open(fifo, StandardOpenOption.READ, StandardOpenOption.WRITE)
                .close();
    }

    /** The server accepts no connection, so an upload blocks once it has filled the socket buffers. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void stalledUploadTimesOut() throws IOException {
        try (ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                ObjectStore store = openBucket(server.getLocalPort(), Duration.ofMillis(300))) {
            assertThatThrownBy(() -> store.putObject("a/1", ByteString.copyFrom(new byte[32 << 20])))
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("timeout");
        }
    }

    /** The server pauses for a hundredth of the timeout after each MiB, so the upload takes at least 1.28 timeouts. */
    @Test
    @Timeout(120)
    void uploadThatMakesProgressOutlastsItsTimeout() throws IOException {
        Duration timeout = Duration.ofSeconds(10);
        AtomicInteger requestCount = new AtomicInteger();
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    requestCount.incrementAndGet();
                    while (exchange.getRequestBody().readNBytes(1 << 20).length > 0) {
                        ConcurrentTasks.sleepFor(timeout.dividedBy(100));
                    }
                    exchange.sendResponseHeaders(200, -1);
                    exchange.close();
                });
        server.start();
        ByteString content = ByteString.copyFrom(Collections.nCopies(128, ByteString.copyFrom(new byte[1 << 20])));
        try (ObjectStore store = openBucket(server.getAddress().getPort(), timeout)) {
            store.putObject("a/1", content);

            assertThat(requestCount).hasValue(1);
            assertThat(store.getProgressCount()).isGreaterThan(128);
        } finally {
            server.stop(0);
        }
    }

    @Test
    void putObjectOnceIsNotRetried() throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    requestCount.incrementAndGet();
                    exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
                    exchange.sendResponseHeaders(500, -1);
                    exchange.close();
                });
        server.start();
        try (ObjectStore store = openBucket(server.getAddress().getPort(), S3Store.UPLOAD_TIMEOUT)) {
            assertThatThrownBy(() -> store.putObjectOnce("a/1", CONTENT)).hasMessageContaining("500");
            assertThat(requestCount).hasValue(1);

            assertThatThrownBy(() -> store.putObject("a/1", CONTENT)).hasMessageContaining("500");
            assertThat(requestCount).hasValueGreaterThan(2);
        } finally {
            server.stop(0);
        }
    }

    @Test
    void fileOperationsReportProgressForEachBlock() {
        int blockCount = 64;
        try (ObjectStore store = new DirectoryStore(directory, DirectoryStore.OPERATION_TIMEOUT)) {
            store.putObject("a/1", ByteString.copyFrom(new byte[blockCount * ProgressInputStream.MAX_READ_BYTES]));
            long writeProgressCount = store.getProgressCount();
            store.readObject("a/1");

            assertThat(writeProgressCount).isGreaterThan(blockCount);
            assertThat(store.getProgressCount() - writeProgressCount).isGreaterThan(blockCount);
        }
    }

    /** Reading a directory fails with EISDIR, whose exception has no path. */
    @Test
    void readErrorNamesTheFile() {
        try (ObjectStore store = new DirectoryStore(directory, DirectoryStore.OPERATION_TIMEOUT)) {
            putObjects(store);

            assertThatThrownBy(() -> store.readObject("a/b"))
                    .cause()
                    .hasMessageContaining(directory.resolve("a/b").toString());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"aws.useFipsEndpoint", "aws.useDualstackEndpoint"})
    void bucketIgnoresTheEndpointVariantsOfTheHost(String propertyName) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    exchange.sendResponseHeaders(200, CONTENT.size());
                    CONTENT.writeTo(exchange.getResponseBody());
                    exchange.close();
                });
        server.start();
        System.setProperty(propertyName, "true");
        try (ObjectStore store = openBucket(server.getAddress().getPort(), S3Store.UPLOAD_TIMEOUT)) {
            assertThat(store.readObject("a/1")).isEqualTo(CONTENT.toByteArray());
        } finally {
            System.clearProperty(propertyName);
            server.stop(0);
        }
    }

    private static ObjectStore openBucket(int port, Duration uploadTimeout) {
        return new S3Store(
                () -> MockS3Server.createLocation(port),
                uploadTimeout,
                new RetryPolicy(Duration.ofSeconds(1)),
                /* wasReachable= */ false);
    }

    /** The property is {@code ENDPOINT,BUCKET,ACCESS_KEY,SECRET_KEY} of a test server. */
    @Test
    @EnabledIfSystemProperty(named = "backup.s3", matches = ".+")
    void bucketStoresObjects() {
        List<String> settings = Splitter.on(',').splitToList(System.getProperty("backup.s3"));
        checkMutableStore(RepositoryLocation.newBuilder()
                .setS3(S3Location.newBuilder()
                        .setEndpoint(settings.get(0))
                        .setRegion("us-east-1")
                        .setBucket(settings.get(1))
                        .setPrefix(UUID.randomUUID() + "/")
                        .setAccessKeyId(settings.get(2))
                        .setSecretAccessKey(settings.get(3))));
    }

    @Test
    void fileAppearsOnlyWhenFinishedAndIsNeverReplaced() throws IOException {
        Path file = directory.resolve("backup");
        try (ZipStore store = ZipStore.createFile(file)) {
            putObjects(store);
        }
        assertThat(directory).isEmptyDirectory();

        try (ZipStore store = ZipStore.createFile(file)) {
            putObjects(store);
            store.finishFile();
            checkObjects(store);
        }
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
        assertThatThrownBy(() -> ZipStore.createFile(file)).hasMessageContaining("already exists");
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 100));
        assertThatThrownBy(() -> ZipStore.openFile(file)).hasMessageContaining("truncated");
    }

    private static void checkMutableStore(RepositoryLocation.Builder location) {
        try (ObjectStore store = ObjectStore.openStore(location.build())) {
            assertThat(store.listNames("a")).isEmpty();
            putObjects(store);
            checkObjects(store);
            List.of("a/b/1", "a/2", "ab/3", "absent").forEach(store::deleteObject);
            assertThat(store.listNames("a")).isEmpty();
        }
    }

    private static void putObjects(ObjectStore store) {
        List.of("a/b/1", "a/2", "ab/3").forEach(name -> store.putObject(name, CONTENT));
    }

    private static void checkObjects(ObjectStore store) {
        assertThat(store.listNames("a")).containsExactly("a/2", "a/b/1");
        assertThat(store.readObject("a/2")).isEqualTo(CONTENT.toByteArray());
        assertThat(store.readRange("a/2", 3, 4))
                .isEqualTo(CONTENT.substring(3, 7).toByteArray());
        assertThat(store.readRange("a/2", 8, 4)).hasSize(2);
        assertThat(store.readObject("absent")).isNull();
    }
}
