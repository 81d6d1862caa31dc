package io.kopra.cli.upgrade;

import static io.kopra.cli.backup.GatedIncrement.COUNT_KEY;
import static io.kopra.cli.upgrade.FixtureCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.kopra.api.Key;
import io.kopra.api.TransactionId;
import io.kopra.api.proto.CommitRequest;
import io.kopra.api.proto.ProcedureCall;
import io.kopra.api.proto.ReplicaStatus;
import io.kopra.cli.backup.GatedIncrement;
import io.kopra.client.CommitOutcome;
import io.kopra.client.KopraClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Writes and unpacks an archive with the data directories of a {@link FixtureCluster}. Site b stopped first, and c
 * later. Site a is copied while it runs, as a crash would leave it, so its last changes are only in its WAL.
 */
final class DataFixture {
    /** Flushed to the store at every site, with a value that is large enough for a blob file. */
    static final String STORED_GROUP = "stored";

    /** Committed without site b, so the witness retains the entry. */
    static final String RETAINED_GROUP = "retained";

    /** Has an entry that only site a has accepted. */
    static final String TAIL_GROUP = "tail";

    /** Has a message to {@link #RECEIVER_GROUP} in its outbox. */
    static final String SENDER_GROUP = "sender";

    static final String RECEIVER_GROUP = "slow";
    static final String DELETED_GROUP = "deleted";
    static final Key LARGE_KEY = Key.fromElements("body", 1L);
    static final ByteString LARGE_VALUE = ByteString.copyFromUtf8("0123456789".repeat(200));

    /** The first commit of {@link #STORED_GROUP}. */
    static final TransactionId NAMED_ID = TransactionId.fromName("fixture");

    /** Files that a node creates again at each start. */
    private static final Pattern TRANSIENT_FILE = Pattern.compile("LOCK|LOG.*|ballast|.*\\.so");

    private DataFixture() {}

    static CommitRequest createIncrement(TransactionId id) {
        return CommitRequest.newBuilder()
                .setTransactionId(id.bytes())
                .setProcedureCall(ProcedureCall.newBuilder().setName(GatedIncrement.NAME))
                .build();
    }

    static void unpackArchive(Path archiveFile, Path directory) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(archiveFile)) {
            copyFiles(archive.getPath("/"), directory);
        }
    }

    static void writeArchive(Path archiveFile, Path directory) throws IOException, InterruptedException {
        GatedIncrement.gate = new CompletableFuture<>();
        try (FixtureCluster cluster = new FixtureCluster(directory);
                KopraClient client = cluster.openClient("a")) {
            try {
                writeStoredState(cluster, client);
                writePendingState(cluster, client);
                Files.deleteIfExists(archiveFile);
                try (FileSystem archive = FileSystems.newFileSystem(archiveFile, Map.of("create", true))) {
                    copyFiles(directory, archive.getPath("/"));
                }
            } finally {
                GatedIncrement.gate.complete(null);
            }
        }
    }

    private static void writeStoredState(FixtureCluster cluster, KopraClient client)
            throws IOException, InterruptedException {
        cluster.startNodes("a", "b", "c");
        cluster.initializeNodes();
        client.executeCommit(STORED_GROUP, createIncrement(NAMED_ID), TIMEOUT).requireCommitted();
        client.runTransaction(STORED_GROUP, TIMEOUT, transaction -> {
                    transaction.putValue(LARGE_KEY, LARGE_VALUE);
                    transaction.enqueueCall(DELETED_GROUP, "missing", ByteString.EMPTY);
                })
                .requireCommitted();
        cluster.waitUntil("a", STORED_GROUP, replica -> replica.getOutboxMessageCount() == 0);
        incrementCounter(client, DELETED_GROUP);
        long position =
                client.deleteGroup(DELETED_GROUP, TIMEOUT).requireCommitted().position();
        cluster.waitUntil("b", DELETED_GROUP, replica -> replica.getCommitPosition() >= position);
        cluster.stopNodes("a", "b", "c");
    }

    private static void writePendingState(FixtureCluster cluster, KopraClient client)
            throws IOException, InterruptedException {
        cluster.startNodes("a", "c");
        incrementCounter(client, RETAINED_GROUP);
        client.runTransaction(
                        SENDER_GROUP,
                        TIMEOUT,
                        transaction -> transaction.enqueueCall(RECEIVER_GROUP, GatedIncrement.NAME, ByteString.EMPTY))
                .requireCommitted();
        long position = incrementCounter(client, TAIL_GROUP);
        assertThat(cluster.describeReplica("c", RETAINED_GROUP).getStablePosition())
                .isZero();
        assertThat(cluster.describeReplica("a", SENDER_GROUP).getOutboxMessageCount())
                .isOne();
        // A leader that knows that it has no majority starts no write.
        GatedIncrement.onArgument = () -> {
            try {
                cluster.stopNodes("c");
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
        CommitRequest.Builder tail = createIncrement(TransactionId.generateId(System.currentTimeMillis())).toBuilder();
        tail.getProcedureCallBuilder().setArgument(ByteString.copyFromUtf8("stop c"));
        assertThat(client.executeCommit(TAIL_GROUP, tail.build(), Duration.ofSeconds(10)))
                .isInstanceOf(CommitOutcome.Unknown.class);
        assertThat(cluster.describeReplica("a", TAIL_GROUP))
                .extracting(ReplicaStatus::getCommitPosition, ReplicaStatus::getLastPosition)
                .containsExactly(position, position + 1);
    }

    private static long incrementCounter(KopraClient client, String groupId) {
        return client.runTransaction(groupId, TIMEOUT, transaction -> transaction.addLong(COUNT_KEY, 1))
                .requireCommitted()
                .position();
    }

    private static void copyFiles(Path sourceDirectory, Path targetDirectory) throws IOException {
        try (Stream<Path> paths = Files.walk(sourceDirectory)) {
            for (Path source : paths.filter(Files::isRegularFile).toList()) {
                if (!TRANSIENT_FILE.matcher(source.getFileName().toString()).matches()) {
                    Path target = targetDirectory.resolve(
                            sourceDirectory.relativize(source).toString());
                    MoreFiles.createParentDirectories(target);
                    Files.copy(source, target);
                }
            }
        }
    }
}
