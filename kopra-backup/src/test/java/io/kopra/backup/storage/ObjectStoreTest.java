package io.kopra.backup.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.kopra.api.proto.RepositoryLocation;
import io.kopra.api.proto.S3Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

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
